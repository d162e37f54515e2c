package dev.semel.lab.cli;

import dev.semel.client.SemelClient;
import dev.semel.lab.flows.MessageBench;
import dev.semel.lab.load.Workload;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "messages",
    description =
        "Runs the benchmark with a message for each order, which reserves stock at another key.")
final class MessageBenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Workload workload;
  @Mixin private Setup setup;
  @Mixin private ReportOptions output;

  @Override
  public Integer call() throws Exception {
    output.check();
    MessageBench.prepare(setup);
    PrintWriter out = spec.commandLine().getOut();
    try (Testbed bed = Testbed.start(setup, workload);
        SemelClient client = bed.newClient()) {
      MessageBench messages = new MessageBench(client, setup.nodes);
      int status = output.publish(Trial.run(bed, workload, messages, out), out);
      return messages.report(out) ? status : 1;
    }
  }
}
