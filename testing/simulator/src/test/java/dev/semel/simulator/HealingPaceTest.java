package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.Rare;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 6 takes node 5's place in a group of 400 kB, and may take in 20 kB a second. */
class HealingPaceTest {
  private static final HostSettings SETTINGS =
      new HostSettings(
          ReplicaSettings.DEFAULTS,
          ClusterShape.draw(new Prng(1)).host().logSizes(),
          300 * MILLI,
          SECOND,
          1 << 20,
          0,
          1 << 20,
          4_000,
          20_000,
          Engine.FEATURE_LEVEL);

  @Test
  void healingIsPacedAtTwiceTheRateOfAMove() {
    double ratio = (double) simulatedNanosToCopy(_ -> {}) / simulatedNanosToCopy(Machine::kill);

    assertThat(ratio).as("the node's whole rate would give 4").isBetween(1.7, 2.3);
  }

  @Test
  void bothRatesCanBeSet() {
    HostSettings slowHealing = SETTINGS.with(new HostSettings.CopyRates(2_500, 4_000));
    double ratio =
        (double) simulatedNanosToCopy(slowHealing, Machine::kill)
            / simulatedNanosToCopy(slowHealing, _ -> {});

    assertThat(ratio).isBetween(1.45, 1.75);
  }

  private static long simulatedNanosToCopy(Consumer<Machine> fateOfNode5) {
    return simulatedNanosToCopy(SETTINGS, fateOfNode5);
  }

  private static long simulatedNanosToCopy(HostSettings settings, Consumer<Machine> fateOfNode5) {
    ScriptedCluster semel = new ScriptedCluster(6, 1, settings);
    semel.assign(List.of(List.of(1, 2, 3, 4, 5)), Set.of());
    for (int i = 0; i < 200; i++) {
      semel.store(0, 2_000);
    }
    fateOfNode5.accept(semel.cluster.machine(5));
    semel.run(5 * SECOND);

    semel.assign(List.of(List.of(1, 2, 3, 4, 6)), Set.of());
    long startNanos = semel.world.now();
    while (semel.world.coverage().count(Rare.SNAPSHOT_INSTALLED) == 0) {
      assertThat(semel.world.now() - startNanos).isLessThan(300 * SECOND);
      semel.run(SECOND);
    }
    return semel.world.now() - startNanos;
  }
}
