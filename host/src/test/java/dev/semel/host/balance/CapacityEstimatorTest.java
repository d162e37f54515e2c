package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.wire.NodeLoad;
import org.junit.jupiter.api.Test;

class CapacityEstimatorTest {
  private final CapacityEstimator capacity = new CapacityEstimator();
  private long now;

  @Test
  void getsAccustomedToALoadOnlyByCarryingIt() {
    assertThat(carry(0, 60, false).accustomed()).isLessThan(1000);
    assertThat(carry(1000, 1, false).accustomed()).isLessThan(1000);
    assertThat(carry(1000, 4, false).accustomed()).isEqualTo(1500);
    assertThat(carry(0, 60, false).accustomed()).isEqualTo(1500);
  }

  @Test
  void remembersAStrainForLongerEachTimeThatItComesBack() {
    assertThat(carry(1000, 1, true).ceiling()).isEqualTo(900);
    assertThat(carry(800, 10, false).ceiling()).isEqualTo(900);
    assertThat(carry(800, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);

    carry(1000, 1, true);
    assertThat(carry(800, 20, false).ceiling()).isEqualTo(900);
    assertThat(carry(800, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  @Test
  void takesNoMoreWhileItIsNearlyStrained() {
    assertThat(capacity.judge(now, 1000, CapacityEstimator.STRAINED_NANOS).ceiling())
        .isEqualTo(1000);
    assertThat(carry(1000, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  @Test
  void regainsItsLoadInStepsAfterAStrain() {
    carry(9000, 10, false);
    carry(1000, 1, true);
    assertThat(carry(1000, 60, false).accustomed()).isEqualTo(1500);
  }

  @Test
  void forgetsAStrainThatCameWithNoLoad() {
    assertThat(carry(0, 10, true).ceiling()).isZero();
    assertThat(carry(0, 1, false).ceiling()).isEqualTo(NodeLoad.UNLIMITED);
  }

  private NodeLoad carry(long load, int seconds, boolean strained) {
    NodeLoad judged = NodeLoad.NONE;
    for (int second = 0; second < seconds; second++) {
      now += SECONDS.toNanos(1);
      judged = capacity.judge(now, load, strained ? 2 * CapacityEstimator.STRAINED_NANOS : 0);
    }
    return judged;
  }
}
