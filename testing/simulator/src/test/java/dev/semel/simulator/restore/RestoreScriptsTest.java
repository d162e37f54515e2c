package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.server.restore.Planner;
import dev.semel.server.restore.RestorePlan;
import dev.semel.server.restore.RestoreRequest;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.restore.RestoreRun.OldCluster;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void borrowedPartsAreReplacedUnaskedAndNoGroupCountsAsAttachedBefore() throws IOException {
    for (long seed = 1; !borrowsAndReplaces(new World(seed, null)); seed++) {
      assertThat(seed).as("only some seeds seal files that can be borrowed").isLessThan(20);
    }
  }

  private static boolean borrowsAndReplaces(World world) throws IOException {
    RestoreRun run = started(world);
    run.loadCalmly(40);
    run.pollFor(5_000);
    run.takeOver(RestoreOptions.NONE, OldCluster.DESTROYED, Releases.Manner.CAREFUL);
    run.start();
    ArchivedHistory history = run.archive.direct().history(run.histories().getLast());
    int groups = run.cluster().shape().groups();
    boolean hasBorrowed = false;

    for (long until = world.now() + 20 * World.SECOND; world.now() < until; world.step()) {
      int own = 0;
      for (int group = 0; group < groups; group++) {
        ArchivedCheckpoint latest = history.checkpoints(group).series().latest();
        hasBorrowed |= latest != null && latest.borrows();
        own += latest != null && !latest.borrows() ? 1 : 0;
      }
      int attached = attachedGroups(run);
      assertThat(attached).isLessThanOrEqualTo(own);
      if (attached == groups) {
        break;
      }
    }

    assertThat(attachedGroups(run)).isEqualTo(groups);
    return hasBorrowed;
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
  void onlyNewGapsExcuseATakeOverThatGivesUpOnItsTrials() {
    RestoreRun run = started(1);
    GapWatch gaps = run.watchGaps();
    gaps.look();
    beginLongOutage(run).run();
    run.pollFor(5_000);
    gaps.look();
    assertThat(gaps.sawNewGapEachTime()).isTrue();

    run.loadCalmly(4);
    run.pollFor(5_000);
    gaps.look();
    assertThat(gaps.sawNewGapEachTime()).isFalse();
  }

  @Test
  void anArchiveThatANewPrimaryCannotJoinMayCountAsIncomplete() throws IOException {
    RestoreRun run = started(1);
    ArchivedHistory history = run.archive.direct().history(Cluster.FIRST_HISTORY);
    assertThat(run.losses.endsBeforeAFailOver(history)).isFalse();
    run.archive.delayBy(60 * World.SECOND);
    run.loadCalmly(4);
    run.cluster().machines().forEach(Machine::kill);
    run.archive.delayBy(0);
    Runnable mend = run.archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    run.start();
    run.loadCalmly(100);
    Runnable letArrive = run.archive.stallCheckpoints();
    mend.run();
    run.pollFor(5_000);

    run.takeOver(RestoreOptions.NONE, OldCluster.DESTROYED, Releases.Manner.CAREFUL);
    letArrive.run();
    run.start();
    run.settle();

    assertThat(run.lastPlan().whyIncomplete()).isNotNull();
  }

  @Test
  void anActionThatAnOperatorResolvedInAnotherHistoryIsListedOnce() {
    new Disasters(new World(670777876225L, null)).play();
  }

  @Test
  void aYoungSoundHistoryIsComplete() {
    new Disasters(new World(1000188, null)).play();
  }

  /** Each has broken a rule once. The tests beside them play their situations on purpose. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        5200000080L,
        5200000101L,
        5200000108L,
        5200000220L,
        5200000813L,
        5200001388L,
        5200001713L,
        5200001790L,
        5200002122L,
        5200005506L,
        5200005764L
      })
  void aTakeOverIsRefusedBeforeItsSealOrEndsWithEveryOrderSettled(long seed) {
    new Disasters(new World(seed, null)).play();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aClusterThatIsLostAtTheEndOfItsFirstUploadRepeatsNoCall(long seed) throws IOException {
    World world = new World(seed, null);
    RestoreRun run = RestoreRun.ofOrders(world, new FakeArchive(world, true, RestoreRun.RETENTION));
    run.cluster().archiveTo(new FakeArchive(world, false, RestoreRun.RETENTION));
    run.losses.openGate();
    run.start();
    run.loadCalmly(8);
    ArchivedHistory history = run.cluster().archiveTo(run.archive);
    Runnable letArrive = run.archive.stallCheckpoints();
    run.cluster().machines().forEach(Machine::kill);
    run.start();
    run.loadCalmly(8);
    letArrive.run();
    for (int group = 0; group < run.cluster().shape().groups(); group++) {
      while (!history.hasHadCheckpoint(group)) {
        world.step();
      }
    }
    Runnable mend = run.archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    run.cluster().machines().forEach(Machine::kill);
    run.start();
    run.loadCalmly(16);

    List<ObservedCall> unarchived =
        run.takeOver(RestoreOptions.NONE, OldCluster.DESTROYED, Releases.Manner.CAREFUL);

    mend.run();
    run.start();
    run.settle();

    assertThat(unarchived).isNotEmpty();
    assertThat(run.lastPlan().whyIncomplete()).contains("effects did not wait");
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

  private static int attachedGroups(RestoreRun run) {
    return run.cluster().machines().stream()
        .map(Machine::process)
        .filter(it -> it != null && it.host() != null)
        .mapToInt(it -> it.host().archiveStatus().groups().getOrDefault(State.ATTACHED, 0))
        .sum();
  }

  private static RestorePlan rewind(RestoreRun run, long atMillis, OldCluster fate) {
    run.takeOver(
        new RestoreOptions(atMillis, Cluster.FIRST_HISTORY, Trust.AS_FOUND),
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
