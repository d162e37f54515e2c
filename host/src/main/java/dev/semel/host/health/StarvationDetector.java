package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.MovingAverage;
import java.util.function.LongSupplier;

/**
 * Tells whether other processes have left this node less than one core. The control loop then keeps
 * waiting for a core, although the node itself uses little.
 *
 * <p>The length of the waits cannot show that alone. A scheduler favours a thread that mostly
 * sleeps, so it waits about 2 ms whenever no core is idle, whether two threads want each or ten.
 */
final class StarvationDetector {
  /**
   * With samples of at most three times this, over a third of the ticks must be late to pass it.
   */
  private static final long TOLERATED_NANOS = MILLISECONDS.toNanos(1);

  private static final long LONGEST_SAMPLE_NANOS = 3 * TOLERATED_NANOS;

  /** A node that fills a machine of one core by itself measures a little under 1. */
  private static final double LEAST_CORES = 0.9;

  private final MovingAverage waits = new MovingAverage(SECONDS.toNanos(1));
  private final MovingAverage cores = new MovingAverage(SECONDS.toNanos(1));
  private final LongSupplier cpuNanos;
  private long measuredNanos;
  private long measuredCpuNanos;

  /** {@code cpuNanos} gives the processor time that the whole process has used. */
  StarvationDetector(LongSupplier cpuNanos, long nowNanos) {
    this.cpuNanos = cpuNanos;
    measuredNanos = nowNanos;
    measuredCpuNanos = cpuNanos.getAsLong();
  }

  /** Notes how late the tick at the end of a period was. */
  void onTick(long lateNanos, long periodNanos) {
    waits.add((double) Math.clamp(lateNanos, 0, LONGEST_SAMPLE_NANOS), periodNanos);
  }

  /** Reads the processor time. That takes a system call, so it is not done at every tick. */
  void measureUse(long nowNanos) {
    long periodNanos = nowNanos - measuredNanos;
    if (periodNanos > 0) {
      long usedNanos = cpuNanos.getAsLong() - measuredCpuNanos;
      cores.add((double) usedNanos / periodNanos, periodNanos);
      measuredCpuNanos += usedNanos;
      measuredNanos = nowNanos;
    }
  }

  boolean isStarved() {
    return cores.value() < LEAST_CORES && waits.value() > TOLERATED_NANOS;
  }
}
