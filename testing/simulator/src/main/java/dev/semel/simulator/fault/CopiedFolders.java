package dev.semel.simulator.fault;

import static dev.semel.simulator.world.World.MILLI;
import static java.util.Objects.requireNonNull;

import dev.semel.host.port.Assignment;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.GroupStatus.State;
import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.check.NewestCopyKept;
import dev.semel.simulator.check.RestoredLogs;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Members;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Most or all nodes come back on copies of their data folders, while other faults continue. The
 * copies lack nothing, so every other checker still applies. Only {@link #restoreOlderCopies} loses
 * commits.
 */
final class CopiedFolders {
  private static final Set<State> SETTLED = Set.of(State.PRIMARY, State.BACKUP);
  private static final long OPERATOR_PATIENCE_NANOS = 5_000 * MILLI;

  /** By then no operator still sends a decision about an ID that a restored log may issue again. */
  private static final long DOWN_NANOS = 7_000 * MILLI;

  /** A copy brings back whatever harm its node had not found yet. */
  private record Backup(FakeDataFolder data, boolean tampered) {}

  private final FaultContext context;
  private final BadDiskBudget budget;
  private final CommittedLogs logs;
  private final List<Machine> machines;

  /** How far each group had committed when the copies were made. */
  private List<Long> lastOps = List.of();

  /** Gives the budget back. One of these faults runs at a time, since each spends all of it. */
  private Runnable refund = () -> {};

  CopiedFolders(FaultContext context, BadDiskBudget budget, CommittedLogs logs) {
    this.context = context;
    this.budget = budget;
    this.logs = logs;
    machines = context.cluster.machines();
  }

  List<Fault> all() {
    return List.of(
        new Fault("restore every node", _ -> restore()),
        new Fault("copy every folder and go back", _ -> copyAndGoBack()),
        new Fault("move most folders", this::moveMost));
  }

  /** No group may serve before it has logged the restore and jumped to a later epoch. */
  private void restore() {
    if (begin()) {
      copyAll(
          () ->
              recoverCopies(
                  machines.getFirst().wallMillis(),
                  () -> IntStream.range(0, logs.groups()).forEach(this::checkMarked)));
    }
  }

  /**
   * Copies every node's data, at one moment or one by one while groups move, and later puts the
   * copies back under this release. The cluster must be whole, and no other fault of a node may
   * strike.
   */
  void restoreOlderCopies(long lostNanos, Runnable onRestored) {
    context.history.record(new Event.ClusterBackedUp());
    refund = () -> {};
    RestoredLogs restored = new RestoredLogs(context.history, logs);
    Map<Machine, Backup> backups = backUpWithin(lostNanos);
    context.after(
        lostNanos,
        () -> {
          for (Machine machine : machines) {
            Backup backup = requireNonNull(backups.get(machine));
            machine.putBack(backup.data(), /* old= */ backup.tampered());
            machine.upgrade();
            context.after(DOWN_NANOS + context.prng.millis(1, 500), machine::start);
          }
          onRestored.run();
          context.history.record(new Event.ClusterRestored());
          NewestCopyKept checker = new NewestCopyKept(logs);
          context.history.add(checker);
          context.history.add(restored);
          context.after(DOWN_NANOS, () -> recoverOnceAllAreUp(checker, restored));
        });
  }

  /** The result is complete once the time has passed. */
  private Map<Machine, Backup> backUpWithin(long nanos) {
    Map<Machine, Backup> backups = new HashMap<>();
    Consumer<Machine> backUp =
        machine -> backups.put(machine, new Backup(machine.data().copy(), machine.isTampered()));
    machines.forEach(backUp);
    if (context.prng.chance(0.3)) {
      return backups;
    }
    List<List<Integer>> before = context.cluster.assignment().groups();
    new Moves(context, budget).placeAnew();
    List<List<Integer>> after = context.cluster.assignment().groups();
    List<Machine> joining =
        IntStream.range(0, after.size())
            .boxed()
            .flatMap(it -> after.get(it).stream().filter(node -> !before.get(it).contains(node)))
            .map(context.cluster::machine)
            .toList();
    if (!joining.isEmpty() && context.prng.chance(0.7)) {
      // The hardest case: the only newer copy is of a node that the others do not count as a
      // member.
      Machine last = context.prng.pick(joining);
      context.after(nanos - MILLI, () -> backUp.accept(last));
    } else {
      machines.stream()
          .filter(_ -> context.prng.chance(0.6))
          .forEach(it -> context.after(context.prng.nextLong(nanos), () -> backUp.accept(it)));
    }
    return backups;
  }

  /** The command refuses to run while a node is down. The restore may have undone the last move. */
  private void recoverOnceAllAreUp(NewestCopyKept checker, RestoredLogs restored) {
    noteCopies(checker);
    if (!machines.stream().allMatch(it -> it.process() != null && it.process().hasBooted())) {
      context.after(20 * MILLI, () -> recoverOnceAllAreUp(checker, restored));
      return;
    }
    Assignment wanted = context.cluster.assignment();
    context.cluster.assign(wanted.groups(), wanted.draining());
    context.after(
        2 * GroupStatus.PERIOD_NANOS + context.prng.millis(0, 1_000),
        () -> {
          noteCopies(checker);
          for (Machine machine : machines) {
            Cluster.statusOf(machine).forEach(it -> restored.note(it, !machine.isTampered()));
          }
          recoverCopies(machines.getFirst().wallMillis(), () -> {});
        });
  }

  private void noteCopies(NewestCopyKept checker) {
    machines.stream()
        .filter(machine -> !machine.isTampered())
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .forEach(checker::note);
  }

  /** A minority goes back while the other copies still run. Every disk must keep its identity. */
  private void copyAndGoBack() {
    if (!begin()) {
      return;
    }
    machines.forEach(Machine::kill);
    List<FakeDataFolder> originals = machines.stream().map(it -> it.data().copy()).toList();
    Consumer<Machine> goBack =
        machine -> {
          machine.putOriginalBack(originals.get(machines.indexOf(machine)));
          context.after(context.prng.millis(1, 200), machine::start);
        };
    List<Machine> early =
        context.prng.shuffled(machines).subList(0, context.cluster.shape().groupSize() / 2);
    copyAll(
        () -> {
          early.forEach(goBack);
          context.after(
              context.prng.millis(300, 1_500),
              () -> {
                machines.stream().filter(it -> !early.contains(it)).forEach(goBack);
                context.world.reached(Rare.WENT_BACK_TO_ORIGINALS);
                refund.run();
              });
        });
  }

  /** Other faults can take away the member that would vouch, so an operator helps after a while. */
  private void moveMost(Machine victim) {
    int size = context.cluster.shape().groupSize();
    if (size < 3 || !begin()) {
      return;
    }
    context.around(victim, context.prng.between(size / 2 + 1, size - 1)).forEach(this::copy);
    context.after(
        OPERATOR_PATIENCE_NANOS,
        () -> {
          if (machines.stream().allMatch(this::isSettled)) {
            context.world.reached(Rare.MOVED_MAJORITY_WENT_ON);
          }
          recoverCopies(victim.wallMillis(), () -> {});
        });
  }

  private boolean begin() {
    if (!budget.isUnspent() || !machines.stream().allMatch(this::canBeCopied)) {
      return false;
    }
    refund = budget.spendAll();
    return true;
  }

  private boolean canBeCopied(Machine machine) {
    return context.mayHarm(machine) && machine.process() != null && machine.process().hasBooted();
  }

  /** Starts every node on a copy, and checks that nothing commits until the operator acts. */
  private void copyAll(Runnable operator) {
    machines.forEach(this::copy);
    lastOps = lastOps();
    context.after(
        context.prng.millis(500, 3_000),
        () -> {
          if (!lastOps().equals(lastOps)) {
            fail("P7 copies wait for an operator", lastOps + " became " + lastOps());
          }
          operator.run();
        });
  }

  private void copy(Machine machine) {
    machine.putBack(machine.data(), /* old= */ false);
    context.after(context.prng.millis(1, 500), machine::start);
  }

  /** Repeats the operator's command until every group is whole. */
  private void recoverCopies(long wallMillis, Runnable then) {
    if (machines.stream().allMatch(this::isSettled)) {
      then.run();
      // A node that loses power before its record of catching up is durable is a copy again.
      context.after(3_000 * MILLI, refund);
      return;
    }
    for (int group = 0; group < logs.groups(); group++) {
      if (!hasPrimary(group)) {
        new RecoverCommands(context.cluster, group)
            .acceptCopies(wallMillis, _ -> context.prng.chance(0.7));
      }
    }
    context.after(context.prng.millis(20, 400), () -> recoverCopies(wallMillis, then));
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
