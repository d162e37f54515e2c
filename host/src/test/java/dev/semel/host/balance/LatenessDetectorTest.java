package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenessDetectorTest {
  private final LatenessDetector lateness = new LatenessDetector();
  private long millis;

  @Test
  void aNodeIsFullAfterThreeSecondsOfLateWork() {
    assertThat(isEverFull(2_500, 13, 4)).isFalse();
    assertThat(isEverFull(500, 13, 4)).isTrue();
  }

  @Test
  void oneHotGroupDoesNotMakeItFull() {
    assertThat(isEverFull(60_000, 13, 1)).isFalse();
  }

  @Test
  void aHiccupInEachSecondDoesNotMakeItFull() {
    for (int second = 0; second < 60; second++) {
      assertThat(isEverFull(500, 13, 13)).isFalse();
      isEverFull(500, 13, 0);
    }
  }

  @Test
  void eachHandOverAndTakeOverGetsTimeToShowItsEffect() {
    assertThat(isEverFull(10_000, 13, 4)).isTrue();
    assertThat(isEverFull(2_500, 11, 4)).isFalse();
    assertThat(isEverFull(2_500, 12, 4)).isFalse();
    assertThat(isEverFull(500, 12, 4)).isTrue();
  }

  private boolean isEverFull(long forMillis, int groups, int behind) {
    boolean full = false;
    for (long end = millis + forMillis; millis < end; ) {
      millis += 100;
      full |= lateness.review(MILLISECONDS.toNanos(millis), groups, behind);
    }
    return full;
  }
}
