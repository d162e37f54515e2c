package dev.semel.host.loop;

import java.util.concurrent.TimeUnit;

/**
 * Lets a primary's unrepeatable calls end, and its third parties' answers reach the log, before a
 * planned change of view. That would otherwise leave their effects in doubt. The group serves its
 * clients meanwhile, but starts no such call.
 */
final class CallDrain {
  /** A wait ends this long after its last progress. A node that is stopping allows 5 s. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Supervisors kill a node that has not stopped within 30 s. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A question that comes this long after the last one begins a new wait. */
  private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After a wait in vain, calls go on for so many times as long. */
  private static final int RESTS_A_WAIT = 2;

  private boolean wasFinished = true;
  private long beganNanos;
  private long askedNanos;
  private long progressedNanos;
  private long lastUnlogged;

  /** How long a change that can wait holds calls back. It doubles until they end in time. */
  private long patienceNanos = LIMIT_NANOS;

  private long restNanos;

  /** Whether a change that can wait must leave the calls alone for now. */
  boolean isResting(long nowNanos) {
    return restNanos > 0 && nowNanos - askedNanos < restNanos;
  }

  /**
   * Whether the view may change now. The caller asks until it may, and once more at the seal. A
   * change that {@code canWait} cuts calls short only if the log takes no answers, as on a full
   * disk.
   */
  boolean isOver(boolean finished, long unloggedAnswers, boolean canWait, long nowNanos) {
    if (wasFinished || restNanos > 0 || nowNanos - askedNanos > ABANDONED_NANOS) {
      beganNanos = nowNanos;
      lastUnlogged = Long.MAX_VALUE;
    }
    if (unloggedAnswers < lastUnlogged || (canWait && unloggedAnswers == 0)) {
      progressedNanos = nowNanos;
    }
    lastUnlogged = unloggedAnswers;
    askedNanos = nowNanos;
    wasFinished = finished;
    restNanos = 0;
    if (finished) {
      patienceNanos = LIMIT_NANOS;
      return true;
    } else if (nowNanos - progressedNanos >= LIMIT_NANOS) {
      return true;
    } else if (!canWait) {
      return nowNanos - beganNanos >= LONGEST_NANOS;
    } else if (nowNanos - beganNanos >= patienceNanos) {
      restNanos = RESTS_A_WAIT * patienceNanos;
      patienceNanos *= 2;
    }
    return false;
  }
}
