package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.forwardsTo;
import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Harm;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.FakeNetwork.Route;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bugs that whole hosts once had, each replayed as a script in simulated time. */
class HostScriptsTest {
  private static final int SPARE_BYTES = 320_000;
  private static final int SNAPSHOT_BYTES_PER_SECOND = 20_000;
  private static final int RECORD_BYTES = 2_000;

  private static final HostSettings SETTINGS = settings(SPARE_BYTES, SNAPSHOT_BYTES_PER_SECOND);

  private static HostSettings settings(int spareBytes, int snapshotBytesPerSecond) {
    return new HostSettings(
        ReplicaSettings.DEFAULTS,
        ClusterShape.draw(new Prng(1)).host().logSizes(),
        300 * MILLI,
        SECOND,
        1 << 20,
        spareBytes,
        1 << 20,
        4_000,
        snapshotBytesPerSecond,
        Engine.FEATURE_LEVEL);
  }

  @Test
  void aHotGroupKeepsMoreThanAnEvenShareOfLogForAMemberThatIsAway() {
    ScriptedCluster semel = new ScriptedCluster(5, 32, SETTINGS);
    Machine away = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    away.kill();
    semel.run(2 * SECOND);
    for (int stored = 0; stored < SPARE_BYTES / 3; stored += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
      semel.run(50 * MILLI);
    }

    away.start();
    semel.await("it has caught up", () -> semel.isWhole(0));
    assertThat(semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED)).isZero();
  }

  @Test
  void aNewPrimaryHasKeptTheLogForAMemberThatIsAway() {
    ScriptedCluster semel = new ScriptedCluster(5, 32, SETTINGS);
    Machine away = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    away.kill();
    semel.run(2 * SECOND);
    for (int stored = 0; stored < SPARE_BYTES / 3; stored += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
      semel.run(50 * MILLI);
    }
    Machine first = semel.primary(0);
    first.kill();
    semel.run(3 * SECOND);

    away.start();
    first.start();
    semel.await("it has caught up", () -> semel.isWhole(0));
    assertThat(semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED)).isZero();
  }

  @Test
  void aLoneSnapshotGetsTheWholeRate() {
    ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS);
    for (int stored = 0; stored < 10 * SNAPSHOT_BYTES_PER_SECOND; stored += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
    }
    semel.run(2 * SECOND);
    Machine emptied = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    emptied.wipe();
    emptied.start();

    long startNanos = semel.world.now();
    semel.await("a snapshot", () -> semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED) > 0);
    assertThat(semel.world.now() - startNanos).isBetween(9 * SECOND, 15 * SECOND);
  }

  @Test
  void groupsThatCannotCommitWithoutASnapshotGetTheirsFirst() {
    int groups = 24;
    ScriptedCluster semel = new ScriptedCluster(6, groups, SETTINGS);
    List<Machine> late = List.of(semel.cluster.machine(1), semel.cluster.machine(2));
    late.forEach(Machine::kill);
    semel.run(2 * SECOND);
    for (int group = 0; group < groups; group++) {
      for (int stored = 0; stored < SNAPSHOT_BYTES_PER_SECOND; stored += RECORD_BYTES) {
        semel.store(group, RECORD_BYTES);
      }
    }
    semel.run(3 * SECOND);

    // The others restart, and so forget what they kept for those two. The third stays down.
    semel.cluster.machines().stream().filter(m -> !late.contains(m)).forEach(Machine::kill);
    semel.cluster.machines().stream().filter(m -> m.node() != 3).forEach(Machine::start);
    long stuck =
        semel.cluster.assignment().groups().stream()
            .filter(nodes -> nodes.containsAll(List.of(1, 2, 3)))
            .count();
    // No member can vouch, so those groups begin only after the restart wait.
    long startNanos = semel.world.now() + SETTINGS.replica().restartWaitNanos();
    semel.run(SETTINGS.replica().restartWaitNanos() - SECOND);
    IntStream.range(0, groups).forEach(semel::primary);

    // A snapshot takes a second. Grace periods and snapshots begun too soon take a few more.
    assertThat(stuck).isBetween(8L, 12L);
    assertThat(semel.world.now() - startNanos).isLessThan((stuck + 5) * SECOND);
  }

  /** Each node's readers also measure its free space, at most once in so short a time. */
  @Test
  void oneBackupOfEachGroupAppliesTheLogWhileItsPrimarysHeartbeatIsOverdue() {
    int groups = 40;
    HostSettings noCheckpoints =
        new HostSettings(
            SETTINGS.replica(),
            SETTINGS.logSizes(),
            SETTINGS.silenceNanos(),
            3_600 * SECOND,
            1 << 30,
            SPARE_BYTES,
            SETTINGS.reserveBytes(),
            SETTINGS.snapshotChunkBytes(),
            SNAPSHOT_BYTES_PER_SECOND,
            Engine.FEATURE_LEVEL);
    ScriptedCluster semel = new ScriptedCluster(5, groups, noCheckpoints);
    semel.run(6 * SECOND);
    Machine silent = semel.primary(0);
    long led = IntStream.range(0, groups).filter(it -> semel.primary(it).equals(silent)).count();
    LongSupplier reads =
        () -> semel.cluster.machines().stream().mapToLong(it -> it.process().reads()).sum();

    long before = reads.getAsLong();
    silent.process().pause(SECOND);
    semel.run(190 * MILLI);

    assertThat(led).isGreaterThan(4);
    assertThat(reads.getAsLong() - before).isBetween(led, led + 4);
  }

  @Test
  void theLogThatFollowsASlowSnapshotIsKeptForIt() {
    int groups = 32;
    ScriptedCluster semel = new ScriptedCluster(5, groups, SETTINGS);
    for (int stored = 0; stored < 10 * SNAPSHOT_BYTES_PER_SECOND; stored += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
    }
    Machine emptied = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    emptied.wipe();
    emptied.start();

    // Group 0 is not the hottest, and during its snapshot writes several even shares of log.
    for (int step = 0; step < 100; step++) {
      semel.overwrite(0, RECORD_BYTES);
      semel.overwrite(1, 10 * RECORD_BYTES);
      semel.run(200 * MILLI);
    }
    assertThat(status(semel.primary(0), 0).orElseThrow().epoch()).isEqualTo(1);
  }

  @Test
  void aLateCopyOfTheFirstRequestDoesNotMixTwoSnapshots() {
    // The taker rests for 8 s after its first chunk, a little less than a source waits.
    ScriptedCluster semel = new ScriptedCluster(5, 1, settings(RECORD_BYTES, RECORD_BYTES / 8));
    Machine source = semel.primary(0);
    Machine taker = semel.cluster.machine(source.node() % 5 + 1);
    taker.kill();
    semel.store(0, RECORD_BYTES);
    semel.run(3 * SECOND);

    Route requests = (_, to, channel) -> to == source.node() && channel == Network.SNAPSHOT_CHANNEL;
    Hazard echo = new Hazard(requests, Harm.DUPLICATE, 1, 7 * SECOND);
    List<Runnable> echoes =
        Stream.generate(() -> semel.cluster.network().add(echo)).limit(20).toList();
    taker.start();
    semel.run(2 * SECOND);
    echoes.forEach(Runnable::run);

    // The source forgets the transfer, and a copy opens it again at a later checkpoint.
    semel.store(0, 1);
    semel.run(2 * SECOND);
    source.kill();
    source.start();

    semel.await("a snapshot", () -> semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED) > 0);
    semel.await("it has caught up", () -> semel.isWhole(0));
  }

  @Test
  void afterAPowerCutEveryGroupServesSoonAfterTheLastBoot() {
    int groups = 16;
    ScriptedCluster semel = new ScriptedCluster(5, groups, SETTINGS);
    for (long gapMillis = 0; gapMillis <= 3_000; gapMillis += 100) {
      IntStream.range(0, groups).forEach(group -> semel.store(group, RECORD_BYTES));
      List<Machine> machines = semel.cluster.machines();
      machines.forEach(Machine::cutPower);
      for (int i = 0; i < machines.size(); i++) {
        semel.world.after(i * gapMillis * MILLI, machines.get(i)::start);
      }
      long lastBootNanos = semel.world.now() + 4 * gapMillis * MILLI;

      IntStream.range(0, groups).forEach(semel::primary);
      // One grace period to boot, and one for a later node's report.
      assertThat(semel.world.now() - lastBootNanos)
          .isLessThan(2 * SETTINGS.replica().graceNanos() + SECOND / 2);
      semel.run(5 * SECOND);
    }
  }

  @Test
  void afterAPowerCutThreeNodesServeSoonAfterTheRestartWaitAndNotBefore() {
    int groups = 16;
    ScriptedCluster semel = new ScriptedCluster(5, groups, SETTINGS);
    IntStream.range(0, groups).forEach(group -> semel.store(group, RECORD_BYTES));
    List<Machine> machines = semel.cluster.machines();
    machines.forEach(Machine::cutPower);
    machines.subList(0, 3).forEach(Machine::start);
    long waitEndNanos = semel.world.now() + SETTINGS.replica().restartWaitNanos();

    semel.run(SETTINGS.replica().restartWaitNanos() - SECOND);
    assertThat(machines)
        .flatMap(Cluster::statusOf)
        .isNotEmpty()
        .noneMatch(group -> group.state() == GroupStatus.State.PRIMARY);

    IntStream.range(0, groups).forEach(semel::primary);
    assertThat(semel.world.now() - waitEndNanos)
        .isLessThan(2 * SETTINGS.replica().graceNanos() + SECOND / 2);
  }

  @Test
  void aPrimaryThatCannotHearStopsNamingItself() {
    ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS);
    Machine deaf = semel.primary(0);
    assertThat(forwardsTo(deaf, 0)).isEqualTo(deaf.node());

    semel.cluster.network().add(Hazard.cut((_, to, _) -> to == deaf.node()));
    semel.run(SECOND);
    assertThat(forwardsTo(deaf, 0)).isEqualTo(GroupReply.NotPrimary.UNKNOWN);
  }

  @Test
  void aLeaverWithAnEmptyDiskYieldsItsSnapshotToItsSuccessor() {
    ScriptedCluster semel = new ScriptedCluster(6, 1, SETTINGS);
    for (int stored = 0; stored < 3 * SNAPSHOT_BYTES_PER_SECOND; stored += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
    }
    semel.run(3 * SECOND); // Only what a checkpoint has stored travels at a snapshot's pace.
    Machine leaver = semel.cluster.machine(semel.cluster.assignment().groups().get(0).getLast());
    leaver.wipe();
    leaver.start();
    semel.run(SECOND);
    assertThat(semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED)).isZero();
    semel.assign(
        List.of(
            semel.cluster.machines().stream()
                .filter(m -> !m.equals(leaver))
                .map(Machine::node)
                .toList()),
        Set.of());

    semel.await("a step is made", () -> status(semel.primary(0), 0).orElseThrow().epoch() > 0);
    assertThat(status(semel.primary(0), 0).orElseThrow().members())
        .noneMatch(it -> it.node() == leaver.node());
  }

  @Test
  void aLeaverDropsItsCopyThoughEveryMemberThatItKnewHasANewDisk() {
    ScriptedCluster semel = new ScriptedCluster(6, 1, SETTINGS);
    List<Integer> before = semel.cluster.assignment().groups().getFirst();
    Machine leaver = semel.cluster.machine(before.getLast());
    List<Machine> others =
        semel.cluster.machines().stream().filter(m -> !m.equals(leaver)).toList();
    leaver.kill();
    semel.assign(List.of(others.stream().map(Machine::node).toList()), Set.of());
    for (Machine member : others) {
      semel.run(SECOND);
      semel.await("the last reconfiguration is done", () -> semel.isWhole(0));
      member.wipe();
      member.start();
    }
    semel.run(SECOND);
    semel.await("the last reconfiguration is done", () -> semel.isWhole(0));

    leaver.start();
    semel.await("it finds its copy", () -> status(leaver, 0).isPresent());
    semel.await("it drops its copy", () -> status(leaver, 0).isEmpty());
  }

  @Test
  void aLeaverKeepsItsDiskThroughAKillAndThenAPowerCutWhileItBoots() {
    // At some of these times, the record of its leaving is written and not yet synced.
    for (long killMillis = 0; killMillis < 2_000; killMillis += 50) {
      ScriptedCluster semel = new ScriptedCluster(6, 1, SETTINGS);
      Machine leaver = semel.cluster.machine(semel.cluster.assignment().groups().get(0).getLast());
      Member identity = leaver.member();
      List<Integer> others =
          semel.cluster.machines().stream()
              .filter(m -> !m.equals(leaver))
              .map(Machine::node)
              .toList();
      leaver.kill();
      semel.assign(List.of(others), Set.of());
      semel.run(SECOND);
      semel.await("the reconfiguration is done", () -> semel.isWhole(0));

      leaver.drive().slowBy(200 * MILLI);
      leaver.start();
      semel.await("it has booted", () -> requireNonNull(leaver.process()).hasBooted());
      semel.run(killMillis * MILLI);
      leaver.kill();
      leaver.start();
      semel.run(20 * MILLI);
      leaver.cutPower();
      leaver.drive().slowBy(0);
      leaver.start();

      semel.await("its store is empty", () -> leaver.data().store().holdsNoGroup());
      semel.run(SECOND);
      assertThat(leaver.member()).isEqualTo(identity);
    }
  }
}
