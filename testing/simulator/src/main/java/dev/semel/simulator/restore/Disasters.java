package dev.semel.simulator.restore;

import dev.semel.host.status.GroupStatus;
import dev.semel.server.restore.RestoreRequest.Trust;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.restore.Releases.Manner;
import dev.semel.simulator.restore.RestoreRun.OldCluster;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Draws what befalls one cluster and what its operator does, with no time to settle in between.
 * Meanwhile clients place, retry and cancel orders, and the operator releases, resumes timers,
 * repeats and resolves.
 */
public final class Disasters {
  /** One thing that happens. */
  enum Step {
    RESTORE,
    DRILL,
    DETACH_OR_ATTACH,
    POINT_NODES_AT_A_COPY,
    RENAME_THE_ARCHIVE_FOR_A_WHILE,
    PUT_DISKS_BACK,
    PUT_ARCHIVE_BACK,
    LOSE_CLUSTER_AND_ARCHIVES_END,
    LOSE_DETACHED_CLUSTER_AND_ITS_FILE
  }

  private static final Duration SHORT_RETENTION = Duration.ofSeconds(8);

  /** Nodes have compared the archive with what they know by then. */
  private static final long AUDIT_MILLIS = 4_000;

  private final World world;
  private final Prng prng;
  private final boolean prunes;
  private final FakeArchive archive;
  private final RestoreRun run;
  private final Detachments detachments;
  private boolean isDetached;

  public Disasters(World world) {
    this.world = world;
    prng = world.prng();
    prunes = prng.chance(0.15);
    archive =
        new FakeArchive(world, prng.chance(0.85), prunes ? SHORT_RETENTION : RestoreRun.RETENTION)
            .withListingsThatMayLag();
    run = RestoreRun.ofOrders(world, archive);
    detachments = new Detachments(world, run);
  }

  /** Each run has only some kinds of step, so that many leave a restore no reason for doubt. */
  public void play() {
    List<Step> kinds =
        Stream.of(Step.values())
            .filter(it -> it == Step.RESTORE || (isPossible(it) && prng.chance(0.3)))
            .toList();
    run.start();
    run.load(prng.between(8, 16));
    run.awaitArchive();
    for (int left = prng.between(3, 8); left > 0; left--) {
      take(prng.chance(0.4) ? Step.RESTORE : prng.pick(kinds));
      run.load(prng.oneOf(0, 2, 6, 12, 20));
    }
    run.start();
    run.obeyAnyArchivedAlarm();
    run.settle();
  }

  /** A loss that is found out only after a retention is beyond any restore. */
  private boolean isPossible(Step step) {
    return switch (step) {
      case RESTORE, DRILL -> true;
      case DETACH_OR_ATTACH,
          POINT_NODES_AT_A_COPY,
          RENAME_THE_ARCHIVE_FOR_A_WHILE,
          PUT_DISKS_BACK,
          PUT_ARCHIVE_BACK ->
          archive.effectsWait();
      case LOSE_CLUSTER_AND_ARCHIVES_END, LOSE_DETACHED_CLUSTER_AND_ITS_FILE ->
          archive.effectsWait() && !prunes;
    };
  }

  private void take(Step step) {
    world.trace(() -> "OPERATOR " + step);
    if (step != Step.RESTORE) {
      run.start();
    }
    switch (step) {
      case RESTORE -> restore(prng.oneOf(OldCluster.values()), false);
      case DRILL -> run.drill();
      case DETACH_OR_ATTACH -> detachOrAttach();
      case POINT_NODES_AT_A_COPY -> pointNodesAtACopy();
      case RENAME_THE_ARCHIVE_FOR_A_WHILE -> renameTheArchiveForAWhile();
      case PUT_DISKS_BACK -> putDisksBack();
      case PUT_ARCHIVE_BACK -> putArchiveBack();
      case LOSE_CLUSTER_AND_ARCHIVES_END -> loseClusterAndArchivesEnd();
      case LOSE_DETACHED_CLUSTER_AND_ITS_FILE -> loseDetachedClusterAndItsFile();
    }
  }

