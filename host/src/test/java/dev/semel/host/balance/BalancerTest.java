package dev.semel.host.balance;

import static dev.semel.host.wire.NodeLoad.UNLIMITED;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.report.PrimaryReport;
import dev.semel.host.port.Assignment;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeLoad;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two nodes and groups of equal weight. */
class BalancerTest {
  private static final Member SELF = new Member(1, 1);
  private static final Member OTHER = new Member(2, 2);

  @Test
  void shedsAPileOfGroupsThatAreEachASmallShareOfIt() {
    assertThat(keptOf(49, 3)).isBetween(26, 27);
  }

  @Test
  void leavesAnEvenSpreadAlone() {
    assertThat(keptOf(13, 12)).isEqualTo(13);
    assertThat(keptOf(33, 31)).isEqualTo(33);
  }

  @Test
  void anExitEvensOutTheStableNodesAndSparesAColdOne() {
    Member busy = new Member(3, 3);
    Member cold = new Member(4, 4);
    List<Member> members = List.of(SELF, OTHER, busy, cold);
    List<GroupStatus> led = IntStream.range(0, 8).mapToObj(group -> led(group, members)).toList();
    Balancer balancer = new Balancer(new Random(1), () -> false);
    long weight = balancer.load(led) / led.size();
    ClusterHealth.Exit exit = new ClusterHealth.Exit("stopping", true);
    ClusterHealth clusterHealth =
        new ClusterHealth(
            SELF,
            Map.of(
                2,
                node(OTHER, 4 * weight, true),
                3,
                node(busy, 8 * weight, true),
                4,
                node(cold, 0, false)),
            64,
            true,
            exit);
    Assignment assignment = assigned(8, 1, 2, 3, 4);

    assertThat(
            balancer.evacuate(led, clusterHealth, exit, assignment).stream()
                .collect(groupingBy(Balancer.Move::to, counting())))
        .isEqualTo(Map.of(OTHER, 6L, busy, 2L));
  }

  @Test
  void aPrimaryLeavesItsGroupLastAndForTheEmptiestNode() {
    Member empty = new Member(3, 3);
    List<GroupStatus> led = List.of(led(0, List.of(SELF, OTHER, empty)));
    ClusterHealth clusterHealth =
        new ClusterHealth(
            SELF, Map.of(2, node(OTHER, 900, true), 3, node(empty, 800, true)), 64, true, null);
    Balancer balancer = new Balancer(new Random(1), () -> false);

    assertThat(balancer.look(SECONDS.toNanos(1), led, clusterHealth, assigned(1, 3, 4, 5)))
        .isNull();
    assertThat(balancer.look(SECONDS.toNanos(2), led, clusterHealth, assigned(1, 2, 3, 4)))
        .extracting(Balancer.Move::to)
        .isEqualTo(empty);
  }

  @Test
  void aColdNodeGetsNoMoreThanItHasWarmedUpFor() {
    assertThat(movesTo(new NodeLoad(0, 400, UNLIMITED), 20, 0)).isTrue();
    assertThat(movesTo(new NodeLoad(400, 400, UNLIMITED), 20, 0)).isFalse();
  }

  @Test
  void aNodeThatLaggedGetsNothingUnlessItHasFarLess() {
    assertThat(movesTo(new NodeLoad(600, UNLIMITED, 540), 20, 0)).isFalse();
    assertThat(movesTo(new NodeLoad(600, UNLIMITED, 540), 20, 30)).isFalse();
    assertThat(movesTo(new NodeLoad(100, UNLIMITED, 90), 20, 0)).isTrue();
  }

  @Test
  void aLaggingNodeGivesNothingToOneThatHasMoreThanTheMean() {
    assertThat(movesTo(new NodeLoad(990, UNLIMITED, UNLIMITED), 20, 30)).isTrue();
    assertThat(movesTo(new NodeLoad(1010, UNLIMITED, UNLIMITED), 20, 30)).isFalse();
  }

  @Test
  void aNodeThatBecomesLaggingGivesUpEvenItsOnlyGroup() {
    NodeLoad idle = new NodeLoad(0, 400, UNLIMITED);
    assertThat(movesTo(idle, 1, 0)).isFalse();
    assertThat(movesTo(idle, 1, 30)).isTrue();
  }

  @Test
  void aGroupThatMakesItsNodeLagFromTheStartStays() {
    assertThat(movesTo(new NodeLoad(0, 400, UNLIMITED), 1, 60)).isFalse();
  }

