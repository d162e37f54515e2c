package dev.semel.server.map;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides which nodes hold each group. In order of priority: no zone has more of a group than its
 * {@linkplain Zones share}, nodes hold equally many replicas, few replicas move, and a node has few
 * peers.
 */
public final class Placement {
  public static final int REPLICAS = 5;

  /**
   * Equal loads need a new node to take replicas from every other, and so to have all as peers. In
   * a cluster of more groups and more nodes than these, loads may differ from their mean by one
   * part in so many.
   */
  private static final int PARTS_OF_SLACK = 8;

  private static final int FEW_GROUPS = 64;
  private static final int FEW_NODES = 15;

  /** Marks a slot whose node has left. */
  private static final int EMPTY = -1;

  /** The nodes that may hold replicas. Everything below names a node by its index here. */
  private final List<NodeEntry> nodes;

  /** The numbers of the nodes that may be given no replica. */
  private final Set<Integer> absent;

  private final Zones zones;

  /** For each node, the region or zone of which a group's share is limited. */
  private final String[] zoneOf;

  private final int[][] before;
  private final int[][] slots;
  private final int[] load;

  /** Loads count as even while they are within the slack of their mean. */
  private final int mean;

  private final int slack;

  /** For two nodes, how many groups they are both in. */
  private final int[][] shared;

  /** One slot of one group, and the node that could take it. */
  private record Move(int group, int slot, int to) {}

  private Placement(List<NodeEntry> nodes, Set<Integer> absent, List<List<Integer>> current) {
    this.nodes = nodes;
    this.absent = absent;
    zones = new Zones(nodes, current.getFirst().size());
    zoneOf = nodes.stream().map(zones::of).toArray(String[]::new);
    List<Integer> ids = nodes.stream().map(NodeEntry::id).toList();
    before = new int[current.size()][];
    slots = new int[current.size()][];
    load = new int[nodes.size()];
    mean = current.size() * current.getFirst().size() / nodes.size();
    slack = current.size() > FEW_GROUPS && nodes.size() > FEW_NODES ? mean / PARTS_OF_SLACK : 0;
    shared = new int[nodes.size()][nodes.size()];
    for (int group = 0; group < slots.length; group++) {
      before[group] = current.get(group).stream().mapToInt(ids::indexOf).toArray();
      slots[group] = IntStream.of(before[group]).map(_ -> EMPTY).toArray();
      for (int slot = 0; slot < slots[group].length; slot++) {
        Move stay = new Move(group, slot, before[group][slot]);
        if (stay.to() != EMPTY && isAllowed(stay, zones.largestShare())) {
          make(stay);
        }
      }
    }
  }

