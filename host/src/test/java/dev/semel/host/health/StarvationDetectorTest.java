package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** On Linux a tick is about 2 ms late whenever no core is idle. */
class StarvationDetectorTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long LATE_NANOS = MILLISECONDS.toNanos(2);
  private static final long PUNCTUAL_NANOS = 100_000;

  private long cpuNanos;
  private long now;
  private final StarvationDetector detector = new StarvationDetector(() -> cpuNanos, 0);

  @Test
  void aNodeThatFillsItsOwnMachineIsNotStarvedButOneThatLosesItIs() {
    run(4, 5);
    assertThat(detector.isStarved()).isFalse();
    run(0.3, 2);
    assertThat(detector.isStarved()).isTrue();
  }

  @Test
  void longWaitsNowAndThenAreNoStarvation() {
    for (int tick = 0; tick < 100; tick++) {
      detector.onTick(tick % 5 == 0 ? 100 * LATE_NANOS : PUNCTUAL_NANOS, TICK_NANOS);
      assertThat(detector.isStarved()).isFalse();
    }
  }

  private void run(double cores, int seconds) {
    for (int tick = 0; tick < 20 * seconds; tick++) {
      now += TICK_NANOS;
      cpuNanos += (long) (cores * TICK_NANOS);
      detector.onTick(LATE_NANOS, TICK_NANOS);
      detector.measureUse(now);
    }
  }
}
