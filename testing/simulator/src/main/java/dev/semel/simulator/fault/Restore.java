package dev.semel.simulator.fault;

import static dev.semel.simulator.world.World.MILLI;

import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.GroupStatus.State;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Every node comes back on a copy, and an operator lets the groups go on while other faults
 * continue. The copies lack nothing, so every other checker still applies. Besides, no group may
 * commit before the operator's command, nor serve before it has logged the restore and jumped to a
 * later epoch.
 */
final class Restore {
  private static final Set<State> SETTLED = Set.of(State.PRIMARY, State.BACKUP);

  private final FaultContext context;
  private final BadDiskBudget budget;
  private final CommittedLogs logs;
  private final List<Machine> machines;
  private List<Long> lastOps = List.of();

  Restore(FaultContext context, BadDiskBudget budget, CommittedLogs logs) {
    this.context = context;
    this.budget = budget;
    this.logs = logs;
    machines = context.cluster.machines();
  }

  void begin() {
    if (!budget.isUnspent() || !machines.stream().allMatch(this::canBeCopied)) {
      return;
    }
    Runnable refund = budget.spendAll();
    machines.forEach(Machine::kill);
    lastOps = lastOps();
    for (Machine machine : machines) {
      machine.putBack(machine.data(), /* old= */ false);
      context.after(context.prng.millis(1, 500), machine::start);
    }
    context.after(
        context.prng.millis(500, 3_000),
        () -> {
          if (!lastOps().equals(lastOps)) {
            fail("P7 copies wait for an operator", lastOps + " became " + lastOps());
          }
          repeatCommand(machines.getFirst().wallMillis(), refund);
        });
  }

  private boolean canBeCopied(Machine machine) {
    return context.mayHarm(machine) && machine.process() != null && machine.process().hasBooted();
  }

  private void repeatCommand(long wallMillis, Runnable refund) {
    if (machines.stream().allMatch(this::isSettled)) {
      IntStream.range(0, logs.groups()).forEach(this::checkMarked);
      // A node that loses power before its record of catching up is durable is a copy again.
      context.after(3_000 * MILLI, refund);
      return;
    }
    if (context.isOver()) {
      machines.forEach(machine -> machine.follow(context.cluster.assignment()));
    }
    for (int group = 0; group < logs.groups(); group++) {
      for (Machine machine : machines) {
        int number = group;
        if (machine.process() != null && !hasPrimary(group) && context.prng.chance(0.7)) {
          machine.process().withHost(host -> host.acceptCopy(number, wallMillis));
        }
      }
    }
    context.after(context.prng.millis(20, 400), () -> repeatCommand(wallMillis, refund));
  }

  private void checkMarked(int group) {
    int epochBefore = logs.of(group).get(Math.toIntExact(lastOps.get(group))).members().epoch();
    boolean marked = false;
    for (Entry entry : logs.entriesAfter(group, lastOps.get(group))) {
      marked |= entry.followsRestore();
    }
    int epoch = Members.epochOf(logs.of(group).getLast().entryView());
    if (!marked || epoch <= epochBefore + 1) {
      fail("a restore is marked, and jumps", "group " + group + " serves in epoch " + epoch);
    }
  }

  private boolean isSettled(Machine machine) {
    return machine.process() != null
        && machine.process().hasBooted()
        && Cluster.statusOf(machine).size() == groupsAssignedTo(machine)
        && IntStream.range(0, logs.groups()).allMatch(this::hasPrimary)
        && Cluster.statusOf(machine).stream().map(GroupStatus::state).allMatch(SETTLED::contains);
  }

  private long groupsAssignedTo(Machine machine) {
    return context.cluster.assignment().groups().stream()
        .filter(nodes -> nodes.contains(machine.node()))
        .count();
  }

  private boolean hasPrimary(int group) {
    return machines.stream()
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .anyMatch(status -> status.group() == group && status.state() == State.PRIMARY);
  }

  private List<Long> lastOps() {
    return IntStream.range(0, logs.groups()).mapToObj(it -> logs.of(it).getLast().op()).toList();
  }

  private void fail(String rule, String evidence) {
    context.history.fail(new Violation(rule, evidence));
  }
}
