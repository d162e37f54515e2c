package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.wire.NodeLoad;
import org.junit.jupiter.api.Test;

class CapacityEstimatorTest {
  private final CapacityEstimator capacity = new CapacityEstimator();
  private long now;

  @Test
  void warmsUpForALoadOnlyByCarryingIt() {
    assertThat(carry(0, 60, false).warmLoad()).isLessThan(1000);
    assertThat(carry(1000, 1, false).warmLoad()).isLessThan(1000);
    assertThat(carry(1000, 4, false).warmLoad()).isEqualTo(1500);
    assertThat(carry(0, 60, false).warmLoad()).isEqualTo(1500);
  }

  @Test
  void remembersALagForLongerEachTimeThatItComesBack() {
    assertThat(carry(1000, 1, true).ceiling()).isEqualTo(900);
    assertThat(carry(800, 10, false).ceiling()).isEqualTo(900);
    assertThat(carry(800, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);

    carry(1000, 1, true);
    assertThat(carry(800, 20, false).ceiling()).isEqualTo(900);
    assertThat(carry(800, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  @Test
  void takesNoMoreWhileItIsNearlyLagging() {
    assertThat(capacity.judge(now, 1000, CapacityEstimator.LAGGING_NANOS).ceiling())
        .isEqualTo(1000);
    assertThat(carry(1000, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  @Test
  void regainsItsLoadInStepsAfterALag() {
    carry(9000, 10, false);
    carry(1000, 1, true);
    assertThat(carry(1000, 60, false).warmLoad()).isEqualTo(1500);
  }

  @Test
  void forgetsALagThatCameWithNoLoad() {
    assertThat(carry(0, 10, true).ceiling()).isZero();
    assertThat(carry(0, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  private NodeLoad carry(long load, int seconds, boolean lagging) {
    NodeLoad judged = NodeLoad.NONE;
    for (int second = 0; second < seconds; second++) {
      now += SECONDS.toNanos(1);
      judged = capacity.judge(now, load, lagging ? 2 * CapacityEstimator.LAGGING_NANOS : 0);
    }
    return judged;
  }
}
