package dev.semel.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.restore.Finding;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.vsr.log.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores of a group whose commands each make a chain of three calls, such as a1, a2 and a3. */
class NewHistoryTest {
  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private boolean namesActions;
  private String suffix = "";

  private final class Chain implements Application {
    @Override
    public String name() {
      return "shop";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      registry.command("order", String.class, Set.of("pay"), (tx, id) -> call(tx, id + 1));
      registry.outcome(
          "next",
          (tx, outcome) -> {
            String step = outcome.context();
            tx.put(step, outcome.status());
            if (!step.endsWith("3")) {
              call(tx, "" + step.charAt(0) + (char) (step.charAt(1) + 1));
            }
          });
      registry.query("get", (records, it) -> records.get(it.get("name"), Integer.class).orElse(0));
    }

    private String call(Transaction tx, String step) {
      Effect effect = Effect.call("pay", "/step", (step + suffix).getBytes(UTF_8));
      tx.emit((namesActions ? effect.once(step) : effect).then("next", step));
      return step;
    }
  }

  private void start(DestinationKind kind) {
    group.applications = List.of(new Chain());
    group.isArchived = true;
    Duration lifetime = Duration.ofHours(kind == DestinationKind.IDEMPOTENCY_KEY ? 1 : 0);
    group.destinations = List.of(Destination.of("pay", kind, lifetime));
    group.newView();
  }

  private TestRestore archive() {
    return new TestRestore(group, group.log.subList(0, group.commit));
  }

  private void release() {
    group.release();
    group.runSeconds(5);
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
    group.runSeconds(3);
  }

  /** Returns a time at which the first call of "a" was open. The whole chain has acted since. */
  private long orderAndFinishLater() {
    pay.down = true;
    group.order("a");
    long open = group.wallMillis;
    group.runSeconds(1);
    pay.down = false;
    group.runSeconds(40);
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    return open;
  }

  /** Restores the log up to such a time, with no record of what followed. */
  private void loseTheRest() {
    pay.down = true;
    group.order("a");
    TestRestore stale = archive().incomplete();
    pay.down = false;
    group.runSeconds(40);
    stale.run();
    release();
  }

  private List<EffectReport> unknown() {
    GroupReply reply = group.ask(new GroupRequest.ListEffects(null, true, null, 10));
    return ((GroupReply.Effects) reply).effects();
  }

  private List<String> alarms() {
    return group.primary.report().destinations().stream()
        .map(DestinationReport::alarm)
        .filter(Objects::nonNull)
        .toList();
  }

