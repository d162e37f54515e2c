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
  private final List<GroupLoop> groupLoops = new ArrayList<>();
  private final GroupLoop[] loopOfGroup;

  public GroupLoops(HostContext context, SplittableRandom random) {
    int loops = context.ports.loops().size();
    for (int index = 0; index < loops; index++) {
      groupLoops.add(new GroupLoop(context, index, random.split()));
    }
    // Spread the groups that one node is meant to lead evenly over the loops, because primaries do
    // most of the work. Every node computes the same mapping, so the messages in one frame are
    // usually all for one loop.
    List<List<Integer>> groups = context.assignment.groups();
    Map<Integer, Integer> turns = new HashMap<>();
    loopOfGroup = new GroupLoop[groups.size()];
    for (int group = 0; group < groups.size(); group++) {
      int leader = groups.get(group).getFirst();
      loopOfGroup[group] = groupLoops.get((leader + turns.merge(leader, 1, Integer::sum)) % loops);
    }
  }

  public int groupCount() {
    return loopOfGroup.length;
  }

  public GroupLoop of(int group) {
    return loopOfGroup[group];
  }

  /** Acts on a group, on its loop. */
  public void on(int group, Consumer<Group> action) {
    GroupLoop groupLoop = of(group);
    groupLoop.loop.execute(() -> action.accept(groupLoop.group(group)));
  }

  public void forEach(Consumer<GroupLoop> action) {
    groupLoops.forEach(action);
  }

  /**
   * The lag of the least lagging loop. A loop that lags alone has a hot group, which would lag on
   * any node, so it says nothing about this one.
   */
  public long commonLagNanos() {
    return groupLoops.stream().mapToLong(groupLoop -> groupLoop.clock.lagNanos()).min().orElse(0);
  }

  public boolean anyIsOverloaded() {
    return groupLoops.stream().anyMatch(GroupLoop::isOverloaded);
  }

  public List<GroupStatus> status() {
    return groupLoops.stream()
        .flatMap(groupLoop -> groupLoop.status().stream())
        .sorted(comparingInt(GroupStatus::group))
        .toList();
  }
}
