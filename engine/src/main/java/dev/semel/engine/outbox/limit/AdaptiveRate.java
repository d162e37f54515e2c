package dev.semel.engine.outbox.limit;

import java.util.concurrent.TimeUnit;

/**
 * How fast one node calls one address of a destination, across all its groups. Calls to a healthy
 * service are not paced. When a quarter of first attempts fail, the rate falls to that of the
 * successes, or to a few probes a second. Successes raise it again as in TCP: quickly in <i>slow
 * start</i>, after an outage, and gently in <i>congestion avoidance</i>, while the service shows a
 * limit. It rises to twice the rate of new effects plus the drain rate. Retries never count as
 * failures, so effects that always fail do not look like an outage. Thread-safe.
 */
final class AdaptiveRate {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double PROBES_PER_SECOND = 2;
  private static final int FAILURES_TO_SLOW = 8;

  /** How many calls a second a node spends on a backlog, on top of new effects. */
  private static final double DRAIN_PER_SECOND = 30_000;

  private static final double SLOW_START_GROWTH = 1.25;

  /**
   * A service that took some calls while it failed others has shown its limit. The rate then grows
   * slowly, so that failures can show before it is far too high. The part that is the same for
   * every node evens out the nodes' shares.
   */
  private static final double AVOIDANCE_GROWTH = 1.005;

  private static final double AVOIDANCE_CALLS_PER_STEP = 0.03;

  /** The limit is taken to be gone after this many successes in a row. */
  private static final int SUCCESSES_WITHOUT_LIMIT = 256;

  /** It is also taken to be gone when no first attempt has failed for this long. */
  private static final long LIMIT_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One group's failing fence says nothing of a service that has answered within this time. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A slow-down is forgotten when nothing has waited or been called for this long. A node that lost
   * its groups while its calls failed would otherwise take them back at two calls a second.
   */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What a destination queue has seen since it last reported. */
  static final class Counts {
    int emitted;
    int firstAttempts;
    int successes;
    int failures;

    // Whether a call for live traffic ended each way. See CallPermits.
    boolean liveSuccess;
    boolean liveFailure;

    boolean isEmpty() {
      return (emitted | firstAttempts | successes | failures) == 0;
    }

    void add(Counts more) {
      emitted += more.emitted;
      firstAttempts += more.firstAttempts;
      successes += more.successes;
      failures += more.failures;
      liveSuccess |= more.liveSuccess;
      liveFailure |= more.liveFailure;
    }

    void clear() {
      emitted = 0;
      firstAttempts = 0;
      successes = 0;
      failures = 0;
      liveSuccess = false;
      liveFailure = false;
    }
  }

  private final PermitQueue permits;
  private volatile boolean paced;
  private volatile boolean slowed;
  private double callsPerSecond;
  private double emittedPerSecond;

  private boolean avoidsCongestion;
  private long successesInRow;
  private long failureNanos;
  private long liveFailureNanos;
  private long liveSuccessNanos;
  private long successNanos;

  private final Counts step = new Counts();
  private long stepNanos;
  private boolean effectsWaited;

  /** The steps since a first failure, until they hold enough attempts to judge by. */
  private final Counts sample = new Counts();

  private double sampleSeconds;

  AdaptiveRate(long nowNanos) {
    permits = new PermitQueue(nowNanos);
    stepNanos = nowNanos;
    successNanos = nowNanos - SILENCE_NANOS;
    liveSuccessNanos = nowNanos - LIMIT_MEMORY_NANOS;
    liveFailureNanos = nowNanos - LIMIT_MEMORY_NANOS;
  }

  /** Whether calls need permits. */
  boolean isPaced() {
    return paced;
  }

  /** Whether failures have lowered the rate, and it has not yet recovered. */
  boolean isSlowed() {
    return slowed;
  }

  PermitQueue permits() {
    return permits;
  }

  /** Paces calls, so that a backlog does not flood the service. */
  synchronized void onBacklog(int callsAtOnce, long nowNanos) {
    if (!paced) {
      callsPerSecond = ceiling();
      permits.restart(callsPerSecond, callsAtOnce, nowNanos);
      effectsWaited = true;
      paced = true;
    }
  }

