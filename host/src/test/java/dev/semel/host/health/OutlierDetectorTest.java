package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.policy.Policy.Health;
import dev.semel.host.wire.NodeHealth;
import org.junit.jupiter.api.Test;

class OutlierDetectorTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private final OutlierDetector lag =
      new OutlierDetector(Health.LAGGING_NANOS, NodeHealth::lagNanos);

  @Test
  void shortWaitsAtEveryTickCount() {
    for (int tick = 0; tick < 40; tick++) {
      lag.sample(MILLISECONDS.toNanos(4), TICK_NANOS);
    }
    assertThat(lag.isLong()).isTrue();
  }

  @Test
  void longWaitsNowAndThenDoNot() {
    for (int tick = 0; tick < 100; tick++) {
      lag.sample(tick % 5 == 0 ? MILLISECONDS.toNanos(200) : 100_000, TICK_NANOS);
      assertThat(lag.isLong()).isFalse();
    }
  }
}
