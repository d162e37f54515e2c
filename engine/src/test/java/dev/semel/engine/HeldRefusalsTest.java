package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Destination;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed calls that are refused after every member has restarted, with no mark of a replay. */
class HeldRefusalsTest {
  private static final String DECLINE = "{\"error\":\"declined\"}";
  private static final String HEARD_REFUSED = "402 " + DECLINE;

  private final LoneGroup lone = new LoneGroup();
  private final TestGroup group = lone.group;
  private final FakeServices.Service pay = group.services.get("pay");
  private final List<String> heard = new ArrayList<>();
  private final List<EffectId> ids = new ArrayList<>();

  HeldRefusalsTest() {
    lone.app.onOutcome =
        (_, outcome) ->
            heard.add(
                outcome.status()
                    + " "
                    + new String(outcome.body(byte[].class), StandardCharsets.UTF_8));
    pay.instead = _ -> FakeServices.response(402, DECLINE);
  }

  /** Emits calls that have not been sent when every member restarts. */
  private void restartWith(int calls, UnaryOperator<Effect> options) {
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.ask(new GroupRequest.SetPaused("pay", true));
    for (int i = 0; i < calls; i++) {
      Effect charge = options.apply(Effect.call("pay", "/charges", i).named("charge"));
      ids.addAll(((GroupReply.Done) lone.run("ann", tx -> tx.emit(charge))).effects());
    }
    group.restartAll(group.commit);
    group.ask(new GroupRequest.SetPaused("pay", false));
  }

  private void restartWith(int calls) {
    restartWith(calls, call -> call.then(Scripted.OUTCOME, ""));
  }

  private void cancel() {
    lone.run("ann", tx -> tx.cancel("charge"));
  }

  private void assertThatTheReleaseEndsAllAsRefusedWithNoCall() {
    int calls = pay.calls.size();
    pay.instead = _ -> null;
    lone.runSeconds(20);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").hold()).contains("restarted");

    group.release();
    lone.runSeconds(10);
    assertThat(heard).hasSameSizeAs(ids).containsOnly(HEARD_REFUSED);
    assertThat(pay.calls).hasSize(calls);
    assertThat(group.report("pay").open()).isZero();
  }

