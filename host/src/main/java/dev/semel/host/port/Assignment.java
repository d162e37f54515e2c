package dev.semel.host.port;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where the groups should be. Their primaries move them there, one member at a time.
 *
 * @param groups for each group, the nodes that should hold it
 * @param draining nodes that should lead nothing
 * @param zones for each node, what it may fail together with
 * @param ranks for each node, how unwanted it is as a primary. Those of the lowest rank lead.
 * @param dead nodes that healing has given up, though they may be back
 */
public record Assignment(
    long version,
    List<List<Integer>> groups,
    Set<Integer> draining,
    Map<Integer, String> zones,
    Map<Integer, Integer> ranks,
    Set<Integer> dead) {
  /** One that prefers no node, and has given up none. */
  public Assignment(
      long version, List<List<Integer>> groups, Set<Integer> draining, Map<Integer, String> zones) {
    this(version, groups, draining, zones, Map.of(), Set.of());
  }

  public int rankOf(int node) {
    return ranks.getOrDefault(node, 0);
  }

  /** It is empty for a node that names none. */
  public String zoneOf(int node) {
    return zones.getOrDefault(node, "");
  }
}
