package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.TokenBucket;
import dev.semel.format.destination.DestinationKind;
import dev.semel.outbox.limit.ModelCluster.Reply;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes call a service that has a limit, a queue or an outage, and are not told of it. */
class WindowTest {
  private static final Destination AT_MOST_ONCE =
      Destination.of("sms", DestinationKind.AT_MOST_ONCE, Duration.ZERO);

  private final ModelCluster cluster = new ModelCluster(5, Destination.fenced("sms"));

  private TokenBucket limitTo(int limit, double burstSeconds, int answerMillis, Reply refusal) {
    TokenBucket tokens = new TokenBucket(limit, limit * burstSeconds, 0);
    cluster.service =
        () -> {
          tokens.refill(cluster.nanos());
          return tokens.tryTake() ? new Reply(200, cluster.around(answerMillis)) : refusal;
        };
    return tokens;
  }

  private void fail(double share, int answerMillis) {
    cluster.service =
        () ->
            cluster.random.nextDouble() < share
                ? new Reply(503, 1)
                : new Reply(200, cluster.around(answerMillis));
  }

  private void assertNearTheLimitForAMinute(int limit, int offered, double least, double most) {
    cluster.run(60, offered);
    assertThat(cluster.callMillis.size() / 60.0 / limit).as("calls, in limits").isLessThan(most);
    assertThat(cluster.answered / 60.0 / limit).as("answers, in limits").isGreaterThan(least);
  }

  @ParameterizedTest(name = "{0} a second, bursts of {1} s, answers in {2} ms, {3} in {4} ms")
  @CsvSource({
    "50, 0.1, 1, 429, 1, 1.45",
    "100, 1, 1, 429, 1, 1.3",
    "200, 0.1, 1, 429, 1, 1.3",
    "2000, 0.1, 1, 429, 1, 1.2",
    "2000, 1, 1, 429, 1, 1.2",
    "20000, 0.1, 1, 429, 1, 1.2",
    "2000, 0.1, 300, 429, 1, 1.2",
    "2000, 0.1, 300, 429, 1000, 1.2",
    "2000, 1, 5, 429, 1000, 1.2",
    "2000, 0.1, 300, 503, 1, 1.35"
  })
  void aServiceGetsLittleMoreThanItsLimitAndTheBacklogThenDrains(
      int limit,
      double burstSeconds,
      int answerMillis,
      int status,
      int refusalMillis,
      double most) {
    TokenBucket tokens =
        limitTo(limit, burstSeconds, answerMillis, new Reply(status, refusalMillis));
    assertNearTheLimitForAMinute(limit, 2 * limit, 0.9, most);

    tokens.setRate(1e9, 1e9);
    cluster.run(20, 0);
    assertThat(cluster.open()).isZero();
  }

  @ParameterizedTest(name = "{0} calls a second")
  @ValueSource(ints = {50, 2000})
  void aBacklogsFailuresAtALimitAreNotBlamedOnItsEffects(int limit) {
    limitTo(limit, 0.1, 1, new Reply(429, 1));
    cluster.groups.forEach(group -> group.inherit(10 * limit));
    assertNearTheLimitForAMinute(limit, 0, 0.9, 1.45);
  }

  @ParameterizedTest(name = "{0} calls a second")
  @ValueSource(ints = {200, 600, 2000, 20_000})
  void aServiceThatAlwaysFailsAFewCallsGetsThemAllSoonAfterAShortOutage(int offered) {
    for (int outage = 0; outage < 5; outage++) {
      fail(0.1, 1);
      cluster.run(5, offered);
      fail(1, 1);
      cluster.run(1, offered);
      fail(0.1, 1);
      cluster.run(30, offered);

      assertThat(cluster.open()).isLessThan(2 * offered);
    }
  }

  @Test
  void aServiceThatIsDownGetsTwoCallsASecondFromEachNodeAndThenItsFullRateInSeconds() {
    fail(0.001, 300);
    cluster.run(3, 5000);
    fail(1, 300);
    cluster.run(10, 5000);
    assertThat(cluster.callMillis).as("about a second's traffic").hasSizeLessThan(6000);
    cluster.run(10, 5000);
    assertThat(cluster.callMillis).hasSizeBetween(95, 101);

    fail(0.001, 300);
    cluster.run(9, 5000);
    cluster.run(1, 5000);
    assertThat(cluster.answered).isGreaterThan(5000);
  }

