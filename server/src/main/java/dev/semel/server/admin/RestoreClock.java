package dev.semel.server.admin;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Gives an operator's decision its time, by which nodes tell the later of two restores. That is the
 * cluster's time, since the next restore may be run from a machine with another clock.
 */
final class RestoreClock {
  /** Nodes refuse an old decision, so a long run takes a new time after this. */
  private static final Duration RENEWAL = RecoveryRoutes.MAX_CLOCK_DIFFERENCE.dividedBy(10);

  private final LongSupplier ownMillis;
  private final long aheadMillis;
  private long decidedMillis;

  RestoreClock(Collection<NodeStatus> nodes, LongSupplier ownMillis) {
    this.ownMillis = ownMillis;
    long own = ownMillis.getAsLong();
    List<Long> clocks =
        nodes.stream().map(NodeStatus::clockMillis).filter(it -> it != 0).sorted().toList();
    long median = clocks.isEmpty() ? own : clocks.get(clocks.size() / 2);
    // The decision follows each restore that a node knows of, unless the nodes would refuse that.
    long latest = median + RecoveryRoutes.MAX_CLOCK_DIFFERENCE.toMillis();
    decidedMillis =
        nodes.stream()
            .mapToLong(node -> node.restoredMillis() + 1)
            .filter(millis -> millis < latest)
            .reduce(median, Math::max);
    aheadMillis = decidedMillis - own;
  }

  /** The time of the decision, from which every member makes the same view to jump to. */
  long millis() {
    long now = ownMillis.getAsLong() + aheadMillis;
    if (now - decidedMillis > RENEWAL.toMillis()) {
      decidedMillis = now;
    }
    return decidedMillis;
  }
}