  private EffectId theUnknown() {
    group.runSeconds(60);
    assertThat(unknown()).map(EffectReport::state).containsExactly(EffectReport.State.UNKNOWN);
    return unknown().getFirst().id();
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "IDEMPOTENCY_KEY"})
  void aChainRunsOnByItselfFromTheEndOfACompleteArchive(DestinationKind kind) {
    start(kind);
    pay.withholdsAnswers = true;
    GroupRequest.Command order = group.command("order", "\"a\"");
    List<EffectId> ids = ((GroupReply.Done) group.ask(order)).effects();
    assertThat(pay.actions).containsExactly("a1");
    pay.withholdsAnswers = false;

    archive().run();
    release();

    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    assertThat(unknown()).isEmpty();
    assertThat(alarms()).isEmpty();
    group.checkpoint();
    assertThat(((GroupReply.Done) group.newView().ask(order)).effects()).isEqualTo(ids);
    assertThat(group.primary.report().destinations())
        .as("the old number is done, and only a fenced one is still watched")
        .hasSize(kind == DestinationKind.FENCED ? 2 : 1)
        .allMatch(it -> it.open() == 0);
  }

  @Test
  void beforeTheReleaseOnlyAnExactTakeOverFencesAndNothingIsSent() {
    start(DestinationKind.FENCED);
    long fence = pay.fence;
    TestRestore drill = archive().drill();
    TestRestore exact = archive();

    archive().incomplete().run();
    group.order("a");
    group.runSeconds(5);
    drill.run();
    group.order("b");
    release();

    assertThat(pay.fence).isEqualTo(fence);

    exact.run();
    group.order("c");
    group.runSeconds(5);
    assertThat(pay.fence).isGreaterThan(fence);
    assertThat(pay.sent).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aDrillOfALogThatNamesNoDestinationYetCallsNobody(DestinationKind kind) {
    start(kind);
    pay.calls.clear();

    new TestRestore(group, group.log.subList(0, 1)).drill().run();
    group.order("a");
    release();
    group.runSeconds(5);

    assertThat(pay.actions).isEmpty();
    assertThat(pay.calls).isEmpty();
  }

  @Test
  void theFenceGoesAboveAViewThatTheArchiveLacks() {
    start(DestinationKind.FENCED);
    pause(true);
    group.order("a");
    pay.fence = 7L << 40;

    archive().run();
    release();
    group.newView();
    pause(false);

    assertThat(pay.fence).isGreaterThan(7L << 40);
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
  }

  @Test
  void aReceiverShowsThatAnArchiveWasNotCompleteAfterAll() {
    start(DestinationKind.FENCED);
    TestRestore detached = archive();
    group.order("a");

    detached.run();
    release();
    assertThat(alarms()).as("both numbers").hasSize(2).allMatch(it -> it.contains("--incomplete"));

    archive().incomplete().run();
    release();
    assertThat(alarms()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void atAnEarlierTimeAChainTakesItsOutcomesFromTheLedger(DestinationKind kind) {
    start(kind);
    long open = orderAndFinishLater();
    pay.sent.clear();

    assertThat(archive().at(open).run())
        .map(Finding::kind)
        .containsExactly(Finding.Kind.FOLLOW_ON, Finding.Kind.FOLLOW_ON);
    release();

    assertThat(pay.sent).isEmpty();
    assertThat(group.read("a3")).isEqualTo("200");
    assertThat(unknown()).isEmpty();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aFollowOnThatTheLedgerLacksIsHeld() {
    start(DestinationKind.FENCED);
    long open = orderAndFinishLater();
    suffix = " at another price";

    archive().at(open).run();
    release();

    assertThat(pay.actions).hasSize(3);
    assertThat(group.read("a2")).isEqualTo("0");
    assertThat(unknown()).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void theRetryOfADroppedCommandIsRefusedAndItsEffectsAreListed(DestinationKind kind) {
    start(kind);
    long before = group.wallMillis;
    group.runSeconds(1);
    GroupRequest.Command order = group.command("order", "\"a\"");
    group.ask(order);
    group.runSeconds(1);

    List<Finding> dropped = archive().at(before).run();
    release();

    assertThat(((GroupReply.Done) group.ask(order)).status()).isEqualTo(409);
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    assertThat(dropped)
        .map(it -> new String(it.row().intent().body(), UTF_8))
        .isEqualTo(pay.actions);
  }

  @Test
  void aRefusalThatNeverCommittedDoesNotComeBack() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead =
        _ -> {
          group.backupsAnswer = false;
          return FakeServices.response(402, "{\"error\":\"declined\"}");
        };
    group.order("a");
    long refused = group.wallMillis;
    pay.instead = _ -> null;
    group.freeze(Duration.ofSeconds(1));
    group.newView().runSeconds(20);

    archive().at(refused).run();
    release();

    assertThat(group.read("a1")).isEqualTo("200");
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
  }

  @Test
  void anEffectIsNotSentToAnEarlierAddressAfterItWentToALaterOne() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    List<Destination> first = group.destinations;
    pause(true);
    group.order("a");
    long unsent = group.wallMillis;
    group.runSeconds(1);
    group.destinations = List.of(first.getFirst().withAddresses(List.of("elsewhere")));
    pay.withholdsAnswers = true;
    group.newView();
    pause(false);
    group.destinations = first;

    for (TestRestore restore : List.of(archive(), archive().at(unsent))) {
      restore.run();
      release();
      pause(false);
      assertThat(pay.sent).hasSize(1);
      assertThat(unknown()).hasSize(1);
    }
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aFollowOnIsNotSentAgainAfterAnotherHistorySentItUnderItsOwnId(DestinationKind kind) {
    start(kind);
    pay.down = true;
    group.order("a");
    long first = group.wallMillis;
    group.runSeconds(1);
    pay.down = false;
    pay.instead = body -> body.equals("a2") ? FakeServices.REFUSED : null;
    group.runSeconds(40);
    TestRestore original = archive();
    archive().at(first).run();
    pay.instead = _ -> null;
    release();
    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0, true));
    group.runSeconds(5);
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");

    original.followedBy(group.log).run();
    release();

    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    assertThat(unknown()).hasSize(1);
  }

  @Test
  void aCommandOfALaterHistoryIsDroppedToo() {
    start(DestinationKind.AT_MOST_ONCE);
    List<Entry> first = List.copyOf(group.log);
    archive().run();
    release();
    GroupRequest.Command order = group.command("order", "\"a\"");
    group.ask(order);

    new TestRestore(group, first).followedBy(group.log).run();
    release();

    assertThat(((GroupReply.Done) group.ask(order)).status()).isEqualTo(409);
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
  }

  @Test
  void doubtEndsOnceAnOperatorHasAnEffectSent() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = body -> body.equals("a2") ? FakeServices.REFUSED : null;
    loseTheRest();
    pay.instead = _ -> null;
    pause(true);
    group.ask(new GroupRequest.ResolveEffect(theUnknown(), FakeServices.OK, null, 0));

    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0, true));
    group.checkpoint();
    group.newView();
    pause(false);

    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    assertThat(unknown()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "AT_MOST_ONCE"})
  void aPlainRepeatEndsNoDoubtOfWhatFollows(DestinationKind kind) {
    start(kind);
    pay.instead = body -> body.equals("a2") ? FakeServices.REFUSED : null;
    loseTheRest();
    pay.instead = _ -> null;
    group.ask(new GroupRequest.ResolveEffect(theUnknown(), FakeServices.OK, null, 0));

    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0));
    group.runSeconds(5);

    assertThat(pay.actions).endsWith("a2");
    assertThat(unknown()).hasSize(1);
  }

  @Test
  void repeatingAnEffectThatTheLostHistoryGaveUpDoesNotRepeatItsFollowOn() {
    start(DestinationKind.FENCED);
    pay.instead = body -> body.equals("a2") ? FakeServices.REFUSED : null;
    pay.down = true;
    group.order("a");
    TestRestore stale = archive().incomplete();
    pay.down = false;
    group.runSeconds(40);
    ServiceAnswer no = new ServiceAnswer(false, 400, new byte[0]);
    group.ask(new GroupRequest.ResolveEffect(unknown().getFirst().id(), no, null, 0));
    group.runSeconds(5);
    assertThat(pay.actions).containsExactly("a1", "a3");
    stale.run();
    release();
    pay.instead = _ -> null;

    group.ask(new GroupRequest.ResolveEffect(theUnknown(), FakeServices.OK, null, 0));
    group.ask(new GroupRequest.RepeatEffect(theUnknown(), 0));
    group.runSeconds(5);

    assertThat(pay.actions).containsExactly("a1", "a3", "a2");
    assertThat(unknown()).hasSize(1);
  }

  @Test
  void doubtGoesOnAfterAnEffectThatTheLostHistoryMade() {
    start(DestinationKind.FENCED);
    loseTheRest();

    group.ask(new GroupRequest.ResolveEffect(theUnknown(), FakeServices.OK, null, 0));
    group.runSeconds(5);

    assertThat(group.read("a1")).isEqualTo("200");
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
    assertThat(unknown()).hasSize(1);
  }

  @Test
  void aChainWithStableOnceNamesNeedsNoOperatorEvenIfTheArchiveIsIncomplete() {
    namesActions = true;
    group.limits = group.limits.withStableNames(true);
    start(DestinationKind.IDEMPOTENCY_KEY);

    loseTheRest();

    assertThat(group.read("a3")).isEqualTo("200");
    assertThat(pay.actions).containsExactly("a1", "a2", "a3");
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aLogThatAnEarlierReleaseHadJustRestoredReusesNoIdAndRepeatsNothing(DestinationKind kind) {
    start(kind);
    pay.down = true;
    group.order("a");
    int copy = group.commit;
    pay.down = false;
    group.runSeconds(40);
    List<EffectId> lost = ((GroupReply.Done) group.order("b")).effects();

    group.restoreInPlace(copy);
    group.runSeconds(5);
    group.checkpoint();
    List<EffectId> fresh = ((GroupReply.Done) group.newView().order("c")).effects();
    group.runSeconds(5);

    assertThat(fresh).doesNotContainAnyElementsOf(lost);
    assertThat(pay.actions).hasSize(9).doesNotHaveDuplicates();
    assertThat(unknown()).hasSize(1);
    assertThat(alarms()).isEmpty();
  }
}
