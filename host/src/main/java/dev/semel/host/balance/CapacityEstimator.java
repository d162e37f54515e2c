package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.Interval;
import dev.semel.host.wire.NodeLoad;

/** Learns from experience how much load a node can take. Lives on the control loop. */
public final class CapacityEstimator {
  /** What code that is not yet compiled can serve. */
  private static final long COLD_LOAD = 400;

  /** Loops that lag by this much have too little processor time, and customers notice. */
  public static final long STRAINED_NANOS = MILLISECONDS.toNanos(4);

  /** Load moves only to a node that is clearly better off than a strained one. */
  private static final long TIRED_NANOS = STRAINED_NANOS / 2;

  private static final double GROWTH = 1.5;

  /** A node that is strained wants to be rid of a tenth of its load. */
  private static final double RELIEF = 0.9;

  private static final long SHORTEST_MEMORY_NANOS = SECONDS.toNanos(10);
  private static final long LONGEST_MEMORY_NANOS = SECONDS.toNanos(80);

  private final Interval reviews = new Interval(MILLISECONDS.toNanos(1_500));
  private long reviewedLoad;
  private long accustomed = COLD_LOAD;
  private long ceiling = NodeLoad.UNLIMITED;
  private long memoryNanos;
  private long strainedNanos;

  /**
   * @param lagNanos how late all loops have been running
   */
  public NodeLoad judge(long now, long load, long lagNanos) {
    if (reviews.take(now)) {
      accustomed = Math.max(accustomed, (long) (GROWTH * Math.min(load, reviewedLoad)));
      reviewedLoad = load;
    }
    // With no load, the strain is that of catching up, and says nothing about later.
    if (lagNanos > STRAINED_NANOS && load > 0) {
      if (ceiling == NodeLoad.UNLIMITED) {
        // Each time that more load brings the strain back, the next try is put off for longer.
        long doubled = now - strainedNanos < 2 * LONGEST_MEMORY_NANOS ? 2 * memoryNanos : 0;
        memoryNanos = Math.clamp(doubled, SHORTEST_MEMORY_NANOS, LONGEST_MEMORY_NANOS);
      }
      ceiling = (long) (RELIEF * load);
      accustomed = Math.max(COLD_LOAD, ceiling);
      strainedNanos = now;
    } else if (now - strainedNanos > memoryNanos) {
      ceiling = NodeLoad.UNLIMITED;
    }
    return new NodeLoad(
        load, accustomed, lagNanos > TIRED_NANOS ? Math.min(ceiling, load) : ceiling);
  }
}
