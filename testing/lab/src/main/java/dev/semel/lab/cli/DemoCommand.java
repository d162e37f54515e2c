package dev.semel.lab.cli;

import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.report.Summary;
import dev.semel.lab.testbed.NodeFault;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Places orders on five nodes, kills one midway, restarts it, and audits the run.")
final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    Workload workload = new Workload();
    workload.rate = 300;
    workload.warmUp = 2;
    workload.duration = 12;
    workload.customers = 100_000;

    PrintWriter out = spec.commandLine().getOut();
    out.printf("Seed %d. Starting five nodes and five outside services.%n", workload.seed);
    Report report;
    try (Testbed bed = Testbed.start(Setup.small(), workload)) {
      report = Trial.run(bed, workload, NodeFault.KILL.between(4, 7), out);
    }
    out.println();
    out.println(Summary.brief(report));
    return report.audit().clean() ? 0 : 1;
  }
}
