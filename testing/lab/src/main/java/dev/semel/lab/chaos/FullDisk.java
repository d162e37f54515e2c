package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.primary.report.DestinationReport;
import dev.semel.server.Halt;
import java.io.IOException;
import java.util.List;

/** Every disk runs low, which refuses commands; then one runs out, which halts its node. */
final class FullDisk implements Scenario {
  private static final long LITTLE_BYTES = 400 << 20;

  @Override
  public void play(ScenarioContext context) throws Exception {
    List<Integer> all = context.nodes.all();
    context.trial.mark("every disk has 400 MB left");
    context.nodes.inject(all, (_, faults) -> faults.freeBytes = LITTLE_BYTES);
    ScenarioContext.until(
        "commands get 429",
        () ->
            context.probe.writeToEveryGroup(all).stream().allMatch(write -> write.status() == 429));
    context.claims.atMost(
        "commands are refused before space runs out",
        context.nodes.faultCount(all, FaultCounts.FAILED_WRITES),
        0,
        "failed writes");
    context.await(
        "the open effects still close",
        clusterStatus ->
            clusterStatus.serving()
                && Primaries.sum(clusterStatus, _ -> true, DestinationReport::open) == 0);
    long began = System.nanoTime();
    ScenarioContext.until("reads go on", () -> everyGroupAnswersARead(context));
    context.claims.timed(
        "every group answers a read", ScenarioContext.millisSince(began), 1000, "ms");

    context.trial.mark("space is freed");
    context.nodes.clearFaults();
    context.awaitService("commands are taken again");
    context.hold(5);

    int full = context.busiest(1).getFirst();
    context.trial.mark("node " + full + "'s disk has no space at all");
    context.nodes.inject(full, faults -> faults.freeBytes = 0);
    int exit = context.nodes.awaitExit(full);
    context.claims.atLeast(
        "a write failed",
        context.nodes.faultCount(List.of(full), FaultCounts.FAILED_WRITES),
        1,
        "writes");
    context.claims.check("the node halts", exit == Halt.FATAL, "exit code " + exit);
    context.awaitService("the others serve");
    context.hold(5);
  }

  private static boolean everyGroupAnswersARead(ScenarioContext context) throws IOException {
    long reads =
        context.probe.askAlone(context.nodes.all()).stream()
            .filter(Probe.Attempt::succeeded)
            .count();
    return reads >= context.probe.groups().size();
  }
}
