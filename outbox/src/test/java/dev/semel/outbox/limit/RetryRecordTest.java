package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RetryRecordTest {
  private final RetryRecord retries = new RetryRecord(0);
  private long nowNanos;

  /** So many effects take turns to fail a retry each second, while other calls succeed. */
  private boolean blamesAfter(int seconds, int effects) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += SECONDS.toNanos(1);
      retries.onRetries(false, List.of(new RetryRecord.Effect(0, second % effects)), nowNanos);
      retries.onSuccess(nowNanos);
    }
    return retries.blamesEffects(nowNanos);
  }

  @Test
  void oneEffectSaysNothingOfTheOthers() {
    assertThat(blamesAfter(100, 1)).isFalse();
  }

  @Test
  void oldFailuresAreForgotten() {
    assertThat(blamesAfter(8, 8)).isTrue();
    assertThat(blamesAfter(60, 1)).isFalse();
  }
}
