package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.simulator.history.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When whole hosts write their checkpoints. */
class CheckpointScriptsTest {
  private static final int GROUPS = 8;
  private static final int CHECKPOINT_BYTES = 400_000;

  private final ScriptedCluster semel =
      new ScriptedCluster(3, GROUPS, HostSettings.DEFAULTS.withMemory(CHECKPOINT_BYTES, 0));

  @Test
  void aBusyNodeStoresOneGroupAtATimeAndIsNeverIdleForLong() {
    List<Integer> stored = groupsStoredInEachStep(CHECKPOINT_BYTES / 400);

    assertThat(stored).allMatch(groups -> groups <= 2);
    assertThat(stored.stream().filter(groups -> groups > 0)).hasSizeGreaterThan(stored.size() / 3);
  }

  @Test
  void aQuietNodeStoresThemAllTogetherAndThenRests() {
    List<Integer> stored = groupsStoredInEachStep(1);

    assertThat(stored.stream().filter(groups -> groups > 0)).hasSizeBetween(1, 4);
  }

  /** In each step, of about a quarter of a second, every group overwrites so many bytes. */
  private List<Integer> groupsStoredInEachStep(int bytes) {
    List<Integer> groups = new ArrayList<>();
    semel.history.add(
        event -> {
          if (event instanceof Event.Stored stored && stored.node() == 1) {
            groups.add(stored.group());
          }
        });
    semel.run(5 * SECOND);
    List<Integer> counts = new ArrayList<>();
    for (int step = 0; step < 64; step++) {
      groups.clear();
      for (int group = 0; group < GROUPS; group++) {
        semel.overwrite(group, bytes);
      }
      semel.run(200 * MILLI);
      counts.add(groups.size());
    }
    return counts.subList(40, 64);
  }
}
