package dev.semel.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.port.Destination;
import java.time.Duration;
import java.util.List;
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

  @Test
  void anIdleGroupWakesInTimeToRenewADeclaredRate() {
    assertThat(sleepOfIdleGroup(Destination.fenced("pay"))).isGreaterThan(Duration.ofSeconds(5));
    assertThat(sleepOfIdleGroup(Destination.fenced("pay").withCallsPerSecond(10)))
        .isBetween(Duration.ofMillis(100), Duration.ofMillis(500));
  }

  private static Duration sleepOfIdleGroup(Destination destination) {
    TestGroup idle = new TestGroup(1);
    idle.destinations = List.of(destination);
    idle.claimsFail = true; // Or it would be its own broker, which requests keep awake.
    idle.newView().runSeconds(60);
    return Duration.ofNanos(idle.primary.sleepNanos());
  }
}
