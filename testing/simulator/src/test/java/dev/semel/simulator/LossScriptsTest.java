package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.GroupStatus.State;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.Prng;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults beyond what is promised, in which commits are lost: what whole hosts then do. */
class LossScriptsTest {
  /** No entry stays in memory once it is checkpointed. */
  private static final HostSettings SETTINGS =
      new HostSettings(
          ReplicaSettings.DEFAULTS,
          ClusterShape.draw(new Prng(1)).host().logSizes(),
          300 * MILLI,
          SECOND,
          1 << 20,
          0,
          1 << 20,
          4_000,
          1_000_000,
          Engine.FEATURE_LEVEL);

  private final ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS).allowingLoss();
  private final List<Machine> all = semel.cluster.machines();

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void aProvedLossStopsTheGroupForGood(int newer) {
    nodes(4, 5).forEach(Machine::kill);
    semel.run(SECOND);
    FakeDataFolder old = node(3).data().copy();
    count(20);
    semel.run(2 * SECOND);
    all.forEach(Machine::cutPower);
    node(3).tamper(old);
    nodes(3, 4, 5).forEach(Machine::start);
    semel.run(55 * SECOND);
    assertThat(states(nodes(3, 4, 5))).containsOnly(State.WAITING);
    count(newer);

    // The proof must need nothing that a restart or a checkpoint forgets.
    semel.run(3 * SECOND);
    all.forEach(Machine::cutPower);
    all.forEach(Machine::start);
    semel.run(10 * SECOND);
    assertThat(states(nodes(1, 2, 4, 5))).containsOnly(State.DIVERGED);
    all.forEach(Machine::cutPower);
    all.forEach(Machine::start);
    semel.run(10 * SECOND);
    assertThat(states(nodes(1, 2, 4, 5))).containsOnly(State.DIVERGED);
  }

  @Test
  void copiesOfDifferentAgesWaitAndKeepTheirIdentities() {
    List<FakeDataFolder> copies = new ArrayList<>();
    for (Machine machine : all) {
      count(2);
      semel.run(2 * SECOND);
      copies.add(machine.data().copy());
    }
    count(5);
    List<Member> members = all.stream().map(Machine::member).toList();
    putBack(all, copies);
    semel.run(50 * SECOND);
    semel.run(50 * SECOND);
    assertThat(states(all)).containsOnly(State.COPY);

    assertThat(all.stream().map(Machine::member)).containsExactlyElementsOf(members);
  }

  private void putBack(List<Machine> machines, List<FakeDataFolder> copies) {
    machines.forEach(it -> it.putBack(copies.get(it.node() - 1).copy(), /* old= */ true));
    machines.forEach(Machine::start);
  }

  private void count(int times) {
    for (int i = 0; i < times; i++) {
      semel.count(0);
    }
  }

  private static List<State> states(List<Machine> machines) {
    return machines.stream().map(machine -> status(machine, 0).orElseThrow().state()).toList();
  }

  private Machine node(int id) {
    return semel.cluster.machine(id);
  }

  private List<Machine> nodes(Integer... ids) {
    return List.of(ids).stream().map(this::node).toList();
  }
}
