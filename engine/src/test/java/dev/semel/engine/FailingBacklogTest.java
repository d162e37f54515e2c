package dev.semel.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Effect;
import dev.semel.base.TokenBucket;
import dev.semel.engine.FakeServices.Service;
import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Effects that always fail lie at the head of a backlog, and good ones wait behind them. */
class FailingBacklogTest {
  private static final int BAD = 600;
  private static final int GOOD = 200;

  private final TestGroup group = new TestGroup(1);
  private final Scripted app = new Scripted(group);
  private final Service pay = group.services.get("pay");

  private static Result.OfSend failure(DestinationKind kind, int status, long retryAfterMillis) {
    return kind == DestinationKind.FENCED
        ? Result.Failed.ofStatus(status, retryAfterMillis)
        : new Result.Response(status, _ -> null, new byte[0], false, retryAfterMillis);
  }

  private void start(DestinationKind kind, int status, long retryAfterMillis) {
    Result.OfSend failure = failure(kind, status, retryAfterMillis);
    pay.instead = body -> body.startsWith("\"bad") ? failure : null;
    Duration keyLifetime =
        kind == DestinationKind.IDEMPOTENCY_KEY ? Duration.ofHours(1) : Duration.ZERO;
    group.destinations = List.of(Destination.of("pay", kind, keyLifetime));
    group.newView();
  }

  private void emit(int count, String body) {
    for (int i = 0; i < count; i++) {
      group.ask(
          app.command(
              tx -> {
                tx.emit(Effect.call("pay", "", body));
                return 0;
              }));
    }
  }

  /** The bad effects are few among the calls, so the address stays healthy while they gather. */
  private void gatherBadOnes(String body) {
    for (int i = 1; i <= BAD; i++) {
      emit(1, body);
      emit(6, "early");
      group.run(Duration.ofMillis(10));
      if (i % 20 == 0) {
        group.checkpoint();
      }
    }
    runWithCheckpoints(30);
    assertThat(pay.actions).hasSize(6 * BAD);
    pay.actions.clear();
  }

  private void pause(boolean paused) {
    group.ask(new GroupRequest.SetPaused("pay", paused));
  }

  private void failOverWithGoodOnesBehind() {
    pause(true);
    emit(GOOD, "good");
    group.checkpoint();
    group.newView();
    pause(false);
  }

  @ParameterizedTest
  @CsvSource({
    "FENCED, 503, 0",
    "FENCED, 503, 1000",
    "IDEMPOTENCY_KEY, 429, 0",
    "IDEMPOTENCY_KEY, 429, 1000",
    "IDEMPOTENCY_KEY, 500, 0",
    "AT_MOST_ONCE, 429, 0"
  })
  void aNewPrimaryDoesNotTakeEffectsThatKeptFailingForAnOutage(
      DestinationKind kind, int status, long retryAfterMillis) {
    start(kind, status, retryAfterMillis);
    gatherBadOnes("bad");
    failOverWithGoodOnesBehind();
    group.runSeconds(5);
    assertThat(pay.actions).hasSize(GOOD);

    pay.instead = _ -> null;
    group.runSeconds(15);
    assertThat(pay.actions).hasSize(GOOD + BAD);
  }

  @ParameterizedTest
  @CsvSource({"FENCED, 0", "IDEMPOTENCY_KEY, 0", "IDEMPOTENCY_KEY, 1000"})
  void aNewPrimarySlowsIfNoCallSucceeds(DestinationKind kind, long retryAfterMillis) {
    start(kind, 503, retryAfterMillis);
    gatherBadOnes("bad");
    group.newView();
    runWithCheckpoints(10);
    pay.calls.clear();
    runWithCheckpoints(20);
    assertThat(pay.calls).hasSizeBetween(38, 42);

    emit(GOOD, "good");
    group.runSeconds(5);
    assertThat(pay.actions).hasSize(GOOD);
  }

  @Test
  void aNodeThatSawOthersSucceedSoonFindsTheFewThatNoLongerFail() {
    findsTheOneThatNoLongerFailsAfter(() -> {});
  }

  @Test
  void aNodeThatInheritsThemSoonFindsTheFewThatNoLongerFail() {
    findsTheOneThatNoLongerFailsAfter(group::newView);
  }

  @Test
  void aResumedNodeSoonFindsTheFewThatNoLongerFail() {
    findsTheOneThatNoLongerFailsAfter(() -> group.freeze(Duration.ofMillis(2_500)));
  }