  /** Now and then the operator starts only some of the new nodes, or none. */
  private void restore(OldCluster fate, boolean isIncomplete) {
    RestoreOptions options = anyOptions();
    run.takeOver(
        prng.chance(0.05) || isIncomplete ? options.asIncomplete() : options, fate, anyManner());
    isDetached = false;
    (prng.chance(0.85) ? machines() : someOf(machines(), 0)).forEach(Machine::start);
  }

  private void detachOrAttach() {
    if (!isDetached) {
      Runnable mend = mayCutOffTheArchive();
      detachments.detach();
      run.load(prng.between(0, 8));
      mend.run();
      isDetached = true;
    }
    if (prng.chance(0.6)) {
      detachments.attach();
      isDetached = false;
      if (prng.chance(0.7)) {
        awaitAttachment();
      }
    }
  }

  /** Until the archive has caught up, the world counts every call as one that it may lack. */
  private void awaitAttachment() {
    if (isDetached) {
      detachments.attach();
      isDetached = false;
    }
    run.awaitArchive();
    run.losses.closeGate();
    run.pollFor(2 * GroupStatus.PERIOD_NANOS / World.MILLI);
  }

  /**
   * The original stays the archive. A clone, which has its origin, is given only to one stopped
   * node.
   */
  private void pointNodesAtACopy() {
    awaitAttachment();
    List<Machine> moved = prng.nextBoolean() ? machines() : someOf(machines(), 1);
    boolean areRunning = prng.nextBoolean();
    if (!areRunning) {
      moved.forEach(Machine::kill);
    }
    Runnable undo =
        archive.copyFor(
            moved.stream().map(Machine::node).toList(), !areRunning && moved.size() == 1);
    world.reached(Rare.NODES_RAN_ON_A_COPIED_ARCHIVE);
    restartOneByOne(moved);
    run.load(prng.between(4, 16));
    moved.forEach(Machine::kill);
    undo.run();
    if (prng.chance(0.7)) {
      restore(OldCluster.DESTROYED, false);
    } else {
      run.start();
    }
  }

  /** The nodes take it for a copy, and may trim their logs before they see it again. */
  private void renameTheArchiveForAWhile() {
    awaitAttachment();
    restartAllWithOrigin("another name ");
    run.load(prng.between(4, 12));
    Runnable mend = mayCutOffTheArchive();
    run.load(prng.between(0, 12));
    restartAllWithOrigin("");
    run.load(prng.between(0, 4));
    mend.run();
    run.awaitArchive();
  }

  private void restartAllWithOrigin(String origin) {
    machines().forEach(Machine::kill);
    machines().forEach(it -> archive.reroute(it.node(), origin));
    run.start();
  }

  private Runnable mayCutOffTheArchive() {
    return prng.nextBoolean() ? archive.suffer(FakeArchive.Trouble.DOWN, _ -> true) : () -> {};
  }

