package dev.semel.base;

/** Lets something happen at once, and from then on at most once a period. */
public final class Interval {
  private final long periodNanos;
  private long dueNanos = Long.MIN_VALUE;

  public Interval(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  /** Whether it is time; if so, the next period starts now. */
  public boolean take(long nowNanos) {
    if (nowNanos < dueNanos) {
      return false;
    }
    dueNanos = nowNanos + periodNanos;
    return true;
  }

  /** Makes the next {@link #take} succeed. */
  public void expedite() {
    dueNanos = Long.MIN_VALUE;
  }
}
