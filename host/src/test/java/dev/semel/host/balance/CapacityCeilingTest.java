package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.wire.NodeLoad;
import org.junit.jupiter.api.Test;

/** The group is offered 1,000 requests a second, and the idle node estimates room for 5,000. */
class CapacityCeilingTest {
  private final CapacityCeiling ceiling = new CapacityCeiling();

  @Test
  void eachFailureHidesTheRoomForTwiceAsLong() {
    failAt(0);
    assertThat(idleCapacityAt(59)).isLessThan(1_000);
    assertThat(idleCapacityAt(60)).isEqualTo(5_000);

    serveAt(61);
    failAt(62);
    assertThat(idleCapacityAt(181)).isLessThan(1_000);
    assertThat(idleCapacityAt(182)).isEqualTo(5_000);
  }

  @Test
  void servingAsMuchForAWhileEndsIt() {
    failAt(0);
    serveAt(1);
    serveAt(20);
    assertThat(idleCapacityAt(21)).isEqualTo(5_000);
  }

  @Test
  void manyLightGroupsSetNoCeiling() {
    ceiling.apply(0, new NodeLoad(10, 1_000, 500, 0), 100, true);
    assertThat(idleCapacityAt(1)).isEqualTo(5_000);
  }

  private void failAt(int second) {
    ceiling.apply(SECONDS.toNanos(second), new NodeLoad(1, 1_000, 500, 0), 1_000, true);
  }

  private void serveAt(int second) {
    ceiling.apply(SECONDS.toNanos(second), new NodeLoad(1, 1_000, 5_000, 0), 1_000, false);
  }

  private long idleCapacityAt(int second) {
    return ceiling
        .apply(SECONDS.toNanos(second), new NodeLoad(0, 0, 5_000, 0), 0, false)
        .capacity();
  }
}
