package dev.semel.lab.chaos;

import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A node returns with a bad disk while another is down. With a third one down as well, its vote
 * would make a majority, so any answer in that time would show that it had voted.
 */
record BadDisk(List<DiskCorruption> corruptions) implements Scenario {
  @Override
  public void play(ScenarioContext context) throws Exception {
    for (DiskCorruption corruption : corruptions) {
      play(context, corruption);
      context.nodes.healAll();
      context.awaitWhole();
      context.hold(5);
    }
  }

  /** Whether the node is a caught-up member of every group, with the disk that it has now. */
  static boolean isCaughtUpMember(ClusterStatus clusterStatus, int node) {
    return clusterStatus.serving()
        && clusterStatus.groups().stream().allMatch(group -> group.sound().contains(node));
  }

  private static void play(ScenarioContext context, DiskCorruption corruption) throws Exception {
    List<Integer> order = context.busiest(5);
    int victim = order.get(0);
    int absent = order.get(1);
    int third = order.get(2);
    context.trial.mark("killed node " + absent);
    context.nodes.kill(absent);
    corruption.applyTo(context, victim);
    context.awaitService("three nodes serve");
    context.hold(3);

    context.trial.mark("killed node " + third + ", and started node " + victim);
    context.nodes.kill(third);
    context.nodes.start(victim);
    withholdsItsVote(context, corruption, victim);

    context.trial.mark("started node " + third);
    context.nodes.start(third);
    long began = System.nanoTime();
    context.await(
        "it becomes a member again", clusterStatus -> isCaughtUpMember(clusterStatus, victim));
    context.claims.timed(
        "it catches up in time", ScenarioContext.millisSince(began), 180_000, "ms");
    context.trial.mark("killed node " + order.get(3));
    context.nodes.kill(order.get(3));
    context.awaitService("its vote counts again");
    context.hold(3);
  }

  private static void withholdsItsVote(
      ScenarioContext context, DiskCorruption corruption, int victim) throws Exception {
    List<Integer> intact = context.nodes.runningExcept(List.of(victim));
    List<Probe.Attempt> attempts = new ArrayList<>();
    ScenarioContext.until(
        "it takes a new identity with no flag",
        () -> {
          attempts.addAll(context.probe.writeToEveryGroup(intact));
          ClusterStatus clusterStatus = context.clusterStatus();
          NodeStatus status = clusterStatus.answers().get(victim);
          return status != null
              && status.state() == NodeStatus.State.SERVING
              && context.nodes.changedIdentity(clusterStatus).contains(victim);
        });
    if (corruption == DiskCorruption.STORE_ROT) {
      // Damaged rows may be found only after the boot. Votes until then are valid: the log is
      // intact.
      attempts.clear();
    }
    for (int round = context.sized(4, 2); round > 0; round--) {
      Thread.sleep(Duration.ofSeconds(1));
      attempts.addAll(context.probe.askAlone(context.nodes.running()));
    }
    long answered = attempts.stream().filter(Probe.Attempt::succeeded).count();
    context.claims.atMost(
        "it withholds its vote", answered, 0, "of " + attempts.size() + " answered");
    context.nodes.acceptIdentity(context.clusterStatus(), victim);
  }
}
