package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's judgement of one address of a destination, and the rate at which all its groups
 * together may call there. Calls and probes report here, and nothing else decides that a service is
 * failing. Thread-safe.
 *
 * <p>When a quarter of first attempts fail, the rate falls to that of the successes, and then rises
 * as in TCP. Retries do not count once any call has succeeded, so effects that always fail do not
 * look like an outage. Nor do a backlog's first attempts, while the {@link RetryRecord} blames
 * their effects.
 */
public final class AddressState {
  private enum State {
    /** Calls need no permit. */
    HEALTHY,
    /** Nearly all calls failed. Successes raise the rate quickly, as in TCP's slow start. */
    RECOVERING,
    /** The service took some calls and failed others, so the rate grows gently from its limit. */
    LIMITED,
    /**
     * The breaker is open: a gateway seems to answer in the service's place. Each effect that is
     * sent would fall into doubt, so only single trials go.
     */
    OPEN
  }

  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);
  private static final int FAILURES_TO_SLOW = 8;
  private static final double LEAST_PER_SECOND = 2;

  /** A recovery ends at this rate, even if effects still wait. */
  private static final double HEALTHY_PER_SECOND = 30_000;

  // The growth in a step. What is added is the same for every node, and so evens out their shares.
  private static final double RECOVERING_GROWTH = 1.25;
  private static final double RECOVERING_ADDS = 8;
  private static final double LIMITED_GROWTH = 1.005;
  private static final double LIMITED_ADDS = 0.03;

  // A limit is taken to be gone after so many successes in a row, or so long without a failure.
  private static final int SUCCESSES_WITHOUT_LIMIT = 256;
  private static final long LIMIT_MEMORY_NANOS = SECONDS.toNanos(5);

  /** At a true limit, a quarter of calls fail well before the rate has grown by this factor. */
  private static final double GROWTH_WITHOUT_LIMIT = 2;

  /**
   * A slow-down is forgotten when nothing has waited or been called for this long. A node that lost
   * its groups while its calls failed would otherwise take them back at two calls a second.
   */
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  // An address is unreachable once so many calls of any kind have failed in a row, over so long.
  private static final int UNREACHABLE_FAILURES = 3;
  private static final long UNREACHABLE_NANOS = SECONDS.toNanos(2);

  private static final int RUN_TO_OPEN = 10;

  // A trial that fails leaves an at-most-once effect unknown. So the gap between those trials is
  // twice the time for which the breaker has been open, within these bounds.
  private static final long SHORTEST_GAP_NANOS = SECONDS.toNanos(2);
  private static final long LONGEST_GAP_NANOS = SECONDS.toNanos(45);

  /** The gap while probes fail. It has a bound, in case they are aimed at the wrong path. */
  private static final long GAP_WHILE_DOWN_NANOS = SECONDS.toNanos(600);

  /** What a destination queue has seen since it last reported. */
  static final class Counts {
    int firstAttempts;
    int successes;
    int failures;

    // Whether a call for live traffic ended each way. See CallPermits.
    boolean liveSuccess;
    boolean liveFailure;

    /** How many of the failures were a backlog's, and could be the fault of their effects. */
    int blameableFailures;

    boolean retrySuccess;
    int retryFailures;
    final List<RetryRecord.Effect> failedRetries = new ArrayList<>();

    boolean isEmpty() {
      return (firstAttempts | successes | failures | retryFailures) == 0;
    }

    void add(Counts more) {
      firstAttempts += more.firstAttempts;
      successes += more.successes;
      failures += more.failures;
    }
  }

  private final DestinationKind kind;
  private final PermitQueue permits;
  private final RetryRecord retries;
  private volatile State state = State.HEALTHY;

  /** The state and the rate that hold while the breaker is closed. */
  private State closedState = State.HEALTHY;

  private double callsPerSecond;

  /** The rate to which calls were last slowed. */
  private double slowedPerSecond;

  private long successesInRow;
  private long failureNanos;
  private long liveFailureNanos;
  private long liveSuccessNanos;

  private Counts step = new Counts();
  private long stepNanos;
  private boolean effectsWaited;

  /** The steps since a first failure, until they hold enough attempts to judge by. */
  private Counts sample = new Counts();

  private double sampleSeconds;

  private volatile int failuresInRow;
  private volatile long firstFailureNanos;
  private volatile boolean probeFailed;

  private volatile int doubts;
  private volatile int refusals;
  private int refusalHash;
  private long openedNanos;
  private long trialNanos;
  private volatile @Nullable String whyOpen;

  AddressState(DestinationKind kind, long nowNanos) {
    this.kind = kind;
    permits = new PermitQueue(nowNanos);
    retries = new RetryRecord(nowNanos);
    stepNanos = nowNanos;
    liveSuccessNanos = nowNanos - LIMIT_MEMORY_NANOS;
    liveFailureNanos = nowNanos - LIMIT_MEMORY_NANOS;
  }

  /** Whether calls need permits. */
  boolean isSlowed() {
    return state != State.HEALTHY;
  }

  PermitQueue permits() {
    return permits;
  }

  /** Why the breaker is open; null while it is closed. */
  public @Nullable String whyOpen() {
    return whyOpen;
  }

  /** Whether the last call of any kind failed. */
  public boolean isFailing() {
    return failuresInRow > 0;
  }

  /** For how long calls, control calls included, have only failed. */
  public long failingNanos(long nowNanos) {
    return isFailing() ? Math.max(0, nowNanos - firstFailureNanos) : 0;
  }

  public boolean isUnreachable(long nowNanos) {
    return failuresInRow >= UNREACHABLE_FAILURES && failingNanos(nowNanos) > UNREACHABLE_NANOS;
  }

  boolean hasFailedProbe() {
    return probeFailed;
  }

  public void onProbe(boolean served) {
    probeFailed = !served;
  }

  /** Notes a reply from the service itself, to a call of any kind. */
  public void onReply() {
    if (failuresInRow != 0) {
      failuresInRow = 0; // Written only when it changes, since every loop reads it.
    }
  }

  /** Notes that a call of any kind has failed. */
  public synchronized void onFailure(long nowNanos) {
    int failures = failuresInRow;
    firstFailureNanos = failures == 0 ? nowNanos : firstFailureNanos;
    failuresInRow = Math.min(failures + 1, UNREACHABLE_FAILURES);
    // A group sends no effect while its fence fails, so no first attempt shows the outage. The rate
    // must fall all the same, so that the backlog drains gradually when the receiver returns.
    if (kind == DestinationKind.FENCED
        && isUnreachable(nowNanos)
        && !(isSlowed() && callsPerSecond <= LEAST_PER_SECOND)) {
      slowTo(0, nowNanos);
    }
  }

  /** Closes the breaker, because an answer has certainly come from the third party itself. */
  public void onVerdict(long nowNanos) {
    // Every loop comes here for each answer, so the lock is taken only if something will change.
    if (doubts + refusals > 0 || whyOpen != null) {
      synchronized (this) {
        refusals = 0;
        close(nowNanos);
      }
    }
  }

  /**
   * Counts an effect that has just fallen into doubt, and opens the breaker after a run of them.
   */
  public synchronized void onDoubt(String why, long nowNanos) {
    doubts = doubts + 1;
    if (doubts >= RUN_TO_OPEN) {
      open(RUN_TO_OPEN + " calls in a row were left in doubt, the last by: " + why, nowNanos);
    }
  }

  /**
   * Counts a refusal that a gateway could have written, and returns whether to believe it. After a
   * run of identical refusals the next is not believed, and the breaker opens.
   */
  public synchronized boolean believes(Result.Response refusal, long nowNanos) {
    int hash = 31 * Arrays.hashCode(refusal.body()) + refusal.status();
    refusals = hash == refusalHash ? refusals : 0;
    refusalHash = hash;
    if (refusals == RUN_TO_OPEN) {
      open(RUN_TO_OPEN + " calls in a row got the very same " + refusal, nowNanos);
      return false;
    }
    refusals = refusals + 1;
    close(nowNanos);
    return true;
  }

  /** Adds a queue's counts, and whether it has effects that wait for a call. */
  synchronized void report(Counts counts, boolean waiting, long nowNanos) {
    boolean wasIdle = nowNanos - stepNanos >= IDLE_NANOS;
    if (wasIdle) {
      retries.onIdle();
    }
    if (wasIdle && closedState != State.HEALTHY) {
      step = new Counts();
      endSample();
      enter(State.HEALTHY, nowNanos);
    }
    if (nowNanos - stepNanos >= STEP_NANOS) {
      // Idle queues do not report, so a step can be far longer than the time that its calls took.
      endStep(Math.min(nowNanos - stepNanos, 10 * STEP_NANOS) / 1e9, nowNanos);
      stepNanos = nowNanos;
    }
    retries.onRetries(counts.retrySuccess, counts.failedRetries, nowNanos);
    if (counts.successes > 0) {
      retries.onSuccess(nowNanos);
    }
    if (retries.showOutage(counts.retryFailures, nowNanos)) {
      slowTo(0, nowNanos);
    }
    // A healthy address counts every failure, so that it slows at once when an outage begins.
    if (closedState != State.HEALTHY && retries.blamesEffects(nowNanos)) {
      counts.failures -= counts.blameableFailures;
    }
    step.add(counts);
    effectsWaited |= waiting;
    liveFailureNanos = counts.liveFailure ? nowNanos : liveFailureNanos;
    liveSuccessNanos = counts.liveSuccess ? nowNanos : liveSuccessNanos;
  }

  private void endStep(double seconds, long nowNanos) {
    successesInRow = step.failures > 0 ? 0 : successesInRow + step.successes;
    failureNanos = step.failures > 0 ? nowNanos : failureNanos;
    sample.add(step);
    sampleSeconds += seconds;
    // Calls with no reply yet count too: a slow service's first replies are its rare, quick errors.
    int attempts = Math.max(sample.firstAttempts, sample.failures);
    boolean failing = 4L * sample.failures >= attempts && sample.failures >= FAILURES_TO_SLOW;
    if (failing) {
      // A single success may be luck, and shows no limit.
      double shown = sample.successes > 1 ? sample.successes / sampleSeconds : 0;
      // Near a limit that other nodes share, one sample may be unlucky, so it halves at most.
      // One with no success at all shows an outage, after which the rate must rise quickly.
      boolean atLimit = closedState == State.LIMITED && sample.successes > 0;
      slowTo(atLimit ? Math.max(shown, callsPerSecond / 2) : shown, nowNanos);
    } else if (closedState != State.HEALTHY && step.successes > 0) {
      speedUp(nowNanos);
    }
    if (state == State.OPEN && kind == DestinationKind.AT_MOST_ONCE) {
      offerTrial(nowNanos);
    }
    if (failing || sample.failures == 0 || attempts > 4 * FAILURES_TO_SLOW) {
      endSample();
    }
    step = new Counts();
    effectsWaited = false;
  }

  private void endSample() {
    sample = new Counts();
    sampleSeconds = 0;
  }

  private void slowTo(double perSecond, long nowNanos) {
    callsPerSecond = Math.max(LEAST_PER_SECOND, perSecond);
    slowedPerSecond = callsPerSecond;
    if (state != State.OPEN) {
      permits.restart(0, nowNanos);
    }
    enter(perSecond > LEAST_PER_SECOND / 2 ? State.LIMITED : State.RECOVERING, nowNanos);
  }

  private void speedUp(long nowNanos) {
    if (closedState == State.LIMITED && showsLimit(nowNanos)) {
      callsPerSecond = callsPerSecond * LIMITED_GROWTH + LIMITED_ADDS;
      enter(State.LIMITED, nowNanos);
    } else {
      callsPerSecond = callsPerSecond * RECOVERING_GROWTH + RECOVERING_ADDS;
      boolean tooSlow = effectsWaited && callsPerSecond < HEALTHY_PER_SECOND;
      enter(tooSlow ? State.RECOVERING : State.HEALTHY, nowNanos);
    }
  }

  /**
   * Whether calls still fail as they do at a limit, which fails all effects alike. So while live
   * traffic gets through, only its failures count; other failing effects are themselves at fault.
   */
  private boolean showsLimit(long nowNanos) {
    boolean liveGetsThrough = nowNanos - liveSuccessNanos < LIMIT_MEMORY_NANOS;
    return nowNanos - (liveGetsThrough ? liveFailureNanos : failureNanos) < LIMIT_MEMORY_NANOS
        && successesInRow < SUCCESSES_WITHOUT_LIMIT
        && callsPerSecond < GROWTH_WITHOUT_LIMIT * slowedPerSecond;
  }

  private void open(String why, long nowNanos) {
    if (whyOpen == null) {
      whyOpen = why;
      openedNanos = nowNanos;
      trialNanos = nowNanos;
      permits.restart(0, nowNanos);
      enter(closedState, nowNanos);
    }
  }

  private void close(long nowNanos) {
    doubts = 0;
    if (whyOpen != null) {
      whyOpen = null;
      enter(closedState, nowNanos);
    }
  }

  /** Sets the state and its rate. An open breaker overrides both until it closes. */
  private void enter(State next, long nowNanos) {
    closedState = next;
    double whileOpen = kind == DestinationKind.AT_MOST_ONCE ? 0 : LEAST_PER_SECOND;
    permits.setRate(whyOpen == null ? callsPerSecond : whileOpen, nowNanos);
    state = whyOpen == null ? next : State.OPEN;
  }

  /**
   * Gives one permit to whichever group asks next, if a trial is due. In a line, each ticket of a
   * group that has since moved away would waste a whole gap.
   */
  private void offerTrial(long nowNanos) {
    openedNanos = probeFailed ? nowNanos : openedNanos; // A trial follows as soon as it is served.
    long gapNanos =
        Math.clamp(2 * (trialNanos - openedNanos), SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    if (nowNanos - trialNanos >= (probeFailed ? GAP_WHILE_DOWN_NANOS : gapNanos)) {
      trialNanos = nowNanos;
      permits.restart(1, nowNanos);
    }
  }
}
