package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.Interval;
import dev.semel.host.wire.NodeLoad;

/**
 * Estimates how much load this node can take, from the loads that it has carried and the lag that
 * they caused. It runs on the control loop.
 */
public final class CapacityEstimator {
  /** The commands a second that a node can serve before the JIT has compiled its code. */
  private static final long COLD_LOAD = 400;

  /** Loops that lag by this much have too little processor time, and clients see slower answers. */
  public static final long LAGGING_NANOS = MILLISECONDS.toNanos(4);

  /**
   * A node that lags by this much takes no more load, because it is close to having too little
   * processor time.
   */
  private static final long NEARLY_LAGGING_NANOS = LAGGING_NANOS / 2;

  private static final double GROWTH = 1.5;

  /** A lagging node sets its ceiling to this fraction of its load. */
  private static final double RELIEF = 0.9;

  private static final long SHORTEST_MEMORY_NANOS = SECONDS.toNanos(10);
  private static final long LONGEST_MEMORY_NANOS = SECONDS.toNanos(80);

  private final Interval reviews = new Interval(MILLISECONDS.toNanos(1_500));
  private long reviewedLoad;
  private long warmLoad = COLD_LOAD;
  private long ceiling = NodeLoad.UNLIMITED;
  private long memoryNanos;
  private long laggedNanos;

  /**
   * Updates the estimate from the present load and lag, and returns it.
   *
   * @param lagNanos how late all loops have been running
   */
  public NodeLoad judge(long now, long load, long lagNanos) {
    if (reviews.take(now)) {
      warmLoad = Math.max(warmLoad, (long) (GROWTH * Math.min(load, reviewedLoad)));
      reviewedLoad = load;
    }
    // Lag on a node that leads nothing comes from catching up, and says nothing about its capacity.
    if (lagNanos > LAGGING_NANOS && load > 0) {
      if (ceiling == NodeLoad.UNLIMITED) {
        // If the lag returns soon after the ceiling was lifted, keep the new ceiling twice as long.
        long doubled = now - laggedNanos < 2 * LONGEST_MEMORY_NANOS ? 2 * memoryNanos : 0;
        memoryNanos = Math.clamp(doubled, SHORTEST_MEMORY_NANOS, LONGEST_MEMORY_NANOS);
      }
      ceiling = (long) (RELIEF * load);
      warmLoad = Math.max(COLD_LOAD, ceiling);
      laggedNanos = now;
    } else if (now - laggedNanos > memoryNanos) {
      ceiling = NodeLoad.UNLIMITED;
    }
    return new NodeLoad(
        load, warmLoad, lagNanos > NEARLY_LAGGING_NANOS ? Math.min(ceiling, load) : ceiling);
  }
}
