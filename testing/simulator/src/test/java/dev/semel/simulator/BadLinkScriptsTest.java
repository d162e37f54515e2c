package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.FakeNetwork.Route;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.vsr.port.ReplicaSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A connected majority makes progress, although a link is narrow or a group is large. */
class BadLinkScriptsTest {
  private static final int RECORD_BYTES = 2_000;

  private static HostSettings settings(int spareBytes, int chunkBytes, int snapshotBytesPerSecond) {
    return new HostSettings(
        ReplicaSettings.DEFAULTS,
        ClusterShape.draw(new Prng(1)).host().logSizes(),
        300 * MILLI,
        SECOND,
        1 << 20,
        spareBytes,
        1 << 20,
        chunkBytes,
        snapshotBytesPerSecond,
        Engine.FEATURE_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aNodeWhoseLargeFramesAreLostGivesUpItsGroupsAndGetsNoneBack(int nodes) {
    int groups = 10;
    ScriptedCluster semel = new ScriptedCluster(nodes, groups, settings(1 << 20, 8_000, 1 << 20));
    Machine faulty = semel.primary(0);
    semel.cluster.network().limitFramesFrom(faulty.node(), 1_400);
    byte[] length = "3000".getBytes(StandardCharsets.UTF_8);
    semel.ask(faulty, 0, new GroupRequest.Command("ballast", "key", "store", "lost", length, 0));
    semel.run(5 * SECOND);

    for (int second = 0; second < 45; second++) {
      for (int group = 0; group < groups; group++) {
        assertThat(semel.primary(group)).isNotEqualTo(faulty);
        semel.store(group, RECORD_BYTES);
      }
      semel.run(SECOND);
    }
  }

  @Test
  void aNodeWhoseEntriesReachOnlyOnePeerIsSeldomGivenAGroupAgain() {
    ScriptedCluster semel = new ScriptedCluster(5, 5, HostSettings.DEFAULTS);
    Machine faulty = semel.primary(0);
    Route entries =
        (from, _, channel) -> from == faulty.node() && channel != Network.HEARTBEAT_CHANNEL;
    Runnable mend = semel.cluster.network().add(Hazard.cut(entries));
    semel.run(6 * SECOND);
    Machine other = semel.primary(0);
    mend.run();
    semel
        .cluster
        .network()
        .add(
            Hazard.cut(
                (from, to, channel) -> to != other.node() && entries.includes(from, to, channel)));
    semel.run(35 * SECOND);

    long views = other.process().host().status().viewChanges();
    semel.run(40 * SECOND);
    assertThat(other.process().host().status().viewChanges()).isLessThanOrEqualTo(views + 2);
  }

  /** On a real network the stuck connection times out every 2 s, and the node dials again. */
  @Test
  void suchANodeFindsOutThoughItKeepsDiallingAnew() {
    ScriptedCluster semel = new ScriptedCluster(3, 1, HostSettings.DEFAULTS);
    Machine faulty = semel.primary(0);
    semel.cluster.network().limitFramesFrom(faulty.node(), 1_400);
    byte[] length = "3000".getBytes(StandardCharsets.UTF_8);
    faulty.withHandler(
        handler ->
            handler.submit(
                0,
                new GroupRequest.Command("ballast", "key", "store", "lost", length, 0),
                _ -> {}));
    for (int redial = 0; redial < 5; redial++) {
      semel.run(2 * SECOND);
      for (Machine peer : semel.cluster.machines()) {
        peer.process().withHost(host -> host.onConnectionLost(faulty.node(), 0));
      }
    }
    assertThat(semel.primary(0)).isNotEqualTo(faulty);
    assertThat(faulty.process().host().status().nodeHealth().canLead()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryDoesNotBlameItsNetworkWhileItsBackupsCannotRecover(boolean asCopies) {
    ScriptedCluster semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS);
    Machine primary = semel.primary(0);
    List<Machine> backups =
        semel.cluster.machines().stream().filter(it -> !it.equals(primary)).toList();
    backups.forEach(Machine::kill);
    byte[] length = "10".getBytes(StandardCharsets.UTF_8);
    semel.ask(primary, 0, new GroupRequest.Command("ballast", "key", "store", "open", length, 0));
    if (asCopies) {
      backups.subList(0, 2).forEach(it -> it.putBack(it.data().copy(), /* old= */ false));
      backups.get(1).start();
    }
    backups.getFirst().start();
    semel.run(15 * SECOND);

    backups.forEach(Machine::start);
    semel.await("the group is whole", () -> semel.isWhole(0));
    semel.run(SECOND);
    assertThat(primary.process().host().status().nodeHealth().canLead()).isTrue();
  }

  /** A full chunk would take 13 s. A large record cannot be split, and takes 5 s. */
  @ParameterizedTest
  @CsvSource({"10000, 160", "400000, 20"})
  void aSnapshotOverASlowLinkTakesLittleLongerThanItsBytesNeed(int recordBytes, int records) {
    int bytesPerSecond = 80_000;
    ScriptedCluster semel = new ScriptedCluster(3, 1, settings(1 << 16, 1 << 20, 1 << 30));
    IntStream.range(0, records).forEach(_ -> semel.store(0, recordBytes));
    semel.run(3 * SECOND);
    Machine emptied = semel.cluster.machine(semel.primary(0).node() % 3 + 1);
    emptied.wipe();
    semel.cluster.network().limitRateInto(emptied.node(), bytesPerSecond);
    emptied.start();

    IntStream.range(0, 2 * records * recordBytes / bytesPerSecond).forEach(_ -> semel.run(SECOND));
    assertThat(semel.isWhole(0, 3)).isTrue();
  }

  @Test
  void allGroupsTogetherQueueAboutOneWindowForANodeThatReadsSlowly() {
    int groups = 16;
    int windowBytes = 100_000;
    ReplicaSettings replica = new ReplicaSettings(SECOND, windowBytes, SECOND);
    ScriptedCluster semel =
        new ScriptedCluster(3, groups, settings(1 << 26, 1 << 20, 1 << 30).with(replica));
    Machine away = semel.cluster.machine(1);
    away.kill();
    IntStream.range(0, 15 * groups).forEach(record -> semel.store(record % groups, 10_000));
    semel.cluster.network().limitRateInto(away.node(), 500_000);
    away.start();

    long mostBytes = 0;
    for (int step = 0; step < 400; step++) {
      semel.run(20 * MILLI);
      mostBytes = Math.max(mostBytes, semel.cluster.network().queuedBytes(2, away.node()));
    }
    assertThat(mostBytes).isBetween((long) windowBytes, 3L * windowBytes);
    assertThat(IntStream.range(0, groups)).allMatch(group -> semel.isWhole(group, 3));
  }

  @Test
  void aBackupThatLacksAFewLargeEntriesDoesNotCallItselfHealthy() {
    ScriptedCluster semel = new ScriptedCluster(3, 1, settings(1 << 26, 1 << 20, 1 << 30));
    Machine away = semel.cluster.machine(semel.primary(0).node() % 3 + 1);
    away.kill();
    IntStream.range(0, 100).forEach(_ -> semel.store(0, 100_000));
    semel.cluster.network().limitRateInto(away.node(), 1_000_000);
    away.start();
    semel.await("it follows", () -> status(away, 0).filter(it -> it.primary() >= 0).isPresent());
    semel.run(SECOND);

    var lagging = status(away, 0).orElseThrow();
    assertThat(lagging.state()).hasToString("BACKUP");
    assertThat(lagging.healthyMembers()).noneMatch(it -> it.node() == away.node());
    semel.run(20 * SECOND);
    assertThat(status(away, 0).orElseThrow().healthyMembers()).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: reconnected-node-is-ready-too-soon",
      withExceptions = AssertionError.class)
  void norDoesOneThatHasJustBeenReconnected() {
    ScriptedCluster semel = new ScriptedCluster(3, 1, settings(1 << 26, 1 << 20, 1 << 30));
    Machine away = semel.cluster.machine(semel.primary(0).node() % 3 + 1);
    semel.cluster.network().limitRateInto(away.node(), 100_000);
    Runnable mend =
        semel.cluster.network().sever((from, to, _) -> from == away.node() || to == away.node());
    IntStream.range(0, 100).forEach(_ -> semel.store(0, 100_000));
    mend.run();

    for (int step = 0; step < 100; step++) {
      semel.run(50 * MILLI);
      var lagging = status(away, 0).orElseThrow();
      if (lagging.state().name().equals("BACKUP")) {
        assertThat(lagging.healthyMembers()).noneMatch(it -> it.node() == away.node());
      }
    }
  }

  /** Chunks, data and link are all a 128th of their size on a link of 1 Gbit/s. */
  @ParameterizedTest
  @CsvSource({"2, 1", "70, 1", "70, 8"})
  void anEmptyDiskIsFilledAtMostOfItsLinksSpeed(int roundTripMillis, int groups) {
    int bytesPerSecond = 125_000_000 / 128;
    int records = 2_400;
    ScriptedCluster semel = new ScriptedCluster(3, groups, settings(1 << 16, 1 << 13, 1 << 30));
    IntStream.range(0, records).forEach(record -> semel.store(record % groups, RECORD_BYTES));
    Machine emptied = semel.cluster.machine(semel.primary(0).node() % 3 + 1);
    emptied.wipe();
    semel.run(3 * SECOND);
    semel.cluster.network().limitRateInto(emptied.node(), bytesPerSecond);
    semel.cluster.network().moveAway(emptied.node(), roundTripMillis * MILLI / 2);
    emptied.start();

    semel.await("it fetches", () -> !Cluster.statusOf(emptied).isEmpty());
    long startNanos = semel.world.now();
    semel.await(
        "it has all", () -> semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED) >= groups);
    long leastNanos = SECOND * records * RECORD_BYTES / bytesPerSecond;
    assertThat(100 * leastNanos / (semel.world.now() - startNanos)).isBetween(70L, 100L);
  }

  @Test
  @ExpectedToFail("Known issue: down-during-a-snapshot")
  void aMajorityServesWhileOneOfItsMembersTakesASnapshot() {
    ScriptedCluster semel = new ScriptedCluster(3, 1, settings(0, 8_000, 20_000));
    Machine late = semel.cluster.machine(semel.primary(0).node() % 3 + 1);
    late.kill();
    IntStream.range(0, 200).forEach(_ -> semel.store(0, RECORD_BYTES));
    semel.run(3 * SECOND);
    Machine primary = semel.primary(0);
    semel.cluster.machines().stream().filter(it -> !it.equals(primary)).forEach(Machine::kill);
    late.start();
    semel.run(SECOND);

    long startNanos = semel.world.now();
    semel.count(0);
    assertThat(semel.world.now() - startNanos).isLessThan(5 * SECOND);
  }

  /** One copy takes 20 s, in which clients overwrite twice as much as is kept of the log. */
  @Test
  void aGroupIsCopiedThoughItWritesMoreMeanwhileThanItsPrimaryCanKeep() {
    assertThat(snapshotsUnderWrites(500 * MILLI, 20_000, 1 << 30, 45)).isOne();
  }

  @Test
  void andThoughItRewritesItsRowsAtTwiceTheSnapshotsPace() {
    assertThat(snapshotsUnderWrites(50 * MILLI, 20_000, 1 << 30, 90)).isLessThanOrEqualTo(5);
  }

  @Test
  @ExpectedToFail("Known issue: group-outruns-its-snapshot")
  void andThoughItRewritesItsRowsFasterThanTheyTravel() {
    assertThat(snapshotsUnderWrites(50 * MILLI, 20_000, 1 << 30, 45)).isOne();
  }

  @Test
  @ExpectedToFail("Known issue: group-outruns-its-snapshot")
  void andThoughItsWritesTakeAThirdOfTheLink() {
    assertThat(snapshotsUnderWrites(50 * MILLI, 1 << 30, 120_000, 45)).isPositive();
  }

  /** Advice to fetch a snapshot queues with the entries, and the snapshot overtakes it. */
  @ParameterizedTest
  @ValueSource(ints = {800, 1_200})
  void aMemberWhoseEntriesComeLateTakesOneSnapshot(int lateMillis) {
    // A source drops the transfer of a member that is within half a window.
    ReplicaSettings narrow = new ReplicaSettings(SECOND, 24_000, 60 * SECOND);
    ScriptedCluster semel =
        new ScriptedCluster(5, 1, settings(400_000, 8_000, 10_000).with(narrow));
    Machine away = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    away.kill();
    IntStream.range(0, 400).forEach(key -> semel.overwrite(0, "key " + key % 20, RECORD_BYTES));
    semel.run(3 * SECOND);
    Route entries = (_, to, channel) -> to == away.node() && channel >= Network.GROUPS_CHANNEL;
    semel.cluster.network().lengthen(entries, lateMillis * MILLI);
    away.start();

    for (int step = 0; step < 1_500; step++) {
      semel.overwrite(0, "key", RECORD_BYTES / 10);
      semel.run(20 * MILLI);
    }
    semel.await("it has caught up", () -> semel.isWhole(0));
    assertThat(semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED)).isOne();
  }

  /** How many snapshots an emptied member takes. It must have its seat after these seconds. */
  private static long snapshotsUnderWrites(
      long gapNanos, int paceBytesPerSecond, int linkBytesPerSecond, int seconds) {
    int records = 200;
    ScriptedCluster semel = new ScriptedCluster(5, 1, settings(40_000, 8_000, paceBytesPerSecond));
    IntStream.range(0, records).forEach(key -> semel.overwrite(0, "key " + key, RECORD_BYTES));
    semel.run(3 * SECOND);
    Machine emptied = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    emptied.wipe();
    semel.cluster.network().limitRateInto(emptied.node(), linkBytesPerSecond);
    emptied.start();

    for (int step = 0; step < seconds * SECOND / gapNanos; step++) {
      semel.overwrite(0, "key " + step * 37 % records, RECORD_BYTES);
      semel.run(gapNanos);
    }
    assertThat(status(semel.primary(0), 0).orElseThrow().epoch()).isEqualTo(1);
    return semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED);
  }
}
