package dev.semel.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Refusal;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.api.Transaction;
import dev.semel.format.AppKey;
import dev.semel.format.FeatureLevel;
import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Intent;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.RecentEffects;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.MessageReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of the calls and messages that a purged key has left. */
class OrphansTest {
  private static final String MARKER = "Mulberry";

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private final FakeServices.Service pay = group.services.get("pay");
  private final List<String> heard = new ArrayList<>();
  private boolean isMended;

  OrphansTest() {
    lone.app.onOutcome = (_, outcome) -> heard.add(outcome.context());
  }

  private int rowsOf(SystemTable table) {
    return group.rows.rows.subMap(table.key().toArray(), table.endKey()).size();
  }

  /** Every stored value, unpacked. */
  private List<String> stored() {
    return RecentEffects.withPagesSplit(List.copyOf(group.rows.rows.values())).stream()
        .map(
            row -> {
              if (!RowKey.isPage(row.key())) {
                return new String(row.value(), ISO_8859_1);
              }
              Intent intent = new EffectPage(row).row(0).intent();
              return intent.head() + intent.context() + new String(intent.body(), ISO_8859_1);
            })
        .toList();
  }

  private List<MessageReport> refusals() {
    GroupReply reply = group.ask(new GroupRequest.ListMessages(MessageState.REFUSED, null, 100));
    return ((GroupReply.MessageList) reply).messages();
  }