  /** Twelve do not fit in memory. */
  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "1, true, false",
    "1, false, true",
    "1, true, true",
    "12, false, false",
    "12, false, true",
    "12, true, true"
  })
  void theReleaseMakesTheRefusalTheOutcome(int calls, boolean failsOver, boolean isCancelled) {
    group.limits = group.limits.withLittleMemory(4);
    restartWith(calls);
    lone.runSeconds(20);
    assertThat(pay.calls).hasSize(2 * calls);
    if (failsOver) {
      group.newView();
    }
    if (isCancelled) {
      cancel();
    }
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  /** Each then leaves memory as soon as the next is read, and never waits there for its turn. */
  @Test
  void soItDoesWhileMemoryIsFull() {
    group.limits = group.limits.withLittleMemory(4).withMemory(1 << 20, 1_000, 0);
    restartWith(12);
    lone.runSeconds(20);
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandlerThatFailsOnTheOutcomeRunsAgain(boolean isReplayed) {
    var working = lone.app.onOutcome;
    lone.app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    pay.instead =
        _ ->
            FakeServices.response(
                402, DECLINE, "idempotent-replayed", "" + (isReplayed && pay.calls.size() > 1));
    restartWith(1);
    lone.runSeconds(20);
    if (!isReplayed) {
      group.release();
      lone.runSeconds(2);
    }
    assertThat(group.primary.report().pendingOutcomes()).isOne();

    lone.app.onOutcome = working;
    group.release();
    lone.runSeconds(120);
    assertThat(heard).containsExactly(HEARD_REFUSED);
  }

  @Test
  void aPauseThatKeepsTheSecondCallWaitingDoesNotKeepTheOutcomeWaiting() {
    restartWith(1);
    group.ask(new GroupRequest.SetPaused("pay", true));
    assertThat(pay.calls).hasSize(1);
    lone.runSeconds(20);
    group.release();
    lone.runSeconds(2);
    assertThat(heard).containsExactly(HEARD_REFUSED);
  }

  @Test
  void aHandOverWaitsForTheSecondCall() {
    restartWith(1);
    pay.delayMillis = _ -> 3_000;
    while (pay.sent.size() < 2) {
      group.run(Duration.ofMillis(10));
    }
    assertThat(group.primary.finishCalls()).isFalse();
    lone.runSeconds(4);
    assertThat(group.primary.finishCalls()).isTrue();
    group.newView();
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  @Test
  void aHandOverDoesNotStartTheSecondCall() {
    restartWith(1);
    for (int ticks = 0; ticks < 300; ticks++) {
      assertThat(group.primary.finishCalls()).isTrue();
      group.run(Duration.ofMillis(10));
    }
    assertThat(pay.sent).hasSize(1);
  }

  @Test
  void aCallThatIsCancelledAfterItsFirstRefusalIsNotSentByTheNextPrimary() {
    restartWith(1);
    assertThat(pay.calls).hasSize(1);
    cancel();
    group.newView();
    assertThat(pay.calls).hasSize(1);
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  @Test
  void aCancellationThatFindsTheSecondCallMarkedKeepsTheRefusal() {
    restartWith(1);
    assertThat(pay.calls).hasSize(1);
    group.backupsAnswer = false;
    group.backupsConfirm = true;
    group.runSeconds(2);
    cancel();
    group.backupsAnswer = true;
    group.drain();
    group.newView();
    assertThat(pay.calls).hasSize(1);
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  @Test
  void aCallWhoseDeadlinePassesWhileItsSecondAttemptsAreTurnedAwayKeepsItsRefusal() {
    Instant deadline = Instant.ofEpochMilli(group.wallMillis + 10_000);
    pay.instead = _ -> FakeServices.response(pay.calls.size() == 1 ? 402 : 429, DECLINE);
    restartWith(1, call -> call.notAfter(deadline).then(Scripted.OUTCOME, ""));
    lone.runSeconds(15);
    assertThat(pay.calls).hasSizeGreaterThan(2);
    group.newView();
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
  }

  @Test
  void aSecondAttemptIsNotMadeOnceTheKeyMayHaveLapsed() {
    restartWith(1);
    assertThat(pay.calls).hasSize(1);
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(101);
    group.ask(new GroupRequest.SetPaused("pay", false));
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void aSecondAttemptIsNotMadeByAPrimaryWhoseSettingsGiveItNoKey() {
    restartWith(1);
    assertThat(pay.calls).hasSize(1);
    group.destinations = List.of(UnkeyedOperationTest.PAY, Destination.fenced("ship"));
    group.newView();
    assertThatTheReleaseEndsAllAsRefusedWithNoCall();
    assertThat(pay.calls).hasSize(1);
  }

  @Test
  void aRefusalIsNotHeldOnceALaterAttemptMayHaveActed() {
    pay.instead =
        _ -> pay.calls.size() == 2 ? FakeServices.TIMED_OUT : FakeServices.response(402, DECLINE);
    restartWith(1);
    lone.runSeconds(5);
    group.newView().release();
    lone.runSeconds(150);
    assertThat(heard).isEmpty();
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aRunOfRefusalsThatAGatewayMayHaveWrittenIsNotBelievedAtTheRelease() {
    pay.instead = _ -> FakeServices.response(422, "{}");
    restartWith(30);
    lone.runSeconds(20);
    group.release();
    lone.runSeconds(300);
    assertThat(heard).hasSize(10);
    assertThat(group.report("pay").unknown()).isEqualTo(20);
  }

  @Test
  void aRestoreBelievesNoHeldRefusal() {
    restartWith(1);
    lone.runSeconds(20);
    group.restore(group.commit);
    lone.runSeconds(1);
    group.newView().release();
    pay.instead = _ -> null;
    lone.runSeconds(20);
    assertThat(heard).doesNotContain(HEARD_REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorSeesTheHeldRefusalAndOneWithNoHandlerIsKept(boolean isReleased) {
    restartWith(1, call -> call);
    lone.runSeconds(20);
    group.newView();
    if (isReleased) {
      group.release();
    }
    lone.runSeconds(5);
    EffectReport shown =
        ((GroupReply.Effects) group.ask(new GroupRequest.ShowEffect(ids.getFirst())))
            .effects()
            .getFirst();
    assertThat(shown.state())
        .isEqualTo(isReleased ? EffectReport.State.REFUSED : EffectReport.State.BACKING_OFF);
    assertThat(shown.mayHaveActed()).isEqualTo(!isReleased);
    assertThat(shown.bodies().answer().text()).isEqualTo(DECLINE);
  }
}
