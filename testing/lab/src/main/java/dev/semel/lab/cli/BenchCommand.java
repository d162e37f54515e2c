package dev.semel.lab.cli;

import dev.semel.lab.feed.FeedBench;
import dev.semel.lab.flows.Tracked;
import dev.semel.lab.load.Workload;
import dev.semel.lab.report.Report;
import dev.semel.lab.testbed.App;
import dev.semel.lab.testbed.NodeFault;
import dev.semel.lab.testbed.Setup;
import dev.semel.lab.testbed.Steps;
import dev.semel.lab.testbed.Testbed;
import dev.semel.lab.testbed.Trial;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = "Starts nodes and services on this machine, offers the workload, and audits it.")
final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Workload workload;
  @Mixin private Setup setup;
  @Mixin private ReportOptions output;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      split = ",",
      description =
          "kill, silence, pause, slow or stop: strikes the node with the most primaries a quarter"
              + " into the measured time, and ends at the half. Or deploy. Several share that time"
              + " equally.")
  private List<NodeFault> faults = new ArrayList<>();

  @Option(names = "--steps", paramLabel = "STEP", split = ",", description = Steps.FORMS)
  private List<String> steps = new ArrayList<>();

  @Option(names = "--down", paramLabel = "N", description = "Kill so many nodes before the load.")
  private int down;

  @Option(
      names = "--feed",
      paramLabel = "TIME",
      converter = Workload.Time.class,
      description =
          "So long into the load, a reader begins to follow the change feed. It is timed and checked.")
  private @Nullable Duration feedStart;

  @Option(
      names = "--track",
      paramLabel = "KIND",
      description = "history or list: every order also has a history, or enters and leaves a list.")
  private @Nullable Tracked tracked;

  @Override
  public Integer call() throws Exception {
    if (down < 0 || 2 * (down + (faults.isEmpty() ? 0 : 1)) >= Math.min(5, setup.nodes)) {
      throw new IllegalArgumentException("--down and --fault must leave each group a majority");
    }
    if (feedStart != null && setup.app != App.PLAIN) {
      throw new IllegalArgumentException("--feed needs --app plain");
    }
    if (!steps.isEmpty() && !faults.isEmpty()) {
      throw new IllegalArgumentException("give either --steps or --fault");
    }
    if (tracked != null) {
      tracked.applyTo(setup);
    }
    Trial.Script script =
        steps.isEmpty()
            ? NodeFault.inTurn(faults, workload.duration)
            : new Steps(steps, setup, workload);
    output.check();
    PrintWriter out = spec.commandLine().getOut();
    out.printf("Seed %d. Starting %d nodes and five services.%n", workload.seed, setup.nodes);
    if (feedStart != null) {
      script = new FeedBench(feedStart, workload, script, out);
    }
    Report report;
    try (Testbed bed = Testbed.start(setup, workload)) {
      for (int node = setup.nodes; node > setup.nodes - down; node--) {
        bed.cluster().node(node).kill();
      }
      report = Trial.run(bed, workload, script, out);
      if (script instanceof FeedBench feed) {
        feed.finish();
      }
    }
    int status = output.publish(report, out);
    return script instanceof FeedBench feed && !feed.report() ? 1 : status;
  }
}
