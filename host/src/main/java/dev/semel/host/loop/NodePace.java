package dev.semel.host.loop;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Pace;
import dev.semel.host.policy.Policy.Placement;

/**
 * Spaces the turns of all of a node's loops by the load of the whole node. A loop that went by its
 * own work would turn faster whenever it was relieved, and fill itself again with the cost of its
 * turns.
 *
 * <p>Any work makes turns a little longer, which makes that work less. Only handlers' work makes
 * them longer still, since it alone tells a heavy load from the cost of quick turns.
 */
final class NodePace {
  /** How many loops' whole time the node's work takes. */
  private final MovingAverage work = new MovingAverage(Placement.WORK_MEMORY_NANOS);

  private final MovingAverage handlersWork = new MovingAverage(Placement.WORK_MEMORY_NANOS);
  private boolean apart;

  void review(long periodNanos, long busyNanos, long handlersNanos) {
    work.add((double) busyNanos / periodNanos, periodNanos);
    handlersWork.add((double) handlersNanos / periodNanos, periodNanos);
    apart = work.value() > (apart ? Pace.TOGETHER_WORK : Pace.APART_WORK);
  }

  /** Whether primaries should leave the replication loop. */
  boolean isApart() {
    return apart;
  }

  /** The loops that primaries need to have slack, however cheap their turns have become. */
  int leastLoops() {
    return Math.min(
        (int) Math.ceil(handlersWork.value() / Placement.HANDLERS_SHARE), Placement.FEW_LOOPS);
  }

  /** For a loop that holds primaries. */
  long intervalNanos() {
    double busy = Math.clamp(work.value() - Pace.PROMPT_WORK, 0, 1);
    double heavy = Math.min(1, handlersWork.value() / Pace.HEAVY_WORK);
    return (long)
        Math.max(Pace.BUSY_INTERVAL_NANOS * busy, Pace.HEAVY_INTERVAL_NANOS * heavy * heavy);
  }

  /** For the replication loop while it holds none. A commit passes through three of its turns. */
  long replicationIntervalNanos() {
    return intervalNanos() / Pace.REPLICATION_TURNS;
  }
}