  private void restartOneByOne(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.kill();
      machine.start();
      run.loadCalmly(1);
    }
  }

  /**
   * The archive is the only witness of the fork, and the operator goes on from it. It may have only
   * a checkpoint of the lost entries, and may be away until the new log has been trimmed.
   */
  private void putDisksBack() {
    awaitAttachment();
    boolean stallsStreams = prng.chance(0.4);
    Runnable resume = stallsStreams ? archive.stallStreams() : () -> {};
    run.load(stallsStreams ? prng.between(1, 4) : 0);
    List<FakeDataFolder> disks = machines().stream().map(it -> it.data().copy()).toList();
    run.load(prng.between(2, stallsStreams ? 70 : 8));
    world.trace(() -> "FAULT every disk is put back");
    world.reached(Rare.ARCHIVED_CLUSTER_FORKED);
    run.cluster().allowDivergence();
    machines().forEach(it -> it.tamper(disks.get(it.node() - 1)));
    run.onDisksPutBack();
    resume.run();
    run.start();
    if (prng.chance(0.4)) {
      Runnable mend = archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
      run.load(prng.between(8, 70));
      restartOneByOne(someOf(machines(), 0));
      mend.run();
    }
    run.load(prng.between(4, 16));
    if (prng.chance(0.7)) {
      run.awaitVerdicts();
    }
    // A group that lost nothing archived goes on uploading. Its receivers may have seen the lost
    // views, and the alarm that this raises stays until a restore is given --incomplete.
    restore(prng.oneOf(OldCluster.values()), stallsStreams && !run.hasEveryGroupForked());
  }

  /** The running cluster is the only witness, so no other fault strikes until it has had time. */
  private void putArchiveBack() {
    awaitAttachment();
    run.awaitCalm();
    run.pollFor(AUDIT_MILLIS);
    Runnable putBack = archive.snapshot();
    run.loadCalmly(prng.between(1, 8));
    world.trace(() -> "FAULT the archive's storage is put back");
    putBack.run();
    run.loadCalmly(1);
    run.pollFor(AUDIT_MILLIS);
    run.awaitArchive();
  }

  private void loseClusterAndArchivesEnd() {
    Runnable putBack = archive.snapshot();
    run.losses.openGate();
    loseUnawares(putBack);
  }

  private void loseDetachedClusterAndItsFile() {
    awaitAttachment();
    String earlierLine = run.detachedLine;
    Runnable mend = archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    detachments.detach();
    run.detachedLine = earlierLine;
    loseUnawares(mend);
  }

  /**
   * The cluster makes calls that the storage will lack, and is lost but for at most one node, which
   * cannot reach the archive. The operator may restore once before finding out.
   */
  private void loseUnawares(Runnable onLost) {
    run.load(prng.between(2, 10));
    int survivor = prng.chance(0.4) ? prng.pick(machines()).node() : 0;
    if (survivor != 0) {
      run.awaitCalm();
      run.pollFor(AUDIT_MILLIS);
      world.reached(Rare.ONE_NODE_SURVIVED_A_LOSS);
    }
    world.trace(() -> "FAULT the archive lacks calls, and all is lost but node " + survivor);
    machines().stream().filter(it -> it.node() != survivor).forEach(Machine::destroy);
    Runnable mend = archive.suffer(FakeArchive.Trouble.DOWN, _ -> true);
    onLost.run();
    if (prng.chance(0.8)) {
      List<List<Integer>> members = run.cluster().assignment().groups();
      List<ObservedCall> lost =
          run.takeOver(
              anyOptions(),
              OldCluster.REACHED,
              prng.oneOf(Manner.CAREFUL, Manner.CAREFUL, Manner.ONLY_FENCED));
      run.losses.hide(
          lost.stream().filter(it -> !members.get(it.id().group()).contains(survivor)).toList());
      mend.run();
      run.start();
      run.load(prng.between(2, 40));
    }
    run.takeOver(RestoreOptions.NONE.asIncomplete(), OldCluster.DESTROYED, anyManner());
    mend.run();
    isDetached = false;
    run.start();
  }

  private RestoreOptions anyOptions() {
    return new RestoreOptions(
        prng.chance(0.55) ? run.times.anyEventMillis() : null,
        prng.chance(0.15) ? prng.pick(run.histories()) : null,
        Trust.AS_FOUND);
  }

  private Manner anyManner() {
    return prng.chance(0.25) ? Manner.HASTY : Manner.CAREFUL;
  }

  private List<Machine> machines() {
    return run.cluster().machines();
  }

  private List<Machine> someOf(List<Machine> all, int least) {
    return prng.shuffled(all).subList(0, prng.between(least, all.size()));
  }
}
