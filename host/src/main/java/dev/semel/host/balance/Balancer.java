package dev.semel.host.balance;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import dev.semel.host.policy.Policy.Balancing;
import dev.semel.host.port.Assignment;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.ClusterHealth.Node;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.NodeLoad;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which groups this node should hand over, and to whom. It is a pure function of the loads
 * in the latest heartbeats. A node that is slow, cold or lately unwell is one with less capacity. A
 * move that only spreads load must lower the group's {@linkplain #cost cost} by more than its
 * {@linkplain #price price}.
 */
public final class Balancer {
  /** A group that this node leads, and the requests a second that it is offered. */
  public record Led(GroupStatus status, long offered) {
    int group() {
      return status.group();
    }
  }

  /**
   * The moves to make, in order.
   *
   * @param gain how many times too much this node carries; infinite if the moves are a must
   */
  public record Plan(List<Move> moves, double gain) {
    static final Plan NOTHING = new Plan(List.of(), 1);
  }

  private record Choice(Led group, Node target, double costHere, double costThere) {
    /** Among nodes with room, this is largest for the group that halves their difference. */
    double saving() {
      return weight(1, group.offered()) * (costHere - costThere);
    }
  }

  private final ClusterHealth health;
  private final Assignment assignment;

  /** The groups that no move has taken yet, lightest first. */
  private final List<Led> kept;

  /** Each node's load after the announced moves and this plan's. */
  private final Map<Member, NodeLoad> loads = new HashMap<>();

  private final List<Move> moves = new ArrayList<>();

  private Balancer(List<Led> led, ClusterHealth health, Assignment assignment) {
    this.health = health;
    this.assignment = assignment;
    kept = new ArrayList<>(led);
    kept.sort(comparingLong(Led::offered));
    health.up().values().forEach(node -> loads.put(node.member(), health.comingLoad(node)));
  }

  public static Plan plan(List<Led> led, ClusterHealth health, Assignment assignment) {
    Balancer balancer = new Balancer(led, health, assignment);
    Exit exit = health.exit();
    if (exit != null) {
      balancer.evacuate(exit);
    }
    if (balancer.moves.isEmpty()) {
      balancer.leaveOneGroup();
    }
    if (!balancer.moves.isEmpty()) {
      return new Plan(balancer.moves, Double.POSITIVE_INFINITY);
    }
    // A slow disk calls for its own node's hand-overs, and for no others.
    return health.disksAreQuick() ? balancer.spread() : Plan.NOTHING;
  }

  /** What a group costs on a node with this load, the group's own included. */
  private static double cost(Led group, NodeLoad load, boolean hasRoom) {
    return weight(load.groups(), load.offered())
        + (hasRoom ? 0 : Balancing.NO_ROOM_TIMES * weight(1, group.offered()));
  }

  private static double weight(int groups, long offered) {
    return offered + Balancing.IDLE_WEIGHT * groups;
  }

  /**
   * How many times its capacity a node is offered, or 1 if it has room. A node that is full with a
   * mere trickle is not full because of it.
   */
  private static double overload(NodeLoad load, long capacity) {
    return Math.max(1, load.offered() / Math.max(Balancing.IDLE_WEIGHT, (double) capacity));
  }

  /** Gives up every group, the heaviest first. Only an urgent exit may use an unwell node. */
  private void evacuate(Exit exit) {
    boolean draining = assignment.draining().contains(health.self().node());
    for (Led group : List.copyOf(kept).reversed()) {
      // Keep a group that has other members still to replace. If such groups were handed over now,
      // they would all go to the one new member that has joined so far.
      if (exit.urgent() || !draining || leavers(group).size() <= 1) {
        moveToBest(group, node -> exit.urgent() || canLead(node), exit.reason());
      }
    }
  }

  /** Gives up the lightest group in which this node is the last member to be replaced. */
  private void leaveOneGroup() {
    for (Led group : List.copyOf(kept)) {
      if (moves.isEmpty() && leavers(group).equals(List.of(health.self()))) {
        moveToBest(group, this::isWarm, "this node is leaving the group");
      }
    }
  }

  private void moveToBest(Led group, Predicate<Node> eligible, String reason) {
    Comparator<NodeLoad> byRoom =
        comparingDouble((NodeLoad it) -> overload(it, Math.min(it.capacity(), it.warmFor())))
            .thenComparingDouble(it -> weight(it.groups(), it.offered()));
    successors(group)
        .filter(eligible)
        .min(
            comparing((Node node) -> !canLead(node))
                .thenComparing(node -> !isAssigned(group, node.member()))
                .thenComparing(node -> load(node.member()).plus(1, group.offered()), byRoom))
        .ifPresent(node -> move(group, node, false, reason));
  }

  /** Makes one move that evens the load, or as many as bring this node within its capacity. */
  private Plan spread() {
    double gain = 1;
    for (Choice best = bestChoice(); best != null; best = hasRoom() ? null : bestChoice()) {
      gain = moves.isEmpty() ? excess(best) : gain;
      move(best.group(), best.target(), true, "to spread the load");
    }
    return new Plan(moves, gain);
  }

  /**
   * This node's load over its capacity, or over the target's load after the move. Costs would not
   * do: they leap when a node is full for a moment, as it is after each take-over.
   */
  private double excess(Choice choice) {
    NodeLoad own = load(health.self());
    NodeLoad there = load(choice.target().member()).plus(1, choice.group().offered());
    return Math.max(
        overload(own, own.capacity()),
        weight(own.groups(), own.offered()) / weight(there.groups(), there.offered()));
  }

  private @Nullable Choice bestChoice() {
    return kept.stream()
        .filter(group -> !hasReplicaCatchingUp(group.status()))
        .flatMap(group -> successors(group).flatMap(to -> Stream.ofNullable(choice(group, to))))
        .max(comparingDouble(Choice::saving))
        .orElse(null);
  }

  /** Null unless the move is worth its price, and leaves the target no fuller than this node is. */
  private @Nullable Choice choice(Led group, Node to) {
    NodeLoad own = load(health.self());
    NodeLoad after = load(to.member()).plus(1, group.offered());
    // Only serving warms a node up, so it may take one group more than it is warm for.
    double overload =
        overload(after, Math.min(after.capacity(), after.warmFor() + group.offered()));
    if (!canLead(to)
        || !isAssigned(group, to.member())
        || overload > overload(own, own.capacity())) {
      return null;
    }
    double here = cost(group, own, hasRoom());
    double there = cost(group, after, overload == 1 && to.nodeHealth().stable());
    return there + price(group, there) < here ? new Choice(group, to, here, there) : null;
  }

  /**
   * What it costs to move a group, in requests a second. Part of the saving may be noise, and the
   * target must inherit each recent effect that waits, as in a take-over and just after.
   */
  private static double price(Led group, double costThere) {
    PrimaryReport report = group.status().report();
    long waiting =
        (report == null ? Stream.<DestinationReport>empty() : report.destinations().stream())
            .filter(destination -> destination.oldestOpenSeconds() < Balancing.STUCK_SECONDS)
            .mapToLong(destination -> Math.max(0, destination.open() - destination.inFlight()))
            .sum();
    return Math.max(Balancing.LEAST_PRICE, Balancing.NOISE * costThere) + waiting;
  }

  private boolean hasRoom() {
    NodeLoad own = load(health.self());
    return overload(own, own.capacity()) <= 1 + Balancing.NOISE;
  }

  private void move(Led group, Node to, boolean optional, String reason) {
    kept.remove(group);
    loads.put(health.self(), load(health.self()).plus(-1, -group.offered()));
    loads.put(to.member(), load(to.member()).plus(1, group.offered()));
    moves.add(new Move(group.group(), to.member(), group.offered(), optional, reason));
  }

  private NodeLoad load(Member node) {
    return loads.getOrDefault(node, NodeLoad.NONE);
  }

  private boolean isWarm(Node node) {
    NodeLoad load = load(node.member());
    return load.offered() < load.warmFor();
  }

  private boolean canLead(Node node) {
    return node.nodeHealth().canLead() && !assignment.draining().contains(node.member().node());
  }

  private boolean isAssigned(Led group, Member member) {
    return assignment.groups().get(group.group()).contains(member.node());
  }

  private List<Member> leavers(Led group) {
    return group.status().members().stream().filter(it -> !isAssigned(group, it)).toList();
  }

  /** The other members that are up and have caught up. */
  private Stream<Node> successors(Led group) {
    return group.status().healthyMembers().stream()
        .filter(member -> !member.equals(health.self()))
        .flatMap(member -> Stream.ofNullable(health.of(member)));
  }

  /**
   * Whether the group has a replica that is catching up. Such a group stays here, because a new
   * primary would not have kept the entries that the replica needs.
   */
  private boolean hasReplicaCatchingUp(GroupStatus group) {
    return group.learner() >= 0
        || group.members().stream()
            .anyMatch(it -> health.of(it) != null && !group.healthyMembers().contains(it));
  }
}
