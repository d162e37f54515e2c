package dev.semel.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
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

  @ParameterizedTest
  @CsvSource({
    "-20000, 0 -90000, 3, true",
    "20000, 0 90000, 3, true",
    "-20000, 0 0 -90000, 5, true",
    "-20000, 0 0 -90000, 3, false",
    "-20000, 0 0 0 -90000, 5, false",
    "-100000, 0 -90000, 3, false",
    "-20000, 0 90000, 3, false",
    "-2000, 0 -4000, 3, false",
    "-2000, 0 -4000 90000, 5, false"
  })
  void orWhereAWrongClockKeepsThosePresentFromAMajority(
      long deadline, String present, int members, boolean expected) {
    long[] clocks = Stream.of(present.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    assertThat(DueByMostClocks.isDisputed(deadline, 0, clocks, members)).isEqualTo(expected);
  }
}
