package dev.semel.engine;

import static dev.semel.engine.FakeServices.response;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.effect.EffectId;
import dev.semel.primary.port.Deadline;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReplyRules;
import dev.semel.primary.port.ReplyRules.Match;
import dev.semel.primary.port.ReplyRules.Meaning;
import dev.semel.primary.port.ReplyRules.Rule;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application hears "succeeded" or "refused" only if that is the third party's own verdict. */
class TrueOutcomeTest {
  private static final String OPEN = "\"placed\"";
  private static final String PAID = "\"paid\"";
  private static final String DECLINED = "\"declined\"";

  private final TestGroup group = new TestGroup(1);
  private final Service pay = group.services.get("pay");

  private void start(DestinationKind kind, UnaryOperator<Destination> settings) {
    Duration lifetime =
        kind == DestinationKind.IDEMPOTENCY_KEY ? Duration.ofHours(1) : Duration.ZERO;
    Destination declared = Destination.of("pay", kind, lifetime).withTimeout(Duration.ofSeconds(1));
    group.destinations = List.of(settings.apply(declared), Destination.fenced("ship"));
    group.newView();
  }

  private void start(DestinationKind kind, Rule... rules) {
    start(kind, it -> it.withReplies(ReplyRules.HTTP_STATUS.withRules(List.of(rules))));
  }

  private void orderAndLoseTheAnswer() {
    pay.losesReply = _ -> true;
    group.order("o");
    pay.losesReply = _ -> false;
  }

  @ParameterizedTest
  @CsvSource({"400", "402", "404", "410", "422"})
  void aRefusalAfterALostAnswerIsNotBelieved(int status) {
    start(DestinationKind.IDEMPOTENCY_KEY);
    orderAndLoseTheAnswer();
    pay.instead = _ -> response(status, "{}");
    group.runSeconds(2);
    assertThat(pay.calls).hasSizeGreaterThan(2);
    assertThat(group.read("o")).isEqualTo(OPEN);

    pay.instead = _ -> null;
    group.runSeconds(6);
    assertThat(group.read("o")).isEqualTo(PAID);
  }

