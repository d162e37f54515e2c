package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.semel.format.FeatureLevel;
import dev.semel.host.disk.Replay;
import dev.semel.host.port.HostSettings;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.world.FakeProcess;
import dev.semel.storage.Disk;
import dev.semel.storage.wal.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an earlier release would find on a disk during and after a rolling upgrade. */
class UpgradeScriptsTest {
  private final ScriptedCluster semel =
      new ScriptedCluster(3, 1, HostSettings.DEFAULTS.withFeatureLevel(FeatureLevel.EFFECT_PAGES));

  @Test
  void theLogsVersionRisesWithTheLastUpgradeAndBeforeAnyNewKindOfRecord() throws Exception {
    Machine first = semel.cluster.machines().getFirst();
    for (Machine machine : semel.cluster.machines()) {
      semel.run(5 * SECOND);
      semel.count(0);
      assertThat(versionOf(syncedLogOf(first))).isEqualTo(2);
      assertThat(holdsCheckedOffsets(syncedLogOf(first))).isFalse();
      machine.kill();
      machine.upgrade();
      machine.start();
    }
    semel.await("checked offsets are stored", () -> holdsCheckedOffsets(syncedLogOf(first)));
    assertThat(versionOf(syncedLogOf(first))).isEqualTo(3);

    semel.cluster.machines().forEach(Machine::kill);
    first.start();
    semel.run(5 * SECOND);
    assertThat(versionOf(syncedLogOf(first))).isEqualTo(3);
  }

  @Test
  void anUpgradeRollsOnDisksThatHaveNoRoomForCommands() throws Exception {
    ScriptedCluster full =
        new ScriptedCluster(
            3, 1, FullDiskScriptsTest.SETTINGS.withFeatureLevel(FeatureLevel.EFFECT_PAGES));
    List<Machine> all = full.cluster.machines();
    full.count(0, "once");
    all.forEach(machine -> machine.drive().fill(FullDiskScriptsTest.RESERVE_BYTES / 100));
    List<NodeProcess> upgraded = new ArrayList<>();
    for (Machine machine : all) {
      machine.kill();
      machine.upgrade();
      machine.start();
      upgraded.add(machine.process());
      full.run(3 * SECOND);
      assertThat(full.count(0, "once")).isEqualTo(1);
    }
    full.run(10 * SECOND);

    assertThat(all.stream().map(Machine::process)).containsExactlyElementsOf(upgraded);
    assertThat(versionOf(syncedLogOf(all.getFirst()))).isEqualTo(3);
    assertThat(full.count(0, "once")).isEqualTo(1);
  }

  private Disk syncedLogOf(Machine machine) {
    return machine.data().log().syncedCopy().open(new FakeProcess(semel.world, _ -> {}));
  }

  private static int versionOf(Disk log) throws Exception {
    return log.read("log.index", 0, 1)[0];
  }

  private static boolean holdsCheckedOffsets(Disk log) {
    Replay replay = new Replay(Map.of());
    assertThatCode(
            () ->
                SharedLog.read(log, SharedLog.Sizes.DEFAULT, (chunk, _) -> replay.addChunk(chunk)))
        .doesNotThrowAnyException();
    return !replay.ownChecks().isEmpty();
  }
}
