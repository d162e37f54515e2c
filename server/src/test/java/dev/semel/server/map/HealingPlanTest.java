package dev.semel.server.map;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.FeatureLevel;
import dev.semel.host.status.Hearing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HealingPlanTest {
  private static final long HEAL_AFTER = 60_000;

  private long healAfterMillis = HEAL_AFTER;
  private long unheardMillis = HEAL_AFTER;
  private long roomBytes = 1 << 30;
  private int featureLevel = FeatureLevel.HIGHEST;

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
  void nothingIsDoneEarlyDuringAnUpgradeOrIfItIsTurnedOff() {
    ClusterMap map = PlacementTest.cluster(6, 0);
    unheardMillis--;
    assertWaits(plan(map, 1), "yet to miss it for 60 s");
    unheardMillis++;
    featureLevel = FeatureLevel.DUE_INDEX;
    assertWaits(plan(map, 1), "an earlier version");
    healAfterMillis = LivenessReport.NEVER;
    assertWaits(plan(map, 1), "forever");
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
                      new Hearing(10 * HEAL_AFTER, unheard, featureLevel),
                      healAfterMillis,
                      0,
                      0,
                      1 << 20,
                      roomBytes);
                })
            .toList());
  }

  private static long replicas(ClusterMap map, int node) {
    return map.placement().stream().filter(group -> group.contains(node)).count();
  }
}
