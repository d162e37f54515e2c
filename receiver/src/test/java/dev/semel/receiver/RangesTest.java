package dev.semel.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RangesTest {
  private static final int BITS = 7;

  @Test
  void minusIsRightForEveryPairOfSmallSetsAtBothEndsOfTheNumbers() {
    for (long lowest : new long[] {1, Long.MAX_VALUE - BITS + 1}) {
      for (int mine = 0; mine < 1 << BITS; mine++) {
        for (int theirs = 0; theirs < 1 << BITS; theirs++) {
          Ranges left = ranges(lowest, mine).minus(ranges(lowest, theirs));
          assertThat(left).isEqualTo(ranges(lowest, mine & ~theirs));
          assertThat(left.size()).isEqualTo(Integer.bitCount(mine & ~theirs));
        }
      }
    }
  }

  private static Ranges ranges(long lowest, int bits) {
    Ranges ranges = Ranges.EMPTY;
    for (int bit = 0; bit < BITS; bit++) {
      if ((bits >> bit & 1) == 1) {
        ranges = ranges.union(Ranges.of(lowest + bit, lowest + bit));
      }
    }
    return ranges;
  }
}
