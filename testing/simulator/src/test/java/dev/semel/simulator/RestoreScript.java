package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;

import dev.semel.engine.port.Destination;
import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.fault.RecoverCommands;
import java.util.List;
import java.util.Set;

/** The steps of a script in which the hosts of one group are restored. */
abstract class RestoreScript {
  final ScriptedCluster semel;
  final List<Machine> all;
  final List<Integer> founders;
  final RecoverCommands recover;

  RestoreScript(int nodes, List<Destination> destinations) {
    semel =
        new ScriptedCluster(nodes, 1, 1, LossScriptsTest.SETTINGS, 0, destinations).allowingLoss();
    all = semel.cluster.machines();
    founders = semel.cluster.assignment().groups().getFirst();
    recover = new RecoverCommands(semel.cluster, 0);
  }

  /** Returns the machine that has joined the group. */
  Machine moveOneMember() {
    List<Integer> members = semel.cluster.assignment().groups().getFirst();
    Machine added =
        all.stream()
            .filter(it -> !members.contains(it.node()) && !founders.contains(it.node()))
            .findAny()
            .orElseThrow();
    List<Integer> next =
        members.stream().map(it -> it.equals(members.getLast()) ? added.node() : it).toList();
    semel.assign(List.of(next), Set.of());
    semel.await("the move", () -> semel.isWhole(0) && primary().members().contains(added.member()));
    return added;
  }

  List<FakeDataFolder> copies() {
    return all.stream().map(machine -> machine.data().copy()).toList();
  }

  void restore(List<FakeDataFolder> copies) {
    restore(copies, all);
  }

  void restore(List<FakeDataFolder> copies, List<Machine> machines) {
    machines.forEach(it -> it.putBack(copies.get(it.node() - 1).copy(), /* old= */ false));
    machines.forEach(Machine::start);
    semel.run(5 * SECOND);
    long wallMillis = all.getFirst().wallMillis();
    for (int round = 0; round < 5; round++) {
      recover.acceptCopies(wallMillis, _ -> true);
      semel.run(SECOND);
    }
  }

  GroupStatus primary() {
    return ScriptedCluster.status(semel.primary(0), 0).orElseThrow();
  }
}
