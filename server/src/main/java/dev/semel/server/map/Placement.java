package dev.semel.server.map;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides which nodes hold each group. In order of priority: no zone has more of a group than its
 * {@linkplain Zones share}, nodes hold equally many replicas, few replicas move, and a node has few
 * peers.
 */
public final class Placement {
  public static final int REPLICAS = 5;

  /** Marks a slot whose node has left. */
  private static final int EMPTY = -1;

  /** The nodes that may hold replicas. Everything below names a node by its index here. */
  private final List<NodeEntry> nodes;

  private final Zones zones;
  private final int[][] before;
  private final int[][] slots;
  private final int[] load;

  /** For two nodes, how many groups they are both in. */
  private final int[][] shared;

  /** One slot of one group, and the node that could take it. */
  private record Move(int group, int slot, int to) {}

  private Placement(List<NodeEntry> nodes, List<List<Integer>> current) {
    this.nodes = nodes;
    zones = new Zones(nodes, current.getFirst().size());
    List<Integer> ids = nodes.stream().map(NodeEntry::id).toList();
    before = new int[current.size()][];
    slots = new int[current.size()][];
    load = new int[nodes.size()];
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
    Map<String, Integer> seen = new HashMap<>();
    Map<NodeEntry, Integer> rankInZone = new HashMap<>();
    nodes.forEach(node -> rankInZone.put(node, seen.merge(node.zone(), 1, Integer::sum)));
    List<NodeEntry> ring =
        nodes.stream()
            .sorted(
                comparingInt((NodeEntry node) -> rankInZone.getOrDefault(node, 0))
                    .thenComparing(NodeEntry::zone))
            .toList();
    int size = Math.min(REPLICAS, nodes.size());
    List<List<Integer>> stretches = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      stretches.add(
          IntStream.range(group * size, (group + 1) * size)
              .mapToObj(at -> ring.get(at % ring.size()).id())
              .toList());
    }
    return PrimaryOrder.arrange(next(nodes, stretches));
  }

  /** The placement for a changed list of nodes that lies closest to the current one. */
  public static List<List<Integer>> next(List<NodeEntry> nodes, List<List<Integer>> current) {
    List<NodeEntry> staying =
        nodes.stream().filter(node -> node.state() != NodeEntry.State.LEAVING).toList();
    checkRoom(staying, current.getFirst().size());
    Placement placement = new Placement(staying, current);
    placement.fillEmptySlots();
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
                  : leastLoadedFor(group, slot, zones.largestShare()).orElseThrow());
        }
      }
    }
  }

  private Optional<Move> leastLoadedFor(int group, int slot, int share) {
    return IntStream.range(0, load.length)
        .mapToObj(node -> new Move(group, slot, node))
        .filter(move -> isAllowed(move, share))
        .min(comparingInt((Move move) -> load[move.to()]).thenComparingInt(this::peersAdded));
  }

  /**
   * Evens out the nodes' replica counts. The loop ends, because every step lowers the sum of the
   * loads' squares.
   */
  private void evenOut() {
    boolean improved = true;
    while (improved) {
      List<Integer> emptiestFirst =
          IntStream.range(0, load.length).boxed().sorted(comparingInt(node -> load[node])).toList();
      improved =
          emptiestFirst.stream().anyMatch(this::takeFromFuller)
              || emptiestFirst.stream().anyMatch(this::takeThroughAnother);
    }
  }

  /** Moves a replica here from a node that holds at least two more, if zones allow any. */
  private boolean takeFromFuller(int to) {
    Optional<Move> best =
        movesTo(to, 2).stream()
            .min(
                comparingInt((Move move) -> -load[holder(move)])
                    .thenComparingInt(this::copiesAdded)
                    .thenComparingInt(this::peersAdded));
    best.ifPresent(this::make);
    return best.isPresent();
  }

  /**
   * Where zones forbid a direct move, takes a replica from an intermediate node, which can then
   * take one from a fuller node.
   */
  private boolean takeThroughAnother(int to) {
    if (IntStream.of(load).noneMatch(other -> other - load[to] >= 2)) {
      return false;
    }
    Set<Integer> tried = new HashSet<>();
    for (Move move : movesTo(to, 1)) {
      int between = holder(move);
      if (tried.add(between)) {
        make(move);
        if (takeFromFuller(between)) {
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
    String zone = nodes.get(move.to()).zone();
    int inZone = 0;
    for (int slot = 0; slot < slots[move.group()].length; slot++) {
      int other = slots[move.group()][slot];
      if (other == move.to()) {
        return false;
      }
      if (slot != move.slot() && other != EMPTY && nodes.get(other).zone().equals(zone)) {
        inZone++;
      }
    }
    return zone.isEmpty()
        || inZone < share
        || (holder(move) != EMPTY && nodes.get(holder(move)).zone().equals(zone));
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
