package dev.semel.host.balance;

import dev.semel.host.policy.Policy.Capacity;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.wire.NodeLoad;

/**
 * Remembers that one group alone was too much for this node. An idle node's capacity is only an
 * estimate, so it would otherwise draw that group again as soon as it had given it away. It runs on
 * the control loop.
 */
public final class CapacityCeiling {
  private long ceiling;
  private long untilNanos;

  /** Since when the node has carried more than the ceiling without being full. */
  private long servingSinceNanos;

  /** How often a group has been too much since the node last served as much. */
  private int failures;

  /**
   * Returns the load to report.
   *
   * @param heaviest the most requests a second that one of this node's groups is offered
   */
  public NodeLoad apply(long now, NodeLoad measured, long heaviest, boolean isFull) {
    boolean isTested = isFull || measured.offered() > ceiling;
    servingSinceNanos = isTested && !isFull ? servingSinceNanos : now;
    if (isFull && heaviest > measured.capacity()) {
      failures += now >= untilNanos ? 1 : 0;
      ceiling = (long) (heaviest * Capacity.FULL_SHARE);
      untilNanos = now + Capacity.TOO_HEAVY_REST.nanos(failures);
    } else if (now - servingSinceNanos > Health.COOL_DOWN_NANOS) {
      failures = 0;
      untilNanos = now;
    }
    return isTested || now >= untilNanos ? measured : measured.withCapacityAtMost(ceiling);
  }
}
