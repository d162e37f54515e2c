package dev.semel.host.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointWritersTest {
  private static final long ROUND_BYTES = HostSettings.DEFAULTS.checkpointBytes();

  private final List<String> pools = new ArrayList<>();
  private final CheckpointWriters writers =
      new CheckpointWriters(
          _ -> pools.add("lowPriority"), _ -> pools.add("highPriority"), HostSettings.DEFAULTS);

  @Test
  void checkpointsGetHighPriorityForAWhileAfterAStarvedRound() {
    writeAt(10, 3, 0);
    writeAt(20, 9, 0);
    writeAt(40, 0, 0);
    writeAt(60, 0, 0);

    assertThat(pools).containsExactly("lowPriority", "highPriority", "highPriority", "lowPriority");
  }

  @Test
  void checkpointsGetHighPriorityBeforeTheirBacklogRefusesCommands() {
    writeAt(10, 1, ROUND_BYTES);
    writeAt(11, 2, 2 * ROUND_BYTES);

    assertThat(pools).containsExactly("lowPriority", "highPriority");
  }

  @Test
  void aNodeThatLeadsNothingCheckpointsAtHighPriority() {
    writers.review(0, 0, 0, /* leads= */ false);
    writers.execute(() -> {});
    writeAt(1, 0, 0);

    assertThat(pools).containsExactly("highPriority", "lowPriority");
  }

  private void writeAt(int second, int roundSeconds, long backlogBytes) {
    writers.review(SECONDS.toNanos(second), SECONDS.toNanos(roundSeconds), backlogBytes, true);
    writers.execute(() -> {});
  }
}
