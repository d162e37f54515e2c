package dev.semel.host.balance;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.destination.DestinationKind;
import dev.semel.host.balance.Balancer.Led;
import dev.semel.host.port.Assignment;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.Room;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeLoad;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.report.TimerStatus;
import dev.semel.vsr.log.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 1 plans. Every group is on every node, and is offered {@link #RATE} requests a second. */
class BalancerTest {
  private static final long RATE = 1_000;

  private enum Mood {
    WELL,
    RESTING,
    COLD,
    COMPILING
  }

  private final Map<Integer, ClusterHealth.Node> nodes = new TreeMap<>();
  private @Nullable Exit exit;
  private @Nullable List<Integer> assigned;
  private int behind;
  private int lightGroup = -1;
  private long rate = RATE;
  private @Nullable PrimaryReport report;

  @Test
  void evensOutTheLoadOneGroupAtATime() {
    node(1, 49);
    node(2, 3);
    node(3, 10);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void aNodeWithHundredsOfGroupsMovesSeveralAtATime() {
    node(1, 256);
    node(2, 0);

    assertThat(targets().get(2)).isBetween(16L, 32L);
  }

  @Test
  void nodesThatAreAllNearlyFullKeepTheirGroups() {
    node(1, 13, 97, Mood.WELL);
    node(2, 13, 72, Mood.WELL);
    assertThat(targets()).isEmpty();
  }

  @Test
  void leavesANearlyEvenSpreadAlone() {
    node(1, 13);
    node(2, 12);
    assertThat(targets()).isEmpty();
    node(1, 33);
    node(2, 31);
    assertThat(targets()).isEmpty();
  }

  @Test
  void aTrickleMovesNothingEvenFromANodeThatIsFull() {
    rate = 0;
    node(2, 1);
    rate = 10;
    node(1, 2);
    assertThat(targets()).isEmpty();
    node(1, 2, 100, Mood.WELL);
    assertThat(targets()).isEmpty();
    node(1, 3);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void aFullNodeShedsGroupsToOnesWithMuchTimeToSpare() {
    node(1, 12, 100, Mood.WELL);
    node(2, 13, 40, Mood.WELL);
    node(3, 13, 40, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 1L, 3, 1L));
  }

  @Test
  void aFullNodeGivesAGroupToABusyOneButNotToOneThatIsBehind() {
    node(1, 15, 100, Mood.WELL);
    node(2, 12, 90, Mood.RESTING);
    assertThat(targets()).isEmpty();
    node(2, 12, 90, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void aFullNodeIsRelievedByOneThatLeadsMoreUnlessThatIsBehindToo() {
    node(1, 13, 100, Mood.WELL);
    node(2, 17, 55, Mood.RESTING);
    assertThat(targets()).isEmpty();
    node(2, 17, 55, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void aSlowerNodeGetsItsGroupsBackOnlyOnceItIsNoBusier() {
    node(1, 15, 40, Mood.WELL);
    node(2, 7, 45, Mood.WELL);
    assertThat(targets()).isEmpty();
    node(2, 7, 35, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void nodesThatAreFarFromBusyEvenOutTheLoadWhicheverWorksMore() {
    node(1, 15, 10, Mood.WELL);
    node(2, 7, 30, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 1L));
  }

  @Test
  void aFullNodeGetsNothingFromOneThatHasTime() {
    node(1, 13);
    node(2, 2, 90, Mood.WELL);
    assertThat(targets()).isEmpty();
  }

  @Test
  void aNodeThatWasLatelyUnwellGetsNothingEvenFromAFullOne() {
    node(1, 16, 100, Mood.WELL);
    node(2, 0, 5, Mood.RESTING);
    assertThat(targets()).isEmpty();
  }

  @Test
  void aNodeThatGotMostGroupsInAGeneralOverloadShedsSeveralInOnePlan() {
    node(1, 41, 100, Mood.WELL);
    node(2, 6, 90, Mood.WELL);
    node(3, 6, 90, Mood.WELL);
    assertThat(targets()).isEqualTo(Map.of(2, 4L, 3, 4L));
  }

  @Test
  void aNodesOnlyBusyGroupStaysHoweverIdleTheOthersAre() {
    node(1, 1, 100, Mood.WELL);
    node(2, 0, 0, Mood.WELL);
    assertThat(targets()).isEmpty();
  }

  @Test
  void aColdNodeGetsTheLightestGroupAloneAndOnlyWhileItsCompilersAreQuiet() {
    lightGroup = 7;
    node(1, 16, 100, Mood.WELL);
    node(2, 0, 10, Mood.COMPILING);
    assertThat(targets()).isEmpty();
    node(2, 0, 10, Mood.COLD);
    assertThat(plan().moves()).extracting(Move::group).containsExactly(7);
  }

  @Test
  void anExitEvensOutTheWarmNodesAndSparesAColdOne() {
    exit = Exit.STOPPING;
    node(1, 8);
    node(2, 4);
    node(3, 8);
    node(4, 0, 10, Mood.COLD);
    assertThat(targets()).isEqualTo(Map.of(2, 6L, 3, 2L));
  }

  @Test
  void aPrimaryLeavesItsGroupLastAndForTheEmptiestNode() {
    node(1, 1);
    node(2, 9);
    node(3, 8);
    assigned = List.of(3, 4, 5);
    assertThat(targets()).isEmpty();
    assigned = List.of(2, 3, 4);
    assertThat(targets()).isEqualTo(Map.of(3, 1L));
  }

  @Test
  void aGroupStaysWhileItsPrimaryCatchesUpAMemberThatIsBehind() {
    node(1, 20);
    node(2, 0);
    node(3, 0);
    behind = 3;
    assertThat(targets()).isEmpty();
  }

  @Test
  void aGroupWithAGreatManyOpenEffectsStaysUnlessTheyAreStuck() {
    node(1, 49);
    node(2, 3);
    report = inheriting(100_000, 10);
    assertThat(targets()).isEmpty();
    report = inheriting(100_000, 600);
    assertThat(targets()).containsOnlyKeys(2);
  }

  private static PrimaryReport inheriting(long effects, long oldestSeconds) {
    DestinationReport pay =
        new DestinationReport(
            "pay",
            1,
            DestinationKind.FENCED,
            effects,
            0,
            0,
            0,
            effects,
            oldestSeconds,
            1,
            false,
            false,
            false,
            null,
            null,
            null,
            false,
            false,
            "");
    return new PrimaryReport(
        0, 1, true, 0, 0, 0, 0, 0, MessageCounts.NONE, List.of(pay), Map.of(), TimerStatus.NONE);
  }

  private void node(int id, int groups) {
    node(id, groups, 30, Mood.WELL);
  }

  private void node(int id, int groups, int busyPercent, Mood mood) {
    NodeLoad load = new NodeLoad(groups, groups * rate, busyPercent);
    NodeHealth health =
        new NodeHealth(
            0,
            0,
            0,
            false,
            true,
            mood != Mood.RESTING,
            mood == Mood.WELL || mood == Mood.RESTING,
            mood == Mood.COMPILING,
            false,
            2,
            load,
            List.of(),
            List.of(),
            DiskRoom.AMPLE,
            false);
    nodes.put(id, new ClusterHealth.Node(new Member(id, id), health));
  }

  /** How many groups the plan gives to each node. */
  private Map<Integer, Long> targets() {
    return plan().moves().stream().collect(groupingBy(move -> move.to().node(), counting()));
  }

  private Balancer.Plan plan() {
    ClusterHealth health = new ClusterHealth(new Member(1, 1), nodes, 64, Room.ENOUGH, exit);
    int groups = health.own().load().groups();
    List<Integer> holders = assigned == null ? List.copyOf(nodes.keySet()) : assigned;
    Assignment assignment =
        new Assignment(1, Collections.nCopies(groups, holders), Set.of(), Map.of());
    List<Led> led = IntStream.range(0, groups).mapToObj(this::led).toList();
    return Balancer.plan(led, health, assignment);
  }

  private Led led(int group) {
    List<Member> members = nodes.values().stream().map(ClusterHealth.Node::member).toList();
    List<Member> caughtUp = members.stream().filter(member -> member.node() != behind).toList();
    GroupStatus.State state = GroupStatus.State.PRIMARY;
    return new Led(
        new GroupStatus(group, state, 0, members, caughtUp, 1, -1, 0, 0, report, null),
        group == lightGroup ? rate / 2 : rate);
  }
}
