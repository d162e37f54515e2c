package dev.semel.engine;

import org.jspecify.annotations.Nullable;

/**
 * The time that one loop's primaries share in one turn, and what became of their requests in it. It
 * is used on that loop.
 */
public final class TurnBudget {
  private static final long LEAST_PART_NANOS = 20_000;

  /** The time for one kind of work. */
  public static final class Share {
    private long nanos;
    private final @Nullable Share whole;
    private long spentNanos;

    public Share(long nanos) {
      this(nanos, null);
    }

    private Share(long nanos, @Nullable Share whole) {
      this.nanos = nanos;
      this.whole = whole;
    }

    public long leftNanos() {
      return nanos - spentNanos;
    }

    public long spentNanos() {
      return spentNanos;
    }

    public void allowAtLeast(long totalNanos) {
      nanos = Math.max(nanos, totalNanos);
    }

    public void spend(long moreNanos) {
      spentNanos += moreNanos;
      if (whole != null) {
        whole.spend(moreNanos);
      }
    }
  }

  public final Share outcomes;

  /**
   * The part of that which comes before the seals. {@link GroupEngine#runOutcomes} gets the rest.
   */
  public final Share earlyOutcomes;

  public final Share requests;

  /** A request that is left over is refused if it has waited longer than this. */
  public final long patienceNanos;

  private int primaries = 1;
  private int ran;
  private int refused;
  private int waiting;
  private long longestWaitNanos;
  private long totalWaitNanos;

  public TurnBudget(long outcomeNanos, long requestNanos, long patienceNanos) {
    this(outcomeNanos, outcomeNanos, requestNanos, patienceNanos);
  }

  public TurnBudget(long outcomeNanos, long earlyNanos, long requestNanos, long patienceNanos) {
    outcomes = new Share(outcomeNanos);
    earlyOutcomes = new Share(earlyNanos, outcomes);
    requests = new Share(requestNanos);
    this.patienceNanos = patienceNanos;
  }

  /** Says how many primaries have a part in this turn. */
  public void shareAmong(int count) {
    primaries = Math.max(1, count);
  }

  /**
   * One primary's even part of a time that is for them all. It is enough to begin something, so
   * that none is shut out.
   */
  Share partOf(long totalNanos, long mostNanos) {
    return new Share(Math.clamp(totalNanos / primaries, LEAST_PART_NANOS, mostNanos));
  }

  public void onRun(int count) {
    ran += count;
  }

  /** Notes what one primary's part of the turn has left over. */
  public void onLeftOver(int moreRefused, int moreWaiting, long waitNanos) {
    refused += moreRefused;
    waiting += moreWaiting;
    totalWaitNanos += waitNanos;
    longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
  }

  /** Whether some work may have been left for want of time. */
  public boolean ranOut() {
    return outcomes.leftNanos() <= 0 || requests.leftNanos() <= 0;
  }

  public long spentNanos() {
    return outcomes.spentNanos + requests.spentNanos;
  }

  public int ran() {
    return ran;
  }

  public int refused() {
    return refused;
  }

  public int waiting() {
    return waiting;
  }

  /** The sum of each primary's longest wait. */
  public long totalWaitNanos() {
    return totalWaitNanos;
  }

  public boolean refuses() {
    return patienceNanos < Long.MAX_VALUE;
  }

  public long longestWaitNanos() {
    return longestWaitNanos;
  }
}
