package dev.semel.host.loop;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Pace;
import dev.semel.host.policy.Policy.Placement;

/**
 * Spaces the turns of all of a node's loops by the work of the whole node. More work makes turns
 * longer, which makes the work less. A loop that went by its own work would turn faster whenever it
 * was relieved, and fill itself again with the cost of its turns.
 */
final class NodePace {
  /** How many loops' whole time the node's work takes. */
  private final MovingAverage work = new MovingAverage(Placement.WORK_MEMORY_NANOS);

  private final double slowestWork;
  private boolean apart;

  NodePace(int loops) {
    slowestWork = Math.min(loops, Pace.SLOWEST_WORK);
  }

  void review(long periodNanos, long busyNanos) {
    work.add((double) busyNanos / periodNanos, periodNanos);
    apart = work.value() > (apart ? Pace.TOGETHER_WORK : Pace.APART_WORK);
  }

  /** Whether primaries should leave the replication loop. */
  boolean isApart() {
    return apart;
  }

  /** For a loop that holds primaries. Waiting saves little until the work is near its slowest. */
  long intervalNanos() {
    double share = Math.min(1, work.value() / slowestWork);
    return (long) (Pace.LONGEST_INTERVAL_NANOS * share * share);
  }

  /** For the replication loop while it holds none. A commit passes through three of its turns. */
  long replicationIntervalNanos() {
    return intervalNanos() / Pace.REPLICATION_TURNS;
  }
}
