package dev.semel.server.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Quarantine quarantine = new Quarantine(nanos::get);

  @Test
  void oneKeyIsBarredThenAllAndThenNone() {
    hangAndStop("a");
    hangAndStop("b");
    assertThat(quarantine.bars("a")).isTrue();
    assertThat(quarantine.bars("innocent")).isFalse();

    hangAndStop("c");
    assertThat(quarantine.bars("innocent")).isTrue();

    nanos.addAndGet(Quarantine.PERIOD.toNanos());
    assertThat(quarantine.bars("a")).isFalse();
  }

  @Test
  void runsThatNeverEndCannotPileUp() {
    for (int i = 0; i < Quarantine.MOST_STUCK_RUNS; i++) {
      assertThat(quarantine.bars("a")).isFalse();
      quarantine.hung("a");
      nanos.addAndGet(Quarantine.PERIOD.toNanos());
    }
    assertThat(quarantine.bars("innocent")).isTrue();

    quarantine.stopped();
    assertThat(quarantine.bars("innocent")).isFalse();
  }

  private void hangAndStop(String key) {
    quarantine.hung(key);
    quarantine.stopped();
  }
}
