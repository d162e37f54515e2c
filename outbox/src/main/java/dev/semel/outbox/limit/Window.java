package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many calls one node may have in flight to one address. Only replies move it, so it cannot run
 * ahead of a slow service.
 *
 * <p>A failed call loses half of its slot, and the other half comes back after a back-off. While
 * the window is full, each timely answer earns a part of a slot. So failures settle at a fixed
 * ratio to answers, whatever the service's limit and latency are.
 *
 * <p>The backlog and retries always need slots. New effects need them only once many have failed,
 * because a sudden rise of traffic or of latency looks just like a flood until replies come.
 */
final class Window {
  /** A failed call's slot rests for about this long. A full window lets a probe go as often. */
  static final long BACK_OFF_NANOS = MILLISECONDS.toNanos(500);

  /** An outage, a limit or a want of slots is over when nothing has shown it for this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(2);

  private static final int FIRST_SIZE = 64;

  /** What an answer earns. A limit then fails one call in 13, and other errors one in four. */
  private static final double GAIN_AT_LIMIT = 1.0 / 24;

  private static final double GAIN = 1.0 / 6;

  /** It is the same for every node, so those that share a limit tend to equal shares. */
  private static final double GAIN_A_SECOND = 1.25;

  /** So many calls make a sample: of latency, or of answers in a row. */
  private static final int SAMPLE = 32;

  /** New effects need slots once more than one in this many have failed for a while. */
  private static final int CALLS_A_FAILURE = 4;

  /** Effects are suspected once this many of their calls have failed where others succeed. */
  private static final double SUSPECT = 4;

  /** In a window below this size, few limits are met, so a failed retry counts at least half. */
  private static final int LEAST_SIZE = 2;

  /** While effects are suspected, an answer earns this many slots, since answers may be rare. */
  private static final double GAIN_AMONG_SUSPECTS = 4;

  /** While effects are suspected, each answer excuses this many failures. */
  private static final double EXCUSES = 128;

  /** Answers are late once latency has risen by this part of the way to the timeout. */
  private static final double LATE = 0.25;

  /** Suspected effects keep this many slots with no answer at all, so each is soon tried again. */
  private static final int SIZE_FOR_SUSPECTS = 256;

  private final long timeoutNanos;

  private double size = FIRST_SIZE;
  private int used;

  /** Slots of failed calls that have yet to come back to {@link #size}. */
  private double resting;

  private long nowNanos;

  /** Whether a call waits for a slot, and when one last did. */
  private boolean full;

  private long fullNanos;

  private boolean limitsNew;

  /** By how many calls the failures of exempt calls are ahead of {@link #CALLS_A_FAILURE}. */
  private long excessFailures;

  /** Whether the last trouble showed a limit. */
  private boolean atLimit;

  /**
   * Whether each answer earns a whole slot, as in TCP, because there has been no trouble lately.
   */
  private boolean slowStart = true;

  /** How many errors may come before they count as trouble. Every service fails a few calls. */
  private double strayErrors;

  private long answersInRow;
  private long answerNanos;
  private long troubleNanos;

  /** When the newest call that has been answered began. */
  private long answeredCallNanos;

  /** The mean latency of recent answers, and the least such mean while the window was in use. */
  private double latencyNanos;

  private double usualNanos;

  /** When answers last did not seem to queue. */
  private long timelyNanos;

  /** The share of recent first attempts that were answered. */
  private double answeredShare;

  /** How many retries would have succeeded at that share, since one last did. */
  private double suspicion;

  /** When {@link #suspicion} last rose. */
  private long suspicionNanos;

  /**
   * Whether answers have excused the failing effects, and no first attempt has failed unexcused
   * since. It outlasts {@link #suspicion}, because some of those effects may recover before others.
   */
  private boolean onlySuspectsFail;

  /** Whether the last failed retry was asked to wait. If not, it vouches for no call that was. */
  private boolean suspectsWait;

  /** How many more failures are put down to their effects, and cost no slot. */
  private double excuses;

