package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.report.PrimaryReport;
import dev.semel.host.port.Assignment;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.GroupStatus;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which groups this node hands over, from the loads in its peers' heartbeats. Unless the
 * node must give up all its groups, they move one at a time, so that no successor is overloaded. It
 * runs on the control loop.
 */
public final class Balancer {
  /**
   * The least time between two looks at the loads. A random extra of up to as much again keeps
   * nodes from choosing the same target at once.
   */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(400);

  /**
   * The weight of an idle group, in commands a second. At low rates it dominates, so nodes even out
   * the number of groups that they lead.
   */
  private static final double BASE_WEIGHT = 50;

  /**
   * After a move, the target's load must be at least this fraction below this node's present load.
   * A smaller difference may be noise.
   */
  private static final double WORTHWHILE_GAIN = 0.06;

  /** A load below this fraction of this node's is too much lower to be explained by noise. */
  private static final double FAR_LESS = 0.5;

  /**
   * How many looks in a row must find a move before one is made, because loads are reported with
   * some delay.
   */
  private static final int PATIENCE = 5;

  /**
   * How many looks in a row a group must pass here without lag, before later lag is blamed on this
   * node. A group that causes lag sooner would do so on any node.
   */
  private static final int CALM_LOOKS = 15;

  private static final double SMOOTHING = 0.3;

  /**
   * When all groups must move, a node that is not ready for the load counts as busier by this
   * multiple of this node's load.
   */
  private static final double UNREADY_HANDICAP = 1.5;

  private static final String SPREADING = "to spread the load";

  public record Move(int group, Member to, double weight, String reason) {
    boolean isOptional() {
      return reason.equals(SPREADING);
    }
  }

  private record Traffic(long view, long commands, double perSecond, int calmLooks) {}

  private final RandomGenerator random;
  private final BooleanSupplier lagging;
  private Map<Integer, Traffic> led = Map.of();

  /**
   * For each group that is about to arrive, the commands a second that its present primary
   * announced.
   */
  private final Map<Integer, Double> announced = new HashMap<>();

  private long lookedNanos;
  private long dueNanos;
  private int uneven;

  /**
   * @param lagging whether this node is short of processor time
   */
  public Balancer(RandomGenerator random, BooleanSupplier lagging) {
    this.lagging = lagging;
    this.random = random;
  }

  /** The total weight of the groups that this node leads, in commands a second. */
  public long load(List<GroupStatus> groups) {
    double load = 0;
    for (GroupStatus group : groups) {
      load += group.report() == null ? 0 : weight(group.group());
    }
    return (long) load;
  }

  /** Remembers the rates of the groups that peers have announced they will hand to this node. */
  public void noteArrivals(ClusterHealth clusterHealth) {
    clusterHealth
        .transferTargets()
        .filter(target -> target.node() == clusterHealth.self().node())
        .forEach(target -> announced.put(target.group(), target.weight() - BASE_WEIGHT));
  }

  /** The hand-over to make now, if any. */
  public @Nullable Move look(
      long now, List<GroupStatus> groups, ClusterHealth clusterHealth, Assignment assignment) {
    if (now < dueNanos) {
      return null;
    }
    dueNanos = now + PERIOD_NANOS + random.nextLong(PERIOD_NANOS);
    measure(groups, (now - lookedNanos) / 1e9);
    lookedNanos = now;
    Move leaving = leavingMove(groups, clusterHealth, assignment);
    if (leaving != null) {
      return leaving;
    }
    // While any disk is slow, loads are distorted, so make no move that only spreads load. The node
    // with the slow disk still hands over its own groups.
    boolean wanted =
        clusterHealth.disksAreQuick()
            && bestMove(groups, clusterHealth, assignment, _ -> true) != null;
    uneven = wanted ? uneven + 1 : 0;
    Move move =
        uneven < PATIENCE
            ? null
            : bestMove(groups, clusterHealth, assignment, clusterHealth::isWarmedUp);
    if (move != null && lagging.getAsBoolean()) {
      uneven = 0; // It takes seconds to see whether a move has brought relief.
    }
    return move;
  }

