package dev.semel.lab.chaos;

import dev.semel.lab.report.Report;
import dev.semel.server.admin.ClusterStatus;
import java.util.ArrayList;
import java.util.List;

/** Two nodes die and service goes on; a third dies and the rest refuse; one returns. */
final class KillTwo implements Scenario {
  private static final String FIRST_MARK = "killed nodes ";

  @Override
  public void play(ScenarioContext context) throws Exception {
    ClusterStatus before = context.clusterStatus();
    List<Integer> dead = new ArrayList<>(context.busiest(2));
    context.claims.atLeast(
        "the victims were primaries",
        dead.stream().mapToLong(before::ledBy).min().orElseThrow(),
        1,
        "groups");
    context.trial.mark(FIRST_MARK + dead);
    dead.forEach(context.nodes::kill);
    context.awaitService("three nodes serve");
    context.hold(8);

    int third = context.busiest(1).getFirst();
    context.trial.mark("killed node " + third);
    context.nodes.kill(third);
    dead.add(third);
    Probe.claimRefused(
        context.claims, "two nodes refuse", context.probe.askAlone(context.nodes.running()));
    Probe.claimRefused(
        context.claims,
        "they refuse what they would forward",
        context.probe.writeToEveryGroup(context.nodes.running()));
    context.hold(3);

    int back = dead.get(context.random.nextInt(dead.size()));
    context.trial.mark("started node " + back);
    context.nodes.start(back);
    context.awaitService("service resumes with one node back");
    context.hold(5);
  }

  @Override
  public void judge(Report report, Claims claims) {
    claims.timed(
        "no customer waits long for two kills", Events.longestWait(report, FIRST_MARK), 1000, "ms");
  }
}
