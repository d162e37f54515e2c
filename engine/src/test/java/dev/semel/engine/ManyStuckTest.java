package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** More effects are stuck than a queue keeps in memory. */
class ManyStuckTest {
  private static final int WINDOW = 8;

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  @Test
  void twentyThousandThatKeepFailingHoldUpNoNewEffect() {
    ship.instead = body -> body.equals("0") ? FakeServices.REFUSED : null;
    group.newView();
    for (int i = 1; i <= 20_000; i++) {
      group.ask(group.command("flood", "5"));
      group.tick();
      if (i % 500 == 0) {
        group.checkpoint();
      }
    }
    assertThat(ship.actions).hasSize(80_000);

    ship.instead = _ -> null;
    group.runSeconds(15);
    assertThat(ship.actions).hasSize(100_000);
    assertThat(ship.taken).as("all reported closed").isEmpty();
  }

  @Test
  void inheritedOnesThatKeepFailingDoNotSlowNewEffects() {
    group.newView().ask(new GroupRequest.SetPaused("ship", true));
    IntStream.range(0, 5000).forEach(_ -> group.ask(group.command("flood", "1")));
    group.checkpoint();
    ship.instead = body -> body.equals("0") ? FakeServices.REFUSED : null;
    group.newView().ask(new GroupRequest.SetPaused("ship", false));
    for (int i = 0; i < 1000; i++) {
      group.order("o" + i);
      group.tick();
    }
    assertThat(ship.actions).hasSizeGreaterThan(950);
  }

