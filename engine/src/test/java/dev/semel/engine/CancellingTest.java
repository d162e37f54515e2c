package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.engine.restore.Finding;
import dev.semel.format.SystemTable;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cancelled or overdue effect is withdrawn if it has certainly not acted, and otherwise goes on.
 */
class CancellingTest {
  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");

  /** What handlers have heard, by the effects' contexts. */
  private final Map<String, String> heard = new TreeMap<>();

  private void start(DestinationKind kind) {
    group.limits = Limits.DEFAULT.withLittleMemory(16);
    app.onOutcome =
        (_, outcome) ->
            heard.merge(
                outcome.context(),
                outcome.withdrawn() && !outcome.succeeded() ? "withdrawn" : "" + outcome.status(),
                String::concat);
    group.startWithPay(kind);
  }

  private static Effect booking(String id) {
    return Effect.call("pay", "", id).named(id).then(Scripted.OUTCOME, id);
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
  }

  private void gatherBacklog(UnaryOperator<Effect> each) {
    pause(true);
    IntStream.range(0, 500).forEach(i -> app.run(tx -> tx.emit(each.apply(booking("b" + i)))));
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(400);
  }

  private Instant inSeconds(int seconds) {
    return Instant.ofEpochMilli(group.wallMillis).plusSeconds(seconds);
  }

  private void assertNothingIsLeft() {
    group.runSeconds(2);
    group.checkpoint();
    assertThat(group.report("pay").open()).isZero();
    assertThat(group.report("pay").refused()).isZero();
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(
            group.rows.scan(SystemTable.DUE.key().toArray(), SystemTable.CANCELLATIONS.endKey(), 1))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void unsentEffectsAreWithdrawnInMemoryAndOnDisk(DestinationKind kind) {
    start(kind);
    gatherBacklog(effect -> effect);
    app.run(tx -> List.of("b300", "b499", "never emitted").forEach(tx::cancel));
    group.runSeconds(1);
    assertThat(heard).isEqualTo(Map.of("b300", "withdrawn", "b499", "withdrawn"));

    pause(false);
    group.runSeconds(20);
    assertThat(pay.calls).hasSize(498).doesNotContain("\"b300\"", "\"b499\"");
    assertThat(group.engine.counters().get(Event.EFFECT_WITHDRAWN)).isEqualTo(2);
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCancellationThatHasOnlyJustCommittedOutlastsItsPrimary(DestinationKind kind) {
    start(kind);
    gatherBacklog(effect -> effect.named("all"));
    group.submit(
        app.command(
            tx -> {
              tx.cancel("all");
              return 0;
            }));
    group.submit(new GroupRequest.SetPaused("pay", false));
    group.primary.flush();
    group.newView(1);
    group.runSeconds(20);

    assertThat(pay.calls).isEmpty();
    assertThat(heard.values()).hasSize(500).containsOnly("withdrawn");
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aBacklogIsWithdrawnAtItsDeadlineWithNoCall(DestinationKind kind) {
    start(kind);
    gatherBacklog(effect -> effect.notAfter(inSeconds(30)));
    group.newView().runSeconds(29);
    assertThat(heard).isEmpty();

    group.runSeconds(5);
    assertThat(heard.values()).hasSize(500).containsOnly("withdrawn");
    assertThat(pay.calls).isEmpty();
    assertNothingIsLeft();
  }

  @Test
  void anEffectThatWasOnlyTurnedAwayIsWithdrawnDuringItsWait() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> new Result.Response(429, _ -> null, new byte[0], false, 60_000);
    app.run(tx -> tx.emit(booking("b")));
    group.runSeconds(1);
    app.run(tx -> tx.cancel("b"));
    group.runSeconds(1);

    assertThat(heard).containsEntry("b", "withdrawn");
    assertThat(pay.calls).hasSize(1);
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void theAnswerOfACallInFlightDecides(DestinationKind kind) {
    start(kind);
    pay.delayMillis = _ -> 3_000;
    pay.instead = body -> body.contains("unreached") ? FakeServices.REFUSED : null;
    app.run(tx -> List.of("done", "unreached").forEach(id -> tx.emit(booking(id).named("b"))));
    group.runSeconds(1);
    app.run(tx -> tx.cancel("b"));
    group.runSeconds(1);
    assertThat(heard).isEmpty();

    group.runSeconds(5);
    assertThat(heard).isEqualTo(Map.of("done", "200", "unreached", "withdrawn"));
    assertThat(pay.calls).hasSize(2);
    assertNothingIsLeft();
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "IDEMPOTENCY_KEY"})
  void anEffectInDoubtIsRepeatedUntilItsVerdict(DestinationKind kind) {
    start(kind);
    pay.instead = _ -> FakeServices.TIMED_OUT;
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(2))));
    group.runSeconds(1);
    app.run(tx -> tx.cancel("b"));
    group.runSeconds(5);
    assertThat(heard).isEmpty();
    assertThat(listed().cancelled()).isTrue();

