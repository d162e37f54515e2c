package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.restore.RestoreRun.OldCluster;
import dev.semel.simulator.restore.RestoreRun.Options;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Situations that seeds have shown. The run itself throws if it finds a rule broken. */
class RestoreScriptsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aReturnToCallsThatADiscardedHistoryMadeAgainRepeatsNone(long seed) {
    RestoreRun run = started(seed);
    long earlyMillis = run.nowMillis();
    run.loadCalmly(4);
    long lateMillis = run.nowMillis();

    for (long atMillis : List.of(earlyMillis, lateMillis)) {
      rewind(run, atMillis, OldCluster.DESTROYED);
      run.settle();
    }

    assertThat(run.histories()).hasSize(3);
  }

  @Test
  void aGapThatTheDrainAddsIsRefusedBeforeTheSeal() {
    World world = new World(1, null);
    RestoreRun run = started(world);
    long atMillis = run.nowMillis();
    Runnable mend = beginLongOutage(run);
    world.after(World.SECOND / 2, mend);

    RestorePlan plan = rewind(run, atMillis, OldCluster.REACHED);

    assertThat(plan.request().trust()).isEqualTo(Trust.INCOMPLETE);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: drain-adds-a-gap-after-the-trial",
      withExceptions = Violation.class)
  void aGapThatArrivesJustBeforeTheSealIsRefusedBeforeIt() {
    World world = new World(1, null);
    RestoreRun run = started(world);
    RestoreRequest request =
        new RestoreRequest(
            run.cluster().nodes(), true, null, run.nowMillis(), Trust.AS_FOUND, true, 3_600, null);
    Runnable mend = beginLongOutage(run);
    Runnable lateUpload =
        () -> {
          mend.run();
          run.pollFor(5_000);
        };
    Iterator<Runnable> meanwhile = List.<Runnable>of(() -> {}, lateUpload).iterator();
    Planner.Survivors silent =
        (_, _) -> {
          meanwhile.next().run();
          return List.of();
        };
    ClusterShape shape = run.cluster().shape();

    assertThat(new RestoreTool(world, run.archive, shape).run(request, silent, run::newCluster))
        .isInstanceOf(RestoreTool.Refused.class);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: findings-list-a-resolved-call-twice",
      withExceptions = Violation.class)
  void anActionThatAnOperatorResolvedInAnotherHistoryIsListedOnce() {
    new Disasters(new World(670777876225L, null)).play();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: young-history-counts-as-incomplete",
      withExceptions = Violation.class)
  void aYoungSoundHistoryIsComplete() {
    new Disasters(new World(1000188, null)).play();
  }

  @Test
  void aHistoryHasHigherViewsThanOneThatFencedReceiversAndArchivedNothing() {
    RestoreRun run = started(1);
    long atMillis = run.nowMillis();
    var _ = run.archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    List<Integer> epochs = new ArrayList<>();

    for (int restore = 0; restore < 3; restore++) {
      rewind(run, atMillis, OldCluster.DESTROYED);
      run.pollFor(1_000);
      epochs.add(
          run.cluster().machines().stream()
              .flatMap(it -> Cluster.statusOf(it).stream())
              .findFirst()
              .orElseThrow()
              .epoch());
    }

    assertThat(epochs).isSorted().doesNotHaveDuplicates();
  }

  private static Runnable beginLongOutage(RestoreRun run) {
    run.loadCalmly(4);
    Runnable mend = run.archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    run.loadCalmly(60);
    return mend;
  }

  private static RestorePlan rewind(RestoreRun run, long atMillis, OldCluster fate) {
    run.takeOver(
        new Options(atMillis, Cluster.FIRST_HISTORY, Trust.AS_FOUND),
        fate,
        Releases.Manner.CAREFUL);
    run.start();
    return run.lastPlan();
  }

  private static RestoreRun started(long seed) {
    return started(new World(seed, null));
  }

  private static RestoreRun started(World world) {
    RestoreRun run = RestoreRun.ofOrders(world, new FakeArchive(world, true, RestoreRun.RETENTION));
    run.start();
    run.loadCalmly(12);
    run.awaitArchive();
    return run;
  }
}
