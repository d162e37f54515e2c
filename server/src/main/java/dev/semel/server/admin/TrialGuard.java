package dev.semel.server.admin;

import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the recovery of a backup that is tried out beside the live cluster away from that cluster.
 * If a node runs both at a new address and at the map's, the map's addresses are the live ones.
 */
final class TrialGuard {
  private final ClusterAdmin admin;
  private final ClusterMap first;
  private final @Nullable Integer runningTwice;

  /** {@code before} is the status from before the recovery has changed the map. */
  TrialGuard(ClusterAdmin admin, ClusterStatus before) {
    this.admin = admin;
    first = before.map();
    runningTwice = admin.runningTwice(before).orElse(null);
  }

  /**
   * Returns the status, unless it mixes nodes of a trial with live ones, or would once a live node
   * is back.
   */
  ClusterStatus check(ClusterStatus status) {
    if (runningTwice == null) {
      return status;
    }
    for (NodeEntry live : first.nodes()) {
      NodeStatus answer = status.answers().get(live.id());
      NodeEntry listed = admin.addressOf(live.id(), first);
      if (answer != null && (answer.listens() == null || answer.listens().hasAddressesOf(live))) {
        throw refusal(runningTwice, live, "answers at");
      } else if (listed.http().equals(live.http()) || listed.peer().equals(live.peer())) {
        throw refusal(runningTwice, live, "would stay at");
      }
    }
    return status;
  }

  private static IllegalArgumentException refusal(int twice, NodeEntry live, String relation) {
    return new IllegalArgumentException(
        """
        node %d runs twice, at its new address and at the map's, and node %d %s the map's, %s.
        To try a backup out, list every node at an address of its own. To restore, stop the old nodes."""
            .formatted(twice, live.id(), relation, live.http()));
  }
}
