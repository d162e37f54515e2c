package dev.semel.peers.run;

import dev.semel.cli.Semel;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.Summary;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import dev.semel.lab.testbed.TrialContext;
import dev.semel.peers.aeron.AeronOptions;
import dev.semel.peers.postgres.PostgresOptions;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code testing/peers/run} command. */
@Command(
    name = "testing/peers/run",
    description =
        "Runs the reference workload on each system in turn. Exits with 0 if every audit is clean.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class Peers implements Callable<Integer> {
  private static final String PEER_CORES = "peer_cores";
  private static final String HEADING =
      "system    offered  settled  p50 ms   p99 ms  CPU us  audit   held";

  private final PrintWriter out = new PrintWriter(System.out, true, System.out.charset());

  @Parameters(
      paramLabel = "SYSTEM=RATE",
      arity = "1..*",
      description =
          "semel, aeron or postgres, and the orders a second to offer it. With LOW..HIGH for a rate, the rounds close in on the highest that it holds.")
  private List<String> runs;

  @Option(names = "--rounds", paramLabel = "N", description = "Times over (${DEFAULT-VALUE}).")
  private int rounds = 1;

  @Option(names = "--reports", paramLabel = "DIR", description = "Write each run's JSON there.")
  private @Nullable Path reports;

  @Option(
      names = "--sync-delay",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description = "Every sync of a log takes at least this long (2ms).")
  private Duration syncDelay = Duration.ofMillis(2);

  @Mixin private Workload workload;
  @Mixin private AeronOptions aeron;
  @Mixin private PostgresOptions postgres;

  @Option(names = "--postgres-set", paramLabel = "NAME=VALUE", description = "A server setting.")
  private List<String> postgresSettings = new ArrayList<>();

  @Option(
      names = "--peer-jvm",
      paramLabel = "OPTIONS",
      description = "For each JVM of a peer (${DEFAULT-VALUE}).")
  private String peerJvm =
      "-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:ConcGCThreads=4"
          + " -XX:ParallelGCThreads=4 -Xms12g -Xmx12g"
          + " -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders";

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new Peers());
    System.exit(command.setExecutionExceptionHandler(Semel::explain).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    List<Contender> plan = runs.stream().map(Contender::new).toList();
    if (rounds < 1) {
      throw new IllegalArgumentException("--rounds must be positive");
    }
    if (workload.warmUp + workload.duration > workload.retention.toSeconds()) {
      throw new IllegalArgumentException(
          "the peers expire nothing, so --retention must cover a run");
    }
    List<String> table = new ArrayList<>(List.of(HEADING));
    boolean clean = true;
    for (int round = 1; round <= rounds; round++) {
      for (Contender run : plan) {
        workload.rate = run.nextRate();
        out.printf(
            "%nRound %d: %s at %d, seed %d%n", round, run.system, workload.rate, workload.seed);
        Report report = measure(run.system);
        out.println(Summary.full(report));
        if (reports != null) {
          String name = "%s-%d-%d.json".formatted(run.system, workload.rate, round);
          report.writeJson(Files.createDirectories(reports).resolve(name));
        }
        table.add(line(run.system, report));
        run.onResult(report.held());
        clean &= report.audit().clean();
      }
      workload.seed++;
    }
    out.println();
    table.forEach(out::println);
    return clean ? 0 : 1;
  }

  private Report measure(String system) throws Exception {
    try (Processes processes = new Processes(syncDelay)) {
      Setup setup = new Setup();
      setup.syncDelay = syncDelay;
      List<String> jvm = List.of(peerJvm.strip().split("\\s+"));
      switch (system) {
        case "aeron" -> setup.starter = new AeronStarter(aeron, jvm, processes);
        case "postgres" ->
            setup.starter = new PostgresStarter(postgres, postgresSettings, jvm, processes);
        default -> {}
      }
      try (Testbed bed = Testbed.start(setup, workload)) {
        try {
          return Trial.run(bed, workload, trial -> meter(trial, processes), out);
        } finally {
          processes.kill(); // Before the testbed deletes their files.
        }
      }
    }
  }

  /** The lab asks Semel's nodes for their CPU time, and a peer's must come from the system. */
  private void meter(TrialContext trial, Processes processes) throws Exception {
    trial.at(0);
    Map<String, Duration> before = processes.cpu();
    trial.at(workload.duration);
    processes.checkRunning();
    processes.checkUnderFloor();
    double all = 0;
    for (Map.Entry<String, Duration> after : processes.cpu().entrySet()) {
      Duration used = after.getValue().minus(before.getOrDefault(after.getKey(), Duration.ZERO));
      double cores = used.toMillis() / 1000.0 / workload.duration;
      trial.note(after.getKey() + "_cores", Math.round(100 * cores) / 100.0);
      all += cores;
    }
    if (!before.isEmpty()) {
      trial.note(PEER_CORES, Math.round(100 * all) / 100.0);
    }
  }

  private static String line(String system, Report report) {
    double cpuMicros =
        report.notes().get(PEER_CORES) instanceof Double cores
            ? 1e6 * cores / report.settledOrdersPerS()
            : report.nodeCpuUsPerOrder();
    return String.format(
        Locale.ROOT,
        "%-8s %8.0f %8.0f %7.1f %8.1f %7.0f  %-6s  %s",
        system,
        report.offeredOrdersPerS(),
        report.settledOrdersPerS(),
        report.waitMs().p50(),
        report.waitMs().p99(),
        cpuMicros,
        report.audit().clean() ? "clean" : "FAILED",
        report.held() ? "yes" : "no: " + report.notHeldBecause().getFirst());
  }
}