  @Test
  void doubtIsInheritedAndARefusalThatPersistsEndsAsUnknown() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.withholdsAnswers = true;
    group.order("o");
    pay.instead = _ -> response(422, "{}");
    group.newView().runSeconds(15);
    assertThat(group.read("o")).isEqualTo(OPEN);
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void aRefusalThatReplaysTheFirstVerdictIsBelieved() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    orderAndLoseTheAnswer();
    pay.instead = _ -> response(402, "{}", "idempotent-replayed", "true");
    group.runSeconds(1);
    assertThat(group.read("o")).isEqualTo(DECLINED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | {}           | paid     | 1 | 0
          200 | OK           | paid     | 1 | 0
          402 | ''           | declined | 1 | 0
          422 | {"no":1}     | declined | 1 | 0
          200 | <html>Sorry  | placed   | 1 | 1
          400 | <html>Bad    | placed   | 1 | 1
          400 | Bad Request  | placed   | 1 | 1
          400 | {"no":1}     | declined | 1 | 0
          400 | {"message":1} | placed  | 1 | 1
          404 | {"no":"way"} | placed   | 1 | 1
          403 | {}           | placed   | 1 | 1
          503 | ''           | placed   | 1 | 1
          429 | ''           | placed   | 2 | 0
          401 | ''           | placed   | 2 | 0
          """)
  void byDefaultOnlyProofEndsOrRepeatsAnAtMostOnceEffect(
      int status, String body, String state, int calls, int unknown) {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(status, body);
    group.order("o");
    group.run(Duration.ofMillis(60));
    assertThat(group.read("o")).isEqualTo('"' + state + '"');
    assertThat(pay.calls).hasSize(calls);
    assertThat(group.report("pay").unknown()).isEqualTo(unknown);
  }

  @Test
  void aFieldOrAHeaderOverridesTheStatusAndAnUnreadableBodyDecidesNothing() {
    start(
        DestinationKind.AT_MOST_ONCE,
        new Rule(new Match(Set.of(200), null, "/resultCode", Set.of("Refused")), Meaning.REFUSED),
        new Rule(Match.header("should-retry", "true"), Meaning.RETRY));
    pay.instead =
        body ->
            switch (body) {
              case "declined" -> response(200, "{\"resultCode\":\"Refused\"}");
              case "paid" -> response(200, "{\"resultCode\":\"Authorised\"}");
              case "cut" -> response(200, "{\"resultCo");
              default -> response(500, "{}", "should-retry", "True");
            };
    List.of("declined", "paid", "cut", "again").forEach(group::order);
    group.runSeconds(1);
    assertThat(Stream.of("declined", "paid", "cut", "again").map(group::read))
        .containsExactly(DECLINED, PAID, OPEN, OPEN);
    assertThat(pay.calls).containsOnlyOnce("cut").filteredOn("again"::equals).hasSizeGreaterThan(1);
  }

  @Test
  void aDuplicateIsASuccessOnlyAfterAnAttemptThatMayHaveActed() {
    start(DestinationKind.IDEMPOTENCY_KEY, new Rule(Match.status(409), Meaning.DUPLICATE));
    orderAndLoseTheAnswer();
    pay.instead = _ -> response(409, "{}");
    group.order("clash");
    group.runSeconds(1);
    assertThat(group.read("o")).isEqualTo(PAID);
    group.ask(new GroupRequest.RepeatEffect(EffectId.parse("000000c0ffee-0-1-2"), 0));
    assertThat(pay.calls).filteredOn("clash"::equals).hasSize(2);
    assertThat(group.read("clash")).isEqualTo(OPEN);
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void aKnownClashIsNoSuccessThoughTheRepeatMeetsAnOutage() {
    start(DestinationKind.IDEMPOTENCY_KEY, new Rule(Match.status(409), Meaning.DUPLICATE));
    pay.instead = _ -> response(409, "{}");
    group.order("clash");
    group.runSeconds(1);
    pay.instead = _ -> response(503, "{}");
    group.ask(new GroupRequest.RepeatEffect(EffectId.parse("000000c0ffee-0-1-1"), 0));
    group.runSeconds(1);
    pay.instead = _ -> response(409, "{}");
    group.runSeconds(10);
    assertThat(pay.calls).hasSizeGreaterThan(2);
    assertThat(group.read("clash")).isEqualTo(OPEN);
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @Test
  void aGatewaysJsonErrorsRefuseNothingThoughEachDiffers() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> response(400, "{\"requestId\":" + pay.calls.size() + "}");
    IntStream.range(0, 50).forEach(i -> group.order("o" + i));
    group.runSeconds(10);
    assertThat(group.report("pay").breaker()).contains("HTTP 400");

    pay.instead = _ -> null;
    group.runSeconds(40);
    IntStream.range(0, 50).forEach(i -> assertThat(group.read("o" + i)).isEqualTo(PAID));
  }

  @Test
  void aRunOfDoubtsOpensTheBreakerAndSparesLaterEffects() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(404, "<html>");
    IntStream.range(0, 50).forEach(i -> group.order("o" + i));
    group.runSeconds(10);
    assertThat(group.report("pay").breaker()).contains("HTTP 404");
    long unknown = group.report("pay").unknown();
    assertThat(unknown).isBetween(10L, 14L);

    pay.instead = _ -> null;
    group.runSeconds(40);
    assertThat(group.report("pay").breaker()).isNull();
    assertThat(pay.actions).hasSize(50 - (int) unknown);
  }

  @ParameterizedTest(name = "its probes fail too: {0}")
  @CsvSource({"false, 20, 50", "true, 10, 3"})
  void anOutageOfFiveMinutesLeavesFewAtMostOnceEffectsUnknownAndTheRestSoonFollow(
      boolean probesFail, int mostUnknown, int seconds) {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(503, "");
    group.engine.onProbe("pay", 0, !probesFail, 0);
    IntStream.range(0, 50).forEach(i -> group.order("o" + i));
    group.runSeconds(300);
    int unknown = (int) group.report("pay").unknown();
    assertThat(unknown).isBetween(10, mostUnknown);

    pay.instead = _ -> null;
    group.engine.onProbe("pay", 0, true, 0);
    group.runSeconds(seconds);
    assertThat(pay.actions).hasSize(50 - unknown);
  }

  @Test
  void aProbeThatAlwaysFailsHoldsEffectsForTenMinutesAndNoLonger() {
    start(DestinationKind.AT_MOST_ONCE);
    pay.instead = _ -> response(503, "");
    group.engine.onProbe("pay", 0, false, 0);
    IntStream.range(0, 50).forEach(i -> group.order("o" + i));
    group.runSeconds(10);

    pay.instead = _ -> null;
    group.runSeconds(585);
    assertThat(pay.actions).isEmpty();
    group.runSeconds(15);
    assertThat(pay.actions).hasSize(40).doesNotHaveDuplicates();
    assertThat(group.report("pay").breaker()).isNull();
  }

  @Test
  void aRunOfIdenticalRefusalsOpensTheBreakerAndIsNoLongerBelieved() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> response(422, "{\"message\":\"unknown account\"}");
    IntStream.range(0, 30).forEach(i -> group.order("o" + i));
    group.runSeconds(2);
    assertThat(group.report("pay").breaker()).contains("HTTP 422");

    pay.instead = _ -> null;
    group.runSeconds(20);
    assertThat(pay.actions).hasSize(20);
  }

  @Test
  void aRunOfDeclinedCardsIsBelieved() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.instead = _ -> response(402, "{}");
    IntStream.range(0, 30).forEach(i -> group.order("o" + i));
    assertThat(group.read("o29")).isEqualTo(DECLINED);
  }

  /** A mark of release 1.0.0 has an empty address. */
  @ParameterizedTest
  @ValueSource(strings = {"hooks", ""})
  void anEffectInDoubtKeepsItsPathWhenTheUrlGainsALastSlash(String first) {
    Scripted app = new Scripted(group);
    start(DestinationKind.IDEMPOTENCY_KEY, it -> it.withAddresses(List.of(first)));
    pay.instead = _ -> FakeServices.TIMED_OUT;
    app.run(tx -> tx.emit(Effect.call("pay", "", "old")));
    start(DestinationKind.IDEMPOTENCY_KEY, it -> it.withAddresses(List.of("hooks/")));
    pay.instead = _ -> null;
    app.run(tx -> tx.emit(Effect.call("pay", "", "new")));
    group.runSeconds(40);

    assertThat(pay.sent).extracting(call -> call.sequence() + call.path()).containsOnly("1", "2/");
    assertThat(pay.actions).hasSize(2);
  }

  @Test
  void anEffectInDoubtNeverGoesToAnotherAddress() {
    start(DestinationKind.IDEMPOTENCY_KEY, it -> it.withAddresses(List.of("https://first")));
    orderAndLoseTheAnswer();
    pay.down = true;
    group.order("unsent");
    pay.down = false;
    pay.calls.clear();
    start(DestinationKind.IDEMPOTENCY_KEY, it -> it.withAddresses(List.of("https://second")));
    group.runSeconds(5);
    assertThat(pay.calls).containsExactly("unsent");
    assertThat(group.report("pay").unknown()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aCallThatWaitedThroughAFreezeOrASuspensionIsPastItsDeadline(boolean monotonicClockRan) {
    start(DestinationKind.IDEMPOTENCY_KEY);
    pay.withholdsAnswers = true;
    group.order("o");
    Deadline deadline = ((EffectCall.ThirdParty) pay.sent.getFirst()).deadline();
    assertThat(deadline.hasPassed()).isFalse();
    if (monotonicClockRan) {
      group.freeze(Duration.ofSeconds(2));
      group.wallMillis -= 2000;
    } else {
      group.wallMillis += 2000;
    }
    assertThat(deadline.hasPassed()).isTrue();
  }

  @Test
  void aWokenPrimaryStartsNoCallUntilAMajorityConfirmsItAgain() {
    start(DestinationKind.IDEMPOTENCY_KEY);
    orderAndLoseTheAnswer();
    group.backupsAnswer = false;
    group.freeze(Duration.ofSeconds(5));
    group.runSeconds(5);
    assertThat(pay.calls).hasSize(1);
  }
}
