package dev.semel.engine;

import static dev.semel.engine.TestGroup.body;
import static dev.semel.engine.TestGroup.command;
import static dev.semel.engine.TestGroup.get;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.format.AppKey;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.rows.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandsTest {
  private final TestGroup group = new TestGroup(1).newView();

  @Test
  void nothingIsAnsweredBeforeTheTipCommits() {
    group.backupsAnswer = false;
    List<CompletableFuture<GroupReply>> replies =
        List.of(
            group.submit(command("a", "add", "5", 0)),
            group.submit(command("a", "add", "5", 0)),
            group.submit(command("a", "add", "6", 0)),
            group.submit(command("b", "add", "-9", 0)),
            group.submit(get("sum")));
    group.runSeconds(1);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    group.replicate(group.log.size());
    assertThat(body(replies.get(0).join())).isEqualTo("5");
    assertThat(((GroupReply.Done) replies.get(1).join()).repeated()).isTrue();
    assertThat(problem(replies.get(2).join())).isEqualTo(Problem.KEY_REUSED);
    assertThat(((GroupReply.Done) replies.get(3).join()).status()).isEqualTo(409);
    assertThat(body(replies.get(4).join())).isEqualTo("5");
  }

  @Test
  void aCommandFromBeforeAnUpgradeIsStillToldFromAnother() {
    // Build 8faf95b stored the first of these fingerprints, and build e92b62ad the second.
    for (String frozen : List.of("25d5042de6bdb028", "ebd63e85cf596e6b")) {
      TestGroup old = new TestGroup(1);
      old.newView().ask(command("key", "add", "5", 0));
      old.checkpoint();
      byte[] key = AppKey.of("shop", "ann").idempotencyRecord("key");
      Row written = old.rows.get(key);
      byte[] earlier = Arrays.copyOf(written.value(), written.value().length - Long.BYTES);
      System.arraycopy(HexFormat.of().parseHex(frozen), 0, earlier, 0, Long.BYTES);
      old.rows.rows.put(key, new Row(key, earlier, written.bucket()));
      old.newView();

      assertThat(((GroupReply.Done) old.ask(command("key", "add", "5", 0))).repeated()).isTrue();
      assertThat(problem(old.ask(command("key", "add", "6", 0)))).isEqualTo(Problem.KEY_REUSED);
    }
  }

  @Test
  void aFingerprintBeginsWithTheHashThatEveryReleaseAccepts() {
    assertThat(storedFingerprint()).isEqualTo("25d5042de6bdb028");
  }

  private static String storedFingerprint() {
    TestGroup group = new TestGroup(1);
    group.newView().ask(command("key", "add", "5", 0));
    group.checkpoint();
    byte[] value = group.rows.get(AppKey.of("shop", "ann").idempotencyRecord("key")).value();
    return HexFormat.of().formatHex(value, 0, Long.BYTES);
  }

  @Test
  void aReadWaitsForARoundThatStartedAfterIt() {
    group.ask(group.command("add", "1"));
    group.backupsAnswer = false;
    CompletableFuture<GroupReply> read = group.submit(get("sum"));
    group.drain();
    group.primary.onProgress();
    assertThat(read).isNotDone();
    group.replicate(group.commit);
    assertThat(body(read.join())).isEqualTo("1");
  }

  @Test
  void largeAnswersThatWaitAreBoundedInBytesAndSmallOnesStillPass() {
    byte[] large = ('"' + "x".repeat(200_000) + '"').getBytes(UTF_8);
    group.applications = List.of(group.shop, new Mirror());
    group.newView();
    GroupRequest repeat = new GroupRequest.Command("mirror", "ann", "echo", "a", large, 0);
    GroupRequest query = new GroupRequest.Query("mirror", "ann", "large", Map.of());
    assertThat(group.ask(repeat)).isInstanceOf(GroupReply.Done.class);

    for (GroupRequest request : List.of(query, repeat, query)) {
      group.backupsAnswer = false;
      var replies = IntStream.range(0, 100).mapToObj(_ -> group.submit(request)).toList();
      CompletableFuture<GroupReply> small = group.submit(group.command("add", "1"));
      group.backupsAnswer = true;
      group.drain();

      // The 42nd answer of 200 kB takes them past 8 MiB.
      assertThat(replies.subList(0, 42)).allMatch(it -> it.join() instanceof GroupReply.Done);
      assertThat(replies.subList(42, 100)).allMatch(it -> problem(it.join()) == Problem.OVERLOADED);
      assertThat(small.join()).isInstanceOf(GroupReply.Done.class);
    }
  }

  /** Gives large answers. */
  private static final class Mirror implements Application {
    @Override
    public String name() {
      return "mirror";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command("echo", String.class, Set.of(), (_, text) -> text);
      registry.query("large", (_, _) -> "x".repeat(200_000));
    }
  }

  @Test
  void aPrimaryThatLosesItsMajorityRefusesThoseWhoWaitForItsDisk() {
    group.rows.cold = () -> true;
    List<CompletableFuture<GroupReply>> waiting =
        List.of(
            group.submit(get("sum")),
            group.submit(group.command("add", "1")),
            group.submit(new GroupRequest.ListEffects(null, false, null, 1)));
    group.primary.flush();
    assertThat(waiting).noneMatch(CompletableFuture::isDone);

    group.inContact = false;
    group.tick(); // No task runs, so the disk has not answered.
    assertThat(waiting).allMatch(reply -> reply.getNow(null) instanceof GroupReply.NotPrimary);

    group.inContact = true;
    group.drain();
    assertThat(group.read("sum")).as("the refused command did not run").isNull();
  }

  @Test
  void aRepeatGetsTheFirstAnswerInALaterViewFromTheDisk() {
    GroupReply.Done first = (GroupReply.Done) group.ask(command("a", "order", "\"o\"", 0));
    GroupReply refusal = group.ask(command("b", "add", "-9", 0));
    group.ask(group.command("add", "100"));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();

    GroupReply.Done again = (GroupReply.Done) group.ask(command("a", "order", "\"o\"", 0));
    assertThat(again)
        .usingRecursiveComparison()
        .ignoringFields("view", "repeated", "answer")
        .isEqualTo(first);
    assertThat(again.body()).isEqualTo(first.body());
    assertThat(body(group.ask(command("b", "add", "-9", 0))))
        .isEqualTo(body(refusal))
        .contains("overdrawn");
    assertThat(group.read("sum")).isEqualTo("101");
  }

  @Test
  void repeatsThatWaitForTheDiskTogetherRunOnce() {
    group.rows.cold = () -> true;
    List<CompletableFuture<GroupReply>> replies =
        IntStream.range(0, 3).mapToObj(_ -> group.submit(command("a", "add", "5", 0))).toList();
    group.drain();
    assertThat(replies).allSatisfy(reply -> assertThat(body(reply.join())).isEqualTo("5"));
  }

  @Test
  void aHandlerThatFailsChangesNothingAndUsesUpNoKey() {
    assertThat(problem(group.ask(command("a", "recurse", "1", 0))))
        .isEqualTo(Problem.HANDLER_FAILED);
    assertThat(problem(group.ask(command("a", "undeclared", "1", 0))))
        .isEqualTo(Problem.HANDLER_FAILED);
    assertThat(problem(group.ask(command("a", "flood", "65", 0)))).isEqualTo(Problem.TOO_LARGE);
    assertThat(problem(group.ask(command("a", "add", "\"1\"", 0)))).isEqualTo(Problem.MALFORMED);
    assertThat(problem(group.ask(command("a", "nonsense", "1", 0)))).isEqualTo(Problem.NOT_FOUND);
    assertThat(problem(group.ask(command("a", "add", " ".repeat(300_000), 0))))
        .isEqualTo(Problem.TOO_LARGE);

    assertThat(body(group.ask(command("a", "add", "1", 0)))).isEqualTo("1");
    assertThat(group.services.get("ship").calls).isEmpty();
    assertThat(group.warnings).containsExactly("the handler shop/recurse failed in group 0");
  }

  @Test
  void closingTellsEachWaiterWhetherItMayHaveBeenApplied() {
    group.backupsAnswer = false;
    CompletableFuture<GroupReply> appended = group.submit(group.command("add", "1"));
    group.drain();
    CompletableFuture<GroupReply> neverAppended = group.submit(group.command("add", "1"));
    CompletableFuture<GroupReply> read = group.submit(get("sum"));
    group.newView(1);

    assertThat(((GroupReply.Failure) appended.join()).maybeApplied()).isTrue();
    assertThat(neverAppended.join()).isInstanceOf(GroupReply.NotPrimary.class);
    assertThat(read.join()).isInstanceOf(GroupReply.NotPrimary.class);
    assertThat(group.read("sum")).isEqualTo("1");
  }

  @Test
  void aQuiescedPrimaryStillAnswersWhatCommits() {
    CompletableFuture<GroupReply> before = group.submit(group.command("add", "1"));
    group.primary.quiesce();
    int lastOp = group.log.size();
    assertThat(group.ask(group.command("add", "1"))).isInstanceOf(GroupReply.NotPrimary.class);
    group.runSeconds(6);
    assertThat(body(before.join())).isEqualTo("1");
    assertThat(group.log).hasSize(lastOp);
  }

  @Test
  void withoutAMajorityEveryoneIsRefusedPromptly() {
    group.backupsAnswer = false;
    CompletableFuture<GroupReply> waiting = group.submit(group.command("add", "1"));
    group.primary.flush();
    group.inContact = false;
    group.tick();
    assertThat(((GroupReply.Failure) waiting.join()).maybeApplied()).isTrue();
    assertThat(problem(group.ask(get("sum")))).isEqualTo(Problem.NO_MAJORITY);
  }

  @Test
  void requestsBeyondTheBoundAreRefusedAtOnce() {
    group.backupsAnswer = false;
    for (int i = 0; i < group.limits.waitingRequests(); i++) {
      assertThat(group.submit(group.command("add", "1"))).isNotDone();
    }
    assertThat(problem(group.submit(group.command("add", "1")).join()))
        .isEqualTo(Problem.OVERLOADED);
  }

  @Test
  void requestsHeldBeforeAViewHaveTheSameBoundAndAreServedInIt() {
    int bound = group.limits.waitingRequests();
    List<GroupReply> replies = new ArrayList<>();
    group.heldRequests = group.engine.newRequestQueue();
    for (int i = 0; i <= bound; i++) {
      group.heldRequests.add(group.command("add", "1"), replies::add, 0, 0);
    }
    assertThat(replies).map(it -> problem(it)).containsExactly(Problem.OVERLOADED);

    group.newView();
    assertThat(replies).hasSize(bound + 1);
    assertThat(group.read("sum")).isEqualTo(Integer.toString(bound));
  }

  @Test
  void aNodeShortOfRoomRefusesOnlyNewCommands() {
    group.services.get("pay").down = true;
    group.ask(command("a", "order", "\"o\"", 0));
    group.shortOfRoom = true;
    group.services.get("pay").down = false;
    group.runSeconds(1);
    assertThat(problem(group.order("p"))).isEqualTo(Problem.OVERLOADED);
    assertThat(body(group.ask(command("a", "order", "\"o\"", 0)))).isEqualTo("1");
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void aDeletionThatTheDisksCouldNotTakeIsRefusedAndHoldsUpNoRead() {
    group.order("o");
    group.runSeconds(1);
    group.shortOfRoom = true;
    group.diskRoom = new DiskRoom(0, 0, 0);

    assertThat(problem(group.ask(group.command("forget", "\"o\"")))).isEqualTo(Problem.OVERLOADED);
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void aNodeShortOfRoomTakesACommandThatDeletesMoreThanItWrites() {
    group.order("o");
    group.runSeconds(1);
    group.shortOfRoom = true;

    assertThat(problem(group.ask(group.command("add", "1")))).isEqualTo(Problem.OVERLOADED);
    assertThat(problem(group.ask(group.command("forget", "\"absent\""))))
        .isEqualTo(Problem.OVERLOADED);
    assertThat(problem(group.ask(group.command("replace-with-note", "[\"o\", \"longer\"]"))))
        .isEqualTo(Problem.OVERLOADED);
    assertThat(body(group.ask(group.command("replace-with-note", "[\"o\", \"x\"]"))))
        .isEqualTo("\"x\"");
    assertThat(group.read("o")).isNull();
  }

  @Test
  void waitingForSettlementCoversEffectsThatFollowEvenAcrossViews() {
    group.services.get("ship").down = true;
    CompletableFuture<GroupReply> first = group.submit(command("a", "order", "\"o\"", 500));
    group.runSeconds(1);
    assertThat(((GroupReply.Done) first.join()).unsettled()).isTrue();

    group.checkpoint();
    group.newView(0);
    CompletableFuture<GroupReply> again = group.submit(command("a", "order", "\"o\"", 60_000));
    group.runSeconds(1);
    assertThat(again).isNotDone();
    group.services.get("ship").down = false;
    group.runSeconds(1);
    assertThat(((GroupReply.Done) again.getNow(null)).unsettled()).isFalse();
    assertThat(group.services.get("ship").actions).containsExactly("o");
  }

  @Test
  void anInheritedDeleteHidesWhatALaterCheckpointStores() {
    group.ask(group.command("add", "1"));
    int written = group.commit;
    group.ask(group.command("forget", "\"sum\""));
    group.newView();
    group.checkpoint(written);
    assertThat(group.read("sum")).isNull();
  }

  @Test
  void aHandlerSeesItsOwnWritesToManyColdRecords() {
    group.rows.cold = () -> true;
    group.ask(
        group.command("tally", "[\"a\",\"a\",\"b\",\"c\",\"d\",\"e\",\"f\",\"a\",\"e\",\"f\"]"));
    assertThat(List.of("a", "b", "e", "f")).map(group::read).containsExactly("3", "1", "2", "2");
  }

  static Problem problem(GroupReply reply) {
    assertThat(reply).isInstanceOf(GroupReply.Failure.class);
    return ((GroupReply.Failure) reply).problem();
  }
}
