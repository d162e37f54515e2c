package dev.semel.server.map;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How many of a group's members a zone may hold, given the nodes that are to stay. If there are
 * regions enough for a group to outlive each, a region may hold no more than a zone.
 */
final class Zones {
  /** What a zone may hold of a small group if there are too few zones to outlive each of them. */
  private static final int MOST_WITH_FEW_ZONES = 2;

  private final Map<String, Long> nodeCounts;
  private final int groupSize;
  private final boolean outlivesRegions;

  Zones(List<NodeEntry> nodes, int groupSize) {
    this.groupSize = groupSize;
    List<NodeEntry> staying =
        nodes.stream().filter(it -> it.state() != NodeEntry.State.LEAVING).toList();
    Map<String, Long> regions = count(staying, NodeEntry::region);
    outlivesRegions = !regions.containsKey("") && hasRoom(regions, safeShare());
    nodeCounts = count(staying, this::of);
  }

  /**
   * The widest thing that a node may fail with, and that a group can outlive: its region or zone.
   */
  String of(NodeEntry node) {
    return outlivesRegions ? node.region() : node.zone();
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
        .filter(group -> zones.mostInOne(nodes, placement.get(group)) > zones.safeShare())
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
    return !nodeCounts.containsKey("") && hasRoom(nodeCounts, safeShare());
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
    if (before.outlivesRegions
        && !outlivesRegions
        && nodeCounts.keySet().stream().anyMatch(zone -> zone.contains("/"))) {
      throw new IllegalArgumentException(
          "groups outlive the loss of any region, and would no longer; every node must name a region, and a region holds at most %d of a group's %d members"
              .formatted(safeShare(), groupSize));
    }
    if (before.canOutliveAny() && !nodeCounts.containsKey("")) {
      requireRoom(safeShare());
    }
  }

  private void requireRoom(int share) {
    if (!hasRoom(nodeCounts, share)) {
      throw new IllegalArgumentException(
          ("a zone holds at most %d of a group's %d members, so these zones (with their node"
                  + " counts) are too few: %s")
              .formatted(share, groupSize, nodeCounts));
    }
  }

  private boolean hasRoom(Map<String, Long> counts, int share) {
    return counts.values().stream().mapToLong(it -> Math.min(it, share)).sum() >= groupSize;
  }

  private long mostInOne(List<NodeEntry> nodes, List<Integer> placed) {
    List<NodeEntry> members = nodes.stream().filter(it -> placed.contains(it.id())).toList();
    return Collections.max(count(members, this::of).values());
  }

  private static Map<String, Long> count(List<NodeEntry> nodes, Function<NodeEntry, String> place) {
    return nodes.stream().collect(groupingBy(place, TreeMap::new, counting()));
  }
}
