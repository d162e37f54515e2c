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
 * Decides every hand-over of a node, from its neighbours' heartbeats. Unless the node must give up
 * all its primaries, they go one at a time, so that no successor is swamped. Lives on the control
 * loop.
 */
public final class Balancer {
  /** Between two looks, plus up to as much again, so that nodes do not pick one target at once. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(400);

  /** What an idle group weighs, in commands a second. At low rates, counts decide. */
  private static final double BASE_WEIGHT = 50;

  /** A move must leave its target this share below what this node had. Less is noise. */
  private static final double WORTHWHILE_GAIN = 0.06;

  /** A share of this node's load that is less beyond any doubt. */
  private static final double FAR_LESS = 0.5;

  /** Looks in a row that must find a move, since loads are reported with some delay. */
  private static final int PATIENCE = 5;

  /** A group that strains a loop this soon after it came would strain any other node's too. */
  private static final int CALM_LOOKS = 15;

  private static final double SMOOTHING = 0.3;

  /** A node that is not ready for a load counts as this much busier, in own loads. */
  private static final double UNREADY_HANDICAP = 1.5;

  private static final String SPREADING = "to spread the load";

  public record Move(int group, Member to, double weight, String reason) {
    boolean isOptional() {
      return reason.equals(SPREADING);
    }
  }

  private record Traffic(long view, long commands, double perSecond, int calmLooks) {}

  private final RandomGenerator random;
  private final BooleanSupplier strained;
  private Map<Integer, Traffic> led = Map.of();

  /** By group, the commands a second of which its last primary gave notice. */
  private final Map<Integer, Double> announced = new HashMap<>();

  private long lookedNanos;
  private long dueNanos;
  private int uneven;

  /**
   * @param strained whether this node is short of processor time
   */
  public Balancer(RandomGenerator random, BooleanSupplier strained) {
    this.strained = strained;
    this.random = random;
  }

  public long load(List<GroupStatus> groups) {
    double load = 0;
    for (GroupStatus group : groups) {
      load += group.report() == null ? 0 : weight(group.group());
    }
    return (long) load;
  }

  public void noteArrivals(ClusterHealth clusterHealth) {
    clusterHealth
        .heirs()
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
    // A slow disk moves its own groups and no others; loads mean little until it is over.
    boolean wanted =
        clusterHealth.disksAreQuick()
            && bestMove(groups, clusterHealth, assignment, _ -> true) != null;
    uneven = wanted ? uneven + 1 : 0;
    Move move =
        uneven < PATIENCE
            ? null
            : bestMove(groups, clusterHealth, assignment, clusterHealth::isAccustomed);
    if (move != null && strained.getAsBoolean()) {
      uneven = 0; // It takes seconds to see whether a move has brought relief.
    }
    return move;
  }

  /**
   * Finds a place for every primary of a node that must give them up: the heaviest first, each on
   * the emptiest node. Only an urgent exit settles for a node that is no better off.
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
      // Handed over early, every such group would land on the one newcomer that has arrived.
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
                          || (node.isRefuge() && !draining.contains(node.member().node())));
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

  /** A group that waits only for this node to leave it. A cold node's first should be light. */
  private @Nullable Move leavingMove(
      List<GroupStatus> groups, ClusterHealth clusterHealth, Assignment assignment) {
    for (GroupStatus group : lightestFirst(groups)) {
      List<Integer> assigned = assignment.groups().get(group.group());
      if (leavers(group, assigned).equals(List.of(clusterHealth.self()))) {
        ClusterHealth.Node node =
            emptiest(
                others(group, clusterHealth).filter(clusterHealth::isAccustomed),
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

  /** Those that this node leads. */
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
    return group.soundMembers().stream()
        .filter(member -> !member.equals(clusterHealth.self()))
        .flatMap(member -> Stream.ofNullable(clusterHealth.of(member)));
  }

  private static ClusterHealth.@Nullable Node emptiest(
      Stream<ClusterHealth.Node> nodes,
      List<Integer> assigned,
      ToDoubleFunction<ClusterHealth.Node> load) {
    return nodes
        .min(
            Comparator.comparing((ClusterHealth.Node node) -> !node.isRefuge())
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
        calmLooks = calmLooks < CALM_LOOKS && strained.getAsBoolean() ? 0 : calmLooks + 1;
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
    // In a general overload, every node would pick the last one that copes.
    boolean overload = clusterHealth.sharesItsTrouble();
    double worthwhile = own * (overload ? FAR_LESS : 1 - WORTHWHILE_GAIN);
    double mean =
        clusterHealth.up().values().stream()
            .mapToLong(clusterHealth::comingLoad)
            .average()
            .orElse(0);
    double lowestPeak = Double.POSITIVE_INFINITY;
    Move best = null;
    for (GroupStatus group : groups) {
      if (group.report() == null || isFeeding(group, clusterHealth)) {
        continue;
      }
      double weight = weight(group.group());
      boolean relief = !overload && wouldBringRelief(group.group());
      for (ClusterHealth.Node node : others(group, clusterHealth).toList()) {
        double theirs = clusterHealth.comingLoad(node) + weight;
        // Among moves that relieve this node equally, the emptier target wins.
        double peak = Math.max(own - weight, theirs) + theirs / 1000;
        // A ceiling may date from a passing hiccup, so it does not excuse a node from most work.
        boolean fits =
            theirs < Math.max((double) node.nodeHealth().load().ceiling(), own * FAR_LESS);
        // On a busy host every node is strained at times, and load must not pile up on the rest.
        boolean helps = theirs < worthwhile || (relief && clusterHealth.comingLoad(node) < mean);
        if (node.isRefuge()
            && assignment.groups().get(group.group()).contains(node.member().node())
            && node.nodeHealth().rested()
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

  /** Whether this node, however little it has, is too slow for a group that it once coped with. */
  private boolean wouldBringRelief(int group) {
    Traffic traffic = led.get(group);
    return traffic != null && traffic.calmLooks() >= CALM_LOOKS && strained.getAsBoolean();
  }

  /** A new primary would lack the log that this one keeps for a replica that is catching up. */
  private static boolean isFeeding(GroupStatus group, ClusterHealth clusterHealth) {
    return group.learner() >= 0
        || group.members().stream()
            .anyMatch(
                member ->
                    clusterHealth.of(member) != null && !group.soundMembers().contains(member));
  }

  private double weight(int group) {
    return BASE_WEIGHT + rate(group);
  }

  /** A guess, for a group that has only just arrived. */
  private double rate(int group) {
    Traffic traffic = led.get(group);
    if (traffic != null) {
      return traffic.perSecond();
    }
    double lightest = led.values().stream().mapToDouble(Traffic::perSecond).min().orElse(0);
    return announced.getOrDefault(group, lightest);
  }
}
