package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many calls one node may have in flight to one address. Answers earn slots and failures cost
 * them, so failures settle at a fixed ratio to answers, whatever the service's limit and latency.
 *
 * <p>A limit or an outage treats all calls alike. So a failure costs nothing while retries fare far
 * worse than calls as a whole. While only retries wait, nothing can tell bad effects from a limit,
 * and each is {@linkplain #owe owed a call}. journal/decisions/effects/all-calls-alike.md has the
 * figures.
 *
 * <p>The backlog and retries always need slots. New effects need them only once many have failed,
 * because a sudden rise of traffic or of latency looks just like a flood until replies come.
 */
final class Window {
  /** A slot rests for about this long. A full window lets a probe go as often. */
  static final long BACK_OFF_NANOS = MILLISECONDS.toNanos(500);

  /** An outage, a limit or a want of slots is over when nothing has shown it for this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(2);

  private static final int FIRST_SIZE = 64;

  /** What an answer earns. A limit then fails one call in 13, and other errors one in four. */
  private static final double GAIN_AT_LIMIT = 1.0 / 24;

  private static final double GAIN = 1.0 / 6;

  /** It is the same for every node, so those that share a limit tend to equal shares. */
  private static final double GAIN_A_SECOND = 0.5;

  /** At a limit, this much of an answered call's slot rests, so that calls are evenly spaced. */
  private static final double PACING = 0.25;

  /** New effects need slots once more than one in this many have failed for a while. */
  private static final int CALLS_A_FAILURE = 4;

  /** Retries are owed no more slots than this, which is about 500 calls a second. */
  private static final int MOST_OWED = 256;

  private final AnswerShares shares = new AnswerShares();
  private final ServiceLatency latency;

  private double size = FIRST_SIZE;
  private int used;

  /** Slots that have yet to come back to {@link #size}. */
  private double resting;

  private boolean limitsNew;

  /** By how many calls the failures of exempt calls are ahead of {@link #CALLS_A_FAILURE}. */
  private long excessFailures;

  /** The longest that a failed effect should wait for its next call. */
  private long roundNanos = Long.MAX_VALUE;

  /** Whether a call waits for a slot. */
  private boolean full;

  // When a call last waited for a slot, a first attempt did, an answer came, and a limit showed.
  private long fullNanos;
  private long untriedNanos;
  private long answerNanos;
  private long limitNanos;

  private long nowNanos;

  Window(long timeoutNanos, long nowNanos) {
    this.nowNanos = nowNanos;
    latency = new ServiceLatency(timeoutNanos, nowNanos);
    fullNanos = untriedNanos = answerNanos = limitNanos = nowNanos - MEMORY_NANOS;
  }

  /** Whether new effects need slots. */
  boolean limitsNew() {
    return limitsNew;
  }

  boolean hasSlot() {
    return exceeds(used);
  }

  /** Whether this many calls would leave a slot for another. */
  boolean exceeds(int calls) {
    return calls + 1 <= size;
  }

  /** Takes a slot. If none is free the call is a probe, and makes one. */
  void take() {
    used++;
    size = Math.max(size, used);
  }

  void release() {
    used--;
  }

  void setFull(boolean callsWait, boolean firstAttemptsToo) {
    full = callsWait;
    fullNanos = full ? nowNanos : fullNanos;
    untriedNanos = full && firstAttemptsToo ? nowNanos : untriedNanos;
  }

  /** While only retries wait, keeps the slots that give each of so many effects a call a round. */
  void owe(long failedEffects) {
    if (full && !isRecent(untriedNanos)) {
      double owed = Math.min(MOST_OWED, (double) failedEffects * BACK_OFF_NANOS / roundNanos);
      resting = Math.max(resting, owed - size);
    }
  }

  /** Lets time pass. Another loop may have read the clock later, and come here first. */
  void advance(long toNanos) {
    double nanos = (double) (toNanos - nowNanos);
    if (nanos <= 0) {
      return;
    }
    nowNanos = toNanos;
    double rested = resting * Math.min(1, nanos / BACK_OFF_NANOS);
    resting -= rested;
    size += rested + (full && isRecent(answerNanos) ? GAIN_A_SECOND * nanos / 1e9 : 0);
    if (!full && !isRecent(fullNanos) && !(limitsNew && isRecent(limitNanos))) {
      limitsNew = false;
      size = Math.clamp(size, FIRST_SIZE, FIRST_SIZE + 2.0 * used);
      latency.forgetUsual();
    }
  }

  void onExemptCalls(int started, int answered) {
    excessFailures = Math.max(0, excessFailures - started);
    if (limitsNew) {
      size += answered; // So the window starts with what the service has shown that it takes.
    } else {
      shares.onAnswers(answered, /* retries= */ false);
      size += answered * gain();
    }
  }

  /** Counts the answer to a call that had a slot. */
  void onAnswer(boolean retry, long tookNanos) {
    latency.add(tookNanos, /* afresh= */ !isRecent(answerNanos), nowNanos);
    answerNanos = nowNanos;
    shares.onAnswers(1, retry);
    size = Math.max(0, size + (full && latency.isLate() ? -ServiceLatency.LATE : gain()));
    rest(isRecent(limitNanos) ? PACING : 0, 1);
  }

  void onFailure(Permit permit, FailedCall call) {
    boolean costs = shares.onFailure(call);
    limitNanos = costs && call.showsLimit() ? nowNanos : limitNanos;
    roundNanos = roundAfter(call);
    if (permit != Permit.EXEMPT) {
      rest(1, costs ? 0.5 : 1);
    } else if (!limitsNew) {
      excessFailures += CALLS_A_FAILURE;
    }
    if (excessFailures >= FIRST_SIZE) {
      excessFailures = 0;
      limitsNew = true;
      fullNanos = nowNanos;
      size = Math.min(size, used);
      resting = 0;
    }
  }

  /** While the service shows no trouble, an answer earns a whole slot, as in TCP's slow start. */
  private double gain() {
    if (!full || latency.isLate()) {
      return 0;
    } else if (isRecent(limitNanos)) {
      return GAIN_AT_LIMIT;
    }
    return (resting < 1 || shares.showServiceWell()) && !latency.isRising() ? 1 : GAIN;
  }

  /**
   * A round takes a minute, since its calls may be passing a limit. While nothing is answered they
   * take no other call's place, so effects that keep failing are tried sooner, unless the service
   * is down.
   */
  private long roundAfter(FailedCall call) {
    if (shares.showNoAnswers() && call.showsOutage()) {
      return Long.MAX_VALUE;
    }
    return SECONDS.toNanos(shares.showNoAnswers() && call.keepsFailing() ? 10 : 60);
  }

  /** Takes slots out of use. The {@code kept} part of them comes back. */
  private void rest(double slots, double kept) {
    double taken = Math.min(slots, size);
    size -= taken;
    resting += taken * kept;
  }

  private boolean isRecent(long nanos) {
    return nowNanos - nanos < MEMORY_NANOS;
  }
}
