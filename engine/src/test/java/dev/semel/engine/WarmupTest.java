package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class WarmupTest {
  /** It checks its own replies, and a node whose warm-up fails halts. */
  @Test
  void runsToItsEnd() {
    assertThatCode(Warmup::run).doesNotThrowAnyException();
  }
}
