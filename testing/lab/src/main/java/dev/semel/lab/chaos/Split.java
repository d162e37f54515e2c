package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import java.util.List;

/** Two nodes against three, all of which still reach the clients and the services. */
final class Split implements Scenario {
  @Override
  public void play(ScenarioContext context) throws Exception {
    List<Integer> minority = context.busiest(2);
    List<Integer> majority = context.nodes.runningExcept(minority);
    context.trial.mark("split " + minority + " from " + majority);
    context.nodes.link((from, to) -> minority.contains(from) == minority.contains(to));
    Probe.claimRefused(context.claims, "the minority refuses", context.probe.askAlone(minority));
    context.awaitService("the majority serves", majority);
    context.hold(10);
    Probe.claimRefused(context.claims, "it still refuses", context.probe.askAlone(minority));
    context.claims.atLeast(
        "frames were lost",
        context.nodes.faultCount(context.nodes.all(), FaultCounts.DROPPED_FRAMES),
        1,
        "frames");

    context.trial.mark("healed the split");
    context.nodes.clearFaults();
    context.awaitWhole();
    context.hold(5);
  }
}
