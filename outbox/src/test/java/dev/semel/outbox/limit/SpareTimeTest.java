package dev.semel.outbox.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A drain against a model of its loop. Most of a call's work comes with its answer, about 0.4 s
 * later. Work that does not fit queues, and a queue of 40 ms makes commits late.
 */
class SpareTimeTest {
  private static final double TICK_SECONDS = 0.01;
  private static final int TICKS = 12_000;
  private static final int RAMP_TICKS = 3_000;
  private static final int LATE_TICKS = 4;

  /**
   * @param capacity the calls a second that the loop could follow up with no other work
   * @param seenShare the part of its work that the loop counts, since waiting for a core looks idle
   */
  @ParameterizedTest(name = "capacity {0}, live work {1}, seen {2}")
  @CsvSource({
    "20000, 0, 1, 16000, 20",
    "33000, 0, 1, 23000, 20",
    "33000, 0.6, 1, 9000, 60",
    "4000, 0.3, 1, 2400, 60",
    "12000, 0.4, 0.5, 5000, 100"
  })
  void itUsesMostOfWhatIsLeftAndKeepsTheQueueShort(
      int capacity, double liveShare, double seenShare, int leastPerSecond, int mostMillis) {
    Random random = new Random(1);
    SpareTime spare = new SpareTime();
    double[] comingTicks = new double[TICKS + 300];
    double queuedTicks = 0;
    double longestTicks = 0;
    long calls = 0;
    for (int tick = 0; tick < TICKS; tick++) {
      while (spare.allowsCall()) {
        spare.spend(1);
        calls += tick >= RAMP_TICKS ? 1 : 0;
        int delayTicks = (int) Math.min(250, 30 * Math.exp(0.8 * random.nextGaussian()));
        comingTicks[tick] += 15.0 / capacity;
        comingTicks[tick + 1 + delayTicks] += 85.0 / capacity;
      }
      queuedTicks += comingTicks[tick] + liveShare * 2 * random.nextDouble();
      double workedTicks = Math.min(1, queuedTicks);
      queuedTicks -= workedTicks;
      longestTicks = Math.max(longestTicks, queuedTicks);
      spare.earn(
          TICK_SECONDS, (1 - seenShare * workedTicks) * TICK_SECONDS, queuedTicks < LATE_TICKS);
    }

    assertThat(calls * 100 / (TICKS - RAMP_TICKS))
        .as("calls a second")
        .isGreaterThan(leastPerSecond);
    assertThat(10 * longestTicks).as("the longest queue, in ms").isLessThan(mostMillis);
  }
}
