package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleDestinationsTest {
  private final TestGroup group = new TestGroup(1).newView();

  @Test
  void aDestinationWithNoOpenEffectIsSeldomTicked() {
    group.runSeconds(2);
    group.busyReadings = 0;
    group.runSeconds(2);

    assertThat(group.busyReadings / group.destinations.size()).isBetween(9, 11);
  }

  @Test
  void itsNextEffectWaitsForNoTick() {
    group.runSeconds(2);
    group.order("o1");

    assertThat(group.services.get("pay").actions).hasSize(1);
  }
}