    pay.instead = _ -> null;
    group.runSeconds(10);
    assertThat(heard).containsEntry("b", "200");
    assertNothingIsLeft();
  }

  @Test
  void aFailOverInventsNoWithdrawal() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.delayMillis = _ -> 600_000;
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(2))));
    group.runSeconds(1);
    group.newView().runSeconds(60);

    assertThat(pay.actions).hasSize(1);
    assertThat(heard).isEmpty();
    assertThat(listed().state()).isEqualTo(EffectReport.State.UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aRestoreInventsNoWithdrawal(DestinationKind kind) {
    start(kind);
    pause(true);
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(5))));
    int copied = group.commit;
    pause(false);
    group.runSeconds(10);
    assertThat(heard.remove("b")).isEqualTo("200");

    group.restore(copied);
    pause(false);
    group.runSeconds(20);
    assertThat(heard).doesNotContainValue("withdrawn");
    assertThat(pay.actions).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void afterAFullRestartAWithdrawalWaitsForTheOperator(DestinationKind kind) {
    start(kind);
    pause(true);
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(5))));
    group.restartAll(group.commit);
    group.runSeconds(10);
    pause(false);
    group.runSeconds(5);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").hold()).contains("restarted");

    group.release();
    group.runSeconds(2);
    assertThat(heard).containsEntry("b", "withdrawn");
    assertThat(pay.calls).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCancellationCoversOnlyWhatWasEmittedBeforeIt(DestinationKind kind) {
    start(kind);
    app.run(tx -> tx.emit(booking("warm-up")));
    app.run(
        tx -> {
          tx.emit(booking("first").named("b"));
          tx.emit(Effect.call("pay", "", "no handler").named("b"));
          tx.cancel("b");
          tx.emit(booking("second").named("b"));
        });
    group.runSeconds(2);

    assertThat(heard).containsEntry("first", "withdrawn").containsEntry("second", "200");
    assertThat(pay.calls).hasSize(2);
    assertNothingIsLeft();
  }

  @Test
  void aKeptRefusalHasNoNameOrDeadlineAnyMore() {
    start(DestinationKind.FENCED);
    pay.answer = new ServiceAnswer(false, 402, new byte[0]);
    app.run(tx -> tx.emit(Effect.call("pay", "", "b").named("b").notAfter(inSeconds(2))));
    group.runSeconds(3);
    app.run(tx -> tx.cancel("b"));
    group.ask(new GroupRequest.DiscardEffect(listed().id(), EffectReport.State.REFUSED));

    assertNothingIsLeft();
  }

  @Test
  void aReservingReceiverThatHasDroppedAnEffectGetsItAgain() {
    start(DestinationKind.FENCED);
    pay.reserves = true;
    app.run(tx -> tx.emit(booking("warm-up")));
    group.runSeconds(1);
    pay.delayMillis = _ -> pay.actions.size() > 1 ? 600_000 : 0;
    app.run(tx -> tx.emit(booking("acted").named("b")));
    group.runSeconds(1);
    assertThat(pay.actions).hasSize(2);
    pause(true);
    app.run(tx -> tx.emit(booking("unsent").named("b")));
    pay.taken.clear();
    group.newView();
    app.run(tx -> tx.cancel("b"));
    group.runSeconds(2);

    assertThat(heard).containsEntry("unsent", "withdrawn").doesNotContainKey("acted");
  }

  @Test
  void aRestoreThatDropsACancellationListsTheCallThatStaysWithdrawn() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pause(true);
    app.run(tx -> tx.emit(Effect.call("pay", "/book", "b").named("b")));
    group.runSeconds(1);
    long atMillis = group.wallMillis;
    group.runSeconds(1);
    app.run(tx -> tx.cancel("b"));
    group.runSeconds(1);

    assertThat(new TestRestore(group, group.log).at(atMillis).run())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.WITHDRAWN_LATER);
  }

  @Test
  void aKeyCancelsOnlyItsOwnEffects() {
    start(DestinationKind.FENCED);
    pause(true);
    app.run(tx -> tx.emit(booking("b")));
    GroupRequest.Command cancel =
        app.command(
            tx -> {
              tx.cancel("b");
              return 0;
            });
    group.ask(
        new GroupRequest.Command(cancel.app(), "other", cancel.name(), "k", cancel.body(), 0));
    pause(false);
    group.runSeconds(2);

    assertThat(heard).containsEntry("b", "200");
  }

  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void aCallThatWaitsForAConnectionIsStopped(DestinationKind kind) {
    start(kind);
    pay.connectMillis = 3_000;
    pay.ignoresClocks = true; // A renewal covers the calls that wait.
    app.run(
        tx ->
            List.of(
                    booking("cancelled"),
                    booking("overdue").notAfter(inSeconds(2)),
                    booking("wanted"))
                .forEach(tx::emit));
    group.runSeconds(1);
    app.run(tx -> tx.cancel("cancelled"));
    group.runSeconds(3);
    assertThat(heard)
        .isEqualTo(Map.of("cancelled", "withdrawn", "overdue", "withdrawn", "wanted", "200"));

    app.run(tx -> tx.emit(booking("paused")));
    group.runSeconds(1);
    pause(true);
    group.runSeconds(5);
    assertThat(pay.calls).hasSize(1);
    pause(false);
    group.runSeconds(5);
    assertThat(heard).containsEntry("paused", "200");

    app.run(tx -> tx.emit(Effect.call("pay", "", "purged")));
    group.runSeconds(1);
    app.run(tx -> tx.purge());
    group.runSeconds(5);
    assertThat(pay.calls).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"IDEMPOTENCY_KEY", "AT_MOST_ONCE"})
  void theNextPrimaryFindsNoMarkOfACallThatWasNeverWanted(DestinationKind kind) {
    start(kind);
    app.run(tx -> tx.emit(booking("warm-up")));
    group.run(Duration.ofMillis(100));
    group.backupsAnswer = false;
    app.run(tx -> tx.emit(booking("cancelled")));
    app.run(tx -> tx.cancel("cancelled"));
    app.run(tx -> tx.emit(booking("overdue").notAfter(inSeconds(-1))));
    group.newView(Integer.MAX_VALUE / 2);
    group.runSeconds(5);
    assertThat(heard).containsEntry("cancelled", "withdrawn").containsEntry("overdue", "withdrawn");
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void aReservedCallIsWithdrawnAtItsDeadline() {
    start(DestinationKind.FENCED);
    pay.reserves = true;
    pay.delayMillis = _ -> 1_000;
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(3))));
    group.run(Duration.ofMillis(500));
    pause(true);
    group.runSeconds(5);
    assertThat(pay.reservedAt).hasSize(1);
    assertThat(heard).containsEntry("b", "withdrawn");
    pause(false);
    assertNothingIsLeft();
    assertThat(pay.actions).isEmpty();
  }

  /** A proxy may have passed a copy of the call to another of the receiver's processes. */
  @Test
  void aCallThatMetAnExpiredLeaseIsNotWithdrawn() {
    start(DestinationKind.FENCED);
    pay.instead = _ -> pay.calls.size() == 1 ? new Result.LeaseExpired() : null;
    pay.delayMillis = _ -> 2_000;
    app.run(tx -> tx.emit(booking("b").notAfter(inSeconds(1))));
    group.runSeconds(6);
    assertThat(heard).containsEntry("b", "200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearingAnAlarmSendsNoCallThatWasCancelledUnsent(boolean failsOver) {
    start(DestinationKind.FENCED);
    pause(true);
    app.run(tx -> tx.emit(booking("before").named("b")));
    if (failsOver) {
      app.run(tx -> tx.cancel("b"));
      group.runSeconds(1);
    }
    pay.store = "another";
    app.run(tx -> tx.emit(booking("wanted")));
    group.runSeconds(5);
    pause(false);
    group.runSeconds(2);
    String alarm = group.report("pay").alarm();
    assertThat(alarm).isNotNull();
    app.run(tx -> tx.emit(booking("during").named("b")));
    app.run(tx -> tx.cancel("b"));
    pay.store = "first";
    if (failsOver) {
      group.newView().runSeconds(5);
    }
    group.ask(new GroupRequest.ClearAlarm("pay", alarm));
    group.runSeconds(10);
    assertThat(heard)
        .isEqualTo(Map.of("before", "withdrawn", "during", "withdrawn", "wanted", "200"));
  }

  private EffectReport listed() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects("pay", false, null, 10)))
        .effects()
        .getFirst();
  }
}
