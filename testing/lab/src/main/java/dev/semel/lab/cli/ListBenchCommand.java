package dev.semel.lab.cli;

import dev.semel.lab.flows.ListBench;
import dev.semel.lab.flows.Tracked;
import dev.semel.lab.load.Workload;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "lists",
    description = "Runs `bench --track list`, and reads a long list beside it.")
final class ListBenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Workload workload;
  @Mixin private Setup setup;
  @Mixin private ReportOptions output;

  @Option(names = "--keys", paramLabel = "N", description = "How many it has (1,000,000).")
  private int keys = 1_000_000;

  @Override
  public Integer call() throws Exception {
    output.check();
    Tracked.LIST.applyTo(setup);
    PrintWriter out = spec.commandLine().getOut();
    try (Testbed bed = Testbed.start(setup, workload);
        ListBench list = new ListBench(bed, keys)) {
      int status = output.publish(Trial.run(bed, workload, list::play, out), out);
      return list.report(out) ? status : 1;
    }
  }
}
