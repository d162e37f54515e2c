package dev.semel.lab.chaos;

import dev.semel.lab.testbed.ArchiveOptions;
import dev.semel.lab.testbed.Setup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which scenarios to run, and how hard. */
public final class ChaosOptions {
  @Option(
      names = "--scenario",
      required = true,
      split = ",",
      paramLabel = "NAME",
      completionCandidates = Scenarios.Names.class,
      description = "One of ${COMPLETION-CANDIDATES}. Several are played in turn, under one audit.")
  public List<String> scenarios = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Orders a second; by default 5,000, or more where a backlog is needed.")
  public @Nullable Integer rate;

  @Option(names = "--seed", paramLabel = "N", description = "By default a new one, printed.")
  public long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--short",
      description = "A small, quick run that fits two cores. Times are reported and not judged.")
  public boolean brief;

  @Option(names = "--third-party", description = Setup.THIRD_PARTY)
  public boolean thirdParty;

  @Option(
      names = "--flows",
      paramLabel = "N",
      description =
          "Also runs and audits so many whole order flows a second, with timers and shared stock.")
  public int flows;

  @Option(
      names = "--old",
      paramLabel = "DIR",
      description = "For upgrade: the checkout that testing/previous-release builds.")
  public @Nullable Path previousRelease;

  @Mixin public ArchiveOptions archive = new ArchiveOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "A new folder for data and logs, which is kept. By default a temporary one.")
  public @Nullable Path folder;
}
