package dev.semel.simulator.fault;

import static java.util.Objects.requireNonNull;

import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.recovery.GroupLogs;
import dev.semel.vsr.recovery.LogOutline;
import dev.semel.vsr.recovery.RestorePoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What {@code semel recover} does to one group, judging by the nodes that are up. */
public record RecoverCommands(Cluster cluster, int group) {
  /** One round of {@code recover copies}, which reaches only some of the machines. */
  public void acceptCopies(long wallMillis, Predicate<Machine> reached) {
    Map<Integer, GroupStatus> replicas = replicas();
    if (replicas.isEmpty()) {
      return;
    }
    GroupLogs logs = logs();
    GroupStatus newest = requireNonNull(replicas.get(logs.mostCommitted()));
    List<Integer> members = newest.members().stream().map(Member::node).toList();
    RestorePoint point = logs.newestCopy(members.size()).orElse(null);
    if (point == null || !logs.needsRestore(members)) {
      return;
    }
    members.stream()
        .map(cluster::machine)
        .filter(machine -> machine.process() != null)
        .filter(reached)
        .forEach(
            machine ->
                requireNonNull(machine.process())
                    .withHost(host -> host.acceptCopy(group, point, wallMillis)));
  }

  public GroupLogs logs() {
    Map<Integer, LogOutline> logs = new TreeMap<>();
    replicas().forEach((node, replica) -> logs.put(node, requireNonNull(replica.log())));
    return new GroupLogs(logs);
  }

  private Map<Integer, GroupStatus> replicas() {
    Map<Integer, GroupStatus> replicas = new TreeMap<>();
    for (Machine machine : cluster.machines()) {
      Cluster.statusOf(machine).stream()
          .filter(status -> status.group() == group && status.log() != null)
          .forEach(status -> replicas.put(machine.node(), status));
    }
    return replicas;
  }
}
