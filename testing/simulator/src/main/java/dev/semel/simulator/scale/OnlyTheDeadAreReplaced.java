package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;

import dev.semel.server.map.ClusterMap;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Healing takes replicas only from a node that has been silent for heal-after, outside any large
 * split. It moves no others, crowds no zone, and takes one node at a time.
 */
final class OnlyTheDeadAreReplaced implements Checker {
  private final World world;
  private final long healAfterNanos;
  private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
  private ClusterMap latest;

  OnlyTheDeadAreReplaced(World world, long healAfterNanos, ClusterMap first) {
    this.world = world;
    this.healAfterNanos = healAfterNanos;
    latest = first;
  }

  void onDeath(int node) {
    silentSinceNanos.put(node, world.now());
  }

  ClusterMap latest() {
    return latest;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.MapStored(int _, ClusterMap map)
        && map.version() > latest.version()) {
      List<Integer> buried = map.dead().stream().filter(it -> !latest.dead().contains(it)).toList();
      Fleet.require(buried.size() <= 1, "healing takes one node at a time", "it took " + buried);
      buried.forEach(node -> checkBurial(node, map));
      for (List<Integer> group : map.placement()) {
        List<String> zones = group.stream().map(it -> map.node(it).orElseThrow().zone()).toList();
        Fleet.require(
            zones.stream().allMatch(zone -> Collections.frequency(zones, zone) <= 2),
            "no zone holds a majority",
            zones.toString());
      }
      latest = map;
    }
  }

  private void checkBurial(int node, ClusterMap map) {
    // Its last heartbeat left up to a period before it died.
    long silentNanos = world.now() - silentSinceNanos.getOrDefault(node, world.now()) + 100 * MILLI;
    Fleet.require(
        silentNanos >= healAfterNanos, "only a dead node's replicas are rebuilt", "node " + node);
    for (int group = 0; group < map.groups(); group++) {
      List<Integer> left = new ArrayList<>(latest.placement().get(group));
      left.removeAll(map.placement().get(group));
      Fleet.require(
          List.of(node).containsAll(left), "healing moves no other replica", "those of " + left);
    }
  }
}
