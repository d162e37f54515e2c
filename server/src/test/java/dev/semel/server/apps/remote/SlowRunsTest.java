package dev.semel.server.apps.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowRunsTest {
  private static final long TIMEOUT = 100;
  private static final int REPORT = -1;
  private static final int TAKE = -2;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowHandlersRunsRestTogetherOnlyIfTheyBlockTheWorker(boolean blocks) {
    SlowRuns slow = new SlowRuns(TIMEOUT, new AtomicLong(), 0);
    slow.onTimedOut(8, REPORT, false, 0);
    slow.onTimedOut(9, TAKE, false, 0);
    slow.onHeard(1, 2);
    for (int run = 1; run <= 2; run++) {
      long sent = 2 * TIMEOUT * run;
      slow.onTrialSent(sent);
      assertThat(slow.mayTry(sent + 1)).isFalse();
      if (!blocks) {
        slow.onHeard(sent + 1, sent + 2);
      }
      slow.onTimedOut(run, REPORT, true, sent + TIMEOUT);
      slow.onHeard(sent + TIMEOUT, sent + TIMEOUT + 1);
    }
    assertThat(slow.isResting(8, REPORT, 6 * TIMEOUT)).isEqualTo(blocks);
    assertThat(slow.isResting(9, TAKE, 6 * TIMEOUT)).isFalse();
    assertThat(slow.isResting(8, REPORT, 22 * TIMEOUT)).isFalse();
  }
}
