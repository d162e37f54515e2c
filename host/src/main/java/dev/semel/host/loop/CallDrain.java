package dev.semel.host.loop;

import java.util.concurrent.TimeUnit;

/**
 * Lets a primary's at-most-once calls end, and its third parties' answers reach the log, before a
 * planned change of view. That would otherwise leave their effects in doubt. The group serves its
 * clients meanwhile.
 */
final class CallDrain {
  /** The wait ends this long after its last progress. A node that is stopping allows 5 s. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Supervisors kill a node that has not stopped within 30 s. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A question that comes this long after the last one begins a new wait. */
  private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean wasFinished = true;
  private long beganNanos;
  private long askedNanos;
  private long progressedNanos;
  private long lastUnlogged;

  /** Whether the view may change now. The caller asks until it may, and once more at the seal. */
  boolean isOver(boolean finished, long unloggedAnswers, long nowNanos) {
    if (wasFinished || nowNanos - askedNanos > ABANDONED_NANOS) {
      beganNanos = nowNanos;
      lastUnlogged = Long.MAX_VALUE;
    }
    if (unloggedAnswers < lastUnlogged) {
      progressedNanos = nowNanos;
    }
    lastUnlogged = unloggedAnswers;
    askedNanos = nowNanos;
    wasFinished = finished;
    return finished
        || nowNanos - progressedNanos >= LIMIT_NANOS
        || nowNanos - beganNanos >= LONGEST_NANOS;
  }
}
