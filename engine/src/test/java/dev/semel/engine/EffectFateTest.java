package dev.semel.engine;

import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What decides an effect's fate outlasts a fail-over and a spill. */
class EffectFateTest {
  private static final EffectId CHARGE = EffectId.parse("000000c0ffee-0-1-1");
  private static final ServiceAnswer NO = new ServiceAnswer(false, 400, new byte[0]);
  private static final Destination KEYED =
      Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofHours(1))
          .withTimeout(Duration.ofSeconds(1))
          .withReplies(
              ReplyRules.HTTP_STATUS.withRules(
                  List.of(new Rule(Match.status(409), Meaning.DUPLICATE))));
  private static final Destination AT_MOST_ONCE =
      Destination.of("pay", DestinationKind.AT_MOST_ONCE, Duration.ZERO);

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start(Destination declared) {
    group.destinations = List.of(declared, Destination.fenced("ship"));
    group.newView();
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
  }

  private EffectReport show() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ShowEffect(CHARGE)))
        .effects()
        .getFirst();
  }

  private List<EffectReport> list() {
    return ((GroupReply.Effects) group.ask(new GroupRequest.ListEffects(null, false, null, 10)))
        .effects();
  }

  private boolean givesUp() {
    return group.ask(new GroupRequest.ResolveEffect(CHARGE, NO, show().state(), 0))
        instanceof GroupReply.Effects;
  }

  /** Lets a hundred effects be answered while the log has no room for their outcomes. */
  private void answerWithNoRoomForOutcomes() {
    start(AT_MOST_ONCE);
    pause(true);
    IntStream.range(0, 100).forEach(i -> group.order("o" + i));
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    pause(false);
    group.runSeconds(2);
    assertThat(pay.actions).isNotEmpty();
  }

  @Test
  void aFailOverLeavesNoMoreUnknownsThanTheConcurrencyThoughOutcomesWait() {
    answerWithNoRoomForOutcomes();
    group.diskRoom = DiskRoom.AMPLE;
    group.newView().runSeconds(5);

    assertThat(group.report("pay").unknown()).isBetween(1L, 8L);
    assertThat(pay.actions).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void aPlannedHandOverLogsTheAnswersThatWait() {
    answerWithNoRoomForOutcomes();
    group.primary.quiesce();
    group.drain();
    group.diskRoom = DiskRoom.AMPLE;
    group.newView().runSeconds(5);

    assertThat(group.report("pay").unknown()).isZero();
    assertThat(pay.actions).hasSize(100).doesNotHaveDuplicates();
    assertThat(group.services.get("ship").actions).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClashAfterAttemptsThatWereAllTurnedAwayIsNoSuccess(boolean failOver) {
    group.limits = Limits.DEFAULT.withLittleMemory(1);
    start(KEYED);
    pay.instead = _ -> response(403, "{}");
    group.order("o");
    pause(true);
    group.checkpoint();
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isOne();
    if (failOver) {
      group.newView();
    }
    pay.instead = _ -> response(409, "{}");
    pause(false);
    group.runSeconds(5);

    assertThat(group.read("o")).isEqualTo("\"placed\"");
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aCallThatFollowsRejectedOnesIsInDoubtForTheNextPrimary() {
    start(KEYED);
    pay.instead = _ -> response(403, "{}");
    group.order("o");
    pay.instead = _ -> null;
    pay.withholdsAnswers = true;
    group.runSeconds(1);
    pay.instead = _ -> response(409, "{}");
    group.newView().runSeconds(1);

    assertThat(group.read("o")).isEqualTo("\"paid\"");
  }

  @Test
  void refusalsAfterALostAnswerEndAsUnknownThoughThePrimaryKeepsChanging() {
    start(KEYED);
    pay.instead = _ -> FakeServices.TIMED_OUT;
    group.order("o");
    pay.instead = _ -> response(422, "{}");
    for (int view = 0; view < 10; view++) {
      group.newView().runSeconds(1);
      group.ask(group.command("add", "1")); // This logs the group clock.
    }

    assertThat(group.report("pay").unknown()).isOne();
  }

  private void orderAndBeAskedToWaitAMinute(DestinationKind kind, int status) {
    start(
        kind == DestinationKind.IDEMPOTENCY_KEY
            ? KEYED
            : Destination.of("pay", kind, Duration.ZERO));
    pay.instead =
        _ ->
            kind == DestinationKind.FENCED
                ? new Result.Failed("HTTP 429", true, 60_000)
                : new Result.Response(status, _ -> null, new byte[0], false, 60_000);
    group.order("o");
    pay.instead = _ -> null;
  }

  @ParameterizedTest
  @CsvSource({"FENCED, 0", "IDEMPOTENCY_KEY, 429", "IDEMPOTENCY_KEY, 503", "AT_MOST_ONCE, 429"})
  void aWaitThatAnOperatorHasEndedDoesNotComeBackWithANewPrimary(DestinationKind kind, int status) {
    orderAndBeAskedToWaitAMinute(kind, status);
    pause(true);
    group.ask(new GroupRequest.RetryEffect(CHARGE));
    group.newView();
    pause(false);

    group.runSeconds(10);
    assertThat(pay.actions).containsExactly("o");
  }

  @ParameterizedTest
  @CsvSource({"FENCED, 0", "IDEMPOTENCY_KEY, 429", "IDEMPOTENCY_KEY, 503", "AT_MOST_ONCE, 429"})
  void aNewPrimaryWaitsAsLongAsTheServiceAsked(DestinationKind kind, int status) {
    orderAndBeAskedToWaitAMinute(kind, status);
    group.checkpoint();
    group.newView().runSeconds(59);
    assertThat(pay.calls).hasSize(1);

    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void controlCallsWaitAsLongAsTheReceiverAsked() {
    pay.down = true;
    pay.whileDown = new Result.Failed("HTTP 503", true, 20_000);
    start(Destination.fenced("pay"));
    group.order("o");
    pay.down = false;
    group.runSeconds(19);
    assertThat(pay.fence).as("no fence has come").isNegative();

    group.runSeconds(3);
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void aWaitThatAReportGotHoldsBackOnlyReports() {
    pay.insteadOfClosing = new Result.Failed("HTTP 429", true, 60_000);
    start(Destination.fenced("pay"));
    group.order("first");
    group.runSeconds(5);
    pay.insteadOfClosing = null;
    group.order("second");
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("first", "second");
    group.runSeconds(50);
    assertThat(pay.closedReports).isOne();

    group.runSeconds(10);
    assertThat(pay.closed).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorSeesAndEndsTheWaitThatAFenceGot(boolean byResuming) {
    start(Destination.fenced("pay"));
    group.runSeconds(3);
    pay.down = true;
    pay.whileDown = new Result.Failed("HTTP 503", true, 3_600_000);
    group.order("o");
    pay.down = false;
    group.runSeconds(5);
    assertThat(show().detail()).contains("Retry-After");

    group.ask(
        byResuming
            ? new GroupRequest.SetPaused("pay", false)
            : new GroupRequest.RetryEffect(CHARGE));
    group.runSeconds(1);
    assertThat(pay.actions).containsExactly("o");
  }

  @Test
  void eachKeyHasTheLifetimeThatWasSetWhenItWasFirstUsed() {
    start(Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(10)));
    pay.instead = _ -> response(503, "{}");
    group.order("old");
    start(KEYED);
    group.order("new");
    group.newView().runSeconds(20);
    pay.instead = _ -> null;
    group.runSeconds(10);

    assertThat(pay.actions).containsExactly("new");
    assertThat(group.report("pay").unknown()).isOne();
  }

  @Test
  void aKeyLifetimeThatWasLoweredStaysLowForKeysInUse() {
    start(KEYED);
    pay.instead = _ -> response(503, "{}");
    group.order("o");
    start(Destination.of("pay", DestinationKind.IDEMPOTENCY_KEY, Duration.ofSeconds(10)));
    start(KEYED);
    group.runSeconds(20);

    assertThat(group.report("pay").unknown()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pay", "renamed"})
  void aFencedCallKeepsItsTimeoutWhenTheNextPrimaryHasAnotherOrNone(String name) {
    start(Destination.fenced("pay").withTimeout(Duration.ofSeconds(60)));
    pay.withholdsAnswers = true;
    group.order("o");
    pay.down = true;
    start(Destination.fenced(name));
    group.runSeconds(10);
    group.newView().runSeconds(55);
    assertThat(givesUp()).isFalse();

    group.runSeconds(10);
    assertThat(givesUp()).isTrue();
  }

  @Test
  void anEffectInDoubtThatWasGivenUpStillSaysThatItMayHaveActed() {
    group.shop.outcomeHandlerIsBroken = true;
    start(AT_MOST_ONCE);
    pay.losesReply = _ -> true;
    group.order("o");
    group.runSeconds(31);
    assertThat(givesUp()).isTrue();

    assertThat(show().state()).isEqualTo(State.OUTCOME_PENDING);
    assertThat(show().mayHaveActed()).isTrue();
    group.newView();
    assertThat(show().mayHaveActed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"500, true", "503, true", "422, false"})
  void aFencedReceiversServerErrorIsNoProofThatNothingWasDone(int status, boolean mayHaveActed) {
    Scripted app = new Scripted(group);
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("broken");
        };
    pay.answer = new ServiceAnswer(false, status, new byte[0]);
    start(Destination.fenced("pay"));
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", "heard").then(Scripted.OUTCOME, ""));
              tx.emit(Effect.call("pay", "", "unheard"));
              return 0;
            }));
    group.runSeconds(1);
    assertThat(list())
        .extracting(EffectReport::state, EffectReport::mayHaveActed)
        .containsExactly(
            tuple(State.OUTCOME_PENDING, mayHaveActed), tuple(State.REFUSED, mayHaveActed));

    group.checkpoint();
    group.newView();
    assertThat(list().getLast().mayHaveActed()).isEqualTo(mayHaveActed);
  }

  @Test
  void aHandlersLongErrorIsCutShortInItsEffectsDetail() {
    Scripted app = new Scripted(group);
    app.onOutcome =
        (_, _) -> {
          throw new IllegalStateException("cannot read " + "\uD83D\uDE00".repeat(30_000));
        };
    start(Destination.fenced("pay"));
    group.ask(
        app.command(
            tx -> {
              tx.emit(Effect.call("pay", "", "o").then(Scripted.OUTCOME, ""));
              return 0;
            }));
    group.runSeconds(1);

    assertThat(show().detail())
        .contains("IllegalStateException: cannot read")
        .endsWith("\uD83D\uDE00...")
        .hasSizeLessThan(1_100);
  }

  @Test
  void aHandOverDoesNotSayThatAWaitHasTimedOut() {
    start(KEYED);
    pay.withholdsAnswers = true;
    CompletableFuture<GroupReply> reply =
        group.submit(TestGroup.command("k", "order", "\"o\"", 30_000));
    group.runSeconds(1);
    group.primary.quiesce();

    assertThat(reply.getNow(null))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class, failure -> assertThat(failure.maybeApplied()).isTrue());
  }
}
