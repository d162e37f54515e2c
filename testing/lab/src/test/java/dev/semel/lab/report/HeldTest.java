package dev.semel.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeldTest {
  @Test
  void runOnEveryLimitIsHeld() {
    List<Long> backlog = List.of(60_000L, 70_000L, 61_000L, 62_000L);
    assertThat(Held.misses(new Held.Figures(30, 1000, 990, backlog, 25, 100, 0.00009, 0, true)))
        .isEmpty();
  }

  @Test
  void eachLimitJustMissedIsNamed() {
    List<Long> backlog = List.of(60_000L, 63_000L, 66_000L, 69_000L);
    assertThat(Held.misses(new Held.Figures(31, 1000, 989, backlog, 25.1, 100.1, 0.0001, 1, false)))
        .hasSize(8)
        .doesNotHaveDuplicates();
  }
}
