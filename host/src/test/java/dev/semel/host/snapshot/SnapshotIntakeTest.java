package dev.semel.host.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings.CopyRates;
import dev.semel.vsr.log.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotIntakeTest {
  private final SnapshotIntake intake = new SnapshotIntake(1_000, CopyRates.DEFAULT, () -> 0);

  @Test
  void groupsThatAreDownTakeFarMoreSlotsThanThoseThatServe() {
    assertThat(begin(/* urgent= */ false)).isEqualTo(4);
    assertThat(begin(/* urgent= */ true)).isEqualTo(16);
    assertThat(intake.windowChunks()).isEqualTo(2);
  }

  private long begin(boolean urgent) {
    return IntStream.range(0, 64)
        .filter(group -> intake.tryBegin(new Member(1 + group % 4, 1), urgent))
        .count();
  }
}
