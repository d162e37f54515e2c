package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Answers come while their handler cannot run, since it needs a record from a stalled disk. */
class LoggedAnswersTest {
  private static final String LARGE = "{\"error\":\"" + "x".repeat(60_000) + "\"}";

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");

  private void start(DestinationKind kind) {
    Duration keyLifetime = Duration.ofHours(kind == DestinationKind.IDEMPOTENCY_KEY ? 1 : 0);
    group.destinations = List.of(Destination.of("pay", kind, keyLifetime).withConcurrency(2000));
    app.onOutcome = (tx, _) -> tx.put("runs", tx.get("runs", Integer.class).orElseThrow() + 1);
    group.newView();
    app.run(tx -> tx.put("runs", 0));
    group.checkpoint();
    group.rows.cold = () -> true;
    group.newView();
    pay.delayMillis = _ -> 500;
  }

  private void emit(int count) {
    for (int i = 0; i < count; i++) {
      app.run(tx -> tx.emit(Effect.call("pay", "", 0).then(Scripted.OUTCOME, "")));
    }
    group.run(Duration.ofMillis(100));
    group.heldReads = new ArrayList<>();
    group.run(Duration.ofMillis(420));
  }

  private void mendTheDisk() {
    group.tasks().addAll(group.heldReads);
    group.heldReads = null;
  }

  private void assertEachIsCalledAndHandledOnce(int count) {
    for (int i = 0; i < 30; i++) {
      group.runSeconds(1);
      group.checkpoint();
    }
    assertThat(pay.calls).hasSize(count);
    assertThat(app.read("runs")).isEqualTo(Integer.toString(count));
    assertThat(group.report("pay").open() + group.primary.report().pendingOutcomes()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"IDEMPOTENCY_KEY", "AT_MOST_ONCE"})
  void aThirdPartysAnswersOutlastACrash(DestinationKind kind) {
    start(kind);
    emit(20);
    group.runSeconds(1);

    group.heldReads = null;
    group.newView();

    assertEachIsCalledAndHandledOnce(20);
  }

  @Test
  void aNewCallIsNotInDoubtThoughInheritedAnswersAwaitTheirHandlers() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    emit(20);
    group.runSeconds(1);
    group.heldReads = null;
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("not yet");
        };
    group.newView();
    app.run(tx -> tx.emit(Effect.call("pay", "", 0)));

    assertThat(group.primary.report().pendingOutcomes()).isEqualTo(20);
    assertThat(group.report("pay").open()).isOne();
    assertThat(group.report("pay").inDoubt()).isZero();
  }

  @Test
  void anAnswerWhoseHandlerRunsSoonIsNotLogged() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    emit(1);
    group.run(Duration.ofMillis(50));

    assertThat(pay.calls).hasSize(1);
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  @Test
  void aLargeTakeOverClosesBeforeAnyHandlerHasRun() {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    start(DestinationKind.FENCED);
    pay.delayMillis = _ -> 60_000;
    emit(50);
    group.runSeconds(1);

    group.heldReads = null;
    pay.controlDelayMillis = 200;
    group.newView();
    group.heldReads = new ArrayList<>();
    pay.controlDelayMillis = 0;
    group.run(Duration.ofMillis(200));
    assertThat(pay.closed).hasSize(50);
    assertThat(group.primary.report().pendingOutcomes()).isEqualTo(50);

    group.heldReads = null;
    group.newView();
    assertEachIsCalledAndHandledOnce(50);
  }

  @Test
  void aTakeOversAnswersSlowNewRequestsOnlyOnceTheyHaveWaitedForSeconds() {
    start(DestinationKind.FENCED);
    pay.delayMillis = _ -> 60_000;
    emit(50);
    group.heldReads = null;
    List<Long> behindSeconds = new ArrayList<>();
    app.onOutcome =
        (_, _) -> {
          behindSeconds.add(Duration.ofNanos(group.primary.behindNanos()).toSeconds());
          group.freeze(Duration.ofMillis(100));
        };
    group.newView().runSeconds(1);

    assertThat(behindSeconds.subList(0, 25)).containsOnly(0L);
    assertThat(behindSeconds.get(45)).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"IDEMPOTENCY_KEY", "AT_MOST_ONCE"})
  void aHandOverWaitsUntilTheSpoolIsInTheLog(DestinationKind kind) {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 1 << 20, 0);
    start(kind);
    // An at-most-once call holds memory for its answer, so only a larger reply is spooled.
    String reply = LARGE + " ".repeat(kind == DestinationKind.AT_MOST_ONCE ? 500_000 : 0);
    pay.instead = _ -> FakeServices.response(200, reply);
    emit(60);
    assertThat(group.services.spooled).isPositive();

    for (int ticks = 0; !group.primary.finishCalls(); ticks++) {
      assertThat(ticks).isLessThan(100);
      group.run(Duration.ofMillis(10));
    }
    group.primary.quiesce();
    group.heldReads = null;
    group.newView(group.log.size());

    assertEachIsCalledAndHandledOnce(60);
  }

  @Test
  void anOutcomeThatIsDiscardedWhileItsHandlerWaitsNeverRuns() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    emit(2);
    group.runSeconds(1);

    EffectId id = EffectId.parse("000000c0ffee-0-1-1");
    GroupReply reply = group.ask(new GroupRequest.DiscardEffect(id, State.OUTCOME_PENDING));
    mendTheDisk();
    group.runSeconds(1);

    assertThat(reply).isInstanceOf(GroupReply.Effects.class);
    assertThat(app.read("runs")).isEqualTo("1");
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }
}
