package dev.semel.lab.load;

import dev.semel.client.Keys;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One shopper's customers, each known by its rank in how often it orders. Each key has one shopper,
 * and each shopper about the same load.
 *
 * <p>A step costs a write for each loop that it has a request for. So where there are enough
 * groups, a shopper gets whole groups, and those that a new cluster of five leads from the same
 * nodes.
 */
final class Customers {
  static final int SOMEONE_ELSES = -1;

  private static final long PRIME = 2_654_435_761L;

  private static final int NODES = 5;

  /** With fewer, the shoppers' loads would differ too much, and they are dealt ranks in turn. */
  private static final int LEAST_GROUPS_A_SHOPPER = 10;

  private final Workload workload;
  private final int shopper;
  private final int shoppers;

  /** Empty if ranks are dealt. */
  private final BitSet ownGroups = new BitSet();

  private final double skew;

  /** How far each rank's strip reaches below it, at least. That of rank 2 reaches the least far. */
  private final double sureReach;

  private final double leastArea;
  private final double mostArea;

  /** The busiest customers of the busiest one's group, to whom a hot surge goes. */
  private final int[] hot;

  Customers(Workload workload, int shopper, int shoppers) {
    this.workload = workload;
    this.shopper = shopper;
    this.shoppers = shoppers;
    this.skew = workload.skew;
    this.sureReach = 2 - position(area(2.5) - Math.pow(2, -skew));
    this.leastArea = area(1.5) - 1;
    this.mostArea = area(workload.customers + 0.5);
    int groups = workload.groups;
    if (shoppers > 1 && !workload.oneGroup && groups >= LEAST_GROUPS_A_SHOPPER * shoppers) {
      byFirstPrimary(groups)
          .subList(shopper * groups / shoppers, (shopper + 1) * groups / shoppers)
          .forEach(ownGroups::set);
    }
    hot =
        IntStream.range(0, workload.customers)
            .filter(rank -> groupOf(rank) == groupOf(0))
            .limit(workload.hotSurge)
            .toArray();
  }

  /** It asks no cluster, since all of a run's processes must come to the same order. */
  private static List<Integer> byFirstPrimary(int groups) {
    Address any = Address.parse("localhost:1");
    List<NodeEntry> nodes =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(id -> new NodeEntry(id, any, any, "", NodeEntry.State.ACTIVE))
            .toList();
    List<List<Integer>> members = Placement.first(nodes, groups);
    return IntStream.range(0, groups)
        .boxed()
        .sorted(Comparator.comparing(group -> members.get(group).getFirst()))
        .toList();
  }

  /** The first of its customers from this rank on, or {@link #SOMEONE_ELSES}. */
  int firstFrom(int rank) {
    for (int each = rank; each < workload.customers; each++) {
      if (owns(each)) {
        return each;
      }
    }
    return SOMEONE_ELSES;
  }

  private boolean owns(int rank) {
    return ownGroups.isEmpty() ? rank % shoppers == shopper : ownGroups.get(groupOf(rank));
  }

  private int groupOf(int rank) {
    return Keys.groupOf(key(rank), workload.groups);
  }

  /** Draws from all the customers. A Poisson stream thinned in this way is still Poisson. */
  int draw(RandomGenerator random) {
    int rank = drawRank(random) - 1;
    return owns(rank) ? rank : SOMEONE_ELSES;
  }

  /** The same for an arrival while the load is at a multiple of its rate. */
  int draw(RandomGenerator random, double pace) {
    if (hot.length == 0 || random.nextDouble(pace) < 1) {
      return draw(random);
    }
    int rank = hot[random.nextInt(hot.length)];
    return owns(rank) ? rank : SOMEONE_ELSES;
  }

  /** Scatters the ranks over the keys, so that the busiest customers do not have adjacent keys. */
  String key(int rank) {
    String key = "c" + (1_000_000 + rank * PRIME % workload.customers);
    String candidate = key;
    for (int salt = 0; workload.oneGroup && Keys.groupOf(candidate, workload.groups) != 0; salt++) {
      candidate = key + "-" + salt;
    }
    return candidate;
  }

  /** Exact Zipf by rejection-inversion: a rank owns a strip of area equal to its weight. */
  private int drawRank(RandomGenerator random) {
    while (true) {
      double area = random.nextDouble(leastArea, mostArea);
      double x = position(area);
      int rank = Math.clamp(Math.round(x), 1, workload.customers);
      if (x >= rank - sureReach || area >= area(rank + 0.5) - Math.pow(rank, -skew)) {
        return rank;
      }
    }
  }

  /**
   * The inverse of {@link #area}. Every shopper draws every arrival, so the usual skew avoids a
   * general power.
   */
  private double position(double area) {
    double root = area * (1 - skew);
    if (skew != 0.9) {
      return Math.pow(root, 1 / (1 - skew));
    }
    double squared = root * root;
    double fifth = squared * squared * root;
    return fifth * fifth;
  }

  private double area(double x) {
    return Math.pow(x, 1 - skew) / (1 - skew);
  }
}
