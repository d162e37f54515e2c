package dev.semel.simulator;

import static dev.semel.simulator.world.World.MICRO;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.host.status.HostStatus;
import dev.semel.simulator.ScriptedLoad.Tally;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loops that are busy for about half of their time, and lose some in pauses that show neither as
 * work nor as a wait for a processor.
 */
class StolenTimeScriptsTest {
  private static final int GROUPS_A_NODE = 6;

  private final ScriptedCluster semel =
      new ScriptedCluster(5, 5 * GROUPS_A_NODE, 1, HostSettings.DEFAULTS, 0);
  private final ScriptedLoad load = new ScriptedLoad(semel, 500);
  private final List<NodeProcess> nodes =
      semel.cluster.machines().stream().map(it -> requireNonNull(it.process())).toList();
  private final NodeProcess victim = nodes.getFirst();
  private final Random random = new Random(1);

  @BeforeEach
  void loadTheLoops() {
    load.run(10 * SECOND);
    semel.onCount =
        () -> {
          for (int part = 0; part < 400; part++) {
            nodes.forEach(NodeProcess::chargeRun);
          }
        };
    nodes.forEach(node -> node.slowDown(10 * MICRO, 600 * SECOND));
    load.run(2 * SECOND);
    assertThat(nodes).allMatch(node -> leads(node) == GROUPS_A_NODE);
  }

  @Test
  void aNodeThatFallsBehindGivesAwayAFewGroupsInSeconds() {
    long before = handOvers();
    steal(victim, 0.65, 30 * SECOND);
    load.run(6 * SECOND);
    assertThat(leads(victim)).isBetween(GROUPS_A_NODE - 2, GROUPS_A_NODE - 1);

    load.run(12 * SECOND);
    Tally relieved = load.run(7 * SECOND);
    assertThat(relieved.refused).isZero();
    assertThat(relieved.longestWaitNanos).isLessThan(150 * MILLI);
    assertThat(leads(victim)).isPositive();
    assertThat(handOvers() - before).isEqualTo(GROUPS_A_NODE - leads(victim));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.5, 0.65})
  void nothingMovesWhileAllNodesLoseAsMuch(double share) {
    long before = handOvers();
    nodes.forEach(node -> steal(node, share, 20 * SECOND));
    load.run(30 * SECOND);
    assertThat(handOvers()).isEqualTo(before);
  }

  @Test
  void aNodeThatIsBehindForTwoSecondsKeepsItsGroups() {
    long before = handOvers();
    steal(victim, 0.9, SECOND);
    load.run(10 * SECOND);
    assertThat(handOvers()).isEqualTo(before);
  }

  private void steal(NodeProcess node, double share, long nanos) {
    for (long atNanos = 0; atNanos < nanos; ) {
      long pauseNanos = random.nextLong(5 * MILLI, 50 * MILLI);
      semel.world.after(atNanos, () -> node.stallLoops(pauseNanos));
      atNanos += (long) (pauseNanos / share);
    }
  }

  private long handOvers() {
    return nodes.stream().mapToLong(node -> status(node).handOvers()).sum();
  }

  private static int leads(NodeProcess node) {
    return status(node).nodeHealth().load().groups();
  }

  private static HostStatus status(NodeProcess node) {
    return requireNonNull(node.host()).status();
  }
}
