package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** An operator who changes the cluster map, without waiting for the last change to finish. */
record Moves(FaultContext context, BadDiskBudget budget) {
  List<Fault> all() {
    return List.of(
        new Fault("move groups off", this::moveOff),
        new Fault("place groups anew", _ -> placeAnew()),
        new Fault("drain", this::drain),
        new Fault("destroy and replace", this::destroy));
  }

  private void moveOff(Machine victim) {
    List<List<Integer>> groups = new ArrayList<>();
    for (List<Integer> nodes : context.cluster.assignment().groups()) {
      int spare =
          context.prng.shuffled(living()).stream()
              .filter(node -> !nodes.contains(node))
              .findFirst()
              .orElse(victim.node());
      groups.add(nodes.stream().map(node -> node == victim.node() ? spare : node).toList());
    }
    context.cluster.assign(groups, Set.of());
  }

  void placeAnew() {
    int size = assignedSize();
    context.cluster.assign(
        context.cluster.assignment().groups().stream()
            .map(_ -> context.prng.shuffled(living()).subList(0, size))
            .toList(),
        Set.of());
  }

  private void drain(Machine victim) {
    context.cluster.assign(context.cluster.assignment().groups(), Set.of(victim.node()));
  }

  private void destroy(Machine victim) {
    if (living().size() > assignedSize() && budget.spendOn(victim)) {
      victim.destroy();
      context.after(context.span(), () -> moveOff(victim));
    }
  }

  private int assignedSize() {
    return context.cluster.assignment().groups().getFirst().size();
  }

  private List<Integer> living() {
    return context.cluster.machines().stream()
        .filter(machine -> !machine.isDestroyed())
        .map(Machine::node)
        .toList();
  }
}
