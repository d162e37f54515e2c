package dev.semel.host.loop;

import static java.util.Comparator.comparingInt;

import dev.semel.host.runtime.HostContext;
import dev.semel.host.status.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Divides the groups among the event loops, for the life of the host. */
public final class GroupLoops {
  private final List<GroupLoop> shards = new ArrayList<>();
  private final GroupLoop[] shardOfGroup;

  public GroupLoops(HostContext context, SplittableRandom random) {
    int loops = context.ports.loops().size();
    for (int index = 0; index < loops; index++) {
      shards.add(new GroupLoop(context, index, random.split()));
    }
    // The groups that one node is meant to lead take turns, since primaries do most of the work.
    // Every node reckons alike, so a frame from one loop is usually all for one loop.
    List<List<Integer>> groups = context.assignment.groups();
    Map<Integer, Integer> turns = new HashMap<>();
    shardOfGroup = new GroupLoop[groups.size()];
    for (int group = 0; group < groups.size(); group++) {
      int leader = groups.get(group).getFirst();
      shardOfGroup[group] = shards.get((leader + turns.merge(leader, 1, Integer::sum)) % loops);
    }
  }

  public int groupCount() {
    return shardOfGroup.length;
  }

  public GroupLoop of(int group) {
    return shardOfGroup[group];
  }

  /** Acts on a group, on its loop. */
  public void on(int group, Consumer<Group> action) {
    GroupLoop groupLoop = of(group);
    groupLoop.loop.execute(() -> action.accept(groupLoop.group(group)));
  }

  public void forEach(Consumer<GroupLoop> action) {
    shards.forEach(action);
  }

  /** The lag that all loops share. One that lags alone has a hot group, as it would anywhere. */
  public long commonLagNanos() {
    return shards.stream().mapToLong(groupLoop -> groupLoop.clock.lagNanos()).min().orElse(0);
  }

  public boolean anyIsSwamped() {
    return shards.stream().anyMatch(GroupLoop::isSwamped);
  }

  public List<GroupStatus> status() {
    return shards.stream()
        .flatMap(groupLoop -> groupLoop.status().stream())
        .sorted(comparingInt(GroupStatus::group))
        .toList();
  }
}
