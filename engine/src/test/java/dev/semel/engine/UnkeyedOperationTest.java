package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.ApiOperations;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A keyed destination's provider ignores the key on some paths. */
class UnkeyedOperationTest {
  private static final ApiOperations OPERATIONS =
      new ApiOperations("POST", "", ApiOperations.matching(List.of("POST /keyed")));
  static final Destination PAY =
      Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
          .withReplies(
              new ReplyRules(List.of(), List.of(), List.of(), List.of(), OPERATIONS, true));

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final FakeServices.Service pay = group.services.get("pay");

  UnkeyedOperationTest() {
    group.destinations = List.of(PAY);
    group.newView();
  }

  private void emitBoth() {
    app.run(
        tx -> List.of("keyed", "other").forEach(it -> tx.emit(Effect.call("pay", "/" + it, it))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsNotSentAgainAfterATimeoutOrAFailOver(boolean failsOver) {
    pay.instead = _ -> FakeServices.TIMED_OUT;
    pay.delayMillis = _ -> failsOver ? 600_000 : 0;
    emitBoth();
    group.runSeconds(1);
    group.newView().runSeconds(10);

    assertThat(pay.calls).containsOnlyOnce("\"other\"").hasSizeGreaterThan(2);
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aHandOverWaitsForItAloneAndNoOtherStarts() {
    pay.delayMillis = _ -> 600_000;
    app.run(tx -> tx.emit(Effect.call("pay", "/keyed", "keyed")));
    assertThat(group.primary.finishCalls()).isTrue();
    group.runSeconds(1); // That hand-over is given up.

    pay.delayMillis = _ -> 300;
    app.run(tx -> tx.emit(Effect.call("pay", "/other", "first")));
    assertThat(group.primary.finishCalls()).isFalse();
    app.run(tx -> tx.emit(Effect.call("pay", "/other", "second")));
    for (int ticks = 0; !group.primary.finishCalls(); ticks++) {
      assertThat(ticks).isLessThan(100);
      group.run(Duration.ofMillis(10));
    }
    assertThat(pay.calls).containsExactly("\"keyed\"", "\"first\"");

    group.primary.quiesce();
    group.replicate(group.log.size());
    group.newView().runSeconds(10);
    assertThat(pay.calls).containsOnlyOnce("\"first\"", "\"second\"");
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void itAloneIsHeldBackWhileAHandOverWaitsForAnotherDestination() {
    assertThat(group.primary.finishCalls()).isTrue();
    emitBoth();
    for (int ticks = 0; ticks < 200; ticks++) {
      var _ = group.primary.finishCalls();
      group.run(Duration.ofMillis(10));
    }
    assertThat(pay.calls).containsExactly("\"keyed\"");

    group.runSeconds(2);
    assertThat(pay.calls).containsExactly("\"keyed\"", "\"other\"");
  }

  @Test
  void itAloneWaitsAfterAFullRestart() {
    group.ask(new GroupRequest.SetPaused("pay", true));
    emitBoth();
    emitBoth();
    group.restartAll(group.commit);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);

    assertThat(pay.calls).containsExactly("\"keyed\"", "\"keyed\"");
  }

  @Test
  void anOverdueCallHoldsNoKeyedOneAfterAFullRestart() {
    group.ask(new GroupRequest.SetPaused("pay", true));
    Instant soon = Instant.ofEpochMilli(group.wallMillis + 1000);
    app.run(tx -> tx.emit(Effect.call("pay", "/keyed", "overdue").notAfter(soon)));
    app.run(tx -> tx.emit(Effect.call("pay", "/keyed", "keyed")));
    group.restartAll(group.commit);
    group.runSeconds(5);
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);

    assertThat(pay.calls).containsExactly("\"keyed\"");
  }
}
