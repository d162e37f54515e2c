package dev.semel.engine;

import static dev.semel.engine.CommandsTest.problem;
import static dev.semel.engine.FakeServices.OK;
import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Limits;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator can end any effect, and changes nothing that is not as they saw it. */
class OperatorTest {
  private static final EffectId CHARGE = EffectId.parse("000000c0ffee-0-1-1");
  private static final ServiceAnswer NO = new ServiceAnswer(false, 400, new byte[0]);

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");
  private final Service ship = group.services.get("ship");

  private void start(DestinationKind kind) {
    Duration lifetime =
        kind == DestinationKind.IDEMPOTENCY_KEY ? Duration.ofHours(1) : Duration.ZERO;
    group.destinations = List.of(Destination.of("pay", kind, lifetime), Destination.fenced("ship"));
    group.newView();
  }

  private List<EffectReport> ask(GroupRequest request) {
    return ((GroupReply.Effects) group.ask(request)).effects();
  }

  private void assertConflict(GroupRequest request) {
    assertThat(problem(group.ask(request))).isEqualTo(Problem.CONFLICT);
  }

  @Test
  void neitherARetryNorASecondCopyOfARepeatSendsAnUnknownEffect() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.losesReply = _ -> true;
    group.order("o");
    assertConflict(new GroupRequest.RetryEffect(CHARGE));
    assertThat(pay.calls).hasSize(1);

