package dev.semel.host.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.disk.LogRecord.Identity;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollbackDetectorTest {
  private final RollbackDetector detector =
      new RollbackDetector(List.of(at(1, 100)), List.of(at(1, 90)), 0, false);

  @Test
  void anOffsetBelowTheStoredOneIsRejectedInTheSameBoot() {
    assertThat(detector.admits(at(1, 99))).isFalse();
    assertThat(detector.admitsHeartbeat(at(1, 99), 90, at(1, 100))).isFalse();
    assertThat(detector.admitsHeartbeat(at(1, 100), 90, at(1, 100))).isTrue();
    assertThat(detector.admits(at(1, 99))).isFalse();
    assertThat(detector.admits(at(1, 100))).isTrue();
  }

  @Test
  void aHigherOffsetCountsForNothingUntilAHeartbeatHasShownTheCheckedOne() {
    assertThat(detector.admits(at(1, 500))).isFalse();
    assertThat(detector.admitsHeartbeat(at(1, 500), 89, at(1, 100))).isFalse();
    assertThat(detector.positionOf(7)).isEqualTo(at(1, 100));

    assertThat(detector.admitsHeartbeat(at(1, 500), 400, at(1, 100))).isTrue();
    detector.onLostTouch(7);
    assertThat(detector.admitsHeartbeat(at(1, 900), 399, at(1, 500))).isFalse();
    assertThat(detector.admits(at(1, 900))).isFalse();
  }

  @Test
  void framesMayOvertakeEachOtherOnlyWhileTheNodeStaysInTouch() {
    assertThat(detector.admitsHeartbeat(at(1, 300), 90, at(1, 100))).isTrue();
    assertThat(detector.admits(at(1, 200))).isTrue();
    detector.onLostTouch(7);
    assertThat(detector.admitsHeartbeat(at(1, 300), 90, at(1, 100))).isTrue();
    assertThat(detector.admits(at(1, 200))).isFalse();
    assertThat(detector.positionOf(7)).isEqualTo(at(1, 300));
  }

  @Test
  void manyBootsNeitherHideARollbackNorInventOne() {
    Identity identity = new Identity(1, 7, 1, List.of());
    for (int boot = 1; boot <= 1_500; boot++) {
      identity = identity.reboot(boot + 1, 100L * boot);
    }
    assertThat(identity.covers(at(1, 100))).isTrue();
    assertThat(identity.covers(at(1, 101))).isFalse();

    Identity checked = identity.withoutOldBoots();
    assertThat(checked.endedBoots()).hasSize(1_000);
    assertThat(checked.covers(at(1, 100))).isTrue();
    assertThat(checked.covers(at(1_400, 140_001))).isFalse();
  }

  private static DurablePosition at(long boot, long offset) {
    return new DurablePosition(7, boot, offset);
  }
}
