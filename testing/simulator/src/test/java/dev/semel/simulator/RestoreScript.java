package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import dev.semel.host.status.GroupStatus;
import dev.semel.primary.port.Destination;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.fault.RecoverCommands;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.recovery.RestorePoint;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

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

  /** Waits for the proof of a lost commit, and does what {@code semel recover keep} does. */
  void keepAfterTheStop(int named) {
    Machine machine = semel.cluster.machine(named);
    semel.await(
        "the group stops",
        () -> ScriptedCluster.status(machine, 0).map(GroupStatus::divergence).isPresent());
    semel.run(3 * SECOND);
    Divergence proof =
        requireNonNull(ScriptedCluster.status(machine, 0).orElseThrow().divergence());
    int keeper = recover.logs().longestWithHistoryOf(named, proof);
    RestorePoint log = recover.logs().endOf(keeper);
    long wallMillis = machine.wallMillis();
    Machine kept = semel.cluster.machine(keeper);
    allBut(kept).stream()
        .filter(it -> it.process() != null)
        .forEach(it -> LossScriptsTest.keep(it, keeper, log, wallMillis));
    semel.run(SECOND);
    LossScriptsTest.keep(kept, keeper, log, wallMillis);
  }

  void count(int times) {
    IntStream.range(0, times).forEach(_ -> semel.count(0));
    semel.run(5 * SECOND);
  }

  List<Machine> allBut(Machine absent) {
    return all.stream().filter(it -> it != absent).toList();
  }

  GroupStatus primary() {
    return ScriptedCluster.status(semel.primary(0), 0).orElseThrow();
  }
}
