package dev.semel.engine.outbox.limit;

import dev.semel.engine.port.Destination;
import java.util.concurrent.TimeUnit;

/**
 * How fast one lane may call. A healthy lane is limited only by the declared rate. When many new
 * effects fail, it slows to the rate at which calls succeed, down to a few probes a second; from
 * there it speeds up by steps, to the rate of new effects plus its part of the node's drain rate.
 *
 * <p>Only first attempts count as failures, so a few effects that always fail slow no others.
 */
public final class Throttle {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double GROWTH_PER_STEP = 1.25;
  private static final double PROBES_PER_SECOND = 2;
  private static final int FAILURES_TO_SLOW = 8;

  /** A queue of this length is a backlog, and is not let out at once. */
  private static final int BACKLOG = 2048;

  /** A grant that was not used in its time is lost, or many would be used at once. */
  private static final long GRANT_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RateLimiter share;
  private final int groupCount;

  private boolean paced;
  private double callsPerSecond;
  private double emittedPerSecond;
  private double tokens;
  private long tickNanos;
  private long heldUntilNanos;

  // Since the step began. A quiet lane keeps its failures and first attempts until they tell.
  private long stepNanos;
  private int emitted;
  private boolean burst;
  private int successes;
  private int failures;
  private int firstAttempts;

  private int grantedCalls;
  private long grantNanos;

  public Throttle(RateLimiter share, int groupCount, long nowNanos) {
    this.share = share;
    this.groupCount = groupCount;
    this.tickNanos = nowNanos;
    this.stepNanos = nowNanos;
    this.heldUntilNanos = nowNanos;
    share.addGroups(1);
  }

  /** Takes the right to one call, if there is one. {@code queued} effects would like one. */
  public boolean tryAcquire(int queued, long nowNanos) {
    if (!paced && queued > BACKLOG) {
      setPaced(true);
      callsPerSecond = ceiling();
      tokens = BACKLOG;
    }
    if ((paced && tokens < 1)
        || nowNanos - heldUntilNanos < 0
        || !withinRateLimit(queued, nowNanos)) {
      return false;
    }
    tokens--;
    return true;
  }

  public void onEmit() {
    emitted++;
  }

  /** What follows from outcomes recovered in bulk is a backlog, and no measure of new traffic. */
  public void onBurst() {
    burst = true;
  }

  public void slowToProbes() {
    setPaced(true);
    callsPerSecond = PROBES_PER_SECOND;
    tokens = Math.min(tokens, 1);
  }

  public void onFirstAttempt() {
    firstAttempts++;
  }

  public void onSuccess() {
    successes++;
  }

  public void onFirstAttemptFailed(long retryAfterNanos, long nowNanos) {
    failures++;
    // A service that says so of one effect after another means it of them all.
    if (failures > 1 && successes == 0 && nowNanos + retryAfterNanos - heldUntilNanos > 0) {
      heldUntilNanos = nowNanos + retryAfterNanos;
    }
  }

  public void tick(boolean drained, long nowNanos) {
    // A loop that is behind ticks seldom, and must not lose calls by that.
    long sinceNanos = Math.min(nowNanos - tickNanos, 10 * STEP_NANOS);
    double kept = Math.clamp(tokens, 0, 1 + callsPerSecond * STEP_NANOS / 1e9);
    tokens = kept + callsPerSecond * sinceNanos / 1e9;
    tickNanos = nowNanos;
    if (nowNanos - stepNanos >= STEP_NANOS) {
      step(drained, (nowNanos - stepNanos) / 1e9);
      stepNanos = nowNanos;
    }
  }

  public void close() {
    setPaced(false);
    share.addGroups(-1);
  }

  private double ceiling() {
    return 2 * emittedPerSecond + share.drainPerSecond();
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
      tokens = 0;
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
      share.addDraining(next ? 1 : -1);
    }
  }

  private boolean withinRateLimit(int queued, long nowNanos) {
    if (share.destination().callsPerSecond() == Destination.UNLIMITED) {
      return true;
    }
    if (grantedCalls == 0 || nowNanos - grantNanos > GRANT_LIFE_NANOS) {
      RateLimiter.Grant grant = share.reserve(queued, groupCount, nowNanos);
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
