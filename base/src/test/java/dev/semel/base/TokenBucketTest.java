package dev.semel.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private static final long SECOND = 1_000_000_000;

  /** The clock wraps around during each test, as {@link System#nanoTime} may. */
  private static final long START = Long.MAX_VALUE - 1;

  private final TokenBucket bucket = new TokenBucket(10, 30, START);

  @Test
  void onlyWholeTokensAreTakenAndTheFractionIsKept() {
    assertThat(drainAt(0)).isZero();
    assertThat(drainAt(SECOND / 4)).isEqualTo(2);
    assertThat(drainAt(SECOND / 2)).isEqualTo(3);
  }

  @Test
  void neitherTimeNorAdditionsExceedTheCapacity() {
    assertThat(drainAt(60 * SECOND)).isEqualTo(30);
    bucket.add(100);
    assertThat(bucket.tokens()).isEqualTo(30);
  }

  @Test
  void aDebtIsRepaidBeforeAnythingElseIsTaken() {
    bucket.take(20);
    assertThat(bucket.debtNanos()).isEqualTo(2 * SECOND);
    assertThat(drainAt(2 * SECOND)).isZero();
    refillAt(3 * SECOND);
    assertThat(bucket.debtNanos()).isEqualTo(-SECOND);
  }

  @Test
  void timesOutOfOrderEarnNothingTwice() {
    assertThat(drainAt(2 * SECOND)).isEqualTo(20);
    assertThat(drainAt(SECOND)).isZero();
    assertThat(drainAt(2 * SECOND)).isZero();
  }

  @Test
  void aNewRateAndCapacityApplyAtTheNextRefill() {
    bucket.setTokens(5);
    bucket.setRate(100, 200);
    assertThat(drainAt(SECOND)).isEqualTo(105);
    assertThat(drainAt(60 * SECOND)).isEqualTo(200);
  }

  private void refillAt(long elapsedNanos) {
    bucket.refill(START + elapsedNanos);
  }

  private int drainAt(long elapsedNanos) {
    refillAt(elapsedNanos);
    int taken = 0;
    while (bucket.tryTake()) {
      taken++;
    }
    return taken;
  }
}
