package dev.semel.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.lab.testbed.ArchiveOptions;
import dev.semel.processes.BucketServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ChaosTest {
  private static final int SCENARIOS_A_RUN = 4;
  private static final String UPGRADE = "upgrade";

  /** It takes minutes, mostly in waiting, so it starts first and runs beside the rest. */
  private static final String LONGEST = "grow";

  private final StringWriter output = new StringWriter();
  private final ArchiveOptions archive = new ArchiveOptions();
  private Path previousRelease;

  /** Starting eleven JVMs is much of a short run, so the scenarios that can share one do. */
  static Stream<List<String>> everyScenario() {
    List<String> shared = new ArrayList<>();
    List<List<String>> runs = new ArrayList<>();
    for (String name : new Scenarios.Names()) {
      if (Scenarios.named(List.of(name)).get(name).sharesItsRun()) {
        shared.add(name);
      } else if (!name.equals(UPGRADE)) {
        runs.add(List.of(name));
      }
    }
    shared.remove(LONGEST);
    runs.addAll(0, shared.stream().gather(Gatherers.windowFixed(SCENARIOS_A_RUN)).toList());
    runs.addFirst(List.of(LONGEST));
    return runs.stream();
  }

  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @MethodSource("everyScenario")
  void shortRunShowsItsClaimsWithACleanAudit(List<String> scenarios) throws Exception {
    assertPasses(scenarios);
  }

  @Test
  @Tag("external")
  @Execution(ExecutionMode.CONCURRENT)
  void restoreFromABucketShowsItsClaimsWithACleanAudit(@TempDir Path folder) throws Exception {
    try (BucketServer bucket = new BucketServer(folder)) {
      archive.url = "s3://" + BucketServer.BUCKET + "/archive";
      archive.settings = bucket.settings().lines().filter(it -> !it.startsWith("url")).toList();
      assertPasses(List.of("restore"));
    }
  }

  /** It needs git, and a clone that has the previous release's commit. */
  @Test
  @Tag("external")
  @Execution(ExecutionMode.CONCURRENT)
  void upgradeFromThePreviousReleaseRollsWithACleanAudit() throws Exception {
    Process build =
        new ProcessBuilder("../previous-release").redirectError(Redirect.INHERIT).start();
    String folder = new String(build.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(build.waitFor()).isZero();
    previousRelease = Path.of(folder);
    assertPasses(List.of(UPGRADE));
  }

  private void assertPasses(List<String> scenarios) throws Exception {
    Chaos.Outcome outcome;
    try {
      outcome = run(scenarios);
    } catch (Exception broken) {
      throw new AssertionError(scenarios + " did not end:\n" + output, broken);
    }
    assertThat(outcome.passed())
        .as(
            "%s%n%s%nReplay: bin/larkfield chaos --short --seed 1 --scenario %s",
            output, outcome.verdict(), String.join(",", scenarios))
        .isTrue();
  }

  @Test
  void wrongChoiceIsNamedBeforeAnythingStarts() {
    assertThatThrownBy(() -> run(List.of("kill-three")))
        .hasMessageContaining("kill-two, power-cut");
    assertThatThrownBy(() -> run(List.of("split", "in-doubt")))
        .hasMessageContaining("in-doubt needs a cluster of its own");
    ChaosOptions options = new ChaosOptions();
    options.scenarios = List.of("unfenced-service");
    options.thirdParty = true;
    assertThatThrownBy(() -> Chaos.run(options, new PrintWriter(output)))
        .hasMessageContaining("cannot run with --third-party");
  }

  @Test
  void shortRunIsJudgedOnOutcomesButNotOnTimes() {
    for (boolean brief : List.of(true, false)) {
      Claims claims = new Claims(brief, new PrintWriter(output)).about("split");
      claims.atLeast("frames were lost", 0, 1, "frames");
      claims.atMost("nothing is answered", 0, 0, "requests");
      claims.timed("refusals are prompt", 1001, 1000, "ms");
      assertThat(claims.failedClaims())
          .startsWith("split: frames were lost")
          .hasSize(brief ? 1 : 2);
    }
  }

  private Chaos.Outcome run(List<String> scenarios) throws Exception {
    ChaosOptions options = new ChaosOptions();
    options.scenarios = scenarios;
    options.flows = Collections.disjoint(scenarios, List.of("random", "restore", UPGRADE)) ? 0 : 20;
    options.previousRelease = previousRelease;
    options.brief = true;
    options.seed = 1;
    options.archive = archive;
    return Chaos.run(options, new PrintWriter(output, true));
  }
}
