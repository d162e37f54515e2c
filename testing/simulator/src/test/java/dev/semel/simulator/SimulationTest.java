package dev.semel.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.simulator.world.Coverage;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);

  @Test
  void fixedSeedsKeepEveryPromiseAndReachEveryRareBranch() {
    Campaign campaign = Campaign.run(1, 500, THREADS, 5);

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.seeds()).isEqualTo(500);
    assertThat(Rare.values())
        .filteredOn(branch -> campaign.coverage().count(branch) == 0)
        .as("branches that no seed reached")
        .isEmpty();
  }

  /**
   * Each showed a bug of the system or of a check. What a seed plays changes with the code, so the
   * journal's page for each bug names the script that guards it.
   */
  @ParameterizedTest
  @ValueSource(
      longs = {
        575615753782L,
        363703615247L,
        363703616028L,
        363703617353L,
        5000150,
        6004551,
        6005581,
        6005777,
        6007629,
        6008045,
        6008797,
        6011427,
        6012750,
        6014081,
        6015636,
        6017717,
        6028777,
        6010548,
        6019468,
        6036309
      })
  void seedsThatOnceFailedAreClean(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }

  /** Another JVM has other identity hashes, and iterates over {@code Set.of} in another order. */
  @Test
  void seedsReplayExactlyInAnotherJvm() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process other =
        new ProcessBuilder(
                java, "-cp", classPath, Simulate.class.getName(), "--seed=1", "--seeds=20")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
        .contains("20 seeds from 1")
        .contains("digest %016x".formatted(Campaign.run(1, 20, 1, 20).digest()));
  }

  @Test
  void aFailingSeedNamesTheCommandThatReplaysIt() {
    Verdict verdict = new Verdict(42, new Violation("a rule", "evidence"), 1, 1, 1, new Coverage());

    assertThat(verdict.toString())
        .contains("a rule: evidence")
        .endsWith("bin/simulate --seed 42 --trace");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aSeedReplaysExactlyWhetherOrNotItIsTraced(long seed) {
    StringWriter trace = new StringWriter();
    long digest = Simulation.run(seed, null).digest();

    assertThat(Simulation.run(seed, new PrintWriter(trace)).digest()).isEqualTo(digest);
    assertThat(Simulation.run(seed, null).digest()).isEqualTo(digest);
    assertThat(trace.toString()).contains("HEALED");
    assertThat(Simulation.run(seed + 1000, null).digest()).isNotEqualTo(digest);
  }
}
