package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.format.destination.DestinationKind;
import dev.semel.primary.port.Result;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Whether one node reaches one address of a destination, and the breaker for that address. The
 * breaker opens when a gateway seems to answer in a third party's place. Each effect that is sent
 * would then fall into doubt, so only single trials go. Thread-safe.
 */
public final class AddressState {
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

  private final DestinationKind kind;

  private volatile int failuresInRow;
  private volatile long firstFailureNanos;
  private volatile boolean tooManyCalls;
  private volatile boolean probeFailed;
  private volatile boolean probeWanted;

  private volatile int doubts;
  private volatile int refusals;
  private int refusalHash;
  private long openedNanos;
  private long trialNanos;
  private volatile @Nullable String whyOpen;

  AddressState(DestinationKind kind) {
    this.kind = kind;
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

  /** Whether the last call that failed got 429, so that something there answers. */
  public boolean saysTooManyCalls() {
    return tooManyCalls;
  }

  boolean hasFailedProbe() {
    return probeFailed;
  }

  /** Notes that this node has calls to make here, or that another cannot reach the address. */
  public void wantProbe() {
    if (!probeWanted) {
      probeWanted = true;
    }
  }

  /**
   * An idle group's control calls show a broken route. A third party gets none, so it is always
   * probed.
   */
  public boolean needsProbe() {
    return probeWanted || probeFailed || kind != DestinationKind.FENCED;
  }

  public void onProbe(boolean served) {
    probeWanted = false;
    probeFailed = !served;
  }

  /** Notes a reply from the service itself, to a call of any kind. */
  public void onReply() {
    if (failuresInRow != 0) {
      failuresInRow = 0; // Written only when it changes, since every loop reads it.
    }
  }

  /** Notes that a call of any kind has failed, with this HTTP status or 0. */
  public synchronized void onFailure(int status, long nowNanos) {
    int failures = failuresInRow;
    firstFailureNanos = failures == 0 ? nowNanos : firstFailureNanos;
    failuresInRow = Math.min(failures + 1, UNREACHABLE_FAILURES);
    tooManyCalls = status == 429;
    probeWanted = true;
  }

  /** Closes the breaker, because an answer has certainly come from the third party itself. */
  public void onVerdict() {
    // Every loop comes here for each answer, so the lock is taken only if something will change.
    if (doubts + refusals > 0 || whyOpen != null) {
      synchronized (this) {
        refusals = 0;
        close();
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
    close();
    return true;
  }

  /** Whether the breaker is closed, or a trial is due. */
  boolean allowsCall(long nowNanos) {
    return whyOpen == null || kind != DestinationKind.AT_MOST_ONCE || isCostlyTrialDue(nowNanos);
  }

  /**
   * Whether a call that cannot be repeated may go through the open breaker. If so, it is the trial.
   */
  public synchronized boolean takeCostlyTrial(long nowNanos) {
    boolean isDue = isCostlyTrialDue(nowNanos);
    trialNanos = isDue ? nowNanos : trialNanos;
    return isDue;
  }

  public synchronized boolean isCostlyTrialDue(long nowNanos) {
    openedNanos = probeFailed ? nowNanos : openedNanos; // A trial follows once it is served.
    long gapNanos =
        Math.clamp(2 * (trialNanos - openedNanos), SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    return nowNanos - trialNanos >= (probeFailed ? GAP_WHILE_DOWN_NANOS : gapNanos);
  }

  private void open(String why, long nowNanos) {
    if (whyOpen == null) {
      whyOpen = why;
      openedNanos = nowNanos;
      trialNanos = nowNanos;
    }
  }

  private void close() {
    doubts = 0;
    whyOpen = null;
  }
}
