package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThirdPartyTest {
  private static final EffectId CHARGE = EffectId.parse("000000c0ffee-0-1-1");

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start(DestinationKind kind) {
    Duration lifetime =
        kind == DestinationKind.IDEMPOTENCY_KEY ? Duration.ofSeconds(100) : Duration.ZERO;
    group.destinations = List.of(Destination.of("pay", kind, lifetime), Destination.fenced("ship"));
    group.newView();
  }

  private State state() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ShowEffect(CHARGE)))
        .effects()
        .getFirst()
        .state();
  }

  /** Commits an order, and stops when its mark has been appended. */
  private void orderUpToTheMark() {
    group.backupsAnswer = false;
    group.order("o");
    group.replicate(group.log.size());
    group.drain();
  }

  @Test
  void nothingIsSentBeforeItsMarkCommits() {
    start(DestinationKind.AT_MOST_ONCE);
    orderUpToTheMark();
    assertThat(pay.calls).isEmpty();
    group.newView();
    assertThat(pay.calls).containsExactly("o");
  }

  @Test
  void anInheritedMarkMakesAnAtMostOnceEffectUnknown() {
    start(DestinationKind.AT_MOST_ONCE);
    orderUpToTheMark();
    group.newView(1);
    group.runSeconds(30);
    assertThat(state()).as("its call could still be under way").isEqualTo(State.IN_FLIGHT);
    group.runSeconds(10);
    assertThat(pay.calls).isEmpty();
    assertThat(state()).isEqualTo(State.UNKNOWN);
  }

  @Test
  void aPlannedHandOverLiftsUnusedMarks() {
    start(DestinationKind.AT_MOST_ONCE);
    orderUpToTheMark();
    group.primary.quiesce();
    group.replicate(group.log.size());
    group.newView();
    assertThat(pay.calls).containsExactly("o");
  }

  @Test
  void beforeAHandOverCallsInFlightEndAndNoOtherStarts() {
    start(DestinationKind.AT_MOST_ONCE);
    List<Boolean> finished = new ArrayList<>();
    pay.instead =
        _ -> {
          finished.add(group.primary.finishCalls());
          return null;
        };
    group.order("a");
    group.order("b");
    assertThat(finished).as("asked during the first call").containsExactly(false);
    assertThat(group.primary.finishCalls()).isTrue();

    pay.instead = _ -> null;
    group.primary.quiesce();
    group.replicate(group.log.size());
    group.newView();
    assertThat(pay.calls).containsExactly("a", "b");
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  @ExpectedToFail("Known issue: hung-calls-hold-sound-ones-at-a-move")
  void aHungCallHoldsNoOtherDestinationForLong() {
    group.destinations =
        List.of(
            Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    Scripted app = new Scripted(group);
    group.newView();
    pay.delayMillis = _ -> 600_000;
    app.run(tx -> tx.emit(Effect.call("pay", "/", "hung")));
    assertThat(group.primary.finishCalls()).isFalse();
    app.run(tx -> tx.emit(Effect.call("ship", "/", "sound")));
    for (int ticks = 0; ticks < 1000; ticks++) {
      var _ = group.primary.finishCalls();
      group.run(Duration.ofMillis(10));
    }
    assertThat(group.services.get("ship").calls).hasSize(1);
  }

  @Test
  void callsGoOnWhenAHandOverIsGivenUp() {
    start(DestinationKind.AT_MOST_ONCE);
    group.primary.finishCalls();
    group.order("o");
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void atMostOnceIsRepeatedOnlyWhileNothingCanHaveHappened() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.down = true;
    group.order("o");
    group.newView().runSeconds(2);
    pay.down = false;
    pay.losesReply = _ -> true;
    group.runSeconds(20);
    assertThat(pay.actions).containsExactly("o");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void doubtOutlastsLaterRefusalsAndEndsAsUnknownBeforeTheKeyIsForgotten() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.losesReply = _ -> true;
    group.order("o");
    pay.down = true;
    group.runSeconds(40);
    group.newView().runSeconds(45);
    assertThat(state()).isNotEqualTo(State.UNKNOWN);
    group.runSeconds(5);
    int calls = pay.calls.size();
    group.runSeconds(10);
    assertThat(pay.calls).hasSize(calls);
    assertThat(state()).isEqualTo(State.UNKNOWN);
  }

  @Test
  void timeWithNoPrimaryCountsAgainstTheKey() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.losesReply = _ -> true;
    group.order("o");
    group.wallMillis += 95_000;
    group.newView().runSeconds(40);
    assertThat(pay.calls).hasSize(1);
    assertThat(state()).isEqualTo(State.UNKNOWN);
  }

  @Test
  void anOutageWithNoDoubtMayOutlastTheKey() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.down = true;
    group.order("o");
    group.runSeconds(300);
    pay.down = false;
    group.runSeconds(10);
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void aServiceThatOnlyAnswers429IsRateLimitedAndNotUnreachable() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> FakeServices.response(429, "{}");
    group.order("o");
    group.runSeconds(5);
    assertThat(group.report("pay")).matches(it -> it.rateLimited() && !it.unreachable());

    pay.down = true;
    group.runSeconds(6);
    assertThat(group.report("pay")).matches(it -> it.unreachable() && !it.rateLimited());
  }

  @Test
  void retryAfterHoldsOnlyTheEffectsThatGotIt() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> new Result.Response(429, _ -> null, new byte[0], false, 7000);
    group.order("a");
    group.order("b");
    pay.instead = _ -> null;
    group.order("c");
    group.runSeconds(6);
    assertThat(pay.calls).containsExactly("a", "b", "c");
    group.runSeconds(2);
    assertThat(pay.actions).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void anOperatorResolvesOnlyAnUnknownEffectAndItsHandlerRunsOnce() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    GroupRequest resolve =
        new GroupRequest.ResolveEffect(
            CHARGE, new ServiceAnswer(false, 402, new byte[0]), State.UNKNOWN, 0);
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.order("o");
    assertThat(CommandsTest.problem(group.ask(resolve))).isEqualTo(Problem.CONFLICT);
    group.runSeconds(120);

    assertThat(((GroupReply.Effects) group.ask(resolve)).effects())
        .extracting(EffectReport::state)
        .containsExactly(State.CLOSED);
    assertThat(CommandsTest.problem(group.ask(resolve))).isEqualTo(Problem.NOT_FOUND);
    assertThat(group.newView().read("o")).isEqualTo("\"declined\"");
    assertThat(group.services.get("ship").actions).containsExactly("o");
  }

  @Test
  void anOperatorMayHaveAnUnknownEffectSentAgain() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.order("o");
    group.checkpoint();
    pay.instead = _ -> null;
    group.newView().runSeconds(36);
    group.ask(new GroupRequest.RepeatEffect(CHARGE, 0));
    assertThat(pay.actions).containsExactly("o");
    assertThat(group.report("pay").unknown()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnknownEffectIsHeldWhileItsCallMayStillBeRunning(boolean gatewayAnswers) {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> gatewayAnswers ? FakeServices.response(504, "<p>") : FakeServices.TIMED_OUT;
    group.order("o");
    pay.instead = _ -> null;
    assertThat(state()).isEqualTo(State.UNKNOWN);
    GroupRequest repeat = new GroupRequest.RepeatEffect(CHARGE, 0);
    GroupRequest resolve = new GroupRequest.ResolveEffect(CHARGE, FakeServices.OK, null, 0);
    GroupRequest show = new GroupRequest.ShowEffect(CHARGE);

    group.runSeconds(29);
    for (GroupRequest request : List.of(repeat, resolve, show)) {
      assertThat(group.ask(request).toString()).contains("may still be working");
    }
    assertThat(pay.calls).hasSize(1);

    group.runSeconds(1);
    assertThat(group.ask(show).toString()).doesNotContain("may still be working");
    group.ask(repeat);
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void anUnknownEffectThatWasOnlyRejectedIsNotHeld() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> FakeServices.response(403, "{}");
    group.order("o");
    assertThat(state()).isEqualTo(State.UNKNOWN);
    pay.instead = _ -> null;
    group.ask(new GroupRequest.RepeatEffect(CHARGE, 0));
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void aListPagesThroughMemoryAndDiskAndSaysWhyEffectsWait() {
    group.limits = Limits.DEFAULT.withLittleMemory(3);
    start(DestinationKind.AT_MOST_ONCE);
    group.ask(new GroupRequest.SetPaused("pay", true));
    IntStream.range(0, 20).forEach(i -> group.order("o" + i));
    group.checkpoint();
    group.drain();

    List<EffectReport> all = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      GroupRequest list =
          new GroupRequest.ListEffects(null, false, all.isEmpty() ? null : all.getLast().id(), 7);
      all.addAll(((GroupReply.Effects) group.ask(list)).effects());
    }
    assertThat(all)
        .extracting(effect -> effect.id().sequence())
        .isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
    assertThat(all).extracting(EffectReport::detail).containsOnly("the destination is paused");
  }
}
