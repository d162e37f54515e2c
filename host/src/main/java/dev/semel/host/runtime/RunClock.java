package dev.semel.host.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * A loop's clock, which leaves out the loop's pauses. A node that was frozen could not hear its
 * peers, so that time must not count toward their timeouts.
 */
public final class RunClock {
  /** The time between two ticks of a loop. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** A longer gap between two ticks was a pause. */
  private static final long LONGEST_STEP_NANOS = 4 * TICK_NANOS;

  private final LongSupplier nanoTime;
  private long tickedNanos;
  private long nowNanos;

  public RunClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    tickedNanos = nanoTime.getAsLong();
  }

  /** Counts the time since the last call, of which the loop may have chosen to rest for some. */
  void tick(long restNanos) {
    long nanos = nanoTime.getAsLong();
    long stepNanos = Math.min(nanos - tickedNanos, LONGEST_STEP_NANOS + restNanos);
    nowNanos += stepNanos;
    tickedNanos = nanos;
  }

  /** The time of the last tick, counted from 0. */
  public long nanos() {
    return nowNanos;
  }
}
