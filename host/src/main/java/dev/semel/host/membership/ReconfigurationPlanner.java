package dev.semel.host.membership;

import dev.semel.host.status.ClusterHealth;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, at a primary, which member to replace next. It keeps no state, so the next primary
 * carries on where this one stopped.
 *
 * @param assigned the nodes that should hold the group
 */
public record ReconfigurationPlanner(
    int group,
    Primary primaryRole,
    Members members,
    List<Integer> assigned,
    ClusterHealth clusterHealth) {
  public record Reconfiguration(Member leaver, Member learner) {}

  /** The highest feature level that all who are sent the log support; 0 if one is down. */
  public int supportedFeatureLevel() {
    return Stream.concat(members.slots().stream(), Stream.ofNullable(primaryRole.learner()))
        .mapToInt(clusterHealth::featureLevelOf)
        .min()
        .orElse(0);
  }

  /**
   * The next step toward the assignment, among nodes that are up. It waits while the learner's
   * release is too old for the group's feature level.
   */
  public @Nullable Reconfiguration nextReconfiguration(int featureLevel) {
    Reconfiguration next = nextStep();
    return next == null || clusterHealth.featureLevelOf(next.learner()) < featureLevel
        ? null
        : next;
  }

  private @Nullable Reconfiguration nextStep() {
    for (Member member : members.slots()) {
      ClusterHealth.Node node = clusterHealth.up().get(member.node());
      if (node != null && !node.member().equals(member) && assigned.contains(member.node())) {
        return new Reconfiguration(member, node.member()); // It is back with another disk.
      }
    }
    // Replace members that have not caught up first, and this primary last.
    Member leaver =
        members.slots().stream()
            .filter(member -> !assigned.contains(member.node()))
            .min(
                Comparator.comparing(primaryRole::isCaughtUp)
                    .thenComparing(member -> member.equals(clusterHealth.self())))
            .orElse(null);
    // Each group starts its search at a different node, so that new nodes fill up evenly.
    for (int turn = 0; turn < assigned.size(); turn++) {
      int candidate = assigned.get((group / assigned.size() + turn) % assigned.size());
      ClusterHealth.Node node = clusterHealth.up().get(candidate);
      if (leaver != null
          && node != null
          && members.slots().stream().noneMatch(member -> member.node() == candidate)) {
        return new Reconfiguration(leaver, node.member());
      }
    }
    return null;
  }

  /**
   * Whether the learner has caught up, and the next epoch would have a working majority. A primary
   * that is itself to leave first waits for the {@link Balancer} to hand it over, if anyone could
   * take it.
   */
  public boolean isReady(Reconfiguration change) {
    if (change.leaver().equals(clusterHealth.self())
        && members.slots().stream().filter(primaryRole::isCaughtUp).count() > 1) {
      return false;
    }
    Members next = members.replaceMember(change.leaver(), change.learner());
    return primaryRole.isCaughtUp(change.learner())
        && next.slots().stream().filter(primaryRole::isCaughtUp).count() >= next.majority();
  }
}