  @Test
  void unknownOnesLeaveMemoryAndAnOperatorStillFindsAndSettlesEach() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO).withConcurrency(128),
            Destination.fenced("ship"));
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.newView();
    // All are in flight together, before the breaker can open.
    IntStream.range(0, 100).forEach(i -> group.submit(group.command("order", "\"o" + i + '"')));
    group.runSeconds(60);
    group.checkpoint();
    group.run(Duration.ofMillis(300));
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(100 - WINDOW);
    assertThat(group.report("pay").unknown()).isEqualTo(100);
    List<EffectReport> unknown = stuck();
    assertThat(unknown).hasSize(100).allMatch(effect -> effect.state() == State.UNKNOWN);

    pay.instead = _ -> null;
    for (EffectReport effect : unknown.reversed()) {
      group.ask(
          effect.id().sequence() % 2 == 0
              ? new GroupRequest.ResolveEffect(effect.id(), FakeServices.OK, null, 0)
              : new GroupRequest.RepeatEffect(effect.id(), 0));
    }
    group.runSeconds(10);
    assertThat(pay.actions).hasSize(50).doesNotHaveDuplicates();
    assertThat(ship.actions).hasSize(100).doesNotHaveDuplicates();
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void pendingOutcomesLeaveMemoryAndEachHandlerStillRunsOnce() {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    group.shop.outcomeHandlerIsBroken = true;
    group.newView();
    IntStream.range(0, 100).forEach(i -> group.order("o" + i));
    group.checkpoint();
    group.runSeconds(20);
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(100 - 2 * WINDOW);
    assertThat(stuck()).hasSize(100).allMatch(effect -> effect.state() == State.OUTCOME_PENDING);

    group.shop.outcomeHandlerIsBroken = false;
    group.runSeconds(40);
    assertThat(ship.actions).hasSize(100).doesNotHaveDuplicates();
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  @ParameterizedTest(name = "paused: {0}")
  @ValueSource(booleans = {true, false})
  void pendingOutcomesOnDiskDoNotWaitForRetriesThatCannotBeSent(boolean paused) {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    group.shop.outcomeHandlerIsBroken = true;
    group.newView();
    IntStream.range(0, 100).forEach(i -> group.order("o" + i));
    pay.instead = _ -> FakeServices.REFUSED;
    IntStream.range(0, 5 * WINDOW).forEach(i -> group.order("late" + i));
    group.ask(new GroupRequest.SetPaused("pay", paused));
    pay.down = !paused;
    group.runSeconds(5);
    group.checkpoint();
    group.runSeconds(20);
    assertThat(group.primary.report().pendingOutcomes()).isEqualTo(100);

    group.shop.outcomeHandlerIsBroken = false;
    group.runSeconds(40);
    assertThat(group.primary.report().pendingOutcomes()).isZero();
    assertThat(ship.actions).hasSize(100).doesNotHaveDuplicates();
  }

  /** The handler is so slow to fail that some of its retries are always waiting. */
  @ParameterizedTest
  @EnumSource(DestinationKind.class)
  void pendingOutcomesThatFailSlowlyHoldUpNoCall(DestinationKind kind) {
    group.limits = Limits.DEFAULT.withLittleMemory(WINDOW);
    Scripted app = gatherOutcomesThatFailSlowly(kind);

    group.submit(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", "new"));
              return 0;
            }));
    runTurns(100);
    assertThat(pay.actions).hasSize(1);

    app.onOutcome = (_, _) -> {};
    group.runSeconds(60);
    assertThat(group.primary.report().pendingOutcomes()).isZero();
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void norDoLargeOnes() {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 4 << 20, 0);
    pay.answer = new ServiceAnswer(true, 200, new byte[30_000]);
    Scripted app = gatherOutcomesThatFailSlowly(DestinationKind.FENCED);
    for (int i = 0; i < 50; i++) {
      group.submit(
          app.command(
              tx -> {
                tx.emit(Effect.call("pay", "", "new"));
                return 0;
              }));
    }
    runTurns(100);

    assertThat(pay.actions).filteredOn(body -> body.contains("new")).hasSize(50);

    app.onOutcome = (_, _) -> {};
    group.runSeconds(60);
    assertThat(group.report("pay").open()).isZero();
    assertThat(group.primary.report().pendingOutcomes()).isZero();
  }

  @Test
  void thoseThatAreDueCanBeDiscarded() {
    gatherOutcomesThatFailSlowly(DestinationKind.FENCED);
    EffectId id = EffectId.parse("000000c0ffee-0-1-500");
    var reply = group.submit(new GroupRequest.DiscardEffect(id, State.OUTCOME_PENDING));
    runTurns(10);

    assertThat(reply.getNow(null)).isInstanceOf(GroupReply.Effects.class);
  }

  @Test
  void aHandOverDoesNotRunThemAll() {
    gatherOutcomesThatFailSlowly(DestinationKind.AT_MOST_ONCE);
    long beganMillis = group.runningMillis();
    group.primary.quiesce();

    assertThat(group.runningMillis() - beganMillis).isLessThan(200);
  }

  @Test
  void aHandOverLogsTheKeyedRefusalsThatItHasNoTimeFor() {
    handOverKeepsRefusals("declined");
  }

  @Test
  void evenIfTheyAreMoreThanMayBeUncommitted() {
    group.limits = Limits.DEFAULT.withMemory(256 << 10, 1 << 30, 0);
    handOverKeepsRefusals("x".repeat(30_000));
  }

  private void handOverKeepsRefusals(String error) {
    Scripted app = new Scripted(group);
    app.onOutcome = (_, _) -> group.freeze(Duration.ofMillis(50));
    pay.instead = _ -> FakeServices.response(402, "{\"error\":\"" + error + "\"}");
    group.startWithPay(DestinationKind.IDEMPOTENCY_KEY);
    group.submit(
        app.command(
            tx -> {
              for (int i = 0; i < 50; i++) {
                tx.emit(Effect.call("pay", "", "charge").then(Scripted.OUTCOME, ""));
              }
              return 0;
            }));
    runTurns(8);
    assertThat(pay.calls).hasSize(50);
    group.primary.quiesce();
    group.newView(group.log.size());
    group.runSeconds(10);

    assertThat(pay.calls).hasSize(50);
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void aHandOverWithLittleRoomFirstLogsTheAnswersThatCannotBeHadAgain() {
    Scripted app = new Scripted(group);
    app.onOutcome = (_, _) -> group.freeze(Duration.ofMillis(50));
    app.destinations = Set.of("pay", "ship");
    String large = "{\"page\":\"" + "x".repeat(30_000) + "\"}";
    pay.instead =
        body ->
            body.contains("good")
                ? FakeServices.response(200, large)
                : FakeServices.response(402, "{\"error\":\"declined\"}");
    group.limits = Limits.DEFAULT.withMemory(256 << 10, 1 << 30, 0);
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1)),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withConcurrency(64));
    group.newView();
    group.submit(
        app.command(
            tx -> {
              for (int i = 0; i < 20; i++) {
                tx.emit(Effect.call("pay", "", "good").then(Scripted.OUTCOME, ""));
                tx.emit(Effect.call("pay", "", "bad").then(Scripted.OUTCOME, ""));
                tx.emit(Effect.call("ship", "", "box").then(Scripted.OUTCOME, ""));
              }
              return 0;
            }));
    runTurns(12);
    assertThat(pay.calls).hasSize(40);
    assertThat(ship.calls).hasSize(20);
    group.primary.quiesce();
    app.onOutcome = (_, _) -> {};
    group.newView(group.log.size());
    group.runSeconds(10);

    assertThat(group.report("ship").open()).isZero();
    assertThat(pay.calls).filteredOn(body -> body.contains("bad")).hasSize(20);
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void aHandOverWithLittleRoomFirstLogsTheAnswersOfCallsWhoseKeyIsIgnored() {
    String large = "{\"page\":\"" + "x".repeat(30_000) + "\"}";
    pay.instead = body -> FakeServices.response(200, body.contains("keyed") ? large : "{}");
    Scripted app = emitWithSlowOutcomes(256, 30, "keyed", "other");
    runTurns(6);
    assertThat(group.primary.unloggedAnswers()).isGreaterThan(50);
    group.diskRoom = new DiskRoom(1 << 20, 1 << 20, 1 << 20);
    group.primary.quiesce();
    app.onOutcome = (_, _) -> {};
    group.diskRoom = DiskRoom.AMPLE;
    group.newView(group.log.size());
    group.runSeconds(10);

    assertThat(group.report("pay").unknown()).isZero();
    assertThat(pay.calls).as("keyed answers found no room").hasSizeGreaterThan(60);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 9, 12})
  void aCrashLeavesNoMoreCallsWhoseKeyIsIgnoredUnknownThanTheConcurrency(int turns) {
    Scripted app = emitWithSlowOutcomes(8, 60, "other");
    runTurns(turns);
    app.onOutcome = (_, _) -> {};
    group.newView(group.log.size());
    group.runSeconds(10);

    assertThat(group.report("pay").unknown()).isBetween(1L, 8L);
    assertThat(group.report("pay").open()).isEqualTo(group.report("pay").unknown());
  }

  private Scripted emitWithSlowOutcomes(int concurrency, int each, String... paths) {
    Scripted app = new Scripted(group);
    app.onOutcome = (_, _) -> group.freeze(Duration.ofMillis(50));
    group.destinations = List.of(UnkeyedOperationTest.PAY.withConcurrency(concurrency));
    group.newView();
    group.submit(
        app.command(
            tx -> {
              for (String path : paths) {
                for (int i = 0; i < each; i++) {
                  tx.emit(Effect.call("pay", "/" + path, path).then(Scripted.OUTCOME, ""));
                }
              }
              return 0;
            }));
    return app;
  }

  private Scripted gatherOutcomesThatFailSlowly(DestinationKind kind) {
    Scripted app = new Scripted(group);
    app.onOutcome = (_, _) -> failAfter(Duration.ZERO);
    group.startWithPay(kind);
    for (int i = 1; i <= 1000; i++) {
      app.run(tx -> tx.emit(Effect.call("pay", "", "old").then(Scripted.OUTCOME, "")));
      if (i % 20 == 0) {
        group.checkpoint();
      }
    }
    app.onOutcome = (_, _) -> failAfter(Duration.ofMillis(50));
    runTurns(2000);
    pay.actions.clear();
    return app;
  }

  private void failAfter(Duration work) {
    group.freeze(work);
    throw new IllegalStateException("broken");
  }

  /** Each turn has one flush, so ticks go on while outcomes wait. */
  private void runTurns(int turns) {
    for (int turn = 0; turn < turns; turn++) {
      group.tick();
      List<Runnable> ready = List.copyOf(group.tasks());
      group.tasks().clear();
      ready.forEach(Runnable::run);
      group.replicate(group.log.size());
      group.checkpoint();
    }
  }

  private List<EffectReport> stuck() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, true, null, 1000)))
        .effects();
  }
}