  /**
   * Places a new cluster's groups on consecutive stretches of a ring in which zones alternate. With
   * a multiple of five nodes, that makes cells of five that share nothing.
   */
  public static List<List<Integer>> first(List<NodeEntry> nodes, int groups) {
    int size = Math.min(REPLICAS, nodes.size());
    Zones zones = new Zones(nodes, size);
    List<NodeEntry> ring = alternate(alternate(nodes, NodeEntry::zone), zones::of);
    List<List<Integer>> stretches = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      stretches.add(
          IntStream.range(group * size, (group + 1) * size)
              .mapToObj(at -> ring.get(at % ring.size()).id())
              .toList());
    }
    return PrimaryOrder.arrange(next(nodes, stretches));
  }

  private static List<NodeEntry> alternate(
      List<NodeEntry> nodes, Function<NodeEntry, String> place) {
    Map<String, Integer> seen = new HashMap<>();
    Map<NodeEntry, Integer> rank = new HashMap<>();
    nodes.forEach(node -> rank.put(node, seen.merge(place.apply(node), 1, Integer::sum)));
    return nodes.stream()
        .sorted(comparingInt((NodeEntry node) -> rank.getOrDefault(node, 0)).thenComparing(place))
        .toList();
  }

  /** Gives each group five slots. The new ones name no node, and so are filled next. */
  static List<List<Integer>> widened(List<List<Integer>> current) {
    return current.stream()
        .map(
            group ->
                IntStream.range(0, REPLICAS)
                    .mapToObj(slot -> slot < group.size() ? group.get(slot) : EMPTY)
                    .toList())
        .toList();
  }

  /** Fills the slots of the nodes that are not listed, with nodes that are not absent. */
  static List<List<Integer>> refill(
      List<NodeEntry> nodes, Set<Integer> absent, List<List<Integer>> current) {
    Placement placement = new Placement(nodes, absent, current);
    placement.fillEmptySlots();
    return placement.byId();
  }

  /** The placement for a changed list of nodes that lies closest to the current one. */
  public static List<List<Integer>> next(List<NodeEntry> nodes, List<List<Integer>> current) {
    return next(nodes, Set.of(), current);
  }

  static List<List<Integer>> next(
      List<NodeEntry> nodes, Set<Integer> absent, List<List<Integer>> current) {
    List<NodeEntry> staying =
        nodes.stream().filter(node -> node.state() != NodeEntry.State.LEAVING).toList();
    checkRoom(staying, current.getFirst().size());
    Placement placement = new Placement(staying, absent, current);
    placement.fillEmptySlots();
    placement.fillEmptyNodes();
    placement.evenOut();
    return placement.byId();
  }

  /** Refuses nodes on which groups of this size cannot be placed. */
  public static void checkRoom(List<NodeEntry> nodes, int groupSize) {
    if (nodes.size() < groupSize) {
      throw new IllegalArgumentException(
          "each group has " + groupSize + " members, and " + nodes.size() + " nodes are too few");
    }
    new Zones(nodes, groupSize).checkRoom();
  }

  private void fillEmptySlots() {
    for (int group = 0; group < slots.length; group++) {
      for (int slot = 0; slot < slots[group].length; slot++) {
        if (slots[group][slot] == EMPTY) {
          Optional<Move> safe = leastLoadedFor(group, slot, zones.safeShare());
          make(
              safe.isPresent()
                  ? safe.get()
                  : leastLoadedFor(group, slot, zones.largestShare())
                      .orElseThrow(
                          () ->
                              new IllegalArgumentException(
                                  "the zones of the nodes that answer have no room for every group")));
        }
      }
    }
  }

  private Optional<Move> leastLoadedFor(int group, int slot, int share) {
    return present()
        .mapToObj(node -> new Move(group, slot, node))
        .filter(move -> isAllowed(move, share))
        .min(
            comparingInt((Move move) -> excess(load[move.to()] + 1))
                .thenComparingInt(this::peersAdded)
                .thenComparingInt(move -> load[move.to()]));
  }

  private IntStream present() {
    return IntStream.range(0, load.length).filter(this::isPresent);
  }

  private boolean isPresent(int node) {
    return !absent.contains(nodes.get(node).id());
  }

  /** How far a load is above those that count as even, or if negative, below them. */
  private int excess(int replicas) {
    return replicas - Math.clamp(replicas, mean - slack, mean + slack);
  }

  /** Uses the slack: nodes that have too few replicas take them from as few others as they can. */
  private void fillEmptyNodes() {
    List<Integer> takers =
        new ArrayList<>(
            present().filter(node -> slack > 0 && excess(load[node]) < 0).boxed().toList());
    while (!takers.isEmpty()) {
      takers.removeIf(to -> load[to] >= mean || !takeFromPeer(to));
    }
  }

  private boolean takeFromPeer(int to) {
    Optional<Move> best =
        movesTo(to, 2).stream()
            .filter(move -> excess(load[holder(move)] - 1) >= 0)
            .min(
                Comparator.comparingDouble(this::scatter)
                    .thenComparingInt(move -> -load[holder(move)]));
    best.ifPresent(this::make);
    return best.isPresent();
  }

  /**
   * Lowest for a move that ends the last ties between two nodes, and adds to those of close peers.
   */
  private double scatter(Move move) {
    double sum = 0;
    for (int other : slots[move.group()]) {
      if (other != holder(move)) {
        sum += 1.0 / (shared[move.to()][other] + 1) - 1.0 / shared[holder(move)][other];
      }
    }
    return sum;
  }

  /**
   * Evens out the nodes' replica counts. The loop ends, because every step lowers the sum of the
   * loads' squares.
   */
  private void evenOut() {
    boolean improved = true;
    while (improved) {
      List<Integer> emptiestFirst =
          present().boxed().sorted(comparingInt(node -> load[node])).toList();
      improved =
          (slack > 0
                  && emptiestFirst.stream()
                      .anyMatch(to -> takeFromFuller(to, /* onlyPeers= */ true)))
              || emptiestFirst.stream().anyMatch(to -> takeFromFuller(to, /* onlyPeers= */ false))
              || emptiestFirst.stream().anyMatch(this::takeThroughAnother);
    }
  }

  /** Whether moving a replica between nodes with these loads brings one closer to an even load. */
  private boolean areUneven(int from, int to) {
    return excess(from) > excess(to + 1) || excess(from - 1) > excess(to);
  }

  private boolean hasFuller(int to) {
    return IntStream.of(load).anyMatch(other -> areUneven(other, load[to]));
  }

  /** Moves a replica here from a node that holds too many more, if zones allow any. */
  private boolean takeFromFuller(int to, boolean onlyPeers) {
    if (!hasFuller(to)) {
      return false;
    }
    Optional<Move> best =
        movesTo(to, 2).stream()
            .filter(
                move ->
                    areUneven(load[holder(move)], load[to])
                        && (!onlyPeers || peersAdded(move) == 0))
            .min(
                comparingInt((Move move) -> -load[holder(move)])
                    .thenComparingInt(this::copiesAdded)
                    .thenComparingInt(this::peersAdded)
                    .thenComparingDouble(move -> slack == 0 ? 0 : scatter(move)));
    best.ifPresent(this::make);
    return best.isPresent();
  }

  /**
   * Where zones forbid a direct move, takes a replica from an intermediate node, which can then
   * take one from a fuller node.
   */
  private boolean takeThroughAnother(int to) {
    if (!hasFuller(to)) {
      return false;
    }
    Set<Integer> tried = new HashSet<>();
    for (Move move : movesTo(to, 1)) {
      int between = holder(move);
      if (isPresent(between) && tried.add(between)) {
        make(move);
        if (takeFromFuller(between, /* onlyPeers= */ false)) {
          return true;
        }
        make(new Move(move.group(), move.slot(), between));
      }
    }
    return false;
  }

  /** The allowed moves to a node from those that hold at least {@code margin} replicas more. */
  private List<Move> movesTo(int to, int margin) {
    List<Move> moves = new ArrayList<>();
    for (int group = 0; group < slots.length; group++) {
      for (int slot = 0; slot < slots[group].length; slot++) {
        Move move = new Move(group, slot, to);
        if (load[holder(move)] - load[to] >= margin && isAllowed(move, zones.safeShare())) {
          moves.add(move);
        }
      }
    }
    return moves;
  }

  /** Whether the move stays within a zone, or leaves the new zone with at most this share. */
  private boolean isAllowed(Move move, int share) {
    String zone = zoneOf[move.to()];
    int inZone = 0;
    for (int slot = 0; slot < slots[move.group()].length; slot++) {
      int other = slots[move.group()][slot];
      if (other == move.to()) {
        return false;
      }
      if (slot != move.slot() && other != EMPTY && zoneOf[other].equals(zone)) {
        inZone++;
      }
    }
    return zone.isEmpty()
        || inZone < share
        || (holder(move) != EMPTY && zoneOf[holder(move)].equals(zone));
  }

  /** 1 if the move adds a replica to be copied, and 0 if the slot's replica has to move anyway. */
  private int copiesAdded(Move move) {
    return holder(move) == before[move.group()][move.slot()] ? 1 : 0;
  }

  /** How many new peers the move gives the node that takes the slot. */
  private int peersAdded(Move move) {
    int newPeers = 0;
    for (int slot = 0; slot < slots[move.group()].length; slot++) {
      int other = slots[move.group()][slot];
      if (slot != move.slot() && other != EMPTY && shared[move.to()][other] == 0) {
        newPeers++;
      }
    }
    return newPeers;
  }

  private int holder(Move move) {
    return slots[move.group()][move.slot()];
  }

  private void make(Move move) {
    int[] group = slots[move.group()];
    int from = group[move.slot()];
    group[move.slot()] = EMPTY;
    if (from != EMPTY) {
      count(from, group, -1);
    }
    count(move.to(), group, 1);
    group[move.slot()] = move.to();
  }

  private void count(int node, int[] others, int change) {
    load[node] += change;
    for (int other : others) {
      if (other != EMPTY) {
        shared[node][other] += change;
        shared[other][node] += change;
      }
    }
  }

  private List<List<Integer>> byId() {
    List<List<Integer>> groups = new ArrayList<>();
    for (int[] group : slots) {
      groups.add(IntStream.of(group).mapToObj(node -> nodes.get(node).id()).toList());
    }
    return groups;
  }
}
