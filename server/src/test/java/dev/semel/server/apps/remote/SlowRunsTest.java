package dev.semel.server.apps.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowRunsTest {
  private static final long TIMEOUT = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowHandlersRunsRestTogetherOnlyIfTheyBlockTheWorker(boolean blocks) {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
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
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 7), 6 * TIMEOUT))
        .as("a new input")
        .isEqualTo(blocks);
    assertThat(slow.isResting(SlowRuns.Run.of("report", "bob", 8), 6 * TIMEOUT)).isFalse();
    assertThat(slow.isResting(SlowRuns.Run.of("take", "ada", 9), 6 * TIMEOUT)).isFalse();

    if (blocks) {
      block(slow, SlowRuns.Run.of("report", "ada", 1), 7 * TIMEOUT);
    }
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 8), 14 * TIMEOUT)).isEqualTo(blocks);
    assertThat(slow.isResting(SlowRuns.Run.of("report", "ada", 8), 22 * TIMEOUT)).isFalse();
  }

  @Test
  void aKeyThatTimedOutBehindASlowOneDoesNotShareItsRest() {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
    block(slow, SlowRuns.Run.of("add", "slow", 0), 0);
    block(slow, SlowRuns.Run.of("add", "slow", 0), 2 * TIMEOUT);
    slow.onTimedOut(SlowRuns.Run.of("add", "quick", 0), false, 4 * TIMEOUT);
    assertThat(slow.isResting(SlowRuns.Run.of("add", "slow", 0), 5 * TIMEOUT)).isTrue();
    assertThat(slow.isResting(SlowRuns.Run.of("add", "quick", 1), 5 * TIMEOUT)).isFalse();
  }

  @Test
  void aNewRunIsSoonTriedHoweverOftenItsKeyHasBlockedTheWorker() {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
    for (int i = 0; i < 10; i++) {
      block(slow, SlowRuns.Run.of("add", "tea", i), 4 * TIMEOUT * i);
    }
    assertThat(slow.isResting(SlowRuns.Run.of("add", "tea", 10), 38 * TIMEOUT)).isTrue();
    assertThat(slow.isResting(SlowRuns.Run.of("add", "tea", 10), 40 * TIMEOUT)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void aHandlersOtherKeysRestOnlyWhileNewKeysBlockTheWorker(int slowKeys) {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
    for (int i = 0; i < 10; i++) {
      block(slow, SlowRuns.Run.of("add", "slow" + i % slowKeys, i), 4 * TIMEOUT * i);
    }
    assertThat(slow.isResting(SlowRuns.Run.of("add", "slow0", 10), 38 * TIMEOUT)).isTrue();
    assertThat(slow.isResting(SlowRuns.Run.of("add", "other", 10), 38 * TIMEOUT))
        .isEqualTo(slowKeys == 10);
  }

  @Test
  void aHandlerThatTimesOutOnEveryKeyIsPacedOnANewOne() {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
    for (int i = 1; i <= 20; i++) {
      slow.onTimedOut(SlowRuns.Run.of("report", "key" + i, 0), false, i * TIMEOUT);
    }
    assertThat(slow.isSuspect(SlowRuns.Run.of("report", "new", 0))).isTrue();
  }

  @Test
  void slowRunsOfManyHandlersLeaveTheWorkerAPause() {
    SlowRuns slow = new SlowRuns(TIMEOUT, new SlowRuns.Blocks(-100 * TIMEOUT), 0);
    for (int i = 0; i < 24; i++) {
      block(slow, SlowRuns.Run.of("report" + i % 12, "ada", 0), 2 * TIMEOUT * i);
    }
    assertThat(slow.isResting(SlowRuns.Run.of("report0", "ada", 0), 48 * TIMEOUT)).isTrue();
  }

  /** Sends a trial that keeps the worker from answering anything until it has timed out. */
  private static void block(SlowRuns slow, SlowRuns.Run run, long sent) {
    slow.onTrialSent(run, sent);
    slow.onTimedOut(run, true, sent + TIMEOUT);
    slow.onHeard(sent + TIMEOUT, sent + TIMEOUT + 1);
  }
}
