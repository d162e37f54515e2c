package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import java.util.List;
import java.util.function.Consumer;

/**
 * Most or all nodes come back on copies of their data folders, while other faults continue. The
 * copies must promise nothing, and every disk must keep its identity when the originals return.
 */
final class CopiedFolders implements Checker {
  private final FaultContext context;
  private final BadDiskBudget budget;
  private final List<Machine> machines;

  /** The machines on copies, for as long as the others are no majority. */
  private List<Machine> waiting = List.of();

  CopiedFolders(FaultContext context, BadDiskBudget budget) {
    this.context = context;
    this.budget = budget;
    machines = context.cluster.machines();
  }

  List<Fault> all() {
    return List.of(
        new Fault("copy every folder and go back", _ -> copyAndGoBack(machines)),
        new Fault("copy most folders and go back", this::copyMost));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.MessageSent sent
        && sent.message().isPromise()
        && waiting.contains(context.cluster.machine(sent.member().node()))) {
      throw new Violation("P7 a majority of copies promises nothing", event.toString());
    }
  }

  /** With a spare machine, a running primary might have a learner, whose copy may answer it. */
  private void copyMost(Machine victim) {
    int size = context.cluster.shape().groupSize();
    if (size >= 3 && size == machines.size()) {
      copyAndGoBack(context.around(victim, context.prng.between(size / 2 + 1, size - 1)));
    }
  }

  private void copyAndGoBack(List<Machine> copied) {
    if (!budget.isUnspent() || !machines.stream().allMatch(this::canBeCopied)) {
      return;
    }
    Runnable refund = budget.spendAll();
    copied.forEach(Machine::kill);
    List<FakeDataFolder> originals = copied.stream().map(it -> it.data().copy()).toList();
    Consumer<Machine> goBack =
        machine -> {
          machine.putOriginalBack(originals.get(copied.indexOf(machine)));
          context.after(context.prng.millis(1, 200), machine::start);
        };
    for (Machine machine : copied) {
      machine.putBack(machine.data(), /* old= */ false);
      context.after(context.prng.millis(1, 500), machine::start);
    }
    waiting = copied;

    // Some go back while the other copies still run, but too few to make a majority.
    int running = machines.size() - copied.size();
    List<Machine> early =
        context.prng.shuffled(copied).subList(0, context.cluster.shape().groupSize() / 2 - running);
    long earlyNanos = context.prng.millis(500, 3_000);
    context.after(earlyNanos, () -> early.forEach(goBack));
    context.after(
        earlyNanos + context.prng.millis(300, 1_500),
        () -> {
          copied.stream().filter(it -> !early.contains(it)).forEach(goBack);
          waiting = List.of();
          context.world.reached(
              running == 0
                  ? Rare.WENT_BACK_TO_ORIGINALS
                  : Rare.COPIES_WAITED_BESIDE_A_RUNNING_MEMBER);
          refund.run();
        });
  }

  private boolean canBeCopied(Machine machine) {
    return context.mayHarm(machine) && machine.process() != null && machine.process().hasBooted();
  }
}
