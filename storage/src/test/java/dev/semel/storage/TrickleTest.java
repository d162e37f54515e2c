package dev.semel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrickleTest {
  private long nowNanos;
  private final Trickle trickle = new Trickle(() -> nowNanos, nanos -> nowNanos += nanos);

  @Test
  void aPauseEarnsNoBurst() {
    nowNanos = 60_000_000_000L;
    trickle.limit(1000);

    assertThat(millisOfWrites(4)).containsExactly(0L, 95L, 195L, 295L);
  }

  @Test
  void aLimitThatIsNotRenewedEnds() {
    trickle.limit(1000);

    assertThat(millisOfWrites(50).getLast()).isEqualTo(1100);
  }

  @Test
  void aLiftedLimitLeavesNoDebt() {
    trickle.limit(1);
    trickle.await(100);
    trickle.lift();

    assertThat(millisOfWrites(3)).containsOnly(0L);
  }

  @ParameterizedTest
  @CsvSource({"1, 128", "12, 128", "45, 512", "500, 1024"})
  void aHigherRateHasLargerPieces(long megabytesASecond, int kibibytes) {
    trickle.limit(megabytesASecond * 1_000_000);

    assertThat(trickle.pieceBytes()).isEqualTo(kibibytes << 10);
  }

  private List<Long> millisOfWrites(int count) {
    long start = nowNanos;
    List<Long> millis = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      trickle.await(100);
      millis.add((nowNanos - start) / 1_000_000);
    }
    return millis;
  }
}
