package dev.semel.simulator.check;

import dev.semel.format.FeatureLevel;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;

/** No node is given a part of a log, or a snapshot, of a feature level that its release lacks. */
public final class FeatureLevels implements Checker {
  private final World world;
  private final Cluster cluster;
  private final CommittedLogs logs;

  public FeatureLevels(World world, Cluster cluster, CommittedLogs logs) {
    this.world = world;
    this.cluster = cluster;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Learnt learnt) {
      check(learnt.node(), learnt.group(), learnt.entry().op());
    } else if (event instanceof Event.Stored stored) {
      check(stored.node(), stored.group(), stored.checkpoint().op());
    }
  }

  private void check(int node, int group, long op) {
    int level = levelAt(group, op);
    if (level > cluster.machine(node).featureLevel()) {
      throw new Violation(
          "a group uses only what all its members support",
          "node %d has op %d of group %d, at level %d".formatted(node, op, group, level));
    } else if (level > FeatureLevel.LOWEST_WRITTEN
        && levelAt(group, op - 1) == FeatureLevel.LOWEST_WRITTEN) {
      world.reached(Rare.FEATURE_LEVEL_RAISED);
    }
  }

  private int levelAt(int group, long op) {
    return GroupMetadata.read(logs.of(group).get((int) op).image()).featureLevel();
  }
}
