package dev.semel.host;

import java.util.function.LongSupplier;

/**
 * A loop's time, without its pauses. A node that was frozen has heard nothing meanwhile through no
 * fault of its peers, so that time must not count against them.
 */
final class RunClock {
  /** A longer gap between two ticks was a pause. */
  private static final long LONGEST_STEP_NANOS = 4 * Context.TICK_NANOS;

  /** How far back the lag looks. */
  private static final long LAG_MEMORY_NANOS = 200 * Context.TICK_NANOS;

  private final LongSupplier nanoTime;
  private long tickedNanos;
  private long nowNanos;
  private volatile long lagNanos;

  RunClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    tickedNanos = nanoTime.getAsLong();
  }

  void tick() {
    long nanos = nanoTime.getAsLong();
    long stepNanos = Math.min(nanos - tickedNanos, LONGEST_STEP_NANOS);
    long lagBefore = lagNanos;
    lagNanos =
        lagBefore + (stepNanos - Context.TICK_NANOS - lagBefore) * stepNanos / LAG_MEMORY_NANOS;
    nowNanos += stepNanos;
    tickedNanos = nanos;
  }

  /** From any thread: how late the ticks of the last few seconds were, on average. */
  long lagNanos() {
    return lagNanos;
  }

  /** The time of the last tick, counted from 0. */
  long nanos() {
    return nowNanos;
  }
}