    group.runSeconds(30);
    ask(new GroupRequest.RepeatEffect(CHARGE, 0));
    group.checkpoint();
    group.newView().runSeconds(40);
    assertConflict(new GroupRequest.RepeatEffect(CHARGE, 0));
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, State.UNKNOWN, 0));
    assertThat(pay.calls).hasSize(2);
    assertThat(group.warnings)
        .filteredOn(line -> line.startsWith("an operator repeated"))
        .hasSize(1);

    ask(new GroupRequest.ResolveEffect(CHARGE, OK, null, 1));
    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void anInheritedCallIsLeftAloneUntilItsDeadlineAndTimeoutHavePassed() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.withholdsAnswers = true;
    group.order("o");
    group.newView().runSeconds(32);
    assertConflict(new GroupRequest.RepeatEffect(CHARGE, 0));
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, State.UNKNOWN, 0));
    group.runSeconds(4);
    assertThat(ask(new GroupRequest.ResolveEffect(CHARGE, NO, State.UNKNOWN, 0)))
        .extracting(EffectReport::state)
        .containsExactly(State.CLOSED);
  }

  @Test
  void anUnknownEffectSaysWhileTheServicesRecordsOfItMayStillChange() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.withholdsAnswers = true;
    group.order("o");
    group.newView().runSeconds(32);
    assertThat(ask(new GroupRequest.ShowEffect(CHARGE)).getFirst().state())
        .isEqualTo(State.IN_FLIGHT);
    group.runSeconds(4);
    assertThat(ask(new GroupRequest.ShowEffect(CHARGE)).getFirst().state())
        .isEqualTo(State.UNKNOWN);
  }

  @Test
  void givingUpAnEffectDuringAnOutageDoesNotHideThatTheReceiverWasRestored() {
    start(DestinationKind.FENCED);
    group.order("booked");
    pay.down = true;
    group.order("stuck");
    EffectId stuck = new EffectId(CHARGE.cluster(), 0, 1, 2);
    ask(new GroupRequest.ResolveEffect(stuck, NO, null, 0));
    pay.taken.clear();
    pay.highest = 0;
    pay.down = false;
    group.newView().runSeconds(3);
    String alarm = group.report("pay").alarm();
    assertThat(alarm).contains("has lost effects");

    ask(new GroupRequest.ClearAlarm("pay", alarm));
    group.order("next");
    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("booked", "next");
  }

  @Test
  void givingUpAnEffectDoesNotHideTheLossOfEarlierOnesThatWereAcceptedAfterwards() {
    start(DestinationKind.FENCED);
    pay.down = true;
    group.order("booked");
    group.order("stuck");
    ask(new GroupRequest.ResolveEffect(new EffectId(CHARGE.cluster(), 0, 1, 2), NO, null, 0));
    pay.down = false;
    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("booked");
    assertThat(group.report("pay").alarm()).isNull();

    pay.taken.clear();
    pay.highest = 0;
    group.newView().runSeconds(3);
    assertThat(group.report("pay").alarm()).contains("has lost effects");
  }

  @ParameterizedTest
  @CsvSource({
    "IDEMPOTENCY_KEY, 504", "IDEMPOTENCY_KEY, 408", "IDEMPOTENCY_KEY, 409", "IDEMPOTENCY_KEY, 499",
    "IDEMPOTENCY_KEY, 200", "AT_MOST_ONCE, 504", "AT_MOST_ONCE, 408", "AT_MOST_ONCE, 302"
  })
  void nothingIsDecidedWhileTheServiceBehindAGatewayMayStillWork(DestinationKind kind, int status) {
    start(kind);
    pay.instead = _ -> response(status, "<html>Please wait</html>");
    group.order("o");
    group.ask(new GroupRequest.SetPaused("pay", true));
    State state = kind == DestinationKind.AT_MOST_ONCE ? State.UNKNOWN : State.IN_DOUBT;
    group.runSeconds(29);
    assertConflict(new GroupRequest.RepeatEffect(CHARGE, 0));
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, state, 0));
    group.runSeconds(2);
    ask(new GroupRequest.ResolveEffect(CHARGE, NO, state, 0));
    assertThat(group.read("o")).isEqualTo("\"declined\"");
  }

  @ParameterizedTest
  @CsvSource({"FENCED, false", "FENCED, true", "IDEMPOTENCY_KEY, false", "IDEMPOTENCY_KEY, true"})
  void anEffectThatIsStillTriedIsNotGivenUpWhileItsLastCallMayRun(
      DestinationKind kind, boolean failOver) {
    start(kind);
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.order("o");
    group.ask(new GroupRequest.SetPaused("pay", true));
    if (failOver) {
      group.newView();
    }
    GroupRequest giveUp = new GroupRequest.ResolveEffect(CHARGE, NO, State.IN_DOUBT, 0);
    group.runSeconds(kind == DestinationKind.FENCED ? 4 : 29);
    assertConflict(giveUp);
    group.runSeconds(kind == DestinationKind.FENCED ? 2 : 7);
    assertThat(ask(giveUp)).extracting(EffectReport::state).containsExactly(State.CLOSED);
  }

  @Test
  void anEffectThatIsAlwaysTurnedAwayCanBeGivenUp() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> response(403, "{}");
    group.order("o");
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, OK, null, 0));
    assertThat(ask(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0)).getFirst().mayHaveActed())
        .isTrue();
    assertThat(group.read("o")).isEqualTo("\"declined\"");
  }

  @Test
  void anEffectWithALostAnswerIsGivenUpOnlyByNamingItsState() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.losesReply = _ -> true;
    group.order("o");
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(31);
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0));
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, State.UNKNOWN, 0));
    ask(new GroupRequest.ResolveEffect(CHARGE, NO, State.IN_DOUBT, 0));
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(10);
    assertThat(pay.calls).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"FENCED", "IDEMPOTENCY_KEY"})
  void anEffectThatFellIntoDoubtAfterItWasShownIsNotGivenUp(DestinationKind kind) {
    start(kind);
    pay.instead = _ -> FakeServices.REFUSED;
    group.order("o");
    EffectReport seen = ask(new GroupRequest.ShowEffect(CHARGE)).getFirst();
    assertThat(seen.mayHaveActed()).isFalse();

    pay.instead = _ -> null;
    pay.losesReply = _ -> true;
    group.runSeconds(1);
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(31);

    assertThat(pay.actions).containsExactly("o");
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, seen.state(), 0));
  }

  @Test
  void anEffectThatBecameUnknownAfterItWasTurnedAwayIsGivenUpOnlyByNamingThatState() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(429, "{}");
    group.order("o");
    assertThat(ask(new GroupRequest.ShowEffect(CHARGE)).getFirst().mayHaveActed()).isFalse();

    pay.instead = _ -> null;
    pay.losesReply = _ -> true;
    group.runSeconds(40);

    assertThat(pay.actions).containsExactly("o");
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0));
    ask(new GroupRequest.ResolveEffect(CHARGE, NO, State.UNKNOWN, 0));
  }

  @Test
  void soIsOneThatGotARejectionAfterTheOperatorLooked() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(429, "{}");
    group.order("o");
    ask(new GroupRequest.ShowEffect(CHARGE));

    pay.instead = _ -> response(403, "{}");
    group.runSeconds(40);

    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAKeyedOneWhoseFirstCallWasRejectedAfterTheLook(boolean failsOver) {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> response(403, "{}");
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.order("o");
    assertThat(ask(new GroupRequest.ShowEffect(CHARGE)).getFirst().mayHaveActed()).isFalse();
    if (failsOver) {
      group.newView();
    }
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    group.ask(new GroupRequest.SetPaused("pay", true));
    group.runSeconds(40);

    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0));
    ask(new GroupRequest.ResolveEffect(CHARGE, NO, State.IN_DOUBT, 0));
  }

  @Test
  void oneThatARejectionMadeUnknownIsGivenUpWithoutNamingItsState() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(403, "{}");
    group.order("o");
    assertThat(group.report("pay").unknown()).isEqualTo(1);

    ask(new GroupRequest.ResolveEffect(CHARGE, NO, null, 0));
    assertThat(group.report("pay").unknown()).isZero();
  }

  @Test
  void effectsInQueuesAndOnDiskCanBeGivenUpAndTheRestAreStillSent() {
    group.limits = Limits.DEFAULT.withLittleMemory(3);
    start(DestinationKind.AT_MOST_ONCE);
    group.ask(new GroupRequest.SetPaused("pay", true));
    IntStream.rangeClosed(1, 20).forEach(i -> group.order("o" + i));
    group.checkpoint();
    for (int sequence = 2; sequence <= 20; sequence += 2) {
      EffectId id = new EffectId(CHARGE.cluster(), 0, 1, sequence);
      assertThat(ask(new GroupRequest.ResolveEffect(id, NO, null, 0)).getFirst().mayHaveActed())
          .isFalse();
    }
    group.ask(new GroupRequest.SetPaused("pay", false));
    group.runSeconds(5);
    assertThat(pay.calls)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 10).mapToObj(i -> "o" + (2 * i + 1)).toList());
    assertThat(group.report("pay").open()).isZero();
  }

  @Test
  void givingUpAnInheritedFencedEffectRaisesNoAlarm() {
    start(DestinationKind.FENCED);
    pay.down = true;
    group.order("o");
    group.newView().runSeconds(6);
    assertThat(
            ask(new GroupRequest.ResolveEffect(CHARGE, NO, State.IN_DOUBT, 0))
                .getFirst()
                .mayHaveActed())
        .isTrue();
    pay.down = false;
    group.order("next");
    group.runSeconds(5);
    assertThat(group.report("pay").alarm()).isNull();
    assertThat(pay.actions).containsExactly("next");
  }

  @Test
  void aPendingOutcomeCanBeDiscardedButNotOverruled() {
    group.shop.outcomeHandlerIsBroken = true;
    start(DestinationKind.FENCED);
    group.order("o");
    assertConflict(new GroupRequest.ResolveEffect(CHARGE, NO, State.OUTCOME_PENDING, 0));
    assertConflict(new GroupRequest.DiscardEffect(CHARGE, State.REFUSED));
    ask(new GroupRequest.DiscardEffect(CHARGE, State.OUTCOME_PENDING));
    group.shop.outcomeHandlerIsBroken = false;
    group.newView().runSeconds(5);
    assertThat(group.primary.report().pendingOutcomes()).isZero();
    assertThat(ship.calls).isEmpty();
  }

  private void refuseEveryShipment() {
    group.destinations =
        List.of(
            Destination.fenced("pay"),
            Destination.of("ship", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withBacklogQuota(100));
    ship.instead = _ -> response(402, "{}");
    group.newView();
    IntStream.range(0, 21).forEach(_ -> group.ask(group.command("flood", "50")));
  }

  @Test
  void keptRefusalsAreOutsideTheQuotaBeforeANewPrimaryHasReadThem() {
    refuseEveryShipment();
    EffectId first = ask(new GroupRequest.ListEffects("ship", true, null, 1)).getFirst().id();
    ask(new GroupRequest.DiscardEffect(first, State.REFUSED));
    group.checkpoint();
    group.limits = group.limits.withLittleMemory(16);
    group.newView(0);

    assertThat(group.ask(group.command("flood", "1"))).isInstanceOf(GroupReply.Done.class);
    group.runSeconds(2);
    assertThat(group.report("ship").refused()).isEqualTo(1050);
    assertThat(group.report("ship").open()).isZero();
  }

  @Test
  void refusalsWithNoHandlerAreCountedLoggedAndKeptWithoutHoldingAnythingUp() {
    refuseEveryShipment();
    assertThat(
            ((GroupReply.Done) group.ask(TestGroup.command("last", "flood", "1", 1000)))
                .unsettled())
        .isFalse();
    assertThat(group.engine.counters().get(Event.UNHANDLED_REFUSAL)).isEqualTo(1051);
    assertThat(group.warnings).singleElement().asString().contains("HTTP 402");

    group.checkpoint();
    group.newView();
    List<EffectReport> kept = ask(new GroupRequest.ListEffects("ship", true, null, 2000));
    assertThat(kept).hasSize(1051).allMatch(effect -> effect.state() == State.REFUSED);
    assertThat(kept.getLast().id().sequence()).isEqualTo(1051);
    assertThat(group.report("ship").open()).isZero();

    ask(new GroupRequest.DiscardEffect(kept.getFirst().id(), State.REFUSED));
    ask(new GroupRequest.DiscardEffect(kept.getLast().id(), State.REFUSED));
    assertThat(group.newView().report("ship").refused()).isEqualTo(1049);
  }
}
