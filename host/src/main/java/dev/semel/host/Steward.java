package dev.semel.host;

import dev.semel.vsr.Leadership;
import dev.semel.vsr.Member;
import dev.semel.vsr.Members;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's decision of which member to swap next. It keeps no state, so whoever leads next
 * carries on where this primary stopped.
 *
 * @param assigned the nodes that should hold the group
 */
record Steward(
    int group, Leadership leadership, Members members, List<Integer> assigned, Outlook outlook) {
  record Swap(Member leaver, Member newcomer) {}

  /** The next step toward the assignment, among nodes that are up. */
  @Nullable Swap nextSwap() {
    for (Member member : members.slots()) {
      Outlook.Node node = outlook.up().get(member.node());
      if (node != null && !node.member().equals(member) && assigned.contains(member.node())) {
        return new Swap(member, node.member()); // It is back with another disk.
      }
    }
    // Members that are no help go first, and this primary last.
    Member leaver =
        members.slots().stream()
            .filter(member -> !assigned.contains(member.node()))
            .min(
                Comparator.comparing(leadership::isCaughtUp)
                    .thenComparing(member -> member.equals(outlook.self())))
            .orElse(null);
    // Groups start at different nodes, so that newcomers fill up together.
    for (int turn = 0; turn < assigned.size(); turn++) {
      int candidate = assigned.get((group / assigned.size() + turn) % assigned.size());
      Outlook.Node node = outlook.up().get(candidate);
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
  boolean isReady(Swap swap) {
    if (swap.leaver().equals(outlook.self())
        && members.slots().stream().filter(leadership::isCaughtUp).count() > 1) {
      return false;
    }
    Members next = members.swap(swap.leaver(), swap.newcomer());
    return leadership.isCaughtUp(swap.newcomer())
        && next.slots().stream().filter(leadership::isCaughtUp).count() >= next.majority();
  }
}
