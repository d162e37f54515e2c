package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.GroupStatus.State;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.fault.RecoverCommands;
import dev.semel.simulator.world.Prng;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.ReplicaSettings;
import dev.semel.vsr.recovery.RestorePoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults beyond what is promised, in which commits are lost: what whole hosts then do. */
class LossScriptsTest {
  /** No entry stays in memory once it is checkpointed. */
  static final HostSettings SETTINGS =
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
  private final RecoverCommands recover = new RecoverCommands(semel.cluster, 0);

  @ParameterizedTest
  @CsvSource({"1, 3, 20", "4, 3, 3", "1, 50, 20", "4, 50, 50"})
  void aProvedLossStopsTheGroupUntilAnOperatorKeepsOneLog(int kept, int newer, int expected) {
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

    keepLogOf(kept);
    assertThat(semel.count(0)).isEqualTo(expected + 1);
    assertThat(semel.restores()).isPositive();
  }

  @Test
  void copiesOfDifferentAgesGoOnFromTheNewestAndKeepTheirIdentities() {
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

    acceptCopies(all);
    semel.await("the group is whole", () -> semel.isWhole(0));
    assertThat(semel.count(0)).isEqualTo(11);
    assertThat(semel.restores()).isEqualTo(1);
    assertThat(all.stream().map(Machine::member)).containsExactlyElementsOf(members);
  }

  @Test
  void viewsAfterARestoreAreAboveThoseOfTheFutureThatItGaveUp() {
    List<FakeDataFolder> copies = all.stream().map(machine -> machine.data().copy()).toList();
    node(5).wipe();
    node(5).start();
    semel.await("a reconfiguration", () -> semel.isWhole(0) && primaryStatus().epoch() == 1);
    semel.run(SECOND);
    List<Machine> four = nodes(1, 2, 3, 4);

    for (int restore = 0; restore < 2; restore++) {
      long lostView = primaryStatus().report().view();
      node(5).destroy();
      putBack(four, copies);
      semel.run(5 * SECOND);
      acceptCopies(four);

      assertThat(primaryStatus().report().view()).isGreaterThan(lostView);
    }
  }

  @Test
  @ExpectedToFail("Known issue: clocks-set-back-between-restores")
  void aNodeOfAnEarlierRestoreWithALaterTimeCostsNoDiskItsIdentity() {
    List<FakeDataFolder> copies = all.stream().map(machine -> machine.data().copy()).toList();
    List<Member> members = all.stream().map(Machine::member).toList();
    putBack(all, copies);
    semel.run(5 * SECOND);
    recover.acceptCopies(node(1).wallMillis() + 300_000, _ -> true);
    count(10);
    semel.run(2 * SECOND);
    node(5).kill();
    putBack(nodes(1, 2, 3, 4), copies);
    semel.run(5 * SECOND);
    acceptCopies(nodes(1, 2, 3, 4));
    count(1);

    node(5).start();
    semel.run(5 * SECOND);

    assertThat(all.stream().map(Machine::member)).containsExactlyElementsOf(members);
  }

  @Test
  void aNodeThatMissedTheRestoreStopsTheGroupAndCostsNoDiskItsIdentity() {
    List<Machine> four = nodes(1, 2, 3, 4);
    List<FakeDataFolder> copies = four.stream().map(machine -> machine.data().copy()).toList();
    List<Member> members = all.stream().map(Machine::member).toList();
    count(10);
    semel.run(2 * SECOND);
    node(5).kill();
    putBack(four, copies);
    semel.run(5 * SECOND);
    acceptCopies(four);
    count(30);
    semel.run(3 * SECOND);

    node(5).start();
    semel.run(5 * SECOND);

    assertThat(states(all)).containsOnly(State.DIVERGED);
    assertThat(all.stream().map(Machine::member)).containsExactlyElementsOf(members);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsInstallingTheOtherHistoryDropsItToo(boolean emptied) {
    List<Machine> four = nodes(1, 2, 3, 4);
    List<FakeDataFolder> copies = four.stream().map(machine -> machine.data().copy()).toList();
    count(10);
    semel.run(2 * SECOND);
    node(5).kill();
    putBack(four, copies);
    semel.run(5 * SECOND);
    acceptCopies(four);
    semel.run(3 * SECOND);
    if (emptied) {
      node(4).wipe();
    }
    node(4).kill();
    semel.run(SECOND);
    count(30);
    semel.run(3 * SECOND);
    node(4).start();
    node(4).process().stallWriters(12 * SECOND);
    semel.run(5 * SECOND);
    node(5).start();
    semel.run(5 * SECOND);
    assertThat(states(nodes(1, 2, 3, 5))).containsOnly(State.DIVERGED);

    keepLogOf(5);
    semel.run(5 * SECOND);
    assertThat(states(all)).containsOnly(State.PRIMARY, State.BACKUP);
    assertThat(semel.count(0)).isEqualTo(11);
  }

  private void keepLogOf(int kept) {
    long now = node(1).wallMillis();
    RestorePoint log = recover.logs().endOf(kept);
    all.stream().filter(it -> it.node() != kept).forEach(it -> keep(it, kept, log, now));
    semel.run(SECOND);
    keep(node(kept), kept, log, now);
    semel.await("the group is whole", () -> semel.isWhole(0));
  }

  private void putBack(List<Machine> machines, List<FakeDataFolder> copies) {
    machines.forEach(it -> it.putBack(copies.get(it.node() - 1).copy(), /* old= */ true));
    machines.forEach(Machine::start);
  }

  private void acceptCopies(List<Machine> machines) {
    long now = node(1).wallMillis();
    recover.acceptCopies(now, machines::contains);
  }

  static void keep(Machine machine, int kept, RestorePoint log, long wallMillis) {
    machine.process().withHost(host -> host.resolveDivergence(0, kept, log, wallMillis));
  }

  private void count(int times) {
    for (int i = 0; i < times; i++) {
      semel.count(0);
    }
  }

  private GroupStatus primaryStatus() {
    return status(semel.primary(0), 0).orElseThrow();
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
