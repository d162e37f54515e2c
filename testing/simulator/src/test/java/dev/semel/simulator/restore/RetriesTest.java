package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetriesTest {
  /**
   * These seeds once held more orders after a restore than a group's queue has places. What a seed
   * plays changes with the simulator, so {@code FullQueueTest} sets that situation up.
   */
  @ParameterizedTest
  @ValueSource(longs = {363703610273L, 363703612345L, 363703613241L, 363703615545L})
  void readsOfHeldOrdersDoNotShutOutTheRetries(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }
}
