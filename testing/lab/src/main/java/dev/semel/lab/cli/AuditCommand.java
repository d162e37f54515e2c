package dev.semel.lab.cli;

import dev.semel.lab.audit.Audit;
import dev.semel.lab.audit.Findings;
import dev.semel.lab.audit.RecordSource;
import dev.semel.lab.load.Workload;
import dev.semel.lab.record.RunDescription;
import dev.semel.lab.report.Gauges;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.Reporter;
import dev.semel.lab.report.Summary;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Checks a run's records, during the run or after it, and reports on the whole.")
final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ReportOptions output;

  @Option(
      names = "--load",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The --records address of every load process.")
  private List<String> loadAddresses;

  @Option(
      names = "--services",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The records address of every service process.")
  private List<String> serviceAddresses;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster file, to report the nodes' CPU, bytes, memory and hand-overs.")
  private @Nullable Path config;

  @Option(
      names = "--third-party",
      description = "Payment and courier are third parties, so their calls carry no view.")
  private boolean thirdParty;

  @Option(names = "--keep-records", description = "Do not delete records once they are checked.")
  private boolean keepRecords;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description = "How long to wait for a silent process, or for calls that are due (60s).")
  private Duration patience = Duration.ofSeconds(60);

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.check();
    PrintWriter out = spec.commandLine().getOut();
    List<RecordSource> loads = sources(loadAddresses);
    List<RecordSource> services = sources(serviceAddresses);
    Report report;
    try (ClusterAdmin operator =
            config == null ? null : new ClusterAdmin(ClusterFile.read(config));
        Audit audit =
            new Audit(
                loads,
                services,
                it -> thirdParty && it.mayGoToThirdParty(),
                patience,
                !keepRecords)) {
      RunDescription run = audit.begin();
      List<RecordSource> all = Stream.concat(loads.stream(), services.stream()).toList();
      try (Gauges gauges = new Gauges(run, operator, all)) {
        Findings findings = audit.follow(run, Summary.progressTo(out, gauges));
        report = new Reporter(run, findings).report(gauges, List.of(), Map.of());
      }
      audit.release();
    }
    return output.publish(report, out);
  }

  private static List<RecordSource> sources(List<String> addresses) {
    return addresses.stream()
        .distinct()
        .map(address -> new RecordSource(URI.create("http://" + Address.parse(address))))
        .toList();
  }
}
