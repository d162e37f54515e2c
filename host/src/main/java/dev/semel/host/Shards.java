package dev.semel.host;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Divides the groups among the event loops, for the life of the host. */
final class Shards {
  private final List<Shard> shards = new ArrayList<>();
  private final Shard[] shardOfGroup;

  Shards(Context context, SplittableRandom random) {
    int loops = context.ports.loops().size();
    for (int index = 0; index < loops; index++) {
      shards.add(new Shard(context, index, random.split()));
    }
    // The groups that one node is meant to lead take turns, since primaries do most of the work.
    // Every node reckons alike, so a frame from one loop is usually all for one loop.
    List<List<Integer>> groups = context.assignment.groups();
    Map<Integer, Integer> turns = new HashMap<>();
    shardOfGroup = new Shard[groups.size()];
    for (int group = 0; group < groups.size(); group++) {
      int leader = groups.get(group).getFirst();
      shardOfGroup[group] = shards.get((leader + turns.merge(leader, 1, Integer::sum)) % loops);
    }
  }

  int groupCount() {
    return shardOfGroup.length;
  }

  Shard of(int group) {
    return shardOfGroup[group];
  }

  /** Acts on a group, on its loop. */
  void on(int group, Consumer<Group> action) {
    Shard shard = of(group);
    shard.loop.execute(() -> action.accept(shard.group(group)));
  }

  void forEach(Consumer<Shard> action) {
    shards.forEach(action);
  }

  /** The lag that all loops share. One that lags alone has a hot group, as it would anywhere. */
  long commonLagNanos() {
    return shards.stream().mapToLong(shard -> shard.clock.lagNanos()).min().orElse(0);
  }

  boolean anyIsSwamped() {
    return shards.stream().anyMatch(Shard::isSwamped);
  }

  List<GroupStatus> status() {
    return shards.stream()
        .flatMap(shard -> shard.status().stream())
        .sorted(comparingInt(GroupStatus::group))
        .toList();
  }
}
