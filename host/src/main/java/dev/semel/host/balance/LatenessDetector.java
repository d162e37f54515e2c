package dev.semel.host.balance;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Balancing;

/**
 * Judges whether this node is full by how often its work is late. Its loops' busy time cannot show
 * that, since a node that lacks processors leaves some loops unused. It runs on the control loop.
 */
public final class LatenessDetector {
  private final MovingAverage share = new MovingAverage(Balancing.LATE_MEMORY_NANOS);
  private long reviewedNanos;
  private int groups;

  /** Takes the latest counts of the node's primaries, and returns whether it is full. */
  public boolean review(long nowNanos, int ledGroups, long groupsBehind) {
    // A group that is late alone has more than one loop can do, here or anywhere.
    share.add(groupsBehind > 1 ? 1 : 0, nowNanos - reviewedNanos);
    reviewedNanos = nowNanos;
    if (ledGroups != groups) {
      groups = ledGroups;
      share.set(0); // What was true of other groups must move no more of these.
    }
    return share.value() > Balancing.LATE_SHARE;
  }
}
