package dev.semel.server.admin;

import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the recovery of a backup that is tried out beside the live cluster away from that cluster.
 * If a node runs both at a new address and at the map's, the map's addresses are the live ones.
 */
final class TrialGuard {
  private final ClusterMap first;
  private final @Nullable Integer runningTwice;

  /** {@code before} is the status from before the recovery has changed the map. */
  TrialGuard(ClusterAdmin admin, ClusterStatus before) {
    first = before.map();
    runningTwice = admin.runningTwice(before).orElse(null);
  }

  /** Returns the status, unless it mixes nodes of a trial with live ones. */
  ClusterStatus check(ClusterStatus status) {
    if (runningTwice == null) {
      return status;
    }
    for (NodeEntry live : first.nodes()) {
      NodeStatus answer = status.answers().get(live.id());
      if (answer != null && (answer.listens() == null || answer.listens().hasAddressesOf(live))) {
        throw new IllegalArgumentException(
            """
            node %d runs twice, at its new address and at the map's, and node %d answers at the map's, %s.
            To try a backup out, list every node at an address of its own. To restore, stop the old nodes."""
                .formatted(runningTwice, live.id(), live.http()));
      }
    }
    return status;
  }
}
