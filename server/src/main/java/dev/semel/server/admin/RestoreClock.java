package dev.semel.server.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Gives an operator's decision its time, by which nodes tell the later of two restores. That is the
 * cluster's time, since the next restore may be run from a machine with another clock.
 */
final class RestoreClock {
  /** Nodes refuse an old decision, so a long run takes a new time after this. */
  private static final Duration RENEWAL = RecoveryRoutes.MAX_CLOCK_DIFFERENCE.dividedBy(10);

  /**
   * Two restores may hear from different nodes. Their times are still in order if the clocks differ
   * by less than it takes to stop the nodes, put copies back and start them.
   */
  private static final Duration MAX_SPREAD = Duration.ofSeconds(3);

  private final LongSupplier ownMillis;
  private final long aheadMillis;
  private long decidedMillis;

  /**
   * @param nodes statuses that were all read just now
   * @throws IllegalArgumentException if the clocks disagree, since a wrong time cannot be undone
   */
  RestoreClock(Collection<NodeStatus> nodes, LongSupplier ownMillis) {
    this.ownMillis = ownMillis;
    long own = ownMillis.getAsLong();
    List<Long> clocks =
        nodes.stream().map(NodeStatus::clockMillis).filter(it -> it != 0).sorted().toList();
    long median = clocks.isEmpty() ? own : clocks.get(clocks.size() / 2);
    long spreadMillis = clocks.isEmpty() ? 0 : clocks.getLast() - clocks.getFirst();
    if (spreadMillis > MAX_SPREAD.toMillis()
        || Math.abs(median - own) > RecoveryRoutes.MAX_CLOCK_DIFFERENCE.toMillis()) {
      throw disagreement(nodes, own);
    }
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

  private static IllegalArgumentException disagreement(Collection<NodeStatus> nodes, long own) {
    String shown =
        nodes.stream()
            .filter(it -> it.clockMillis() != 0)
            .map(
                it ->
                    "node %d shows %s".formatted(it.node(), Instant.ofEpochMilli(it.clockMillis())))
            .collect(Collectors.joining(", "));
    return new IllegalArgumentException(
        """
        the nodes' clocks must agree to %d s, and this machine's with theirs to %d minutes: %s, and this machine %s.
        Nothing was changed. Set the clocks right, and run the command again."""
            .formatted(
                MAX_SPREAD.toSeconds(),
                RecoveryRoutes.MAX_CLOCK_DIFFERENCE.toMinutes(),
                shown,
                Instant.ofEpochMilli(own)));
  }
}
