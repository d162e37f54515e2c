package dev.semel.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.storage.KeyMapUse;
import java.util.Collections;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** One of five nodes with 64 even groups, as in journal/decisions/storage/large-stores.md. */
class HeapAdviceTest {
  private static final Budget DEFAULT = new Budget(4608L << 20, 0);
  private static final long INDEX_BYTES = 200_000_000;
  private static final long GROUP_BYTES_A_WEEK = 24_000_000;

  @Test
  void theDefaultHeapCarriesAWeekOfEvenOrdersWithTwoNodesDown() {
    assertThat(adviceFor(DEFAULT, 1).warning()).isEmpty();
    assertThat(adviceFor(new Budget(4L << 30, 0), 1).percentAfterFailures()).isGreaterThan(100);
  }

  @Test
  void theWarningComesBeforeTheMapsStopFittingAndNamesAHeapThatEndsIt() {
    assertThat(adviceFor(DEFAULT, 1.15).percentAfterFailures()).isLessThan(100);
    for (double weeks : new double[] {1.15, 7}) {
      String warning = adviceFor(DEFAULT, weeks).warning().orElseThrow();
      String named =
          Pattern.compile("-Xmx(\\d+)g").matcher(warning).results().toList().getFirst().group(1);

      assertThat(warning).contains("with 2 members");
      assertThat(
              adviceFor(new Budget(Long.parseLong(named) << 30, 0), weeks).percentAfterFailures())
          .isBetween(40, 67);
    }
  }

  private static HeapAdvice adviceFor(Budget budget, double weeks) {
    long groupBytes = Math.round(weeks * GROUP_BYTES_A_WEEK);
    return new HeapAdvice(
        budget, new KeyMapUse(INDEX_BYTES, Collections.nCopies(64, groupBytes), 0), 5);
  }
}
