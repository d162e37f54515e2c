package dev.semel.server.map;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How many of a group's members a zone may hold, given the nodes that are to stay. */
final class Zones {
  /** What a zone may hold of a small group if there are too few zones to outlive each of them. */
  private static final int MOST_WITH_FEW_ZONES = 2;

  private final Map<String, Long> nodeCounts;
  private final int groupSize;

  Zones(List<NodeEntry> nodes, int groupSize) {
    this.groupSize = groupSize;
    nodeCounts = count(nodes.stream().filter(it -> it.state() != NodeEntry.State.LEAVING).toList());
  }

  /**
   * The groups that the loss of one zone would stop, although the nodes allow a better placement.
   * Earlier versions placed groups of three or four members so.
   */
  static List<Integer> crowdedGroups(List<NodeEntry> nodes, List<List<Integer>> placement) {
    Zones zones = new Zones(nodes, placement.getFirst().size());
    if (!zones.canOutliveAny()) {
      return List.of();
    }
    return IntStream.range(0, placement.size())
        .filter(group -> mostInAZone(nodes, placement.get(group)) > zones.safeShare())
        .boxed()
        .toList();
  }

  /** The most members that a group can lose, or 1 if it can lose none. */
  int safeShare() {
    return Math.max(1, (groupSize - 1) / 2);
  }

  /** The most members that a zone holds when no other zone can take them. */
  int largestShare() {
    return canOutliveAny() ? safeShare() : MOST_WITH_FEW_ZONES;
  }

  /** Whether the nodes name zones, and enough of them for each to hold only its safe share. */
  boolean canOutliveAny() {
    return !nodeCounts.containsKey("") && hasRoom(safeShare());
  }

  /** Refuses zones in which no group can be placed. */
  void checkRoom() {
    if (!nodeCounts.containsKey("")) {
      requireRoom(largestShare());
    } else if (nodeCounts.size() > 1) {
      throw new IllegalArgumentException("either every node names a zone, or none does");
    }
  }

  /** Refuses to follow zones that groups could outlive with zones that they cannot. */
  void checkAsSafeAs(Zones before) {
    if (before.canOutliveAny() && !nodeCounts.containsKey("")) {
      requireRoom(safeShare());
    }
  }

  private void requireRoom(int share) {
    if (!hasRoom(share)) {
      throw new IllegalArgumentException(
          ("a zone holds at most %d of a group's %d members, so these zones (with their node"
                  + " counts) are too few: %s")
              .formatted(share, groupSize, nodeCounts));
    }
  }

  private boolean hasRoom(int share) {
    return nodeCounts.values().stream().mapToLong(it -> Math.min(it, share)).sum() >= groupSize;
  }

  private static long mostInAZone(List<NodeEntry> nodes, List<Integer> placed) {
    List<NodeEntry> members = nodes.stream().filter(it -> placed.contains(it.id())).toList();
    return Collections.max(count(members).values());
  }

  private static Map<String, Long> count(List<NodeEntry> nodes) {
    return nodes.stream().collect(groupingBy(NodeEntry::zone, TreeMap::new, counting()));
  }
}
