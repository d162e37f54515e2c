package dev.semel.outbox;

import static dev.semel.outbox.limit.Priority.BACKLOG;
import static dev.semel.outbox.limit.Priority.NEW_EFFECTS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.base.TokenBucket;
import dev.semel.format.destination.DestinationKind;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.RateLimiter;
import dev.semel.primary.port.Destination;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes lead 64 groups, whose service takes half of what they are offered. */
class AdaptiveRateTest {
  private static final int GROUPS = 64;
  private static final int NODES = 5;
  private static final int SECONDS = 60;

  private final Random random = new Random(1);
  private final List<Group> groups = new ArrayList<>();
  private final long[] tickMillis = new long[NODES];
  private long millis;
  private long calls;
  private long taken;

  /** The share of calls that fail whatever the rate. */
  private double failingShare;

  /** Whether first attempts are those of new effects, or of a backlog. */
  private boolean live = true;

  private static final class Group {
    CallPermits permits;
    int fresh;
    int retries;
    int turn;
  }

  @ParameterizedTest(name = "{0} calls a second, in bursts of up to {1} s")
  @CsvSource({
    "50, 0.1, 1.45",
    "100, 1, 1.3",
    "200, 0.1, 1.3",
    "2000, 0.1, 1.3",
    "2000, 1, 1.3",
    "20000, 0.1, 1.3"
  })
  void aServiceGetsLittleMoreThanItsLimitAndTheBacklogThenDrains(
      int limit, double burstSeconds, double most) {
    startGroups();
    TokenBucket service = new TokenBucket(limit, limit * burstSeconds, 0);
    run(SECONDS, 2 * limit, service);
    assertThat((double) calls / limit / SECONDS).as("calls, in limits").isLessThan(most);
    assertThat((double) taken / limit / SECONDS).as("successes, in limits").isGreaterThan(0.9);

    service.setRate(1e9, 1e9);
    run(20, 0, service);
    assertThat(groups).allMatch(group -> group.fresh + group.retries == 0);
  }

  @ParameterizedTest(name = "{0} calls a second")
  @ValueSource(ints = {50, 2000})
  void aBacklogsFailuresAtALimitAreNotBlamedOnItsEffects(int limit) {
    live = false;
    aServiceGetsLittleMoreThanItsLimitAndTheBacklogThenDrains(limit, 0.1, 1.45);
  }

  @ParameterizedTest(name = "{0} calls a second")
  @ValueSource(ints = {200, 600, 2000, 20_000})
  void aServiceThatAlwaysFailsAFewCallsGetsThemAllSoonAfterAShortOutage(int offered) {
    startGroups();
    TokenBucket service = new TokenBucket(1e9, 1e9, 0);
    for (int outage = 0; outage < 5; outage++) {
      failingShare = 0.1;
      run(5, offered, service);
      failingShare = 1;
      run(1, offered, service);
      failingShare = 0.1;

      run(30, offered, service);

      int waiting = groups.stream().mapToInt(group -> group.fresh + group.retries).sum();
      assertThat(waiting).as("effects that wait").isLessThan(2 * offered);
    }
  }

  @Test
  void aNodeThatTakesGroupsBackHasForgottenAnOldSlowDown() {
    RateLimiter node = new RateLimiter(Destination.fenced("sms"));
    CallPermits before = new CallPermits(node, 0, GROUPS, 0);
    for (int seconds = 3; seconds >= 0; seconds--) {
      node.address(0, 0).onFailure(MILLISECONDS.toNanos(-1000L * seconds));
    }
    assertThat(before.tryAcquire(1, NEW_EFFECTS, 0)).isFalse();
    before.close();

    long laterNanos = MILLISECONDS.toNanos(3000);
    CallPermits after = new CallPermits(node, 0, GROUPS, laterNanos);
    after.tick(true, laterNanos);
    for (int call = 0; call < 1000; call++) {
      assertThat(after.tryAcquire(1000, NEW_EFFECTS, laterNanos)).isTrue();
    }
  }

