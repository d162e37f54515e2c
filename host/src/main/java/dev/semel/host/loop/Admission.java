package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Refuses the requests that one event loop has no time for, so that those it admits are answered
 * quickly. It runs on that loop.
 *
 * <p>Its signal is the queueing delay: how long a request has waited for the loop to come to it. A
 * burst or a pause makes that long for a moment, and refuses nothing. Only a delay that stands is
 * an overload. Requests are then admitted only while the delay is short, so the loop's other work,
 * which is already owed, goes first. No limit is learnt, so none can be out of date.
 */
final class Admission {
  /** A request that has waited longer than this for its loop is late. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(20);

  /** The same during an overload. It is less, because a command waits for about five turns. */
  private static final long OVERLOAD_LATE_NANOS = MILLISECONDS.toNanos(10);

  /** How much lateness makes an overload. This bounds the burst that gets through. */
  private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(250);

  /** Lateness is counted up to this, so an overload is forgotten within a second of its end. */
  private static final long MOST_LATENESS_NANOS = MILLISECONDS.toNanos(550);

  /**
   * Each moment that the loop is idle undoes this many of lateness. So refusals never leave it idle
   * for long, however late a noisy host makes its turns.
   */
  private static final int IDLE_WORTH = 4;

  /**
   * A loop with fewer requests in hand is not late because of them, and refusing would not help.
   */
  private static final int FEW_UNANSWERED = 32;

  /** How many requests the typical group's rate is averaged over. */
  private static final int TYPICAL_OVER = 64;

  // A group that has moved answers its earlier requests on its new loop, so two threads use these.
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile long answeredNanos;

  /** The time for which requests have been late, less what idle time has undone. */
  private long latenessNanos;

  private long lastRequestNanos;
  private long lastIdleNanos;
  private boolean lastWasLate;

  /** The offered rate of the group that a typical request is for. */
  private double typicalPerSecond;

  Admission(long nowNanos, long busyNanos) {
    answeredNanos = nowNanos;
    lastRequestNanos = nowNanos;
    lastIdleNanos = nowNanos - busyNanos;
  }

  /**
   * Decides on one request. If it is admitted and {@code prompt}, {@link #onAnswered} must follow.
   *
   * @param groupPerSecond the rate that the request's group is offered
   * @param prompt whether only the cluster's own work keeps the request from its answer
   * @param queueingNanos how long the request may have waited for the loop
   * @param busyNanos how long the loop has worked in all
   */
  boolean admits(
      double groupPerSecond, boolean prompt, long queueingNanos, long busyNanos, long nowNanos) {
    observe(queueingNanos, busyNanos, nowNanos);
    typicalPerSecond += (groupPerSecond - typicalPerSecond) / TYPICAL_OVER;
    if (isOverloaded() && (unanswered.get() >= FEW_UNANSWERED || !prompt)) {
      // A loop is also punctual while its backups are behind and nothing commits. What it admitted
      // meanwhile would all come due at once, and put the other nodes further behind in turn.
      long stalledNanos = unanswered.get() == 0 ? 0 : nowNanos - answeredNanos;
      // A group with a tenth of the typical rate is refused only at ten times the delay.
      double share = groupPerSecond < typicalPerSecond ? groupPerSecond / typicalPerSecond : 1;
      if (Math.max(queueingNanos, stalledNanos) * share > OVERLOAD_LATE_NANOS) {
        return false;
      }
    }
    if (prompt) {
      unanswered.incrementAndGet();
    }
    return true;
  }

  /** From any thread. */
  void onAnswered(long nowNanos) {
    unanswered.decrementAndGet();
    answeredNanos = nowNanos;
  }

  private void observe(long queueingNanos, long busyNanos, long nowNanos) {
    boolean late = queueingNanos > (isOverloaded() ? OVERLOAD_LATE_NANOS : LATE_NANOS);
    // The time before the first late request does not count, because it may have been a pause.
    long lateNanos = late && lastWasLate ? Math.min(nowNanos - lastRequestNanos, queueingNanos) : 0;
    long idleNanos = nowNanos - busyNanos;
    long changeNanos = lateNanos - IDLE_WORTH * (idleNanos - lastIdleNanos);
    latenessNanos = Math.clamp(latenessNanos + changeNanos, 0, MOST_LATENESS_NANOS);
    lastRequestNanos = nowNanos;
    lastIdleNanos = idleNanos;
    lastWasLate = late;
  }

  private boolean isOverloaded() {
    return latenessNanos > OVERLOAD_NANOS;
  }
}
