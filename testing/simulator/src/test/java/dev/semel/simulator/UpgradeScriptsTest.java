package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.format.FeatureLevel;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.history.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rolling upgrade to a next feature level, which brings nothing. */
class UpgradeScriptsTest {
  private final ScriptedCluster semel = new ScriptedCluster(3, 1, FullDiskScriptsTest.SETTINGS);
  private final List<Machine> all = semel.cluster.machines();
  private int storedLevel;

  @Test
  void aGroupsLevelRisesWithTheLastUpgrade() {
    semel.history.add(
        event -> {
          if (event instanceof Event.Stored stored) {
            storedLevel = Math.max(storedLevel, GroupMetadata.read(stored.image()).featureLevel());
          }
        });
    for (Machine machine : all) {
      semel.count(0);
      semel.run(20 * SECOND);
      assertThat(storedLevel).isEqualTo(FeatureLevel.HIGHEST);
      upgrade(machine);
    }
    semel.await("the next level is stored", () -> storedLevel == FeatureLevel.HIGHEST + 1);
  }

  @Test
  void anUpgradeRollsOnDisksThatHaveNoRoomForCommands() {
    semel.count(0, "once");
    all.forEach(machine -> machine.drive().fill(FullDiskScriptsTest.RESERVE_BYTES / 100));

    List<NodeProcess> upgraded = new ArrayList<>();
    for (Machine machine : all) {
      upgrade(machine);
      upgraded.add(machine.process());
      semel.run(3 * SECOND);
      assertThat(semel.count(0, "once")).isEqualTo(1);
    }
    semel.run(10 * SECOND);

    assertThat(all.stream().map(Machine::process)).containsExactlyElementsOf(upgraded);
    assertThat(semel.count(0, "once")).isEqualTo(1);
  }

  private static void upgrade(Machine machine) {
    machine.kill();
    machine.upgrade();
    machine.start();
  }
}