  Window(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    this.nowNanos = nowNanos;
    fullNanos = nowNanos;
    timelyNanos = nowNanos;
    troubleNanos = nowNanos;
    answerNanos = nowNanos - MEMORY_NANOS;
    answeredCallNanos = answerNanos;
    usualNanos = (double) timeoutNanos;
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

  void setFull(boolean callsWait) {
    full = callsWait;
    fullNanos = full ? nowNanos : fullNanos;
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
    if (!full && !isRecent(fullNanos) && !(limitsNew && atLimit && isRecent(troubleNanos))) {
      limitsNew = false;
      size = Math.clamp(size, FIRST_SIZE, FIRST_SIZE + 2.0 * used);
      usualNanos = isRecent(answerNanos) ? latencyNanos : (double) timeoutNanos;
    }
  }

  void onExemptCalls(int count) {
    excessFailures = Math.max(0, excessFailures - count);
  }

  /** Counts answers to calls with one kind of permit. The newest began at {@code calledNanos}. */
  void onAnswers(Permit permit, boolean retries, int count, double meanNanos, long calledNanos) {
    boolean afterOutage = !isRecent(answerNanos);
    answerNanos = nowNanos;
    answeredCallNanos = calledNanos - answeredCallNanos > 0 ? calledNanos : answeredCallNanos;
    answersInRow += count;
    strayErrors = Math.min(strayErrors + count * GAIN, SAMPLE * GAIN);
    slowStart |= afterOutage || (answersInRow >= SAMPLE && !isRecent(troubleNanos));
    latencyNanos +=
        (meanNanos - latencyNanos) * (afterOutage ? 1 : Math.min(1, count / (double) SAMPLE));
    weighSuspicion(retries, count);

    double queueing = queueing();
    slowStart &= queueing <= LATE / 2;
    if (permit == Permit.EXEMPT && limitsNew) {
      size += count; // So the window starts with what the service has shown that it takes.
    } else if (queueing > LATE) {
      onTrouble();
      size = Math.max(0, size - count * LATE);
    } else if (full && excuses >= 1 && !atLimit && size + resting < SIZE_FOR_SUSPECTS) {
      size = Math.min(size + count * GAIN_AMONG_SUSPECTS, SIZE_FOR_SUSPECTS - resting);
    } else if (full) {
      size += count * (slowStart ? 1 : atLimit && permit != Permit.EXEMPT ? GAIN_AT_LIMIT : GAIN);
    }
  }

  void onFailure(Permit permit, FailedCall call) {
    boolean excused = isExcused(call);
    if (permit != Permit.EXEMPT) {
      double slot = Math.min(1, size);
      size -= slot;
      resting += excused ? slot : slot / 2;
    } else if (excused || isOvertaken(call)) {
      return;
    } else if (!limitsNew) {
      excessFailures += CALLS_A_FAILURE;
    }
    if (!excused) {
      weighFailure(call);
    }
    if (excessFailures >= FIRST_SIZE) {
      excessFailures = 0;
      limitsNew = true;
      fullNanos = nowNanos;
      size = Math.min(size, used);
      resting = 0;
    }
  }

  /**
   * How far latency has risen from its usual value towards the timeout, from 0 to 1. If it stays
   * high for long though the window narrows, the service has only become slower.
   */
  private double queueing() {
    double risen = (latencyNanos - usualNanos) / Math.max(1, timeoutNanos - usualNanos);
    timelyNanos = full && risen > LATE ? timelyNanos : nowNanos;
    if (risen < 0 || nowNanos - timelyNanos > timeoutNanos / LATE) {
      usualNanos = latencyNanos;
    }
    return full ? risen : 0;
  }

  /** A call that fails after much later ones were answered shows no present trouble. */
  private boolean isOvertaken(FailedCall call) {
    return call.showsOutage() && answeredCallNanos - call.calledNanos() > MEMORY_NANOS;
  }

  /**
   * A limit or an outage treats all calls alike. If retries only fail while other calls are
   * answered, the effects are at fault, and each answer excuses some failures.
   */
  private void weighSuspicion(boolean retries, int answers) {
    if (retries) {
      suspicion = 0;
    } else {
      answeredShare += (1 - answeredShare) * Math.min(1, answers / SUSPECT);
    }
    // When an outage begins, answers to earlier calls still arrive for a while.
    excuses =
        suspicion >= SUSPECT && answeredCallNanos - suspicionNanos >= 0
            ? Math.min(excuses + EXCUSES * answers, EXCUSES + 2 * (size + resting))
            : 0;
    onlySuspectsFail |= excuses > 0;
  }

  private boolean isExcused(FailedCall call) {
    boolean retry = call.attempts() > 1;
    if (!retry) {
      answeredShare -= answeredShare / SUSPECT;
    } else if (suspicion < SUSPECT) {
      boolean belowLimits = !call.showsLimit() && size + resting < LEAST_SIZE;
      suspicion += Math.max(belowLimits ? 0.5 : 0, answeredShare);
      suspicionNanos = nowNanos;
    }
    suspectsWait = retry ? !call.retriedSoon() : suspectsWait;
    if (excuses >= 1 && (call.retriedSoon() || suspectsWait)) {
      excuses--;
      return true;
    }
    onlySuspectsFail &= retry;
    boolean suspect = retry && !limitsNew && (suspicion >= SUSPECT || call.attempts() > SUSPECT);
    return (onlySuspectsFail || suspect)
        && !call.showsOutage()
        && size + resting <= SIZE_FOR_SUSPECTS;
  }

  private void weighFailure(FailedCall call) {
    if (strayErrors >= 1 && !call.showsLimit()) {
      strayErrors--;
    } else {
      atLimit = call.showsLimit();
      onTrouble();
    }
  }

  private void onTrouble() {
    slowStart = false;
    answersInRow = 0;
    troubleNanos = nowNanos;
  }

  private boolean isRecent(long nanos) {
    return nowNanos - nanos < MEMORY_NANOS;
  }
}
