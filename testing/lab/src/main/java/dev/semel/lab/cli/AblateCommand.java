package dev.semel.lab.cli;

import dev.semel.lab.cost.Ablation;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "ablate",
    description =
        "Runs the benchmark while settings take turns, and prints what an order costs under each. Linux only.")
final class AblateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Workload workload;
  @Mixin private Setup setup;
  @Mixin private ReportOptions output;

  @Option(
      names = "--setting",
      required = true,
      paramLabel = "NAME:[CLASS.FIELD=VALUE,...]",
      description = "Static fields of the nodes, and their values as JSON. Repeatable.")
  private List<String> settings;

  @Override
  public Integer call() throws Exception {
    Ablation ablation = new Ablation(settings, workload.duration);
    output.check();
    PrintWriter out = spec.commandLine().getOut();
    Report report;
    try (Testbed bed = Testbed.start(setup, workload)) {
      report = Trial.run(bed, workload, ablation, out);
    }
    int status = output.publish(report, out);
    ablation.print(report, out);
    return status;
  }
}
