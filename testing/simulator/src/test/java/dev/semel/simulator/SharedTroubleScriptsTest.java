package dev.semel.simulator;

import static dev.semel.simulator.world.World.MICRO;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  private static long viewChanges(ScriptedCluster semel) {
    NodeProcess observer = requireNonNull(semel.cluster.machine(1).process());
    return requireNonNull(observer.host()).status().viewChanges();
  }
}