  @Test
  void anOpenBreakerHoldsOnlyTheGroupsThatCallItsAddress() {
    RateLimiter node =
        new RateLimiter(
            Destination.of("sms", DestinationKind.AT_MOST_ONCE, Duration.ZERO)
                .withAddresses(List.of("down", "up")));
    for (int doubt = 0; doubt < 10; doubt++) {
      node.address(0, 0).onDoubt("HTTP 503", 0);
    }
    assertThat(List.of(0, 1, 2, 3))
        .map(group -> new CallPermits(node, group, GROUPS, 0).tryAcquire(1, NEW_EFFECTS, 0))
        .containsExactly(false, true, false, true);
  }

  @Test
  void groupsThatMovedAwayWhileTheyWaitedUseUpNoTrial() {
    RateLimiter node =
        new RateLimiter(Destination.of("sms", DestinationKind.AT_MOST_ONCE, Duration.ZERO));
    for (int doubt = 0; doubt < 10; doubt++) {
      node.address(0, 0).onDoubt("timed out", 0);
    }
    for (int group = 0; group < 10; group++) {
      assertThat(new CallPermits(node, group, GROUPS, 0).tryAcquire(1, NEW_EFFECTS, 0)).isFalse();
    }
    CallPermits stays = new CallPermits(node, 0, GROUPS, 0);
    long nowNanos = 0;
    while (!stays.tryAcquire(1, NEW_EFFECTS, nowNanos)) {
      nowNanos += MILLISECONDS.toNanos(10);
      assertThat(nowNanos).isLessThan(MILLISECONDS.toNanos(2_500));
      stays.tick(true, nowNanos);
    }
  }

  private void startGroups() {
    List<RateLimiter> nodes =
        Stream.generate(() -> new RateLimiter(Destination.fenced("sms"))).limit(NODES).toList();
    for (int number = 0; number < GROUPS; number++) {
      Group group = new Group();
      group.permits = new CallPermits(nodes.get(number % NODES), number, GROUPS, 0);
      groups.add(group);
    }
  }

  private void run(int seconds, int offeredPerSecond, TokenBucket service) {
    double offered = 0;
    for (long end = millis + 1000L * seconds; millis < end; millis++) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      service.refill(nowNanos);
      for (offered += offeredPerSecond / 1000.0; offered >= 1; offered--) {
        Group group = groups.get(random.nextInt(GROUPS));
        group.fresh++;
      }
      for (int node = 0; node < NODES; node++) {
        if (millis >= tickMillis[node]) {
          tickMillis[node] = millis + random.nextInt(8, 13); // Nodes do not tick in step.
          for (int number = node; number < GROUPS; number += NODES) {
            Group group = groups.get(number);
            group.permits.tick(group.fresh + group.retries > 0, nowNanos);
            dispatch(group, service, nowNanos);
          }
        }
      }
    }
  }

  private void dispatch(Group group, TokenBucket service, long nowNanos) {
    int failed = 0;
    while (group.fresh + group.retries > 0
        && group.permits.tryAcquire(
            group.fresh + group.retries, group.fresh > 0 ? NEW_EFFECTS : BACKLOG, nowNanos)) {
      boolean first = group.retries == 0 || (group.fresh > 0 && ++group.turn % 7 != 0);
      calls++;
      if (first) {
        group.fresh--;
        group.permits.onFirstAttempt();
      } else {
        group.retries--;
      }
      if (!(failingShare > 0 && random.nextDouble() < failingShare) && service.tryTake()) {
        taken++;
        group.permits.onSuccess(first && live, !first);
      } else {
        failed++;
        if (first) {
          group.permits.onFirstAttemptFailed(live, true);
        } else {
          group.permits.onRetryFailed(calls, true);
        }
      }
    }
    group.retries += failed;
  }
}
