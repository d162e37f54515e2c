package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HeldOps;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.verify.Verification;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.ArchiveStatus.State;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.server.restore.PlanDraft;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeArchive.Trouble;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One history holds one log, and a group refuses its clients exactly if it has lost that log. */
class ForkScriptsTest {
  private ScriptedCluster semel;
  private FakeArchive archive;
  private ArchivedHistory history;

  @Test
  void aGroupThatKnowsOfAForkGivesNoOldAnswer() {
    start(3, true);
    Runnable putBack = snapshotDisks();
    serve(5);
    var _ = ask(command("acknowledged"));
    serve(5);
    putBack.run();
    semel.run(10 * SECOND);

    assertThat(states()).containsExactly(State.FORKED);
    assertThat(ask(command("acknowledged"))).isEqualTo(ArchiveGate.FORKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkIsToldFromAnOutageAfterTheLogHasBeenTrimmed(boolean isFork) {
    start(3, true);
    trimTheLogDuringAnOutage(isFork, () -> {});

    assertThat(isOpen()).isEqualTo(!isFork);
    assertThat(states()).containsExactly(isFork ? State.FORKED : State.ATTACHED);
    assertThat(ask(command("next")).equals(ArchiveGate.FORKED)).isEqualTo(isFork);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupWhoseEffectsDoNotWaitTellsThemApartToo(boolean isFork) {
    start(3, false);
    trimTheLogDuringAnOutage(isFork, () -> {});

    assertThat(states()).containsExactly(isFork ? State.FORKED : State.UNGATED);
  }

  @Test
  void anArchiveIsIncompleteIfItsGroupWasDetachedBeforeItFoundTheFork() throws IOException {
    start(3, true);
    trimTheLogDuringAnOutage(true, () -> setDetached(true));

    assertThat(ask(command("next"))).isEqualTo(ArchiveGate.FORKED);
    assertThat(whyIncomplete()).contains("another log");
  }

  private void trimTheLogDuringAnOutage(boolean isFork, Runnable meanwhile) {
    Runnable putBack = snapshotDisks();
    serve(3);
    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    if (isFork) {
      putBack.run();
    }
    restartAll();
    meanwhile.run();
    serve(45);
    restartAll();
    serve(3);
    mend.run();
    semel.run(15 * SECOND);
  }

  @Test
  void aCheckpointAloneShowsAFork() throws IOException {
    start(3, true);
    Runnable resume = archive.stallStreams();
    semel.store(0, 10);
    Runnable putBack = snapshotDisks();
    long streamedOp = end().op();
    for (int left = 100; left > 0 && end().latest().op() <= streamedOp + 1; left--) {
      semel.store(0, 500_000);
      semel.run(SECOND);
    }
    long checkpointOp = end().latest().op();
    assertThat(checkpointOp).isGreaterThan(streamedOp + 1);
    putBack.run();
    resume.run();
    semel.run(10 * SECOND);

    assertThat(ask(command("next"))).isEqualTo(ArchiveGate.FORKED);
    assertThat(end().op()).isEqualTo(checkpointOp);
    assertThat(faults()).isEmpty();
  }

  @Test
  void membersThatRanAllAlongFindWhatAbsentHoldersHaveArchived() {
    start(5, true);
    Machine primary = semel.primary(0);
    // The next view's primary is one of those that were cut off, and has read the archive before.
    List<Machine> inTurn = new ArrayList<>(semel.cluster.machines());
    Collections.rotate(inTurn, -inTurn.indexOf(primary));
    List<Integer> cutOff = List.of(inTurn.get(1).node(), inTurn.get(2).node());
    Machine old = inTurn.get(3);
    Runnable heal =
        semel
            .cluster
            .network()
            .sever((from, to, _) -> cutOff.contains(from) != cutOff.contains(to));
    FakeDataFolder disk = old.data().copy();
    var _ = ask(command("acknowledged"));
    serve(3);
    primary.kill();
    inTurn.get(4).kill();
    var _ =
        archive.suffer(
            Trouble.DOWN, node -> node == old.node()); // It would read the archive as it starts.
    old.tamper(disk);
    semel.run(SECOND / 10); // A heartbeat that was still on its way would prove the disk old.
    old.start();
    heal.run();
    semel.run(40 * SECOND);
    semel.run(40 * SECOND);

    assertThat(semel.primary(0).node()).isIn(cutOff);
    assertThat(ask(command("acknowledged"))).isEqualTo(ArchiveGate.FORKED);
  }

  @Test
  void anArchiveThatHadAnotherNameForAWhileIsNoFork() throws IOException {
    start(3, true);
    semel.cluster.machines().forEach(it -> archive.reroute(it.node(), "another name "));
    restartAll();
    List<Long> held = HeldOps.read(history, 1).highest();
    serve(10);
    assertThat(HeldOps.read(history, 1).highest()).isEqualTo(held);
    assertThat(whyIncomplete()).contains("took it for a copy");

    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    serve(45);
    semel.cluster.machines().forEach(it -> archive.reroute(it.node(), ""));
    restartAll();
    serve(3);
    mend.run();
    serve(15);

    assertThat(states()).containsExactly(State.ATTACHED);
    assertThat(isOpen()).isTrue();
    assertThat(whyIncomplete()).isNull();
  }

  @Test
  void aLossIsAcceptedOnlyWithAnEmptyArchiveAndThenForGood() throws IOException {
    start(3, true);
    Runnable putBack = snapshotDisks();
    serve(5);
    putBack.run();
    semel.await("it is forked", () -> states().equals(Set.of(State.FORKED)));
    List<Long> held = HeldOps.read(history, 1).highest();
    assertThat(whyIncomplete()).isNull();

    assertThat(setDetached(true)).isInstanceOf(GroupReply.Effects.class);
    serve(45);
    restartAll();
    serve(5);
    assertThat(setDetached(false)).isEqualTo(ArchiveGate.ABANDONED);
    assertThat(states()).containsExactly(State.DETACHED);
    assertThat(HeldOps.read(history, 1).highest()).isEqualTo(held);
    assertThat(whyIncomplete()).contains("another log");

    useAnEmptyArchive(true);
    Machine primary = semel.primary(0);
    semel.cluster.machines().stream()
        .filter(it -> !it.equals(primary))
        .findFirst()
        .orElseThrow()
        .kill();
    semel.run(2 * SECOND);
    archive.delayBy(SECOND / 4);
    assertThat(setDetached(false)).isInstanceOf(GroupReply.Effects.class);
    semel.await("it is attached", () -> states().equals(Set.of(State.ATTACHED)));
    history.note("attached", Shortfall.ofLoss(List.of(0L)));
    serve(15);
    assertThat(states()).containsExactly(State.ATTACHED);
    assertThat(whyIncomplete()).isNull();
    assertThat(faults()).isEmpty();
  }

  @Test
  void aDamagedCheckpointKeepsNoViewFromReadingTheArchive() throws IOException {
    start(3, true);
    archive.names().stream().filter(it -> it.contains("/checkpoints/")).forEach(archive::damage);
    semel.primary(0).kill();
    serve(3);

    assertThat(isOpen()).isTrue();
  }

  private void start(int nodes, boolean effectsWait) {
    semel = new ScriptedCluster(nodes, 1, HostSettings.DEFAULTS).allowingLoss();
    useAnEmptyArchive(effectsWait);
    serve(15);
    assertThat(states()).containsExactly(effectsWait ? State.ATTACHED : State.UNGATED);
  }

  private void useAnEmptyArchive(boolean effectsWait) {
    archive = new FakeArchive(semel.world, effectsWait, Duration.ofDays(1));
    history = semel.cluster.archiveTo(archive);
    restartAll();
  }

  /** An operator's change passes the same gate as a call. */
  private boolean isOpen() {
    return ask(new GroupRequest.SetTimersPaused(true)) instanceof GroupReply.TimerList;
  }

  private GroupReply setDetached(boolean detached) {
    return ask(new GroupRequest.SetDetached(detached, detached, "first"));
  }

  private Set<State> states() {
    return semel.primary(0).process().host().archiveStatus().groups().keySet();
  }

  private GroupEnd end() throws IOException {
    return new HistoryReader(history).end(0);
  }

  private String whyIncomplete() throws IOException {
    return PlanDraft.verdictOn(Cluster.FIRST_HISTORY, archive.direct(), FakeArchive.URL, null);
  }

  private List<String> faults() throws IOException {
    List<String> faults = new ArrayList<>();
    new Verification(history, faults::add).run(true);
    return faults;
  }

  private Runnable snapshotDisks() {
    List<Machine> machines = semel.cluster.machines();
    List<FakeDataFolder> disks = machines.stream().map(it -> it.data().copy()).toList();
    return () -> {
      machines.forEach(it -> it.tamper(disks.get(machines.indexOf(it))));
      machines.forEach(Machine::start);
    };
  }

  private static GroupRequest.Command command(String id) {
    return new GroupRequest.Command("ballast", "counter", "count", id, "1".getBytes(UTF_8), 0);
  }

  private GroupReply ask(GroupRequest request) {
    return semel.ask(semel.primary(0), 0, request);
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
