package dev.semel.simulator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedRestoreSeedsTest {
  /** In each, a restore returned to a call that a discarded history had made under another ID. */
  @ParameterizedTest
  @ValueSource(longs = {880905790729L, 517240931421L, 517240931433L, 880905789593L})
  void aRestoredCallNeitherActsAgainNorCountsAsUndone(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }
}
