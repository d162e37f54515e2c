package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Series;
import dev.semel.backup.layout.StreamSegment;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.verify.Verification;
import dev.semel.format.EntryTime;
import dev.semel.host.port.HostSettings;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeArchive.Trouble;
import dev.semel.vsr.log.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive keeps its past and its end through wrong clocks, crashes and lost objects. */
class ArchiveUpkeepScriptsTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final ScriptedCluster semel = new ScriptedCluster(3, 1, HostSettings.DEFAULTS);
  private FakeArchive archive;
  private ArchivedHistory history;

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aPrimarysWrongClockDatesNoEntry(int hours) throws IOException {
    archiveFor(DAY);
    semel.primary(0).setWallError(Duration.ofHours(hours).toMillis());
    serve(20);

    assertThat(EntryTime.of(entries().getLast()).hybridMillis())
        .isBetween(trueMillis() - 2_000, trueMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void entriesKeepTimeWhileABareMajorityDisagrees(int hours) throws IOException {
    archiveFor(DAY);
    List<Machine> backups = new ArrayList<>(semel.cluster.machines());
    backups.remove(semel.primary(0));
    backups.getFirst().kill();
    backups.getLast().setWallError(Duration.ofHours(hours).toMillis());
    serve(20);

    assertThat(EntryTime.of(entries().getLast()).hybridMillis())
        .isBetween(trueMillis() - 2_000, trueMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {-9, 9})
  void oneWrongClockShortensNoRetention(int days) throws IOException {
    archiveFor(Duration.ofMinutes(4));
    for (Machine machine : semel.cluster.machines()) {
      machine.setWallError(Duration.ofDays(days).toMillis());
      serve(65);
      machine.setWallError(0);
      serve(5);
    }

    assertThat(new HistoryReader(history).checkpoints(0))
        .allMatch(it -> it.wallMillis() >= Machine.WALL_ORIGIN_MILLIS)
        .allMatch(it -> it.wallMillis() <= trueMillis())
        .map(ArchivedCheckpoint::number)
        .startsWith(1L, 2L, 3L);
  }

  @Test
  void aCrashOfAllNodesWithUploadsOutstandingLeavesNoGap() throws IOException {
    archiveFor(DAY);
    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    serve(6);
    restartAll();
    mend.run();
    serve(15);

    assertThat(entries().getLast().op()).isGreaterThanOrEqualTo(commit());
  }

  /** Calls wait for those, as after a take-over, when the first node to start leads most groups. */
  @Test
  void aNodeUploadsItsGroupsFirstCheckpointsSideBySide() throws IOException {
    int groups = 32;
    ScriptedCluster lone = new ScriptedCluster(1, groups, HostSettings.DEFAULTS);
    FakeArchive slow = new FakeArchive(lone.world, true, DAY);
    slow.delayBy(2 * SECOND);
    ArchivedHistory uploaded = lone.cluster.archiveTo(slow);
    lone.cluster.machines().forEach(Machine::kill);
    lone.cluster.machines().forEach(Machine::start);
    lone.run(22 * SECOND);

    for (int group = 0; group < groups; group++) {
      assertThat(uploaded.hasHadCheckpoint(group)).as("group %d", group).isTrue();
    }
  }

  @Test
  void aLostPartOfTheLatestCheckpointIsUploadedAgain() throws IOException {
    archiveFor(DAY);
    Series<ArchivedCheckpoint> checkpoints = history.checkpoints(0).series();
    ArchivedCheckpoint.Part part = checkpoints.latest().parts().getFirst();
    lose(
        checkpoints.nameOf(1).replace("checkpoints/0/1", "parts/" + part.owner() + "/")
            + part.digest());
    assertThat(faults()).isNotEmpty();
    serve(30);

    assertRestoresToTheEnd();
  }

  @Test
  void nodesThatStartBesideAFullArchivePruneIt() {
    archiveFor(Duration.ofSeconds(80));
    serve(60);
    var _ = archive.suffer(Trouble.FULL, _ -> true);
    restartAll();
    serve(45);

    assertThat(archive.deleted()).as("room is made").anyMatch(it -> it.contains("/manifests/"));
  }

  @Test
  void aDamagedListOfTheLatestCheckpointsPartsIsUploadedAgain() throws IOException {
    archiveFor(DAY);
    Series<ArchivedCheckpoint> checkpoints = history.checkpoints(0).series();
    archive.damage(checkpoints.nameOf(checkpoints.last()));
    assertThat(faults()).isNotEmpty();
    serve(30);

    assertRestoresToTheEnd();
  }

  @Test
  void aLostListOfTheLatestCheckpointsPartsIsUploadedAgain() throws IOException {
    archiveFor(DAY);
    Series<ArchivedCheckpoint> checkpoints = history.checkpoints(0).series();
    history.publish(history.manifests().latest().description(), 0);
    lose(checkpoints.nameOf(checkpoints.last()));
    assertThat(faults()).isNotEmpty();
    serve(30);

    assertRestoresToTheEnd();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoleInAStreamIsBridged(boolean itsNodeIsLost) throws IOException {
    archiveFor(DAY);
    Machine writer = semel.primary(0);
    Series<StreamSegment> stream = history.stream(writer.node());
    lose(stream.nameOf(stream.last() - 1));
    if (itsNodeIsLost) {
      writer.kill();
    }
    assertThat(faults()).isNotEmpty();
    serve(30);

    assertRestoresToTheEnd();
  }

  @Test
  void aDeleteThatArrivesLateRemovesNothingThatWasConfirmed() throws IOException {
    archiveFor(DAY);
    List<String> takenBack = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      Runnable putBack = archive.snapshot();
      semel.store(0, 10);
      semel.run(300 * MILLI);
      putBack.run();
      serve(10);
    }
    archive.deleted().stream().filter(name -> name.contains("/streams/")).forEach(takenBack::add);

    assertThat(takenBack).isNotEmpty();
    for (String name : takenBack) {
      assertThat(archive.direct().vault().has(name)).as("%s is in use again", name).isFalse();
    }
    assertRestoresToTheEnd();
  }

  @Test
  void aLostNodesLastEntriesExpire() throws IOException {
    archiveFor(Duration.ofSeconds(8));
    Machine lost = semel.primary(0);
    Series<StreamSegment> stream = history.stream(lost.node());
    lost.kill();
    assertThat(stream.latest().runs()).isNotEmpty();
    serve(30);

    assertThat(stream.has(stream.last() - 2)).isFalse();
    assertThat(stream.get(stream.last() - 1).runs()).isEmpty();
    assertThat(stream.latest().runs()).isEmpty();
    lost.start();
    serve(10);
    assertRestoresToTheEnd();
    assertThat(history.notes()).isEmpty();
  }

  @Test
  void listingsThatStandStillCostNoSegmentAndNoNote() throws IOException {
    archiveFor(DAY);
    archive.lagListings(Duration.ofHours(1).toNanos());
    serve(20);
    restartAll();
    serve(20);

    assertThat(history.notes()).isEmpty();
    assertThat(history.streams()).containsExactly(1, 2, 3);
    for (int node : history.streams()) {
      Series<StreamSegment> stream = history.stream(node);
      long kept = history.manifests().latest().stream(node).first();
      assertThat(LongStream.rangeClosed(kept, stream.last() + 1).mapToObj(stream::nameOf))
          .noneMatch(archive.deleted()::contains);
    }
    assertRestoresToTheEnd();
  }

  @Test
  void aNodeThatLeadsAgainReportsNoLagForTheTimeInBetween() {
    archiveFor(DAY);
    archive.delayBy(300 * MILLI);
    long mostMillis = 0;
    for (int view = 0; view < 4; view++) { // Of three nodes, one must lead again.
      serve(20);
      mostMillis = Math.max(mostMillis, mostLagMillisAfterAFailOver());
    }

    assertThat(mostMillis).isLessThan(5_000);
  }

  @Test
  void aNewViewHidesNoLagOfTheSamePrimary() {
    archiveFor(DAY);
    archive.suffer(Trouble.DOWN, _ -> true);
    Machine primary = semel.primary(0);
    serve(20);
    for (int view = 0; view < 6 && (view == 0 || !semel.primary(0).equals(primary)); view++) {
      mostLagMillisAfterAFailOver();
    }

    assertThat(semel.primary(0)).isEqualTo(primary);
    assertThat(lagMillis(primary)).isGreaterThan(20_000);
  }

  /** The primary is cut off for a while, so that it keeps its memory. */
  private long mostLagMillisAfterAFailOver() {
    int node = semel.primary(0).node();
    Runnable heal = semel.cluster.network().sever((from, to, _) -> from == node || to == node);
    long mostMillis = 0;
    for (int look = 0; look < 200; look++) {
      semel.run(50 * MILLI);
      if (look == 100) {
        heal.run();
      }
      for (Machine machine : semel.cluster.machines()) {
        mostMillis = Math.max(mostMillis, lagMillis(machine));
      }
    }
    return mostMillis;
  }

  private static long lagMillis(Machine machine) {
    return machine.process().host().archiveStatus().lagMillis();
  }

  private void archiveFor(Duration retention) {
    archive = new FakeArchive(semel.world, true, retention);
    history = semel.cluster.archiveTo(archive);
    restartAll();
    serve(15);
  }

  private void restartAll() {
    semel.cluster.machines().forEach(Machine::kill);
    semel.cluster.machines().forEach(Machine::start);
  }

  private void serve(int seconds) {
    for (int second = 0; second < seconds; second++) {
      semel.store(0, 10);
      semel.run(SECOND);
    }
  }

  private void lose(String name) throws IOException {
    archive.direct().vault().delete(name);
  }

  private long trueMillis() {
    return Machine.WALL_ORIGIN_MILLIS + semel.world.now() / MILLI;
  }

  private long commit() {
    return ScriptedCluster.status(semel.primary(0), 0).orElseThrow().commit();
  }

  /** All that follow the first checkpoint. It throws at a gap. */
  private List<Entry> entries() throws IOException {
    HistoryReader reader = new HistoryReader(history);
    List<Entry> entries = new ArrayList<>();
    reader.replay(
        new long[] {reader.checkpoints(0).getFirst().op()},
        new long[] {reader.end(0).op()},
        run -> entries.addAll(run.entries()));
    return entries;
  }

  private List<String> faults() throws IOException {
    List<String> faults = new ArrayList<>();
    new Verification(history, faults::add).run(true);
    return faults;
  }

  private void assertRestoresToTheEnd() throws IOException {
    assertThat(faults()).isEmpty();
    assertThat(new HistoryReader(history).end(0).op()).isGreaterThanOrEqualTo(commit());
  }
}
