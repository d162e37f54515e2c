package dev.semel.lab.cli;

import dev.semel.lab.chaos.Chaos;
import dev.semel.lab.chaos.ChaosOptions;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "chaos",
    description = "Injects a fault under the workload, heals it, drains, and audits the run.")
final class ChaosCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ChaosOptions options;
  @Mixin private ReportOptions output;

  @Override
  public Integer call() throws Exception {
    output.check();
    PrintWriter out = spec.commandLine().getOut();
    Chaos.Outcome outcome = Chaos.run(options, out);
    output.publish(outcome.report(), out);
    out.println(outcome.verdict());
    return outcome.passed() ? 0 : 1;
  }
}
