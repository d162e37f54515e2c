package dev.semel.server.apps.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowRunsTest {
  private static final long TIMEOUT = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowHandlersRunsRestTogetherOnlyIfTheyBlockTheWorker(boolean blocks) {
    SlowRuns slow = new SlowRuns(TIMEOUT, new ConcurrentHashMap<>(), 0);
    slow.onTimedOut(SlowRuns.Run.of("report", "ada", 8), false, 0);
    slow.onTimedOut(SlowRuns.Run.of("take", "ada", 9), true, 0);
    slow.onHeard(1, 2);
    for (int run = 1; run <= 2; run++) {
      long sent = 2 * TIMEOUT * run;
      slow.onTrialSent(SlowRuns.Run.of("report", "ada", run), sent);
      assertThat(slow.mayTry(sent + 1)).isFalse();
      if (!blocks) {
        slow.onHeard(sent + 1, sent + 2);
      }
      slow.onTimedOut(SlowRuns.Run.of("report", "ada", run), true, sent + TIMEOUT);
      slow.onHeard(sent + TIMEOUT, sent + TIMEOUT + 1);
    }
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 8), 6 * TIMEOUT)).isEqualTo(blocks);
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 7), 6 * TIMEOUT))
        .as("a new input")
        .isEqualTo(blocks);
    assertThat(slow.isResting(SlowRuns.Run.of("report", "bob", 8), 6 * TIMEOUT)).isFalse();
    assertThat(slow.isResting(SlowRuns.Run.of("take", "ada", 9), 6 * TIMEOUT)).isFalse();
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 8), 22 * TIMEOUT)).isFalse();
  }
}
