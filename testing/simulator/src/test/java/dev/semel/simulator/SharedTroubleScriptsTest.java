package dev.semel.simulator;

import static dev.semel.simulator.world.World.MICRO;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.Host;
import dev.semel.host.port.HostSettings;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trouble that every node has, but not at quite the same moments. No hand-over can help. */
class SharedTroubleScriptsTest {
  @Test
  void aNodeThatHasOnlyJustCaughtUpGetsNoGroupsInAShortageOfProcessors() {
    ScriptedCluster semel = new ScriptedCluster(5, 25, 1, HostSettings.DEFAULTS, 0);
    ScriptedLoad load = new ScriptedLoad(semel, 1_000);
    load.run(10 * SECOND);
    long views = viewChanges(semel);
    List<NodeProcess> processes =
        semel.cluster.machines().stream().map(it -> requireNonNull(it.process())).toList();
    // Handlers take most of the time, so that heartbeats still pass.
    semel.onCount =
        () -> {
          for (int part = 0; part < 80; part++) {
            processes.forEach(NodeProcess::chargeRun);
          }
        };
    for (int spared = -1; spared < processes.size(); spared++) {
      for (int node = 0; node < processes.size(); node++) {
        processes.get(node).slowDown((node == spared ? 5 : 100) * MICRO, 2_500 * MILLI);
      }
      load.run(2_500 * MILLI);
    }
    assertThat(viewChanges(semel)).isEqualTo(views);
  }

  @Test
  void aPrimarySitsOutAHiccupOfEveryDiskThoughItsOwnIsTheLastToRecover() {
    ScriptedCluster semel = new ScriptedCluster(5, 5, 1, HostSettings.DEFAULTS, 1);
    ScriptedLoad load = new ScriptedLoad(semel, 500);
    load.run(10 * SECOND);
    long views = viewChanges(semel);
    for (int hiccup = 0; hiccup < 10; hiccup++) {
      semel.cluster.machines().forEach(machine -> machine.drive().stall(150 * MILLI));
      semel.cluster.machine(1 + hiccup % 5).drive().stall((150 + 20 * hiccup) * MILLI);
      load.run(2 * SECOND);
    }
    assertThat(viewChanges(semel)).isEqualTo(views);
  }

  @Test
  void aNodeWithNoReplicaHearsAPrimaryWhoseLoopsStandStillUntilItFreezes() {
    ScriptedCluster semel = new ScriptedCluster(6, 1, 1, HostSettings.DEFAULTS, 0);
    Machine primary = semel.primary(0);
    Machine spare =
        semel.cluster.machines().stream()
            .filter(it -> ScriptedCluster.status(it, 0).isEmpty())
            .findAny()
            .orElseThrow();
    Host forwarder = requireNonNull(requireNonNull(spare.process()).host());
    requireNonNull(primary.process()).stallLoops(SECOND);

    assertThat(forwarder.hears(primary.node())).isFalse();
    semel.run(400 * MILLI);
    assertThat(forwarder.hears(primary.node())).isTrue();

    requireNonNull(primary.process()).pause(SECOND);
    semel.run(550 * MILLI);
    assertThat(forwarder.hears(primary.node())).isFalse();
  }

  @Test
  void aFailOverTakesNoMoreTurnsWhenTheyAreLong() {
    for (long turnNanos : List.of(100 * MILLI, 500 * MILLI)) {
      assertThat(failOverNanos(turnNanos)).isLessThan(15 * turnNanos);
    }
  }

  /** Turns took this long on the starved nodes whose silences were traced. */
  @Test
  @ExpectedToFail("Known issue: unexplained-stalls")
  void aGroupOnStarvedNodesIsSilentForUnderThreeSecondsAtAFailOver() {
    assertThat(failOverNanos(500 * MILLI)).isLessThan(3 * SECOND);
  }

  /** The claim of {@code zone-loss}, on nodes so cold that a command takes over half a second. */
  @Test
  @ExpectedToFail("Known issue: scenarios-miss-their-time-limits")
  void noWaitIsOverASecondWhenColdNodesTakeOver() {
    assertThat(failOverNanos(150 * MILLI)).isLessThan(SECOND);
  }

  /** From a primary's death to the next answer, when every loop's turns take about so long. */
  private static long failOverNanos(long turnNanos) {
    ScriptedCluster semel = new ScriptedCluster(5, 1, 1, HostSettings.DEFAULTS, 0);
    Machine primary = semel.primary(0);
    List<Machine> others =
        semel.cluster.machines().stream().filter(it -> !it.equals(primary)).toList();
    Random random = new Random(1);
    for (Machine machine : others) {
      for (long atNanos = 0; atNanos < 30 * SECOND; ) {
        long nanos = turnNanos / 2 + random.nextLong(turnNanos);
        semel.world.after(atNanos, () -> requireNonNull(machine.process()).stallLoops(nanos));
        atNanos += nanos + MILLI / 2;
      }
    }
    primary.kill();
    long startNanos = semel.world.now();
    GroupRequest command =
        new GroupRequest.Command("ballast", "counter", "count", "once", new byte[] {'1'}, 0);
    List<GroupReply> replies = new ArrayList<>();
    semel.await(
        "a command is answered",
        () -> {
          others.forEach(machine -> machine.withHandler(it -> it.submit(0, command, replies::add)));
          return replies.stream().anyMatch(GroupReply.Done.class::isInstance);
        });
    return semel.world.now() - startNanos;
  }

  private static long viewChanges(ScriptedCluster semel) {
    NodeProcess observer = requireNonNull(semel.cluster.machine(1).process());
    return requireNonNull(observer.host()).status().viewChanges();
  }
}
