package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeArchive.Trouble;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What nodes remember of a loss, a seal or a detachment that they cannot read from the archive. */
class ArchiveWitnessScriptsTest {
  private final ScriptedCluster semel =
      new ScriptedCluster(3, 1, HostSettings.DEFAULTS).allowingLoss();
  private final FakeArchive archive = new FakeArchive(semel.world, true, Duration.ofDays(1));
  private final ArchivedHistory history = semel.cluster.archiveTo(archive);

  @BeforeEach
  void attach() {
    restartAll();
    serve(15);
    archiveAChange();
  }

  @Test
  void restartedNodesNoticeALostEndThatWasArchivedSecondsBeforeTheyStopped() throws IOException {
    assertThat(endAfterLosingTheLastChange(2 * SECOND).complete()).isFalse();
  }

  @Test
  void restartedNodesNoticeALostEndThatWasArchivedJustBeforeTheyStopped() throws IOException {
    assertThat(endAfterLosingTheLastChange(0).complete()).as("counts as complete").isFalse();
  }

  @Test
  void nodesThatWereShutOutAcknowledgeNothingAfterARestartWithoutTheArchive() throws IOException {
    var _ = archive.suffer(Trouble.DOWN, _ -> true);
    history.seal();
    semel.cluster.machines().forEach(it -> it.process().host().onSealed());
    restartAll();
    semel.run(10 * SECOND);
    var late =
        new GroupRequest.Command("ballast", "counter", "count", "late", "1".getBytes(UTF_8), 0);

    assertThat(semel.cluster.machines())
        .map(it -> semel.ask(it, 0, late))
        .noneMatch(GroupReply.Done.class::isInstance);
  }

  @Test
  void aBackupThatHearsItsPrimaryTellsOfADetachment() {
    var _ = archive.suffer(Trouble.DOWN, _ -> true);
    var _ = semel.ask(semel.primary(0), 0, new GroupRequest.SetDetached(true, true, "first"));
    serve(3);
    Machine primary = semel.primary(0);
    assertThat(primary.process().host().archiveStatus().groups()).containsOnlyKeys(State.DETACHED);

    assertThat(semel.cluster.machines())
        .filteredOn(it -> !it.equals(primary))
        .map(this::ungatedOpsOf)
        .allMatch(ops -> ops.containsKey(0));
  }

  @Test
  void restartedNodesGetPastADamagedLastSegment() throws IOException {
    String last = lastSegment();
    semel.cluster.machines().forEach(Machine::kill);
    archive.damage(last);
    restartAll();
    serve(45);

    archiveAChange();
    long checkpointOp = end().latest().op();
    assertThat(history.shortfalls(List.of()))
        .isNotEmpty()
        .noneMatch(it -> it.standsAt(0, checkpointOp));
    assertThat(end().complete()).isTrue();
  }

  @Test
  void restartedNodesGetPastDamagedEndsOfAnAbandonedStreamAndItsSuccessor() throws IOException {
    int stream = semel.primary(0).node();
    semel.cluster.machines().forEach(Machine::kill);
    history.takeBack(stream, history.stream(stream).last());
    for (int each : List.of(stream, history.streams().getLast())) {
      archive.damage(history.stream(each).nameOf(history.stream(each).last()));
    }
    restartAll();
    serve(45);

    archiveAChange();
    assertThat(end().complete()).isTrue();
  }

  @Test
  void aLaggingBackupsCheckpointDoesNotEndTheNoteOfADamagedSegment() throws IOException {
    // This one does not lead after the restart, and then uploads the group's checkpoints.
    Machine primary = semel.primary(0);
    Machine lagging =
        semel.cluster.machines().stream().filter(it -> !it.equals(primary)).toList().getLast();
    lagging.kill();
    Runnable resumeCheckpoints = archive.stallCheckpoints();
    archive.delayBy(2 * SECOND); // So that one segment holds many entries.
    long half = end().op() + 30;
    IntStream.range(0, 60).forEach(_ -> semel.store(0, 10_000));
    while (end().op() < half) {
      semel.run(SECOND / 100);
    }
    long archivedOp = end().op();
    String last = lastSegment();
    semel.cluster.machines().forEach(Machine::kill);
    archive.damage(last);
    archive.delayBy(0);
    resumeCheckpoints.run();

    Runnable mend = archive.suffer(Trouble.DOWN, node -> node != lagging.node());
    semel.cluster.network().limitRateInto(lagging.node(), 5_000);
    restartAll();
    semel.run(30 * SECOND);
    long endOp = end().op();
    assertThat(endOp).isLessThan(archivedOp);
    assertThat(history.shortfalls(List.of())).anyMatch(it -> it.standsAt(0, endOp));

    mend.run();
    semel.run(15 * SECOND);
    long mendedOp = end().op();
    assertThat(mendedOp).isGreaterThanOrEqualTo(archivedOp);
    assertThat(history.shortfalls(List.of())).noneMatch(it -> it.standsAt(0, mendedOp));
  }

  @Test
  void aLastSegmentThatANewerReleaseMayHaveWrittenIsKept() throws IOException {
    String last = lastSegment();
    semel.cluster.machines().forEach(Machine::kill);
    archive.direct().vault().delete(last);
    archive.direct().vault().put(last, new byte[0]);
    restartAll();
    serve(5);

    assertThat(archive.direct().vault().find(last)).isEmpty();
  }

  @Test
  void noReplicaAccusesAnAttachedArchive() {
    assertThat(semel.cluster.machines()).map(this::ungatedOpsOf).allMatch(Map::isEmpty);
  }

  private Map<Integer, Long> ungatedOpsOf(Machine machine) {
    var status = machine.process().host().archiveStatusBeside(Set.of(machine.node()));
    semel.await("it has read its log", status::isDone);
    return status.join().ungatedOps();
  }

  /** An outage after the restart trims the log, so only a checkpoint can replace the lost end. */
  private GroupEnd endAfterLosingTheLastChange(long nanosBeforeStop) throws IOException {
    semel.run(3 * SECOND);
    archiveAChange();
    Runnable putBack = archive.snapshot();
    archiveAChange();
    long archivedOp = end().op();
    semel.run(nanosBeforeStop);
    semel.cluster.machines().forEach(Machine::kill);
    putBack.run();

    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    restartAll();
    serve(45);
    var _ = archive.stallCheckpoints();
    mend.run();
    restartAll();
    serve(5);
    assertThat(end().op()).isLessThan(archivedOp);
    return end();
  }

  /** An operator's change is confirmed only once it is archived. */
  private void archiveAChange() {
    semel.store(0, 10);
    assertThat(semel.ask(semel.primary(0), 0, new GroupRequest.SetTimersPaused(true)))
        .isInstanceOf(GroupReply.TimerList.class);
  }

  private String lastSegment() throws IOException {
    var stream = history.stream(semel.primary(0).node());
    return stream.nameOf(stream.last());
  }

  private GroupEnd end() throws IOException {
    return new HistoryReader(history).end(0);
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
}