  /** Calls for closed accounts fail beside others. Traffic ends, and a small account reopens. */
  @ParameterizedTest(name = "after {0} failed first attempts")
  @ValueSource(ints = {1, 20})
  void aFewAnsweredRetriesAmongManyThatFailAreNoSignOfALimit(int burst) {
    Window window = new Window(MILLISECONDS.toNanos(5000), 0);
    for (int call = 0; call < burst; call++) {
      window.onFailure(Permit.EXEMPT, new FailedCall(429, 1, true, 0));
    }
    int answered = 0;
    for (long millis = 0; millis < 80_000; millis += 50) {
      long nanos = MILLISECONDS.toNanos(millis);
      window.setFull(true, false);
      window.advance(nanos);
      window.owe(22_000 - answered);
      if (millis < 10_000) {
        IntStream.range(0, 200).forEach(_ -> window.onAnswer(false, 1_000_000));
      }
      for (int call = 0; window.exceeds(call); call++) {
        if (millis >= 20_000 && cluster.random.nextInt(11) == 0) {
          answered++;
          window.onAnswer(true, 1_000_000);
        } else {
          window.onFailure(Permit.RETRY, new FailedCall(429, 2, true, nanos));
        }
      }
    }
    assertThat(answered).isGreaterThan(1000);
  }

  @Test
  void neitherATakeOverNorASuddenlySlowServiceBuildsABacklog() {
    fail(0.001, 300);
    cluster.run(3, 16_000);
    for (int step = 0; step < 60; step++) {
      fail(0.001, step < 20 ? 300 : 2000);
      cluster.run(0.1, 20_000);
      assertThat(cluster.untried()).isZero();
    }
  }

  /** It takes 7 ms for each call in turn, even for one whose caller has stopped waiting. */
  @Test
  void nodesThatShareASmallReceiverSoonStopItsCallsTimingOut() {
    AtomicLong freeMillis = new AtomicLong();
    cluster.service =
        () -> {
          long wait =
              freeMillis.updateAndGet(it -> Math.max(it, cluster.millis) + 7) - cluster.millis;
          return wait > 5000 ? new Reply(0, 5000) : new Reply(200, wait);
        };
    cluster.groups.forEach(group -> group.inherit(50));
    cluster.run(150, 100);

    assertThat(cluster.open()).isLessThan(100);
  }

  @Test
  void aNodeThatTakesGroupsBackHasForgottenAnOldSlowDown() {
    fail(1, 1);
    cluster.run(5, 1000);
    assertThat(cluster.untried()).isGreaterThan(4000);
    cluster.groups.forEach(group -> group.permits.close());

    long laterNanos = cluster.nanos() + MILLISECONDS.toNanos(3000);
    CallPermits after = permits(cluster.nodes.getFirst(), 0, laterNanos);
    after.tick(false, 0, true, laterNanos, 0);
    for (int call = 0; call < 1000; call++) {
      assertThat(after.acquire(1000, 0, 0, call, laterNanos)).isNotNull();
    }
  }

  @Test
  void anOpenBreakerHoldsOnlyTheGroupsThatCallItsAddress() {
    DestinationLimits node = withOpenBreaker(AT_MOST_ONCE.withAddresses(List.of("down", "up")));
    assertThat(List.of(0, 1, 2, 3))
        .map(group -> permits(node, group, 0).acquire(1, 0, 0, 0, 0) != null)
        .containsExactly(false, true, false, true);
  }

  @Test
  void groupsThatMovedAwayWhileTheyWaitedUseUpNoTrial() {
    DestinationLimits node = withOpenBreaker(AT_MOST_ONCE);
    for (int group = 0; group < 10; group++) {
      CallPermits moved = permits(node, group, 0);
      assertThat(moved.acquire(1, 0, 0, 0, 0)).isNull();
      moved.close();
    }
    CallPermits stays = permits(node, 0, 0);
    for (long nanos = 0;
        stays.acquire(1, 0, 0, 0, nanos) == null;
        nanos += MILLISECONDS.toNanos(10)) {
      assertThat(nanos).isLessThan(MILLISECONDS.toNanos(2_500));
    }
  }

  private static DestinationLimits withOpenBreaker(Destination destination) {
    DestinationLimits node = new DestinationLimits(destination);
    for (int doubt = 0; doubt < 10; doubt++) {
      node.address(0, 0).onDoubt("HTTP 503", 0);
    }
    return node;
  }

  private static CallPermits permits(DestinationLimits node, int group, long nowNanos) {
    return new CallPermits(node, new GroupId(1, group, ModelCluster.GROUPS), nowNanos, 0);
  }
}