  /** A group makes no calls while its fence fails, so only this shows that the service is down. */
  synchronized void onUnreachable(long nowNanos) {
    if (nowNanos - successNanos >= SILENCE_NANOS
        && !(paced && callsPerSecond <= PROBES_PER_SECOND)) {
      slowTo(0, nowNanos);
    }
  }

  /** Adds a queue's counts, and whether it has effects that wait for a call. */
  synchronized void report(Counts counts, boolean waiting, long nowNanos) {
    if (slowed && nowNanos - stepNanos >= IDLE_NANOS) {
      step.clear();
      sample.clear();
      sampleSeconds = 0;
      avoidsCongestion = false;
      slowed = false;
      paced = false;
    }
    if (nowNanos - stepNanos >= STEP_NANOS) {
      // Idle queues do not report, so a step can be far longer than the time that its calls took.
      endStep(Math.min(nowNanos - stepNanos, 10 * STEP_NANOS) / 1e9, nowNanos);
      stepNanos = nowNanos;
    }
    step.add(counts);
    effectsWaited |= waiting;
  }

  private void endStep(double seconds, long nowNanos) {
    emittedPerSecond = step.emitted / seconds;
    successesInRow = step.failures > 0 ? 0 : successesInRow + step.successes;
    if (step.failures > 0) {
      failureNanos = nowNanos;
    }
    if (step.liveFailure) {
      liveFailureNanos = nowNanos;
    }
    if (step.liveSuccess) {
      liveSuccessNanos = nowNanos;
    }
    sample.add(step);
    sampleSeconds += seconds;
    // Calls with no reply yet count too: a slow service's first replies are its rare, quick errors.
    int attempts = Math.max(sample.firstAttempts, sample.failures);
    boolean failing = 4L * sample.failures >= attempts && sample.failures >= FAILURES_TO_SLOW;
    if (failing) {
      // A single success may be luck, and shows no limit.
      double shown = sample.successes > 1 ? sample.successes / sampleSeconds : 0;
      // Near a limit that other nodes share, one sample may be unlucky, so it halves at most.
      slowTo(avoidsCongestion ? Math.max(shown, callsPerSecond / 2) : shown, nowNanos);
    } else if (paced && step.successes > 0) {
      speedUp(nowNanos);
    }
    if (step.successes > 0) {
      successNanos = nowNanos;
    }
    if (failing || sample.failures == 0 || attempts > 4 * FAILURES_TO_SLOW) {
      sample.clear();
      sampleSeconds = 0;
    }
    step.clear();
    effectsWaited = false;
  }

  private void slowTo(double perSecond, long nowNanos) {
    avoidsCongestion = perSecond > PROBES_PER_SECOND / 2;
    callsPerSecond = Math.max(PROBES_PER_SECOND, perSecond);
    permits.restart(callsPerSecond, 0, nowNanos);
    slowed = true;
    paced = true;
  }

  private void speedUp(long nowNanos) {
    avoidsCongestion &= showsLimit(nowNanos);
    if (avoidsCongestion) {
      callsPerSecond = callsPerSecond * AVOIDANCE_GROWTH + AVOIDANCE_CALLS_PER_STEP;
    } else {
      callsPerSecond = callsPerSecond * SLOW_START_GROWTH + 4 * PROBES_PER_SECOND;
      paced = effectsWaited;
    }
    if (!paced || callsPerSecond >= ceiling()) {
      callsPerSecond = ceiling();
      slowed = false;
    }
    permits.setRate(callsPerSecond, nowNanos);
  }

  /**
   * Whether calls still fail as they do at a limit, which fails all effects alike. So while live
   * traffic gets through, only its failures count; other failing effects are themselves at fault.
   */
  private boolean showsLimit(long nowNanos) {
    boolean liveGetsThrough = nowNanos - liveSuccessNanos < LIMIT_MEMORY_NANOS;
    return nowNanos - (liveGetsThrough ? liveFailureNanos : failureNanos) < LIMIT_MEMORY_NANOS
        && successesInRow < SUCCESSES_WITHOUT_LIMIT;
  }

  private double ceiling() {
    return 2 * emittedPerSecond + DRAIN_PER_SECOND;
  }
}
