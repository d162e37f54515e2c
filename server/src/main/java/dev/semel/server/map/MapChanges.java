package dev.semel.server.map;

import dev.semel.server.map.NodeEntry.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What each of the operator's commands does to the map. A change that has been made already returns
 * the same map, so a command can be repeated. One that cannot be made is an {@link
 * IllegalArgumentException} that says why.
 */
public final class MapChanges {

  private MapChanges() {}

  /**
   * Adds nodes. For one that is there already, takes its new addresses or zone, and it is alive.
   */
  public static ClusterMap add(ClusterMap map, List<NodeEntry> addedNodes) {
    Set<Integer> dead = new HashSet<>(map.dead());
    addedNodes.forEach(node -> dead.remove(node.id()));
    return placed(map, with(map.nodes(), addedNodes), dead, map.placement());
  }

  /** Adds these nodes, if any, and gives every group five members. */
  public static ClusterMap grow(ClusterMap map, List<NodeEntry> addedNodes) {
    if (map.groupSize() == Placement.REPLICAS) {
      return add(map, addedNodes);
    }
    List<NodeEntry> nodes = with(map.nodes(), addedNodes);
    NodeEntry.checkDistinct(nodes);
    Set<Integer> dead = new HashSet<>(map.dead());
    addedNodes.forEach(node -> dead.remove(node.id()));
    return led(map, spread(map, nodes, dead, Set.of(), Placement.widened(map.placement())));
  }

  /** Gives a node other addresses, and changes nothing else. */
  public static ClusterMap readdress(ClusterMap map, NodeEntry moved) {
    List<NodeEntry> nodes = map.nodesAt(List.of(moved));
    NodeEntry.checkDistinct(nodes);
    return map.next(nodes, map.placement());
  }

  /** Marks nodes as leaving, and gives their replicas to the others. */
  public static ClusterMap remove(ClusterMap map, Collection<Integer> leavers) {
    return placed(map, marked(map, leavers, State.LEAVING), map.dead(), map.placement());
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
    return placed(map, with(nodes, List.of(added)), map.dead(), replaced);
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
    return led(map, map.next(nodes, map.placement()));
  }

  /** Has primaries keep to the first of these regions or zones that can take them. */
  public static ClusterMap prefer(ClusterMap map, List<String> written) {
    List<String> places = written.stream().map(NodeEntry::normalize).distinct().toList();
    places.forEach(map::nodesIn);
    return places.equals(map.preferred())
        ? map
        : map.next(map.nodes(), map.placement(), map.dead(), places);
  }

  /** Refuses to do without these nodes if the rest cannot hold the groups as safely. */
  static void checkRoomWithout(ClusterMap map, Set<Integer> absent) {
    checkAsSafe(
        map,
        map.living().stream().filter(it -> !absent.contains(it.id())).toList(),
        map.groupSize());
  }

  /** Gives a dead node's replicas to others, though to none that is absent, and moves no more. */
  static ClusterMap bury(ClusterMap map, int node, Set<Integer> absent) {
    List<NodeEntry> others = map.living().stream().filter(it -> it.id() != node).toList();

    Set<Integer> dead = new HashSet<>(map.dead());
    dead.add(node);
    return map.next(
        map.nodes(), Placement.refill(others, absent, map.placement()), dead, map.preferred());
  }

  /** Gives a dead node its share again, in its entry's zone, and none to a node that is absent. */
  static ClusterMap revive(ClusterMap map, NodeEntry node, Set<Integer> absent) {
    Set<Integer> dead = new HashSet<>(map.dead());
    dead.remove(node.id());
    return spread(map, with(map.nodes(), List.of(node)), dead, absent, map.placement());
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
      boolean dead = after.dead().contains(node.id());
      if (dead != before.dead().contains(node.id()) && node.state() != State.LEAVING) {
        changes.add("node " + node.id() + (dead ? " is dead" : " is back"));
      }
      if (!old.in(node.state()).equals(node)) {
        changes.add("node " + node.id() + " is now " + where);
      }
    }
    before.nodes().stream()
        .filter(node -> after.node(node.id()).isEmpty())
        .forEach(node -> changes.add("node " + node.id() + " is forgotten"));
    if (!before.preferred().equals(after.preferred())) {
      changes.add("primaries prefer " + after.preferred());
    }
    return changes.isEmpty() ? "no node changes" : String.join("; ", changes);
  }

  private static ClusterMap placed(
      ClusterMap map, List<NodeEntry> nodes, Set<Integer> dead, List<List<Integer>> from) {
    if (nodes.equals(map.nodes()) && dead.equals(map.dead()) && map.crowdedGroups().isEmpty()) {
      return map;
    }
    NodeEntry.checkDistinct(nodes);
    return led(map, spread(map, nodes, dead, Set.of(), from));
  }

  private static ClusterMap spread(
      ClusterMap map,
      List<NodeEntry> nodes,
      Set<Integer> dead,
      Set<Integer> absent,
      List<List<Integer>> from) {
    List<NodeEntry> living =
        nodes.stream()
            .filter(it -> it.state() != State.LEAVING && !dead.contains(it.id()))
            .toList();
    checkAsSafe(map, living, from.getFirst().size());
    return map.next(nodes, Placement.next(living, absent, from), dead, map.preferred());
  }

  /** Judges every change of the nodes that hold replicas, be it an operator's or healing's. */
  private static void checkAsSafe(ClusterMap before, List<NodeEntry> living, int size) {
    new Zones(living, size).checkAsSafeAs(new Zones(before.living(), before.groupSize()));
    Placement.checkRoom(living, size);
  }

  /**
   * Refuses an operator's change that takes a group's last member which is not drained. Healing may
   * do that, since a drained node does lead if no other can, and a missing replica is worse.
   */
  private static ClusterMap led(ClusterMap before, ClusterMap after) {
    List<Integer> groups = new ArrayList<>(after.drainedGroups());
    groups.removeAll(before.drainedGroups());
    if (!groups.isEmpty()) {
      throw new IllegalArgumentException(
          "no node would be left to lead group " + groups.getFirst());
    }
    return after;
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
