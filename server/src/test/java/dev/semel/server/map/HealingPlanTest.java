package dev.semel.server.map;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.format.FeatureLevel;
import dev.semel.host.status.Hearing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HealingPlanTest {
  private static final long HEAL_AFTER = 60_000;

  private long healAfterMillis = HEAL_AFTER;
  private long unheardMillis = HEAL_AFTER;
  private long roomBytes = 1 << 30;
  private final int featureLevel = FeatureLevel.HIGHEST;
  private final Map<Integer, String> reportedZones = new HashMap<>();
  private final Map<Integer, Integer> ownLevels = new HashMap<>();
  private Map<Integer, Long> groupBytes;

  @Test
  @ExpectedToFail("Known issue: healing-picks-a-node-of-an-earlier-release")
  void aNodeOfAnEarlierReleaseGetsNoReplicaOfGroupsThatHaveLeftItBehind() {
    ClusterMap map = PlacementTest.cluster(7, 0);
    ownLevels.put(7, FeatureLevel.HIGHEST - 1);

    assertThat(replicas(plan(map, 1).next().orElseThrow(), 7)).isEqualTo(replicas(map, 7));
  }

  @Test
  void ofTwoDeadNodesOneGoesFirstAndTheOtherGetsNothingOfIt() {
    ClusterMap map = PlacementTest.cluster(15, 3);
    ClusterMap next = plan(map, 1, 2).next().orElseThrow();

    assertThat(next.dead()).containsExactly(1);
    assertThat(replicas(next, 1)).isZero();
    assertThat(replicas(next, 2)).isEqualTo(replicas(map, 2));
  }

  @Test
  void aDeadNodeGetsNoReplicasFromOtherChangesAndCanBeRemoved() {
    ClusterMap healed = plan(PlacementTest.cluster(10, 0), 1).next().orElseThrow();

    assertThat(replicas(MapChanges.remove(healed, List.of(2)), 1)).isZero();
    assertThat(MapChanges.remove(healed, List.of(1)).dead()).isEmpty();
    assertThat(replicas(plan(healed).next().orElseThrow(), 1)).isEqualTo(32);
  }

  @Test
  void aNodeThatIsBackTakesTheReplicasOfTheNextToDie() {
    ClusterMap healed = plan(PlacementTest.cluster(6, 3), 1).next().orElseThrow();

    ClusterMap back = plan(healed, 2).next().orElseThrow();
    ClusterMap healedAgain = plan(back, 2).next().orElseThrow();

    assertThat(healedAgain.dead()).containsExactly(2);
    assertThat(replicas(healedAgain, 1)).isEqualTo(healed.groups());
  }

  @Test
  void aReturnGivesNothingToAnAbsentNode() {
    ClusterMap healed = plan(PlacementTest.cluster(15, 3), 1, 2).next().orElseThrow();
    ClusterMap emptied = plan(healed, 1, 2).next().orElseThrow();
    ClusterMap map = healed.next(healed.nodes(), emptied.placement());

    ClusterMap back = plan(map, 2).next().orElseThrow();

    assertThat(replicas(back, 1)).isPositive();
    assertThat(replicas(back, 2)).isZero();
  }

  @Test
  void aNodeThatIsBackGetsNothingInASplitOrWithNoRoom() {
    ClusterMap healed = plan(PlacementTest.cluster(6, 0), 1).next().orElseThrow();

    assertThat(plan(healed, 2, 3).next()).isEmpty();
    roomBytes = 12 << 20;
    assertThat(plan(healed).next()).isEmpty();
  }

  @Test
  void nothingIsDoneInWhatMayBeASplitOrWithNoRoom() {
    assertWaits(plan(PlacementTest.cluster(15, 0), 1, 2, 6, 7), "4 of 15 nodes are absent");
    assertWaits(plan(PlacementTest.cluster(20, 10), 1, 11), "all of zone-1 is absent");
    assertWaits(plan(PlacementTest.cluster(5, 0), 1), "4 nodes are too few");
    assertWaits(plan(PlacementTest.cluster(20, 0), 1, 2, 3), "its peers have yet to miss it");
    roomBytes = 12 << 20;
    assertWaits(plan(PlacementTest.cluster(6, 0), 1), "too little free disk space");
  }

  @Test
  void nothingIsDoneEarlyOrIfItIsTurnedOff() {
    ClusterMap map = PlacementTest.cluster(6, 0);
    unheardMillis--;
    assertWaits(plan(map, 1), "yet to miss it for 60 s");
    unheardMillis++;
    healAfterMillis = LivenessReport.NEVER;
    assertWaits(plan(map, 1), "forever");
  }

  @Test
  void aNodeThatMissedTheGivingOfZonesComesBackInItsOwnOrWaitsForOne() {
    ClusterMap healed = plan(PlacementTest.cluster(6, 0), 6).next().orElseThrow();
    ClusterMap map = inZones(healed, "a", "a", "b", "b", "c");

    reportedZones.put(6, "");
    assertThat(plan(map).next()).isEmpty();
    assertThat(plan(map).whyNotBack(6)).contains("every node names a zone", "nodes add 6");

    reportedZones.put(6, "c");
    assertThat(plan(map).next().orElseThrow().node(6).orElseThrow().zone()).isEqualTo("c");
  }

  @Test
  void aNodeThatMissedTheGivingOfRegionsCrowdsNone() {
    ClusterMap healed = plan(PlacementTest.cluster(7, 7), 7).next().orElseThrow();
    ClusterMap map = inZones(healed, "eu/1", "eu/2", "eu/3", "us/4", "us/5", "ap/6");
    assertThat(plan(map).next()).isEmpty();

    reportedZones.put(7, "eu/7");
    ClusterMap back = plan(map).next().orElseThrow();
    assertThat(back.placement())
        .allMatch(it -> it.stream().filter(back.nodesIn("eu")::contains).count() == 2);
  }

  @Test
  void aNodeWithAnOldClusterFileKeepsTheZoneThatTheMapGaveIt() {
    ClusterMap map = plan(PlacementTest.cluster(9, 3), 1).next().orElseThrow();
    reportedZones.put(1, "former-name");

    assertThat(plan(map).next().orElseThrow().node(1)).isEqualTo(map.node(1));
  }

  @Test
  void oneLargeGroupIsNotRebuiltOnADiskThatItWouldFill() {
    ClusterMap map = PlacementTest.cluster(6, 0);
    assertThat(map.placement().getFirst()).contains(1);
    groupBytes = Map.of(0, roomBytes);

    assertWaits(plan(map, 1), "too little free disk space");
  }

  @Test
  void anOperatorMayNotTakeAGroupsLastLeaderButHealingMayAndOthersCanStillBeDrained() {
    ClusterMap all = PlacementTest.cluster(7, 0);
    ClusterMap map =
        MapChanges.drain(
            all.next(all.nodes(), List.of(List.of(1, 2, 3, 4, 5))), List.of(2, 3, 4, 5, 6), true);

    assertThatThrownBy(() -> MapChanges.remove(map, List.of(1)))
        .hasMessageContaining("left to lead");
    ClusterMap healed = plan(map, 1).next().orElseThrow();
    assertThat(MapChanges.drain(healed, List.of(7), true).version())
        .isGreaterThan(healed.version());
  }

  @Test
  void noHistoryOfZonesAndDeathsMakesAPlanThrowOrCrowdAGroup() {
    Random random = new Random(1);
    int changes = 0;
    for (int history = 0; history < 30; history++) {
      ClusterMap map = PlacementTest.cluster(6 + random.nextInt(5), 0);
      for (int step = 0; step < 20; step++) {
        int node = 1 + random.nextInt(map.nodes().size());
        reportedZones.put(node, anyZone(random.nextInt(3), random));
        ClusterMap next = (random.nextBoolean() ? plan(map, node) : plan(map)).next().orElse(map);
        changes += next.equals(map) ? 0 : 1;
        assertThat(next.crowdedGroups()).isEmpty();
        int kind = random.nextInt(3);
        try {
          map =
              MapChanges.add(
                  next,
                  next.living().stream().map(it -> inZone(it, anyZone(kind, random))).toList());
        } catch (IllegalArgumentException refused) {
          map = next;
        }
      }
    }
    assertThat(changes).isGreaterThan(50);
  }

  private static String anyZone(int kind, Random random) {
    return kind == 0
        ? ""
        : (kind == 1 ? "" : "r" + random.nextInt(4) + "/") + "z" + random.nextInt(4);
  }

  private static ClusterMap inZones(ClusterMap map, String... zones) {
    return MapChanges.add(
        map, map.living().stream().map(it -> inZone(it, zones[it.id() - 1])).toList());
  }

  private static NodeEntry inZone(NodeEntry node, String zone) {
    return new NodeEntry(node.id(), node.http(), node.peer(), zone, node.state());
  }

  private static void assertWaits(HealingPlan plan, String reason) {
    assertThat(plan.next()).isEmpty();
    assertThat(plan.waits().get(1)).contains(reason);
  }

  private HealingPlan plan(ClusterMap map, Integer... silent) {
    List<Integer> absent = List.of(silent);
    return new HealingPlan(
        map,
        map.nodes().stream()
            .map(NodeEntry::id)
            .filter(id -> !absent.contains(id))
            .map(
                id -> {
                  Map<Integer, Long> unheard =
                      map.nodesAround(id).stream()
                          .collect(
                              toMap(
                                  NodeEntry::id,
                                  it -> absent.contains(it.id()) ? unheardMillis : 0));
                  return new LivenessReport(
                      map.cluster(),
                      id,
                      new Hearing(
                          10 * HEAL_AFTER, unheard, ownLevels.getOrDefault(id, featureLevel)),
                      healAfterMillis,
                      0,
                      0,
                      1 << 20,
                      roomBytes,
                      reportedZones.get(id),
                      groupBytes);
                })
            .toList());
  }

  private static long replicas(ClusterMap map, int node) {
    return map.placement().stream().filter(group -> group.contains(node)).count();
  }
}