  private void findsTheOneThatNoLongerFailsAfter(Runnable fault) {
    start(DestinationKind.IDEMPOTENCY_KEY, 429, 0);
    gatherBadOnes("bad");
    emit(1, "bad for now");
    runWithCheckpoints(10);
    fault.run();
    runWithCheckpoints(10);
    pay.calls.clear();
    for (int i = 0; i < BAD && pay.calls.stream().noneMatch(it -> it.contains("for now")); i++) {
      runWithCheckpoints(1); // Its turn is then as far away as it can be.
    }
    pay.instead = pay.instead.compose(body -> body.contains("for now") ? "good" : body);
    runWithCheckpoints(15);

    assertThat(pay.actions).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"FENCED, 503", "IDEMPOTENCY_KEY, 500", "AT_MOST_ONCE, 429"})
  void aNewEffectsRetryPassesInheritedOnesThatKeepFailing(DestinationKind kind, int status) {
    start(kind, status, 0);
    gatherBadOnes("bad");
    group.newView();
    runWithCheckpoints(20);
    retriesANewEffectSoon();
  }

  @Test
  void aNewEffectsRetryPassesABatchThatHasOnlyBegunToFail() {
    start(DestinationKind.IDEMPOTENCY_KEY, 500, 0);
    emit(400, "bad");
    runWithCheckpoints(15);
    retriesANewEffectSoon();
  }

  private void retriesANewEffectSoon() {
    emit(1, "bad for now");
    runWithCheckpoints(2);
    assertThat(pay.calls.stream().filter(body -> body.contains("for now"))).isNotEmpty();
    pay.instead = pay.instead.compose(body -> body.contains("for now") ? "good" : body);
    runWithCheckpoints(5);

    assertThat(pay.actions).hasSize(1);
  }

  @Test
  void theRepeatsOfKeyedEffectsInDoubtAreNoFirstAttempts() {
    start(DestinationKind.IDEMPOTENCY_KEY, 500, 0);
    for (int i = 0; i < BAD; i++) {
      emit(1, "bad"); // No time passes, so each has a single attempt.
      emit(6, "early");
    }
    pay.actions.clear();
    failOverWithGoodOnesBehind();
    group.runSeconds(5);

    assertThat(pay.actions).hasSize(GOOD);
  }

  /** The larger ones come to three times the budget. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 42_000})
  void largeEffectsThatKeptFailingDoNotFillANewPrimarysMemory(int bytes) {
    group.limits = Limits.DEFAULT.withMemory(8 << 20, 2 << 20, 0);
    start(DestinationKind.FENCED, 503, 0);
    gatherBadOnes("bad" + "x".repeat(bytes));
    assertThat(group.engine.counters().get(Event.EFFECT_SPILLED)).isGreaterThan(BAD * 2 / 3);
    failOverWithGoodOnesBehind();
    for (int tick = 0; tick < 500; tick++) {
      assertThat(group.engine.memoryBytes()).isLessThan(group.limits.memoryBytes());
      group.run(Duration.ofMillis(10));
    }

    assertThat(pay.actions).hasSize(GOOD);
  }

  @Test
  void aFencedEffectThatKeepsFailingIsLoggedOnceAndOnlyWithRoom() {
    start(DestinationKind.FENCED, 503, 0);
    String body = "bad" + group.random.longs(2_000).boxed().toList();
    emit(1, body);
    long emittedBytes = loggedBytes();
    group.diskRoom = new DiskRoom(0, 0, 1L << 40);
    group.runSeconds(30);
    assertThat(loggedBytes()).isLessThan(emittedBytes * 3 / 2);

    group.diskRoom = DiskRoom.AMPLE;
    group.runSeconds(60);
    assertThat(loggedBytes()).isBetween(emittedBytes * 3 / 2, emittedBytes * 5 / 2);
  }

  private long loggedBytes() {
    return group.log.stream().mapToLong(entry -> entry.body().length).sum();
  }

  @Test
  void goodEffectsPassARunOfBadOnesThatHaveHadNoCall() {
    start(DestinationKind.FENCED, 503, 0);
    pause(true);
    emit(BAD, "bad");
    failOverWithGoodOnesBehind();
    group.runSeconds(60);

    assertThat(pay.actions).hasSize(GOOD);
  }

  private void runWithCheckpoints(int seconds) {
    for (int i = 0; i < seconds; i++) {
      group.runSeconds(1);
      group.checkpoint();
    }
  }

  /** Memory is small, so the good ones are on disk: inherited, or else spilled. */
  @ParameterizedTest
  @CsvSource({
    "FENCED, 503, true",
    "FENCED, 503, false",
    "IDEMPOTENCY_KEY, 500, true",
    "IDEMPOTENCY_KEY, 429, false",
    "AT_MOST_ONCE, 429, true"
  })
  void goodEffectsAreFoundBetweenTwoRunsOfBadOnes(
      DestinationKind kind, int status, boolean failOver) {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    start(kind, status, 0);
    pause(true);
    emit(3 * BAD, "bad");
    emit(5 * GOOD, "good");
    emit(BAD, "bad");
    runWithCheckpoints(1);
    if (failOver) {
      group.newView();
    }
    pause(false);
    runWithCheckpoints(90);

    assertThat(pay.actions).hasSize(5 * GOOD);
  }

  private void gatherAMixedBacklog(int good, int badForEach) {
    start(DestinationKind.FENCED, 503, 0);
    pause(true);
    for (int i = 0; i < good; i++) {
      emit(badForEach, "bad");
      emit(1, "good");
    }
    pause(false);
  }

  @ParameterizedTest
  @CsvSource({"1800, 1", "200, 15"})
  void aBacklogDrainsThoughBadEffectsAreSpreadAllOverIt(int good, int badForEach) {
    gatherAMixedBacklog(good, badForEach);
    runWithCheckpoints(60);

    assertThat(pay.actions).hasSize(good);
  }

  @Test
  void anOutageStillSlowsABacklogWhoseEffectsAreBlamed() {
    gatherAMixedBacklog(20_000, 1);
    for (int ticks = 0; pay.actions.size() < 200 && ticks < 6000; ticks++) {
      group.run(Duration.ofMillis(10));
    }
    assertThat(pay.actions).hasSizeBetween(200, 300);
    pay.instead = _ -> FakeServices.REFUSED;
    runWithCheckpoints(7);
    pay.calls.clear();
    runWithCheckpoints(20);

    assertThat(pay.calls).hasSizeBetween(38, 42);
  }

  /** The service takes 100 calls a second. */
  @ParameterizedTest
  @CsvSource({
    "IDEMPOTENCY_KEY, 1, 500, 429, 60000",
    "IDEMPOTENCY_KEY, 20, 500, 429, 60000",
    "IDEMPOTENCY_KEY, 20, 500, 503, 60000",
    "IDEMPOTENCY_KEY, 20, 500, 429, 0",
    "IDEMPOTENCY_KEY, 20, 429, 429, 0",
    "FENCED, 20, 500, 429, 0",
    "FENCED, 20, 500, 503, 60000",
    "AT_MOST_ONCE, 1, 401, 503, 0",
    "AT_MOST_ONCE, 20, 401, 503, 0"
  })
  void badEffectsDoNotHideALimit(
      DestinationKind kind, int bad, int badStatus, int status, long afterMillis) {
    start(kind, badStatus, 0);
    for (int i = 0; i < bad; i++) {
      emit(1, "bad");
      emit(6, "early");
    }
    runWithCheckpoints(15);
    pause(true);
    emit(20_000, "good");
    runWithCheckpoints(3);
    TokenBucket limit = new TokenBucket(100, 20, 0);
    Function<String, Result.OfSend> otherwise = pay.instead;
    pay.instead =
        body -> {
          limit.refill(MILLISECONDS.toNanos(group.runningMillis()));
          return body.startsWith("\"bad") || limit.tryTake()
              ? otherwise.apply(body)
              : failure(kind, status, afterMillis);
        };
    pause(false);
    runWithCheckpoints(1);
    pay.calls.clear();
    pay.actions.clear();
    runWithCheckpoints(30);

    assertThat(pay.actions.size()).isPositive();
    assertThat(pay.calls.stream().filter(body -> body.startsWith("\"good")).count())
        .isLessThan(30 * 140);
  }

  /** The service takes 7 calls a second, and every reply takes a second. */
  @Test
  void slowRepliesDoNotHideALimit() {
    start(DestinationKind.FENCED, 429, 0);
    TokenBucket limit = new TokenBucket(7, 7, 0);
    pay.delayMillis = _ -> 1_000;
    pay.instead =
        _ -> {
          limit.refill(MILLISECONDS.toNanos(group.runningMillis()));
          return limit.tryTake() ? null : failure(DestinationKind.FENCED, 429, 0);
        };
    emit(700, "good");
    runWithCheckpoints(20);
    pay.calls.clear();
    runWithCheckpoints(25);

    assertThat(pay.calls.size()).isLessThan(25 * 14);
  }

  /** A fifth of the calls are for two closed accounts. Traffic ends, and the small one reopens. */
  @Test
  void eachOfThousandsThatFailGetsACallInEveryRound() {
    start(DestinationKind.IDEMPOTENCY_KEY, 429, 0);
    pay.delayMillis = body -> body.startsWith("\"bad") ? 50 : 0;
    for (int order = 1; order <= 2_000; order++) {
      group.ask(
          app.command(
              tx -> {
                for (int i = 0; i < 55; i++) {
                  tx.emit(
                      Effect.call("pay", "", i == 0 ? "bad for now" : i % 5 == 0 ? "bad" : "ok"));
                }
                return 0;
              }));
      group.run(Duration.ofMillis(30));
      if (order % 100 == 0) {
        group.checkpoint();
      }
    }
    runWithCheckpoints(20);
    assertThat(pay.actions.size()).isEqualTo(88_000);
    pay.instead = pay.instead.compose(body -> body.contains("for now") ? "good" : body);
    pay.calls.clear();
    runWithCheckpoints(100);

    assertThat(pay.actions.size()).isEqualTo(90_000);
    assertThat(pay.calls.size()).isLessThan(100 * 520);
  }

  @Test
  void aBacklogGetsTwoCallsASecondInAnOutage() {
    group.limits = Limits.DEFAULT.withLittleMemory(64);
    start(DestinationKind.FENCED, 503, 0);
    pause(true);
    emit(3 * BAD, "bad");
    pause(false);
    runWithCheckpoints(10);
    pay.calls.clear();
    runWithCheckpoints(100);

    assertThat(pay.calls).hasSizeBetween(190, 201);
  }
}
