package dev.semel.server.map;

import dev.semel.server.map.NodeEntry.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * What each of the operator's commands does to the map. A change that has been made already returns
 * the same map, so a command can be repeated. One that cannot be made is an {@link
 * IllegalArgumentException} that says why.
 */
public final class MapChanges {

  private MapChanges() {}

  /** Adds nodes. For one that is there already, takes its new addresses or zone. */
  public static ClusterMap add(ClusterMap map, List<NodeEntry> addedNodes) {
    return placed(map, with(map.nodes(), addedNodes), map.placement());
  }

  /** Marks nodes as leaving, and gives their replicas to the others. */
  public static ClusterMap remove(ClusterMap map, Collection<Integer> leavers) {
    return placed(map, marked(map, leavers, State.LEAVING), map.placement());
  }

  /** Gives a new node exactly the replicas of an old one, as far as zones allow. */
  public static ClusterMap replace(ClusterMap map, int leaver, NodeEntry added) {
    List<NodeEntry> nodes = marked(map, List.of(leaver), State.LEAVING);
    if (map.node(added.id()).isPresent()) {
      if (leaver != added.id() && nodes.equals(map.nodes())) {
        return map;
      }
      throw new IllegalArgumentException("node " + added.id() + " is in the cluster already");
    }
    List<List<Integer>> replaced =
        map.placement().stream()
            .map(group -> group.stream().map(id -> id == leaver ? added.id() : id).toList())
            .toList();
    return placed(map, with(nodes, List.of(added)), replaced);
  }

  /** Has nodes give up their primaries, or lets them lead again. No replica moves. */
  public static ClusterMap drain(ClusterMap map, Collection<Integer> ids, boolean draining) {
    for (NodeEntry node : map.nodes()) {
      if (ids.contains(node.id()) && node.state() == State.LEAVING) {
        throw new IllegalArgumentException("node " + node.id() + " is being removed");
      }
    }
    List<NodeEntry> nodes = marked(map, ids, draining ? State.DRAINING : State.ACTIVE);
    if (nodes.equals(map.nodes())) {
      return map;
    }
    ClusterMap next = map.next(nodes, map.placement());
    Set<Integer> active = next.idsIn(State.ACTIVE);
    for (int group = 0; draining && group < next.groups(); group++) {
      if (next.placement().get(group).stream().noneMatch(active::contains)) {
        throw new IllegalArgumentException("no node would be left to lead group " + group);
      }
    }
    return next;
  }

  /** Drops the leaving nodes. Only for when no group has one as a member any more. */
  public static ClusterMap forgetLeavers(ClusterMap map) {
    List<NodeEntry> staying =
        map.nodes().stream().filter(node -> node.state() != State.LEAVING).toList();
    return staying.equals(map.nodes()) ? map : map.next(staying, map.placement());
  }

  /** Says, for the log, which nodes differ between two maps and how. */
  public static String describe(ClusterMap before, ClusterMap after) {
    List<String> changes = new ArrayList<>();
    for (NodeEntry node : after.nodes()) {
      NodeEntry old = before.node(node.id()).orElse(null);
      String where =
          "at %s and %s%s"
              .formatted(
                  node.http(), node.peer(), node.zone().isEmpty() ? "" : " in zone " + node.zone());
      if (old == null) {
        changes.add("node " + node.id() + " is added " + where);
        continue;
      }
      if (old.state() != node.state()) {
        changes.add("node " + node.id() + " becomes " + node.state());
      }
      if (!old.in(node.state()).equals(node)) {
        changes.add("node " + node.id() + " is now " + where);
      }
    }
    before.nodes().stream()
        .filter(node -> after.node(node.id()).isEmpty())
        .forEach(node -> changes.add("node " + node.id() + " is forgotten"));
    return changes.isEmpty() ? "no node changes" : String.join("; ", changes);
  }

  private static ClusterMap placed(
      ClusterMap map, List<NodeEntry> nodes, List<List<Integer>> from) {
    if (nodes.equals(map.nodes()) && map.crowdedGroups().isEmpty()) {
      return map;
    }
    NodeEntry.checkDistinct(nodes);
    new Zones(nodes, map.groupSize()).checkAsSafeAs(new Zones(map.nodes(), map.groupSize()));
    return map.next(nodes, Placement.next(nodes, from));
  }

  private static List<NodeEntry> with(List<NodeEntry> nodes, List<NodeEntry> addedNodes) {
    List<NodeEntry> all = new ArrayList<>(nodes);
    for (NodeEntry added : addedNodes) {
      // A drained node stays so. Adding one that is leaving takes its removal back.
      all.replaceAll(
          node ->
              node.id() != added.id()
                  ? node
                  : added.in(node.state() == State.DRAINING ? State.DRAINING : State.ACTIVE));
      if (all.stream().noneMatch(node -> node.id() == added.id())) {
        all.add(added);
      }
    }
    return all;
  }

  private static List<NodeEntry> marked(ClusterMap map, Collection<Integer> ids, State state) {
    for (int id : ids) {
      if (map.node(id).isEmpty()) {
        throw new IllegalArgumentException("node " + id + " is not in the cluster");
      }
    }
    return map.nodes().stream()
        .map(node -> ids.contains(node.id()) ? node.in(state) : node)
        .toList();
  }
}
