package dev.semel.engine.outbox.limit;

import dev.semel.base.TokenBucket;
import dev.semel.engine.port.Destination;
import java.util.concurrent.TimeUnit;

/**
 * Limits how fast one destination queue makes calls. A healthy queue is limited only by the
 * declared rate. When many new effects fail, the queue is paced: it slows to the rate at which
 * calls succeed, down to a few probes a second. As calls succeed it speeds up in steps, to twice
 * the rate of new effects plus its part of the node's drain rate.
 *
 * <p>Only first attempts count as failures, so a few effects that always fail do not slow the
 * others.
 */
public final class Throttle {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double GROWTH_PER_STEP = 1.25;
  private static final double PROBES_PER_SECOND = 2;
  private static final int FAILURES_TO_SLOW = 8;

  /** A longer queue is a backlog, which is paced so that it does not flood the destination. */
  private static final int BACKLOG = 2048;

  /** Unused calls of a grant expire after this long, so that they cannot add up to a burst. */
  private static final long GRANT_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A loop that is behind ticks seldom, so one tick may earn the calls of up to this long. */
  private static final double LONGEST_TICK_SECONDS = 1;

  private final RateLimiter limiter;
  private final int groupCount;

  /** One token for each call. It limits calls only while the queue is paced. */
  private final TokenBucket bucket;

  private boolean paced;
  private double callsPerSecond;
  private double emittedPerSecond;

  private long heldUntilNanos;

  // Counted since the step began. Failures and first attempts carry over to the next step until
  // there are enough to judge by.
  private long stepNanos;
  private int emitted;
  private boolean burst;
  private int successes;
  private int failures;
  private int firstAttempts;

  private int grantedCalls;
  private long grantNanos;

  public Throttle(RateLimiter limiter, int groupCount, long nowNanos) {
    this.limiter = limiter;
    this.groupCount = groupCount;
    this.bucket = new TokenBucket(0, 0, nowNanos);
    this.stepNanos = nowNanos;
    this.heldUntilNanos = nowNanos;
    limiter.addGroups(1);
  }

  /** Takes a permit for one call, if there is one. {@code queued} effects are waiting for one. */
  public boolean tryAcquire(int queued, long nowNanos) {
    if (!paced && queued > BACKLOG) {
      setPaced(true);
      callsPerSecond = ceiling();
      bucket.setTokens(BACKLOG);
    }
    if ((paced && bucket.tokens() < 1)
        || nowNanos - heldUntilNanos < 0
        || !withinRateLimit(queued, nowNanos)) {
      return false;
    }
    bucket.take(1);
    return true;
  }

  public void onEmit() {
    emitted++;
  }

  /**
   * Ignores this step's new effects: they follow from outcomes recovered in bulk, and do not show
   * the rate of new traffic.
   */
  public void onBurst() {
    burst = true;
  }

  public void slowToProbes() {
    setPaced(true);
    callsPerSecond = PROBES_PER_SECOND;
    bucket.setTokens(Math.min(bucket.tokens(), 1));
  }

  public void onFirstAttempt() {
    firstAttempts++;
  }

  public void onSuccess() {
    successes++;
  }

  public void onFirstAttemptFailed(long retryAfterNanos, long nowNanos) {
    failures++;
    // When several effects fail and none succeeds, a Retry-After holds back the whole queue.
    if (failures > 1 && successes == 0 && nowNanos + retryAfterNanos - heldUntilNanos > 0) {
      heldUntilNanos = nowNanos + retryAfterNanos;
    }
  }

  public void tick(boolean drained, long nowNanos) {
    // At most a step's worth of unused tokens carries over. Calls made while unpaced leave no debt.
    double kept = Math.clamp(bucket.tokens(), 0, 1 + callsPerSecond * STEP_NANOS / 1e9);
    bucket.setTokens(kept);
    bucket.setRate(callsPerSecond, kept + callsPerSecond * LONGEST_TICK_SECONDS);
    bucket.refill(nowNanos);
    if (nowNanos - stepNanos >= STEP_NANOS) {
      step(drained, (nowNanos - stepNanos) / 1e9);
      stepNanos = nowNanos;
    }
  }

  public void close() {
    setPaced(false);
    limiter.addGroups(-1);
  }

  private double ceiling() {
    return 2 * emittedPerSecond + limiter.drainPerSecond();
  }

  private void step(boolean drained, double seconds) {
    emittedPerSecond = burst ? emittedPerSecond : emitted / seconds;
    burst = false;
    // Calls with no reply yet count too: a slow service's first replies are its rare, quick errors.
    boolean failing = 4L * failures >= Math.max(firstAttempts, failures + successes);
    if (failing && failures >= FAILURES_TO_SLOW) {
      firstAttempts = 0;
      setPaced(true);
      callsPerSecond = Math.max(PROBES_PER_SECOND, successes / seconds);
      bucket.setTokens(0);
      failures = successes == 0 ? FAILURES_TO_SLOW - 1 : 0;
    } else if (successes > 0) {
      callsPerSecond =
          Math.min(ceiling(), callsPerSecond * GROWTH_PER_STEP + 4 * PROBES_PER_SECOND);
      failures = 0;
      firstAttempts = 0;
      setPaced(paced && !drained);
    } else if (firstAttempts > 4 * FAILURES_TO_SLOW) {
      failures = 0;
      firstAttempts = 0;
    }
    emitted = 0;
    successes = 0;
  }

  private void setPaced(boolean next) {
    if (paced != next) {
      paced = next;
      limiter.addDraining(next ? 1 : -1);
    }
  }

  private boolean withinRateLimit(int queued, long nowNanos) {
    if (limiter.destination().callsPerSecond() == Destination.UNLIMITED) {
      return true;
    }
    if (grantedCalls == 0 || nowNanos - grantNanos > GRANT_LIFE_NANOS) {
      RateLimiter.Grant grant = limiter.reserve(queued, groupCount, nowNanos);
      grantedCalls = grant.calls();
      grantNanos = grant.fromNanos();
    }
    if (nowNanos - grantNanos < 0) {
      return false;
    }
    grantedCalls--;
    return true;
  }
}
