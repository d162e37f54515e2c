package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every tick is 2 ms late, as it is on Linux whenever no core is idle. */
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
    assertThat(isStarvedBeside(PUNCTUAL_NANOS)).isFalse();
    run(0.3, 2);
    assertThat(isStarvedBeside(PUNCTUAL_NANOS)).isTrue();
  }

  @Test
  void aNodeIsNotStarvedIfItsPeersWaitAsLong() {
    run(0.3, 5);
    assertThat(isStarvedBeside(LATE_NANOS)).isFalse();
  }

  private boolean isStarvedBeside(long peersLagNanos) {
    return detector.isStarvedUnlike(LongStream.of(peersLagNanos, peersLagNanos));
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
