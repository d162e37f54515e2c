package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.host.Host;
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
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing leaves a group unless its very log is in the storage that the log names. */
class ArchiveGateScriptsTest {
  private final ScriptedCluster semel =
      new ScriptedCluster(3, 1, HostSettings.DEFAULTS).allowingLoss();
  private final FakeArchive archive = new FakeArchive(semel.world, true, Duration.ofDays(1));
  private final ArchivedHistory history = semel.cluster.archiveTo(archive);

  @BeforeEach
  void attach() {
    restartAll();
    serve(15);
    assertThat(isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryOnACopyLetsNothingLeave(boolean isClone) {
    Machine primary = semel.primary(0);
    Runnable undo = archive.copyFor(List.of(primary.node()), isClone);
    restartAll();
    for (Machine other = semel.primary(0); !other.equals(primary); other = semel.primary(0)) {
      other.kill();
      var _ = semel.primary(0);
      other.start();
      semel.run(5 * SECOND);
    }
    serve(10);
    assertThat(isOpen()).isFalse();
    assertThat(states()).containsExactly(State.ELSEWHERE);

    undo.run();
    restartAll();
    serve(15);
    assertThat(isOpen()).isTrue();
  }

  @Test
  void allNodesOnACopyLetNothingLeaveUntilItIsAttached() {
    var _ = archive.copyFor(semel.cluster.machines().stream().map(Machine::node).toList(), false);
    restartAll();
    serve(10);
    assertThat(isOpen()).isFalse();

    detachAndAttach("first");
    serve(3);
    assertThat(states()).containsExactly(State.ATTACHED);
  }

  @Test
  void aCopyThatIsPutUnderRunningNodesLetsNothingLeaveEvenAtFirst() {
    var _ = archive.copyFor(semel.cluster.machines().stream().map(Machine::node).toList(), false);

    assertThat(isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60})
  void aCopyThatArrivesWhileNodesExchangeTokensIsNotAdopted(int millis) {
    List<String> earlier = List.copyOf(archive.deleted());
    restartAll();
    semel.await(
        "each has a new token",
        () ->
            archive.deleted().stream()
                    .filter(it -> it.startsWith("tokens/") && !earlier.contains(it))
                    .count()
                == 3);
    semel.run(millis * SECOND / 1000);
    var _ = archive.copyFor(semel.cluster.machines().stream().map(Machine::node).toList(), false);
    serve(8);

    assertThat(isOpen()).isFalse();
  }

  @Test
  void aRestartedNodeDoesNotTakeACopyForTheOriginalOnACopiedToken() {
    var _ = archive.copyFor(semel.cluster.machines().stream().map(Machine::node).toList(), false);
    for (Machine machine : semel.cluster.machines()) {
      serve(5);
      machine.kill();
      machine.start();
    }
    serve(5);

    assertThat(isOpen()).isFalse();
    assertThat(states()).containsExactly(State.ELSEWHERE);
  }

  @Test
  void nodesThatMoveToOtherPortsOfTheSameStorageOneByOneGoOn() {
    for (Machine machine : semel.cluster.machines()) {
      machine.kill();
      archive.reroute(machine.node(), "by port " + machine.node() + " ");
      machine.start();
      serve(5);
    }
    restartAll();
    serve(5);

    assertThat(isOpen()).isTrue();
    assertThat(states()).containsExactly(State.ATTACHED);
  }

  @Test
  void theNameOfAnEndedDetachmentIsRefused() {
    detachAndAttach("first");
    restartAll();
    serve(3);
    var _ = archive.suffer(Trouble.DOWN, _ -> true);

    assertThat(ask(new GroupRequest.SetDetached(true, true, "first")))
        .isInstanceOfSatisfying(
            GroupReply.Failure.class,
            it -> assertThat(it.problem()).isEqualTo(GroupReply.Problem.CONFLICT));
    assertThat(isOpen()).isFalse();
    var _ = ask(new GroupRequest.SetDetached(true, true, "second"));
    assertThat(isOpen()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedNodesTellALostEndFromAnOutage(boolean isLost) throws IOException {
    Runnable putBack = archive.snapshot();
    Runnable mend = archive.suffer(Trouble.DOWN, _ -> !isLost);
    serve(45);
    semel.cluster.machines().forEach(Machine::kill);
    putBack.run();
    mend.run();
    Runnable resume = archive.stallCheckpoints();
    restartAll();
    semel.run(2 * SECOND);

    assertThat(end().complete()).isEqualTo(!isLost);
    resume.run();
    serve(15);
    assertThat(end().complete()).isTrue();
  }

  @Test
  void anEventAndItsRepeatSucceedOnlyOnceArchived() throws IOException {
    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    assertThat(ask(command("event").asEvent())).isInstanceOf(GroupReply.Failure.class);
    assertThat(ask(command("event").asEvent())).isInstanceOf(GroupReply.Failure.class);
    assertThat(ask(command("plain"))).isInstanceOf(GroupReply.Done.class);
    mend.run();
    serve(3);

    assertThat(((GroupReply.Done) ask(command("event").asEvent())).repeated()).isTrue();
    assertThat(((GroupReply.Done) ask(command("next").asEvent())).op())
        .isLessThanOrEqualTo(end().op());
  }

  @Test
  void aDrainEndsWithEveryAnswerArchivedAndLapsesWithoutASeal() throws IOException {
    Runnable mend = archive.suffer(Trouble.DOWN, _ -> true);
    long op = ((GroupReply.Done) ask(command("last"))).op();
    Host host = semel.primary(0).process().host();
    var _ = host.drain();
    semel.run(SECOND);
    assertThat(ask(command("late"))).isInstanceOf(GroupReply.Failure.class);
    assertThat(host.drain().drained()).isEmpty();

    mend.run();
    semel.await("it is drained", () -> host.drain().drained().contains(0));
    assertThat(end().op()).isGreaterThanOrEqualTo(op);
    semel.run(31 * SECOND);
    assertThat(ask(command("late"))).isInstanceOf(GroupReply.Done.class);
  }

  /** An operator's change passes the same gate as a call. */
  private boolean isOpen() {
    semel.store(0, 10);
    return ask(new GroupRequest.SetTimersPaused(true)) instanceof GroupReply.TimerList;
  }

  private Set<State> states() {
    return semel.primary(0).process().host().archiveStatus().groups().keySet();
  }

  private GroupEnd end() throws IOException {
    return new HistoryReader(history).end(0);
  }

  private void detachAndAttach(String name) {
    for (boolean detached : List.of(true, false)) {
      assertThat(ask(new GroupRequest.SetDetached(detached, detached, name)))
          .isInstanceOf(GroupReply.Effects.class);
    }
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
