package dev.semel.host.membership;

import dev.semel.host.status.ClusterHealth;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's decision of which member to swap next. It keeps no state, so whoever leads next
 * carries on where this primary stopped.
 *
 * @param assigned the nodes that should hold the group
 */
public record ReconfigurationPlanner(
    int group,
    Primary primaryRole,
    Members members,
    List<Integer> assigned,
    ClusterHealth clusterHealth) {
  public record Swap(Member leaver, Member learner) {}

  /** The next step toward the assignment, among nodes that are up. */
  public @Nullable Swap nextSwap() {
    for (Member member : members.slots()) {
      ClusterHealth.Node node = clusterHealth.up().get(member.node());
      if (node != null && !node.member().equals(member) && assigned.contains(member.node())) {
        return new Swap(member, node.member()); // It is back with another disk.
      }
    }
    // Members that are no help go first, and this primary last.
    Member leaver =
        members.slots().stream()
            .filter(member -> !assigned.contains(member.node()))
            .min(
                Comparator.comparing(primaryRole::isCaughtUp)
                    .thenComparing(member -> member.equals(clusterHealth.self())))
            .orElse(null);
    // Groups start at different nodes, so that newcomers fill up together.
    for (int turn = 0; turn < assigned.size(); turn++) {
      int candidate = assigned.get((group / assigned.size() + turn) % assigned.size());
      ClusterHealth.Node node = clusterHealth.up().get(candidate);
      if (leaver != null
          && node != null
          && members.slots().stream().noneMatch(member -> member.node() == candidate)) {
        return new Swap(leaver, node.member());
      }
    }
    return null;
  }

  /**
   * Whether the newcomer has caught up, and the next epoch would have a working majority. A primary
   * that is itself to leave first waits for the {@link Balancer} to hand it over, if anyone could
   * take it.
   */
  public boolean isReady(Swap swap) {
    if (swap.leaver().equals(clusterHealth.self())
        && members.slots().stream().filter(primaryRole::isCaughtUp).count() > 1) {
      return false;
    }
    Members next = members.replaceMember(swap.leaver(), swap.learner());
    return primaryRole.isCaughtUp(swap.learner())
        && next.slots().stream().filter(primaryRole::isCaughtUp).count() >= next.majority();
  }
}
