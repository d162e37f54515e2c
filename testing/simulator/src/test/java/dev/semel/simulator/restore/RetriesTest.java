package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.Simulation;
import org.junit.jupiter.api.Test;

class RetriesTest {
  /** In this seed, more orders are held after a restore than a group's queue has places. */
  @Test
  void readsOfHeldOrdersDoNotShutOutTheRetries() {
    assertThat(Simulation.run(363703610273L, null).violation()).isNull();
  }
}
