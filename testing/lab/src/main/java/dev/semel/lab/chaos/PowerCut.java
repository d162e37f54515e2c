package dev.semel.lab.chaos;

import dev.semel.lab.faults.FaultCounts;
import dev.semel.lab.faults.FaultInjector;
import java.util.ArrayList;
import java.util.List;

/** Every node loses its unsynced writes at one instant, and comes back unaided. */
final class PowerCut implements Scenario {
  /** Long enough that every node is in the middle of a sync. */
  private static final long SYNC_MILLIS = 40;

  private static final long NOTICE_MILLIS = 1500;

  @Override
  public void play(ScenarioContext context) throws Exception {
    for (int round = context.sized(3, 1); round > 0; round--) {
      context.claims.atLeast("unsynced writes were discarded", strike(context), 1, "bytes");
      context.nodes.healAll();
      context.awaitService("the cluster comes back unaided");
      context.awaitWhole();
      context.hold(5 + context.random.nextInt(5));
    }
  }

  /** Cuts the power of every running node, and gives the bytes that were lost. */
  static long strike(ScenarioContext context) throws Exception {
    List<Integer> running = context.nodes.running();
    long atMillis = System.currentTimeMillis() + NOTICE_MILLIS;
    context.trial.mark("cut the power of nodes " + running);
    context.nodes.inject(
        running,
        (_, faults) -> {
          faults.syncMillis = SYNC_MILLIS;
          faults.powerCutAtMillis = atMillis;
        });
    List<Integer> exits = new ArrayList<>();
    for (int node : running) {
      exits.add(context.nodes.awaitExit(node));
    }
    context.claims.check(
        "the cut ended every node",
        exits.stream().allMatch(exit -> exit == FaultInjector.POWER_CUT),
        "exit codes " + exits);
    return context.nodes.faultCount(running, FaultCounts.DISCARDED_BYTES);
  }
}