  /**
   * Chooses a successor for every group of a node that must give them all up: the heaviest group
   * first, each to the least loaded node. Unhealthy or draining nodes are chosen only if the exit
   * is urgent.
   */
  public List<Move> evacuate(
      List<GroupStatus> groups,
      ClusterHealth clusterHealth,
      ClusterHealth.Exit exit,
      Assignment assignment) {
    Map<ClusterHealth.Node, Double> loads = new HashMap<>();
    clusterHealth
        .up()
        .values()
        .forEach(node -> loads.put(node, (double) clusterHealth.comingLoad(node)));
    double handicap = UNREADY_HANDICAP * load(groups);
    Set<Integer> draining = assignment.draining();
    List<Move> moves = new ArrayList<>();
    for (GroupStatus group : lightestFirst(groups).reversed()) {
      double weight = weight(group.group());
      List<Integer> assigned = assignment.groups().get(group.group());
      // Keep a group that has other members still to replace. If such groups were handed over now,
      // they would all go to the one new member that has joined so far.
      if (!exit.urgent()
          && draining.contains(clusterHealth.self().node())
          && leavers(group, assigned).size() > 1) {
        continue;
      }
      Stream<ClusterHealth.Node> candidates =
          others(group, clusterHealth)
              .filter(
                  node ->
                      exit.urgent()
                          || (node.isHealthy() && !draining.contains(node.member().node())));
      ToDoubleFunction<ClusterHealth.Node> cost =
          node -> {
            double after = loads.getOrDefault(node, 0.0) + weight;
            return after + (node.isReadyFor(after) ? 0 : handicap);
          };
      ClusterHealth.Node node = emptiest(candidates, assigned, cost);
      if (node != null) {
        loads.merge(node, weight, Double::sum);
        moves.add(new Move(group.group(), node.member(), weight, exit.reason()));
      }
    }
    return moves;
  }

  /**
   * A hand-over of a group in which this node is the last member to be replaced. The lightest group
   * goes first, because the successor may not have warmed up.
   */
  private @Nullable Move leavingMove(
      List<GroupStatus> groups, ClusterHealth clusterHealth, Assignment assignment) {
    for (GroupStatus group : lightestFirst(groups)) {
      List<Integer> assigned = assignment.groups().get(group.group());
      if (leavers(group, assigned).equals(List.of(clusterHealth.self()))) {
        ClusterHealth.Node node =
            emptiest(
                others(group, clusterHealth).filter(clusterHealth::isWarmedUp),
                assigned,
                clusterHealth::comingLoad);
        if (node != null) {
          return new Move(
              group.group(),
              node.member(),
              weight(group.group()),
              "this node is leaving the group");
        }
      }
    }
    return null;
  }

  /** The groups that this node leads, lightest first. */
  private List<GroupStatus> lightestFirst(List<GroupStatus> groups) {
    return groups.stream()
        .filter(group -> group.report() != null)
        .sorted(Comparator.comparingDouble(group -> weight(group.group())))
        .toList();
  }

  private static List<Member> leavers(GroupStatus group, List<Integer> assigned) {
    return group.members().stream().filter(member -> !assigned.contains(member.node())).toList();
  }

  /** The other members that are up and have caught up. */
  private static Stream<ClusterHealth.Node> others(GroupStatus group, ClusterHealth clusterHealth) {
    return group.healthyMembers().stream()
        .filter(member -> !member.equals(clusterHealth.self()))
        .flatMap(member -> Stream.ofNullable(clusterHealth.of(member)));
  }

  private static ClusterHealth.@Nullable Node emptiest(
      Stream<ClusterHealth.Node> nodes,
      List<Integer> assigned,
      ToDoubleFunction<ClusterHealth.Node> load) {
    return nodes
        .min(
            Comparator.comparing((ClusterHealth.Node node) -> !node.isHealthy())
                .thenComparing(node -> !assigned.contains(node.member().node()))
                .thenComparingDouble(load))
        .orElse(null);
  }