  @Test
  void aGroupStaysWhileItsPrimaryCatchesUpAMemberThatIsBehind() {
    Member behind = new Member(3, 3);
    List<GroupStatus> led =
        IntStream.range(0, 20)
            .mapToObj(group -> led(group, List.of(SELF, OTHER, behind), List.of(SELF, OTHER)))
            .toList();
    ClusterHealth clusterHealth =
        new ClusterHealth(
            SELF, Map.of(2, node(OTHER, 0, true), 3, node(behind, 0, false)), 64, true, null);
    Balancer balancer = new Balancer(new Random(1), () -> false);

    for (int second = 1; second <= 60; second++) {
      assertThat(balancer.look(SECONDS.toNanos(second), led, clusterHealth, assigned(20, 1, 2, 3)))
          .isNull();
    }
  }

  @Test
  void inAGeneralOverloadOnlyAFarEmptierNodeGetsAGroup() {
    assertThat(movesInOverload(0.7)).isFalse();
    assertThat(movesInOverload(0.1)).isTrue();
  }

  /** This node and a third are overloaded, and the other has a share of this one's load. */
  private static boolean movesInOverload(double share) {
    Balancer balancer = new Balancer(new Random(1), () -> false);
    List<GroupStatus> led =
        IntStream.range(0, 20).mapToObj(group -> led(group, List.of(SELF, OTHER))).toList();
    long own = balancer.load(led);
    Map<Integer, ClusterHealth.Node> up =
        Map.of(
            1, node(SELF, own, false),
            2, node(OTHER, (long) (share * own), true),
            3, node(new Member(3, 3), own, false));
    ClusterHealth clusterHealth = new ClusterHealth(SELF, up, 64, true, null);
    return IntStream.rangeClosed(1, 60)
        .anyMatch(
            second ->
                balancer.look(SECONDS.toNanos(second), led, clusterHealth, assigned(20, 1, 2))
                    != null);
  }

  /** Whether any group moves within a minute, in whose last seconds this node is lagging. */
  private static boolean movesTo(NodeLoad other, int groups, int laggingSeconds) {
    int[] second = {0};
    Balancer balancer = new Balancer(new Random(1), () -> second[0] > 60 - laggingSeconds);
    List<GroupStatus> led =
        IntStream.range(0, groups).mapToObj(group -> led(group, List.of(SELF, OTHER))).toList();
    Map<Integer, ClusterHealth.Node> up =
        Map.of(1, node(SELF, balancer.load(led), true), 2, node(OTHER, other, true));
    ClusterHealth clusterHealth = new ClusterHealth(SELF, up, 64, true, null);
    boolean moved = false;
    while (++second[0] <= 60) {
      moved |=
          balancer.look(SECONDS.toNanos(second[0]), led, clusterHealth, assigned(groups, 1, 2))
              != null;
    }
    return moved;
  }

  private static Assignment assigned(int groups, Integer... nodes) {
    return new Assignment(1, Collections.nCopies(groups, List.of(nodes)), Set.of());
  }

  /** How many groups this node still leads after a minute. */
  private static int keptOf(int own, int others) {
    Balancer balancer = new Balancer(new Random(1), () -> false);
    List<GroupStatus> led = new ArrayList<>();
    for (int group = 0; group < own; group++) {
      led.add(led(group, List.of(SELF, OTHER)));
    }
    long weight = balancer.load(led) / own;
    for (int second = 1; second <= 60; second++) {
      ClusterHealth clusterHealth = clusterHealth(weight * (others + own - led.size()));
      Balancer.Move move =
          balancer.look(SECONDS.toNanos(second), led, clusterHealth, assigned(own, 1, 2));
      if (move != null) {
        led.removeIf(status -> status.group() == move.group());
      }
    }
    return led.size();
  }

  private static GroupStatus led(int group, List<Member> members) {
    return led(group, members, members);
  }

  private static GroupStatus led(int group, List<Member> members, List<Member> healthy) {
    PrimaryReport report = new PrimaryReport(group, 1, true, 0, 0, 0, List.of());
    return new GroupStatus(
        group,
        GroupStatus.State.PRIMARY,
        0,
        members,
        healthy,
        SELF.node(),
        -1,
        0,
        0,
        0,
        report,
        null);
  }

  private static ClusterHealth clusterHealth(long otherLoad) {
    return new ClusterHealth(
        SELF, Map.of(OTHER.node(), node(OTHER, otherLoad, true)), 64, true, null);
  }

  private static ClusterHealth.Node node(Member member, long load, boolean stable) {
    return node(member, new NodeLoad(load, UNLIMITED, UNLIMITED), stable);
  }

  private static ClusterHealth.Node node(Member member, NodeLoad load, boolean stable) {
    return new ClusterHealth.Node(
        member,
        new NodeHealth(
            NodeHealth.Syncs.QUICK,
            false,
            true,
            stable,
            false,
            load,
            List.of(),
            List.of(),
            List.of()));
  }
}
