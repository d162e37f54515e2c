package dev.semel.lab.cli;

import dev.semel.client.SemelClient;
import dev.semel.lab.flows.TimerBench;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.testbed.NodeFault;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "timers",
    description =
        "Runs the benchmark with a timer for each order, and with timers in bulk beside it.")
final class TimerBenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TimerBench timers;
  @Mixin private Workload workload;
  @Mixin private Setup setup;

  @Option(names = "--fault", paramLabel = "KIND", split = ",", description = "As for `bench`.")
  private List<NodeFault> faults = new ArrayList<>();

  @Mixin private ReportOptions output;

  @Override
  public Integer call() throws Exception {
    output.check();
    timers.prepare(setup);
    PrintWriter out = spec.commandLine().getOut();
    try (Testbed bed = Testbed.start(setup, workload);
        SemelClient client = bed.newClient()) {
      timers.preload(client, out);
      Report report =
          Trial.run(
              bed,
              workload,
              trial -> {
                timers.play(client, trial);
                NodeFault.inTurn(faults, workload.duration).play(trial);
              },
              out);
      int status = output.publish(report, out);
      return timers.report(client, out) ? status : 1;
    }
  }
}