  private void measure(List<GroupStatus> groups, double seconds) {
    Map<Integer, Traffic> next = new HashMap<>();
    for (GroupStatus group : groups) {
      PrimaryReport report = group.report();
      if (report != null) {
        Traffic before = led.get(group.group());
        double rate =
            before == null || before.view() != report.view()
                ? Math.max(rate(group.group()), report.commands() / seconds)
                : before.perSecond() * (1 - SMOOTHING)
                    + (report.commands() - before.commands()) / seconds * SMOOTHING;
        int calmLooks = before == null ? 0 : before.calmLooks();
        calmLooks = calmLooks < CALM_LOOKS && lagging.getAsBoolean() ? 0 : calmLooks + 1;
        next.put(group.group(), new Traffic(report.view(), report.commands(), rate, calmLooks));
      }
    }
    led = next;
    announced.keySet().removeAll(led.keySet());
  }

  private @Nullable Move bestMove(
      List<GroupStatus> groups,
      ClusterHealth clusterHealth,
      Assignment assignment,
      Predicate<ClusterHealth.Node> eligible) {
    double own = load(groups);
    // If several nodes are in trouble, they would all pick the last one that copes, so a target
    // must then have far less load.
    boolean overload = clusterHealth.isOneOfSeveralUnstable();
    double worthwhile = own * (overload ? FAR_LESS : 1 - WORTHWHILE_GAIN);
    double mean =
        clusterHealth.up().values().stream()
            .mapToLong(clusterHealth::comingLoad)
            .average()
            .orElse(0);
    double lowestPeak = Double.POSITIVE_INFINITY;
    Move best = null;
    for (GroupStatus group : groups) {
      if (group.report() == null || hasReplicaCatchingUp(group, clusterHealth)) {
        continue;
      }
      double weight = weight(group.group());
      boolean relief = !overload && wouldBringRelief(group.group());
      for (ClusterHealth.Node node : others(group, clusterHealth).toList()) {
        double theirs = clusterHealth.comingLoad(node) + weight;
        // Among moves that relieve this node equally, the emptier target wins.
        double peak = Math.max(own - weight, theirs) + theirs / 1000;
        // The target must stay below its ceiling, unless it would still have less than half of this
        // node's load. The ceiling may come from one brief lag, and must not keep a node nearly
        // idle.
        boolean fits =
            theirs < Math.max((double) node.nodeHealth().load().ceiling(), own * FAR_LESS);
        // A lagging node gives a group only to a node whose load is below the mean. On a busy
        // machine every node lags at times, and load must not pile up on those that happen not to.
        boolean helps = theirs < worthwhile || (relief && clusterHealth.comingLoad(node) < mean);
        if (node.isHealthy()
            && assignment.groups().get(group.group()).contains(node.member().node())
            && node.nodeHealth().stable()
            && eligible.test(node)
            && fits
            && helps
            && peak < lowestPeak) {
          lowestPeak = peak;
          best = new Move(group.group(), node.member(), weight, SPREADING);
        }
      }
    }
    return best;
  }

  /**
   * Whether this node now lags although it once served the group without lag. Moving the group then
   * helps even if this node's load is low.
   */
  private boolean wouldBringRelief(int group) {
    Traffic traffic = led.get(group);
    return traffic != null && traffic.calmLooks() >= CALM_LOOKS && lagging.getAsBoolean();
  }

  /**
   * Whether the group has a replica that is catching up. Such a group stays here, because a new
   * primary would not have kept the entries that the replica needs.
   */
  private static boolean hasReplicaCatchingUp(GroupStatus group, ClusterHealth clusterHealth) {
    return group.learner() >= 0
        || group.members().stream()
            .anyMatch(
                member ->
                    clusterHealth.of(member) != null && !group.healthyMembers().contains(member));
  }

  private double weight(int group) {
    return BASE_WEIGHT + rate(group);
  }

  /**
   * A group's commands a second. For a group that has not been measured yet, this is the announced
   * rate, or else that of the lightest group here.
   */
  private double rate(int group) {
    Traffic traffic = led.get(group);
    if (traffic != null) {
      return traffic.perSecond();
    }
    double lightest = led.values().stream().mapToDouble(Traffic::perSecond).min().orElse(0);
    return announced.getOrDefault(group, lightest);
  }
}
