package dev.semel.simulator.check;

import dev.semel.host.status.GroupStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.check.CommittedLogs.Point;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * P7: a node answers for a group only if its present disk identity is the primary of the answer's
 * view. In the end every group is whole again, on the nodes of the cluster map and with their
 * present disks, and caught up.
 */
public final class Rejoining implements Checker {
  private final Cluster cluster;
  private final CommittedLogs logs;

  public Rejoining(Cluster cluster, CommittedLogs logs) {
    this.cluster = cluster;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.OldFilesDeleted(int node)) {
      checkRejoined(cluster.machine(node));
    }
    if (event instanceof Event.Answered(Attempt attempt, GroupReply.Done done, var _)) {
      Member speaker = cluster.machine(attempt.node()).member();
      for (Point point : logs.of(attempt.group()).reversed()) {
        if (point.members().epoch() == Members.epochOf(done.view())) {
          if (point.members().primaryOf(done.view()).equals(speaker)) {
            return;
          }
          break;
        }
      }
      throw new Violation("P7 only a view's primary answers", speaker + " gave " + event);
    }
  }

  @Override
  public @Nullable String unfinished() {
    for (int group = 0; group < logs.groups(); group++) {
      Point last = logs.of(group).getLast();
      List<Integer> assigned = cluster.assignment().groups().get(group);
      for (Machine machine : cluster.machines()) {
        boolean wanted = assigned.contains(machine.node());
        GroupStatus status = statusOf(machine, group);
        if (wanted && !last.members().contains(machine.member())) {
          return "P7 group " + group + " lacks " + machine.member() + " in " + last.members();
        }
        if (wanted && (status == null || status.commit() < last.op())) {
          return "P7 " + machine + " has not reached op " + last.op() + ": " + status;
        }
        if (!wanted && status != null) {
          return machine + " has not let go of a group that it left: " + status;
        }
      }
    }
    return null;
  }

  /** Files that were set aside may hold the last copy of a commit until their node has rejoined. */
  private void checkRejoined(Machine machine) {
    List<List<Integer>> placement = Objects.requireNonNull(machine.data().map()).placement();
    for (int group = 0; group < logs.groups(); group++) {
      if (placement.get(group).contains(machine.node())
          && logs.of(group).stream().noneMatch(it -> it.members().contains(machine.member()))) {
        throw new Violation(
            "P7 old files are kept until their node has rejoined",
            machine + " is not in group " + group);
      }
    }
  }

  private static @Nullable GroupStatus statusOf(Machine machine, int group) {
    return Cluster.statusOf(machine).stream()
        .filter(s -> s.group() == group)
        .findAny()
        .orElse(null);
  }
}
