package dev.semel.base;

/**
 * When to repeat a request whose answer is large. On a slow link an answer that is merely late
 * would be sent again and again, and the copies would crowd out all else. So, as in TCP, the wait
 * starts at twice what the last answer took, and doubles with each repeat.
 */
public final class ResendTimer {
  private static final long NOT_SENT = Long.MIN_VALUE;

  private final long shortestNanos;
  private final long longestNanos;
  private long waitNanos;
  private long firstSentNanos = NOT_SENT;
  private long dueNanos;

  public ResendTimer(long shortestNanos, long longestNanos) {
    this.shortestNanos = shortestNanos;
    this.longestNanos = longestNanos;
    waitNanos = shortestNanos;
  }

  /** Whether to send now. A new request goes at once. */
  public boolean take(long nowNanos) {
    if (firstSentNanos == NOT_SENT) {
      firstSentNanos = nowNanos;
    } else if (nowNanos >= dueNanos) {
      waitNanos = Math.min(2 * waitNanos, longestNanos);
    } else {
      return false;
    }
    dueNanos = nowNanos + waitNanos;
    return true;
  }

  /** Forgets the request and the link, because the next request goes to another node. */
  public void reset() {
    firstSentNanos = NOT_SENT;
    waitNanos = shortestNanos;
  }

  /** The answer came at this time, so the next request is a new one. */
  public void onAnswer(long nanos) {
    if (firstSentNanos != NOT_SENT) {
      waitNanos = Math.max(shortestNanos, Math.min(2 * (nanos - firstSentNanos), longestNanos));
      firstSentNanos = NOT_SENT;
    }
  }
}
