package dev.semel.lab.chaos;

import dev.semel.server.admin.ClusterStatus;
import java.util.List;

/**
 * Counts the view changes from some moment on that no hand-over explains. Each of five nodes holds
 * every group, so any node that runs throughout enters every view.
 */
final class ViewChanges {
  /** The time for a hand-over that has begun to reach every member. */
  private static final long HAND_OVER_MILLIS = 200;

  private final ScenarioContext context;
  private final long earlierHandOvers;
  private final ClusterStatus before;

  ViewChanges(ScenarioContext context) throws Exception {
    this.context = context;
    earlierHandOvers = context.nodes.handOvers();
    Thread.sleep(HAND_OVER_MILLIS);
    before = context.clusterStatus();
  }

  /** {@code witnesses} have run since this count began. */
  long unplanned(List<Integer> witnesses) throws Exception {
    ClusterStatus after = context.clusterStatus();
    long handOvers = context.nodes.handOvers() - earlierHandOvers;
    return Math.max(0, Primaries.mostViewsEntered(before, after, witnesses) - handOvers);
  }
}
