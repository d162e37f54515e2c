package dev.semel.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DueByMostClocksTest {
  @ParameterizedTest
  @CsvSource({
    "20000, 30000, 90000, true",
    "20000, 0, 90000, false",
    "20000, -4000, 90000, false",
    "100000, 30000, 90000, false",
    "-1, 30000, 90000, false"
  })
  void aDeadlineIsUndecidableOnlyBetweenClocksOfWhichMostAreWrong(
      long deadline, long second, long third, boolean expected) {
    assertThat(DueByMostClocks.isUndecidable(deadline, 0, new long[] {0, second, third}, 3))
        .isEqualTo(expected);
  }
}