  private void refuseOnceMended(Transaction tx) {
    assertThat(isMended).as(tx.key()).isTrue();
    throw Refusal.conflict("no " + MARKER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRowKeepsAMarkerThatWasInEveryKindOfValue(boolean refusalsComeLate) {
    group.applications =
        List.of(
            lone.app,
            new Application() {
              @Override
              public String name() {
                return "crm";
              }

              @Override
              public void register(Registry registry, Settings settings) {
                registry.command(
                    "note",
                    String.class,
                    Set.of(),
                    (tx, _) -> {
                      refuseOnceMended(tx);
                      return 0;
                    });
              }
            });
    group.limits = group.limits.withLittleMemory(4);
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    isMended = !refusalsComeLate;
    pay.delayMillis = _ -> isMended ? 0 : 7000;
    pay.instead =
        _ ->
            FakeServices.response(
                402, "{\"error\":\"" + MARKER + "\"}", "idempotent-replayed", "true");
    Effect asks = Effect.send("shop", "ann", "run", lone.app.command(_ -> MARKER).body());
    lone.run("bob", tx -> tx.emit(asks));
    lone.run(
        "ann",
        tx -> {
          tx.put("address", MARKER);
          tx.put("visit", MARKER, Duration.ofDays(1));
          tx.schedule("t", Duration.ofDays(1), "run", ('"' + MARKER + '"').getBytes(ISO_8859_1));
          for (int i = 0; i < 6; i++) {
            Effect call = Effect.call("pay", "/" + MARKER, MARKER);
            Effect message = Effect.send("crm", "books", "note", MARKER);
            List.of(
                    call,
                    message,
                    call.then(Scripted.OUTCOME, MARKER),
                    message.then(Scripted.OUTCOME, MARKER))
                .forEach(tx::emit);
          }
        });
    lone.runSeconds(2);
    lone.run("ann", Transaction::purge);
    heard.clear();
    assertThat(stored()).anyMatch(it -> it.contains(MARKER));
    lone.runSeconds(3);
    assertThat(rowsOf(SystemTable.PURGES)).isZero();
    int erasures = rowsOf(SystemTable.ERASURES);

    lone.runSeconds(3);
    group.newView();
    isMended = true;
    lone.runSeconds(60);

    assertThat(heard).isEmpty();
    assertThat(refusals())
        .filteredOn(it -> it.command().equals("note"))
        .hasSize(refusalsComeLate ? 12 : 6);
    assertThat(group.report("pay").refused()).isPositive();
    assertThat(stored()).noneMatch(it -> it.contains(MARKER));
    assertThat(rowsOf(SystemTable.ERASURES) > erasures).isEqualTo(refusalsComeLate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "bob"})
  void aMessageOrAReceiptThatClosesLongAfterThePurgeIsErasedThen(String purged) {
    group.newView();
    group.ask(new GroupRequest.SetPaused("pay", true));
    lone.run("cat", tx -> tx.emit(Effect.call("pay", "/a", 1).then(Scripted.OUTCOME, "")));
    Effect message = lone.message("bob", _ -> lone.hearsItself = false);
    lone.run("ann", tx -> tx.emit(message));
    lone.run(purged, Transaction::purge);
    lone.runSeconds(5);
    int erasures = rowsOf(SystemTable.ERASURES);

    lone.hearsItself = true;
    lone.runSeconds(2);

    assertThat(lone.messages()).isEqualTo(MessageCounts.NONE);
    assertThat(rowsOf(SystemTable.ERASURES)).isGreaterThan(erasures);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChargeThatSucceedsAfterThePurgeIsKeptForAnOperatorAndAWithdrawnOneIsNot(boolean isSent) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.ask(new GroupRequest.SetPaused("pay", !isSent));
    pay.delayMillis = _ -> 3000;
    lone.run("ann", tx -> tx.emit(Effect.call("pay", "/a", MARKER).then(Scripted.OUTCOME, MARKER)));
    lone.runSeconds(1);
    lone.run("ann", Transaction::purge);
    lone.runSeconds(10);
    lone.run("ann", Transaction::purge);
    group.newView();
    lone.runSeconds(5);

    assertThat(heard).isEmpty();
    assertThat(group.report("pay").open()).isZero();
    assertThat(stored()).noneMatch(it -> it.contains(MARKER));
    assertThat(refusals()).hasSize(isSent ? 1 : 0);
    for (MessageReport kept : refusals()) {
      String key = ((EffectCall.ThirdParty) pay.sent.getFirst()).idempotencyKey();
      assertThat(kept.why()).contains("to pay succeeded", key);
      group.ask(new ChangeMessage(MessageId.parse(kept.id()), Verb.DISCARD_REFUSAL, null));
    }
    assertThat(lone.messages()).isEqualTo(MessageCounts.NONE);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void aMessageThatIsRefusedAfterThePurgeIsKeptForAnOperatorAndOneThatRanIsNot(
      boolean isRefused, boolean isDiskFull) {
    lone.app.destinations = Set.of();
    group.newView();
    isMended = true;
    lone.hearsItself = false;
    Effect message = lone.message("bob", isRefused ? this::refuseOnceMended : _ -> {});
    lone.run("ann", tx -> tx.emit(message.then(Scripted.OUTCOME, MARKER)));
    // On a full disk the message has no mark yet when its answer comes.
    group.diskRoom = isDiskFull ? new DiskRoom(0, 400 << 20, 400 << 20) : DiskRoom.AMPLE;
    lone.run("ann", Transaction::purge);
    lone.runSeconds(5);
    lone.hearsItself = true;
    lone.runSeconds(10);
    group.diskRoom = DiskRoom.AMPLE;
    group.newView();
    lone.runSeconds(5);

    assertThat(heard).isEmpty();
    assertThat(stored()).noneMatch(it -> it.contains(MARKER));
    assertThat(refusals()).hasSize(isRefused ? 1 : 0);
    for (MessageReport kept : refusals()) {
      group.ask(new ChangeMessage(MessageId.parse(kept.id()), Verb.DISCARD_REFUSAL, null));
    }
    assertThat(lone.messages()).isEqualTo(MessageCounts.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void thePurgingRunsOwnCallsOutlastAnOutageAndTheirRefusalsAreKeptBlank(int outageSeconds) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    isMended = true;
    pay.instead = _ -> FakeServices.REFUSED;
    Result.OfSend refusal =
        FakeServices.response(402, "{\"error\":\"" + MARKER + "\"}", "idempotent-replayed", "true");
    Effect message = lone.message("bob", this::refuseOnceMended);
    lone.run(
        "ann",
        tx -> {
          tx.emit(Effect.call("pay", "/" + MARKER, MARKER));
          tx.emit(message);
          tx.purge();
        });
    lone.runSeconds(outageSeconds);
    pay.instead = _ -> refusal;
    lone.runSeconds(90);

    assertThat(group.report("pay").refused()).isOne();
    assertThat(refusals()).singleElement().asString().doesNotContain(MARKER);
    assertThat(group.ask(new GroupRequest.ListEffects(null, false, null, 9)))
        .asString()
        .doesNotContain(MARKER);
  }

  @Test
  void aRefusalIsNotKeptIfTheHandlerThatHeardItPurgesTheKey() {
    lone.app.destinations = Set.of();
    lone.app.onOutcome =
        (tx, outcome) -> {
          heard.add(outcome.context());
          tx.purge();
        };
    group.newView();
    isMended = true;
    Effect message = lone.message("bob", this::refuseOnceMended);
    lone.run("ann", tx -> tx.emit(message.then(Scripted.OUTCOME, MARKER)));
    lone.runSeconds(15);

    assertThat(heard).containsExactly(MARKER);
    assertThat(lone.messages()).isEqualTo(MessageCounts.NONE);
  }

  @Test
  void anOperatorSeesNoPurgedTimerOrRefusalBeforeTheSweep() {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    isMended = true;
    pay.instead = _ -> FakeServices.response(402, "{}", "idempotent-replayed", "true");
    Effect message = lone.message("bob", this::refuseOnceMended);
    byte[] idle = lone.input(_ -> {});
    lone.run(
        "ann",
        tx -> {
          tx.schedule(MARKER, Duration.ofDays(1), "run", idle);
          tx.emit(Effect.call("pay", "/" + MARKER, 1));
          tx.emit(message);
        });
    lone.runSeconds(2);
    List<GroupRequest> lists =
        List.of(
            new GroupRequest.ListTimers(AppKey.of("shop", "ann"), false, null, 9),
            new GroupRequest.ListEffects(null, false, null, 9),
            new GroupRequest.ListMessages(MessageState.REFUSED, null, 9));
    assertThat(lists).allMatch(it -> group.ask(it).toString().contains(MARKER));

    lone.run(
        "ann",
        tx -> {
          tx.purge();
          tx.schedule("later", Duration.ofDays(1), "run", idle);
        });
    assertThat(lists).noneMatch(it -> group.ask(it).toString().contains(MARKER));
    assertThat(group.ask(lists.getFirst())).asString().contains("later");
  }

  @Test
  void moreOutcomeHandlersPurgeThanAGroupCanTrackAtOnce() {
    group.newView();
    lone.app.onOutcome = (tx, _) -> tx.purge();
    group.ask(new GroupRequest.SetPaused("pay", true));
    for (int i = 0; i < 10_050; i++) {
      Effect call = Effect.call("pay", "/forget", i).then(Scripted.OUTCOME, "");
      lone.run("customer" + i, tx -> tx.emit(call));
    }
    group.ask(new GroupRequest.SetPaused("pay", false));
    lone.runSeconds(10);

    assertThat(group.report("pay").open()).isZero();
    assertThat(rowsOf(SystemTable.PURGES)).isZero();
  }

  @Test
  void manyPurgesShareTheirPassesOverABacklog() {
    group.limits = group.limits.withLittleMemory(4);
    group.newView();
    group.ask(new GroupRequest.SetPaused("pay", true));
    lone.run(
        "ann", tx -> IntStream.range(0, 60).forEach(i -> tx.emit(Effect.call("pay", "/a", i))));
    lone.runSeconds(1);
    List<byte[]> scans = new ArrayList<>();
    group.rows.beforeScan = scans::add;
    for (int i = 0; i < 100; i++) {
      var _ =
          group.submit(
              lone.app.command(
                  "customer" + i,
                  tx -> {
                    tx.purge();
                    return 0;
                  }));
    }
    lone.runSeconds(2);

    assertThat(rowsOf(SystemTable.PURGES) + rowsOf(SystemTable.CANCELLATIONS)).isZero();
    assertThat(scans)
        .filteredOn(it -> Arrays.equals(it, RowKey.ofEffect(0, 0)))
        .hasSizeBetween(1, 50);
  }

  @Test
  void theSlowPassOfOnePurgeSparesWhatTheNextPurgeOfItsChainEmits() {
    group.newView();
    lone.hearsItself = false;
    Effect message = lone.message("bob", _ -> {}).then(Scripted.OUTCOME, "own");
    lone.run("cat", tx -> tx.emit(lone.message("bob", _ -> {})));
    lone.app.onOutcome =
        (tx, outcome) -> {
          heard.add(outcome.context());
          if (outcome.context().equals("first")) {
            tx.emit(message);
            tx.purge();
          }
        };
    pay.delayMillis = _ -> 1000;
    lone.run(
        "ann",
        tx -> {
          tx.emit(Effect.call("pay", "/forget", 1).then(Scripted.OUTCOME, "first"));
          tx.purge();
        });
    // Reads go one by one until the sweep has ended. The next one is the pass's, and is held.
    List<Runnable> reads = new ArrayList<>();
    group.heldReads = reads;
    for (group.checkpoint(); rowsOf(SystemTable.ERASURES) == 0; group.checkpoint()) {
      reads.removeFirst().run();
      group.drain();
    }
    group.heldReads = null;
    group.runSeconds(2);
    assertThat(heard).containsOnly("first");
    reads.getFirst().run();
    group.drain();
    lone.hearsItself = true;
    lone.runSeconds(3);

    assertThat(heard).containsOnly("first", "own");
  }

  @Test
  void aPurgeCopiesNoMessageIntoTheDisksReserveAndItsHandlerStillNeverRuns() {
    lone.app.destinations = Set.of();
    group.newView();
    lone.hearsItself = false;
    Effect message = lone.message("bob", _ -> {}).then(Scripted.OUTCOME, "old");
    lone.run("ann", tx -> tx.emit(message));
    lone.runSeconds(1);
    var messages =
        group.rows.rows.subMap(SystemTable.MESSAGES.key().toArray(), SystemTable.MESSAGES.endKey());
    var before = List.copyOf(messages.values());
    group.shortOfRoom = true;
    group.diskRoom = new DiskRoom(0, 400 << 20, 400 << 20);
    assertThat(lone.run("ann", Transaction::purge)).isInstanceOf(GroupReply.Done.class);
    lone.runSeconds(5);
    assertThat(messages.values()).isNotEmpty().containsExactlyElementsOf(before);

    lone.hearsItself = true;
    lone.runSeconds(5);
    assertThat(messages).isEmpty();
    assertThat(heard).isEmpty();
    group.diskRoom = DiskRoom.AMPLE;
    lone.runSeconds(5);
    assertThat(rowsOf(SystemTable.PURGES)).isZero();
  }

  @Test
  void purgesBlankRefusalsOnAFullDiskThoughOtherMarksMustWait() {
    lone.app.destinations = Set.of();
    group.newView();
    isMended = true;
    List<String> keys = List.of("ann", "cat");
    Effect refused = lone.message("bob", this::refuseOnceMended);
    keys.forEach(key -> lone.run(key, tx -> tx.emit(refused)));
    lone.runSeconds(2);
    lone.hearsItself = false;
    Effect open = lone.message("bob", _ -> {}).then(Scripted.OUTCOME, "old");
    lone.run("ann", tx -> tx.emit(open));
    assertThat(stored()).anyMatch(it -> it.contains(MARKER));
    group.shortOfRoom = true;
    group.diskRoom = new DiskRoom(0, 400 << 20, 400 << 20);
    for (String key : keys) {
      assertThat(lone.run(key, Transaction::purge)).isInstanceOf(GroupReply.Done.class);
      lone.runSeconds(5);
    }
    assertThat(stored()).noneMatch(it -> it.contains(MARKER));
    assertThat(rowsOf(SystemTable.PURGES)).isOne();

    group.diskRoom = DiskRoom.AMPLE;
    lone.runSeconds(5);
    assertThat(rowsOf(SystemTable.PURGES)).isZero();
    lone.hearsItself = true;
    lone.runSeconds(30);
    assertThat(lone.messages().waiting()).isZero();
    assertThat(heard).isEmpty();
  }

  @Test
  void aPurgeMarksNoCallInTheDisksReserveAndItsHandlerStillNeverRuns() {
    pay.delayMillis = _ -> 8000;
    purgeACallOnAFullDisk(false);
    assertThat(storedCalls()).hasSize(1).noneMatch(EffectRow::isOrphan);

    pay.delayMillis = _ -> 0;
    lone.runSeconds(30);
    assertThat(group.report("pay").open()).isZero();
    assertThat(heard).isEmpty();
    group.diskRoom = DiskRoom.AMPLE;
    lone.runSeconds(5);
    assertThat(rowsOf(SystemTable.PURGES)).isZero();
  }

  @Test
  void aPurgeStillWithdrawsTheBacklogThatFillsTheDisk() {
    purgeACallOnAFullDisk(true);
    assertThat(group.report("pay").open()).isZero();
    assertThat(pay.actions).isEmpty();
    assertThat(heard).isEmpty();
  }

  @Test
  @ExpectedToFail("Known issue: cancelling-a-backlog-uses-the-disks-reserve")
  void aPurgeDoesNotCopyACallIntoTheDisksReserveToCancelIt() {
    pay.delayMillis = _ -> 8000;
    purgeACallOnAFullDisk(false);
    assertThat(storedCalls()).noneMatch(EffectRow::isCancelled);
  }

  private void purgeACallOnAFullDisk(boolean isPaused) {
    group.newView();
    group.ask(new GroupRequest.SetPaused("pay", isPaused));
    lone.run("ann", tx -> tx.emit(Effect.call("pay", "/a", 1).then(Scripted.OUTCOME, "old")));
    lone.runSeconds(1);
    group.diskRoom = new DiskRoom(0, 400 << 20, 400 << 20);
    assertThat(lone.run("ann", Transaction::purge)).isInstanceOf(GroupReply.Done.class);
    lone.runSeconds(5);
  }

  private List<EffectRow> storedCalls() {
    return RecentEffects.withPagesSplit(List.copyOf(group.rows.rows.values())).stream()
        .filter(row -> RowKey.isPage(row.key()))
        .map(row -> new EffectPage(row).row(0))
        .toList();
  }

  /** A store may erase as soon as it has the request, and would keep that block for good. */
  @Test
  void anothersOpenCallKeepsNoPurgedAnswerInTheCheckpointThatAsksForItsErasure() {
    byte[] secret = new byte[4000];
    new Random(1).nextBytes(secret);
    group.newView();
    for (int closed = 0; closed < 5; closed++) {
      lone.app.run(tx -> tx.emit(Effect.call("pay", "/closes", 1)));
      group.runSeconds(1);
    }
    group.ask(new GroupRequest.SetPaused("pay", true));
    var _ = group.submit(lone.app.command("cat", _ -> secret));
    lone.app.run(tx -> tx.emit(Effect.call("pay", "/stays", 1)));
    for (int purge = 0; purge < 2; purge++) {
      var _ =
          group.submit(
              lone.app.command(
                  "cat",
                  tx -> {
                    tx.purge();
                    return 0;
                  }));
      group.runSeconds(10);
    }
    group.checkpoint();

    assertThat(Erasure.oldestIn(group.rows, 1)).isNotEmpty();
    assertThat(group.report("pay").open()).isOne();
    assertThat(group.rows.rows.values()).allMatch(row -> row.value().length < secret.length);
  }

  @Test
  void aPrimarysFastClockDelaysNoErasure() {
    group.newView();
    group.ownClockErrorMillis = 340_000;
    lone.run("ann", Transaction::purge);
    lone.runSeconds(5);

    assertThat(Erasure.oldestIn(group.rows, 100))
        .isNotEmpty()
        .allMatch(it -> it.wallMillis() <= group.wallMillis);
  }

  @Test
  void anUpgradeBlanksTheRefusedMessageOfAKeyThatWasPurgedDuringIt() {
    upgradeAfterAPurge(() -> {});
  }

  @Test
  void andOfOneWhosePurgeIsForgottenIfABlankedAnswerProvesIt() {
    upgradeAfterAPurge(this::forgetPurges);
  }

  @Test
  @ExpectedToFail("Assumption: upgrade-keeps-a-purged-keys-refused-message")
  void andOfOneWhoseAnswersHaveExpiredToo() {
    upgradeAfterAPurge(
        () -> {
          forgetPurges();
          group.rows.rows.values().removeIf(it -> it.bucket() != Row.PERMANENT);
        });
  }

  @Test
  void aBlankedAnswerProvesNothingOfLaterRefusalsOrOfOtherKeys() {
    group.newView();
    isMended = true;
    Effect message = lone.message("bob", this::refuseOnceMended);
    lone.run("cat", tx -> tx.emit(message));
    lone.run("ann", tx -> tx.emit(message));
    lone.run("ann", Transaction::purge);
    lone.runSeconds(3);
    lone.run("ann", tx -> tx.emit(message));
    lone.runSeconds(1);
    group.newView();
    lone.runSeconds(5);

    assertThat(refusals()).filteredOn(it -> it.why().contains(MARKER)).hasSize(2);
  }

  private void forgetPurges() {
    group.rows.rows.subMap(SystemTable.PURGES.key().toArray(), SystemTable.PURGES.endKey()).clear();
  }

  private void upgradeAfterAPurge(Runnable beforeUpgrade) {
    group.featureLevel = FeatureLevel.RECORDED_DOUBTS - 1;
    group.newView();
    isMended = true;
    Effect message = lone.message("bob", this::refuseOnceMended);
    lone.run("ann", tx -> tx.emit(message));
    lone.runSeconds(2);
    var kept = new TreeMap<>(group.rows.rows);
    kept.values().removeIf(it -> !new String(it.value(), ISO_8859_1).contains(MARKER));
    assertThat(kept).isNotEmpty();
    lone.run("ann", Transaction::purge);
    lone.runSeconds(3);
    group.rows.rows.putAll(kept); // The earlier release's purge left the refusal as it was.
    beforeUpgrade.run();

    group.featureLevel = FeatureLevel.RECORDED_DOUBTS;
    group.newView();
    lone.runSeconds(10);
    assertThat(lone.messages().refused()).isOne();
    assertThat(stored()).noneMatch(it -> it.contains(MARKER));
  }
}
