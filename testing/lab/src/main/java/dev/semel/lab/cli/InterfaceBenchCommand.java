package dev.semel.lab.cli;

import dev.semel.cli.terminal.Columns;
import dev.semel.lab.load.InterfaceBench;
import dev.semel.lab.load.InterfaceBench.Path;
import dev.semel.lab.load.InterfaceBench.RequestKind;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.ThreadKind;
import dev.semel.lab.report.ThreadTimes;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "ways",
    description = {
      "Times each way in, one after another, on five nodes with instant services.",
      "Exits with 1 if any request failed."
    })
final class InterfaceBenchCommand implements Callable<Integer> {
  private record Way(RequestKind kind, Path path) {}

  private static final List<Way> WAYS =
      List.of(
          new Way(RequestKind.ORDER, Path.JAVA_CLIENT),
          new Way(RequestKind.ORDER, Path.HTTP_1_AT_PRIMARY),
          new Way(RequestKind.ORDER, Path.HTTP_1_FORWARDED),
          new Way(RequestKind.ORDER, Path.HTTP_2_FORWARDED),
          new Way(RequestKind.SETTLED_ORDER, Path.JAVA_CLIENT),
          new Way(RequestKind.OUTBOX_ORDER, Path.JAVA_CLIENT),
          new Way(RequestKind.LARGE_ORDER, Path.JAVA_CLIENT),
          new Way(RequestKind.LARGE_ORDER, Path.HTTP_1_FORWARDED),
          new Way(RequestKind.READ, Path.JAVA_CLIENT),
          new Way(RequestKind.READ, Path.HTTP_1_FORWARDED),
          new Way(RequestKind.READ, Path.HTTP_2_FORWARDED));

  @Spec private CommandSpec spec;

  @Option(names = "--rate", paramLabel = "N", description = "Requests a second (${DEFAULT-VALUE}).")
  private int rate = 1000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "For each way, after as long a warm-up of each (${DEFAULT-VALUE}).")
  private int duration = 5;

  @Option(
      names = "--sync-delay",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description = "Makes every sync of a node's log take at least this long (2ms).")
  private Duration syncDelay = Duration.ofMillis(2);

  @Option(
      names = "--only",
      paramLabel = "REQUEST",
      split = ",",
      description = "Only these, of ${COMPLETION-CANDIDATES}.")
  private List<RequestKind> only = new ArrayList<>();

  @Option(
      names = "--destinations",
      paramLabel = "N",
      description =
          "The built-in outbox has this many, beside Larkfield's five (${DEFAULT-VALUE}).")
  private int destinations = 1;

  @Override
  public Integer call() throws Exception {
    if (destinations < 1) {
      throw new IllegalArgumentException("--destinations must be positive");
    }
    Workload workload = new Workload();
    workload.rate = rate;
    workload.duration = duration;
    Setup setup = new Setup();
    setup.instantServices = true;
    setup.syncDelay = syncDelay;
    IntStream.rangeClosed(1, destinations).forEach(it -> setup.moreDestinations.add("shop-" + it));
    setup.tables.add(
        "[settings.outbox]\ndestinations = '" + String.join(",", setup.moreDestinations) + "'");
    try (Testbed bed = Testbed.start(setup, workload);
        InterfaceBench bench = new InterfaceBench(bed.cluster().urls(), setup.moreDestinations)) {
      timeAll(bed, bench, newTable());
      Columns table = newTable();
      long failures = timeAll(bed, bench, table);
      spec.commandLine().getOut().printf("%d requests a second%n%s", rate, table);
      return failures == 0 ? 0 : 1;
    }
  }

  private static Columns newTable() {
    return new Columns("REQUEST", "WAY", "P50 MS", "P99 MS", "NODE CPU US", "LOOPS US", "FAILED");
  }

  /** The CPU is all that the nodes used meanwhile, for an order its effects included. */
  private long timeAll(Testbed bed, InterfaceBench bench, Columns table) throws Exception {
    ThreadTimes times = new ThreadTimes(java.nio.file.Path.of("/proc"), bed::nodeProcessIds);
    long failures = 0;
    for (Way way : WAYS) {
      if (!only.isEmpty() && !only.contains(way.kind)) {
        continue;
      }
      ClusterStatus before = bed.cluster().await(ClusterStatus::healthy);
      List<Integer> primaries = new ArrayList<>();
      before.groups().forEach(it -> primaries.add(Objects.requireNonNull(it.primary()) - 1));
      long loopMicros = -times.read().getOrDefault(ThreadKind.LOOPS, 0L);
      InterfaceBench.Timing timing = bench.time(way.path, way.kind, primaries, rate, duration);
      loopMicros += times.read().getOrDefault(ThreadKind.LOOPS, 0L);
      long cpuMicros = cpuMicros(bed.cluster().await(ClusterStatus::healthy)) - cpuMicros(before);
      table.add(
          words(way.kind),
          words(way.path),
          String.format(Locale.ROOT, "%.2f", timing.medianMillis()),
          String.format(Locale.ROOT, "%.2f", timing.p99Millis()),
          cpuMicros / timing.requests(),
          loopMicros / timing.requests(),
          timing.failures());
      failures += timing.failures();
    }
    return failures;
  }

  private static long cpuMicros(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream()
        .mapToLong(it -> it.counters().cpuMicros())
        .sum();
  }

  private static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
