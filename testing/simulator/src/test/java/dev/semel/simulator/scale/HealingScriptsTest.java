package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Healing, in simulated time. */
class HealingScriptsTest {
  private static final long HEAL_AFTER_NANOS = 3 * SECOND;

  /** A planned move of a group that serves commands first waits for up to 12 s, at random. */
  @Test
  void aNodeThatReturnsJustAsItIsGivenUpIsReplacedWithNoCooldown() {
    World world = new World(1, null);
    Fleet fleet = new Fleet(world, List.of("a", "b", "c", "d", "e", "f"), 8, List.of());
    fleet.cluster.healAfter(HEAL_AFTER_NANOS / MILLI);
    OnlyTheDeadAreReplaced maps =
        new OnlyTheDeadAreReplaced(
            world, HEAL_AFTER_NANOS, requireNonNull(fleet.cluster.machine(1).data().map()));
    fleet.history.add(maps);
    fleet.start();
    Machine victim = fleet.cluster.machine(3);
    maps.onDeath(victim.node());
    victim.kill();
    fleet.run(2 * SECOND);
    fleet.groups.forEach(fleet::count);
    fleet.await("it is given up", 20 * SECOND, () -> !maps.latest().dead().isEmpty());
    long sinceNanos = world.now();

    victim.start();
    fleet.await("healing ends", 60 * SECOND, () -> maps.latest().dead().isEmpty());

    assertThat(world.now() - sinceNanos).isLessThan(6 * SECOND);
  }
}
