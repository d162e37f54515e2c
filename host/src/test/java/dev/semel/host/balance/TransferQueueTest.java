package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.Room;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.SoundNodes;
import dev.semel.host.wire.TransferTarget;
import dev.semel.vsr.log.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 2 is always offered the same plan. */
class TransferQueueTest {
  private static final Member SELF = new Member(2, 2);
  private static final Move OPTIONAL =
      new Move(7, new Member(4, 4), 100, true, "to spread the load");
  private static final ClusterHealth QUIET =
      new ClusterHealth(SELF, Map.of(), 64, Room.ENOUGH, null);

  private final TransferQueue queue = new TransferQueue(new Random(1));
  private Balancer.Plan plan = new Balancer.Plan(List.of(OPTIONAL), 3);
  private long millis;

  @Test
  void aSmallGainMustLastForSecondsAndALargeOneNeedNot() {
    plan = new Balancer.Plan(List.of(OPTIONAL), 1.1);
    assertThat(run(3_000, QUIET)).isEmpty();
    assertThat(run(2_000, QUIET)).containsExactly(OPTIONAL);
    plan = new Balancer.Plan(List.of(OPTIONAL), 3);
    assertThat(run(1_200, QUIET)).isNotEmpty();
  }

  @Test
  void onlyAMoveThatMustBeMadeGoesAheadWhileAnotherNodeHandsOver() {
    assertThat(run(5_000, handingOver(3))).isEmpty();
    plan = new Balancer.Plan(List.of(new Move(7, OPTIONAL.to(), 100, false, "drained")), 1);
    assertThat(run(800, handingOver(1))).isNotEmpty();
  }

  @Test
  void ofTwoNodesThatAnnounceAtOnceTheLowerGoesAhead() {
    awaitAnnouncement();
    assertThat(run(1_000, handingOver(1))).isEmpty();
    awaitAnnouncement();
    assertThat(run(1_000, handingOver(3))).containsExactly(OPTIONAL);
  }

  @Test
  void aHandOverIsDroppedIfItsReasonPassesDuringTheNotice() {
    plan = new Balancer.Plan(List.of(new Move(7, OPTIONAL.to(), 100, false, "slow")), 1);
    ClusterHealth.Exit exit = ClusterHealth.Exit.SLOW_DISK;
    assertThat(run(100, new ClusterHealth(SELF, Map.of(), 64, Room.ENOUGH, exit))).isEmpty();
    assertThat(queue.transferTargets()).isNotEmpty();

    plan = Balancer.Plan.NOTHING;
    assertThat(run(1_000, QUIET)).isEmpty();
  }

  @Test
  void aHandOverWaitsForItsTargetsKeyMapsUnlessItsNodeIsInTrouble() {
    NodeHealth building = SoundNodes.health(1).buildingKeyMaps();
    Map<Integer, ClusterHealth.Node> up =
        Map.of(4, new ClusterHealth.Node(OPTIONAL.to(), building));
    assertThat(run(20_000, new ClusterHealth(SELF, up, 64, Room.ENOUGH, null))).isEmpty();
    assertThat(run(10, QUIET)).containsExactly(OPTIONAL);

    plan = new Balancer.Plan(List.of(new Move(7, OPTIONAL.to(), 100, false, "must")), 1);
    ClusterHealth drained =
        new ClusterHealth(SELF, up, 64, Room.ENOUGH, ClusterHealth.Exit.DRAINED);
    assertThat(run(20_000, drained)).isEmpty();
    assertThat(run(10, new ClusterHealth(SELF, up, 64, Room.ENOUGH, ClusterHealth.Exit.STOPPING)))
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SLOW_DISK, 1500, 1, 3",
    "SLOW_DISK, 1500, 4, 10",
    "SLOW_DISK, 10, 1, 12",
    "STARVED, 1500, 1, 12"
  })
  void busyGroupsReachOneNodeSlowlyUnlessTheirOwnIsStarved(
      ClusterHealth.Exit exit, long offered, int targets, int made) {
    plan =
        new Balancer.Plan(
            IntStream.range(0, 12)
                .mapToObj(it -> new Move(it, new Member(3 + it % targets, 1), offered, false, ""))
                .toList(),
            1);

    assertThat(run(900, new ClusterHealth(SELF, Map.of(), 64, Room.ENOUGH, exit))).hasSize(made);
  }

  private void awaitAnnouncement() {
    while (queue.transferTargets().isEmpty()) {
      assertThat(run(10, QUIET)).isEmpty();
    }
  }

  private List<Move> run(long forMillis, ClusterHealth health) {
    List<Move> made = new ArrayList<>();
    for (long end = millis + forMillis; millis < end; millis += 10) {
      made.addAll(queue.step(MILLISECONDS.toNanos(millis), health, false, () -> plan));
    }
    return made;
  }

  private static ClusterHealth handingOver(int node) {
    NodeHealth health = SoundNodes.health(1, new TransferTarget(9, 4, 100));
    ClusterHealth.Node other = new ClusterHealth.Node(new Member(node, node), health);
    return new ClusterHealth(SELF, Map.of(node, other), 64, Room.ENOUGH, null);
  }
}
