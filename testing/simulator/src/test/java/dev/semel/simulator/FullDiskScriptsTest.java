package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.engine.Engine;
import dev.semel.host.port.HostSettings;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.world.Drive;
import dev.semel.simulator.world.Prng;
import dev.semel.vsr.port.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What whole hosts do on disks that fill. */
class FullDiskScriptsTest {
  static final int RESERVE_BYTES = 1 << 20;
  private static final int RECORD_BYTES = 20_000;
  static final HostSettings SETTINGS =
      new HostSettings(
          ReplicaSettings.DEFAULTS,
          ClusterShape.draw(new Prng(1)).host().logSizes(),
          300 * MILLI,
          SECOND,
          100_000,
          0,
          RESERVE_BYTES,
          4_000,
          1_000_000,
          Engine.FEATURE_LEVEL);

  private final ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS);
  private final List<Machine> all = semel.cluster.machines();
  private int records;

  @ParameterizedTest
  @ValueSource(ints = {RESERVE_BYTES / 8, RESERVE_BYTES / 40})
  void aFullClusterSurvivesItsPrimaryAnswersReadsAndExpiresRecords(int leftBytes) {
    while (records * RECORD_BYTES < 2 * RESERVE_BYTES) {
      assertThat(store("store-briefly")).isInstanceOf(GroupReply.Done.class);
      semel.run(20 * MILLI);
    }
    semel.run(2 * SECOND);
    all.forEach(machine -> machine.drive().fill(leftBytes));
    semel.primary(0).kill();
    semel.run(2 * SECOND);

    assertThat(isRefused(store("store"))).isTrue();
    // A repeat is answered as a read is, once a majority has confirmed the view.
    assertThat(send("store-briefly", 0)).isInstanceOf(GroupReply.Done.class);
    semel.run(2 * ScriptedCluster.BRIEF_LIFETIME.toNanos());
    assertThat(store("store")).isInstanceOf(GroupReply.Done.class);
  }

  @Test
  void theMapCanChangeWhileClientsAreRefused() {
    all.forEach(machine -> machine.drive().fill(RESERVE_BYTES / 2));
    semel.run(2 * SECOND);
    assertThat(isRefused(store("store"))).isTrue();

    semel.assign(semel.cluster.assignment().groups(), Set.of());

    assertThat(isRefused(store("store"))).isTrue();
  }

  @Test
  void clientsCannotFillTheDisks() {
    List<NodeProcess> processes = all.stream().map(Machine::process).toList();
    all.forEach(machine -> machine.drive().fill(3 * RESERVE_BYTES));
    for (int i = 0; i < 300; i++) {
      store("store");
      semel.run(20 * MILLI);
    }

    assertThat(isRefused(store("store"))).isTrue();
    assertThat(all).allMatch(machine -> machine.drive().freeBytes() > RESERVE_BYTES / 2);
    assertThat(all.stream().map(Machine::process)).containsExactlyElementsOf(processes);
  }

  /**
   * The simulated store does not compress, as a real one cannot when only an entry repeats itself.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 400})
  void recordsThatTakeNoRoomInTheLogCannotFillTheDisks(int burst) {
    List<NodeProcess> processes = all.stream().map(Machine::process).toList();
    all.forEach(machine -> machine.drive().fill(2 * RESERVE_BYTES));
    semel.run(SECOND);

    List<GroupReply> replies = new ArrayList<>();
    while (records < 400) {
      for (int i = 0; i < burst; i++) {
        GroupRequest request = request("store-blank", records++);
        semel.primary(0).withHandler(handler -> handler.submit(0, request, replies::add));
      }
      semel.run(2 * MILLI);
    }
    semel.run(3 * SECOND);

    assertThat(all.stream().map(Machine::process)).containsExactlyElementsOf(processes);
    assertThat(replies)
        .anyMatch(GroupReply.Done.class::isInstance)
        .anyMatch(FullDiskScriptsTest::isRefused);
  }

  @Test
  void aLoneFullNodeTakesNeitherEntriesNorASnapshotUntilItHasRoom() {
    Machine full = all.stream().filter(it -> !it.equals(semel.primary(0))).findAny().orElseThrow();
    full.kill();
    storeTwiceTheReserve();
    full.start();
    NodeProcess process = full.process();
    full.drive().fill(RESERVE_BYTES);
    storeTwiceTheReserve();
    semel.run(10 * SECOND);
    assertThat(full.process()).isSameAs(process);
    assertThat(semel.isWhole(0)).isFalse();

    full.drive().makeRoom();
    semel.await("the group is whole", () -> semel.isWhole(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEmptiedNodeWithNoRoomHoldsUpNoOtherRepair(int whichIsFull) {
    storeTwiceTheReserve();
    Machine primary = semel.primary(0);
    List<Machine> emptied = all.stream().filter(it -> !it.equals(primary)).limit(2).toList();
    emptied.forEach(Machine::wipe);
    emptied.get(whichIsFull).drive().fill(RESERVE_BYTES);
    emptied.forEach(Machine::start);
    semel.run(SECOND);

    semel.await("the other is a member again", () -> semel.isWhole(0, 4));
  }

  @Test
  void aPrimaryWhoseCheckpointsAreStuckHandsOver() {
    Machine stuck = semel.primary(0);
    stuck.process().stallWriters(60 * SECOND);
    while (!isRefused(store("store"))) {
      semel.run(20 * MILLI);
    }
    semel.run(5 * SECOND);
    assertThat(store("store")).isInstanceOf(GroupReply.Done.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aPrimaryWithAFullDiskHandsOverToANodeThatHasRoom(int otherFull) {
    Machine primary = semel.primary(0);
    List<Machine> roomy = new ArrayList<>(all);
    roomy.remove(primary);
    Machine other = roomy.remove(otherFull);
    primary.drive().fill(RESERVE_BYTES / 2);
    other.drive().fill(RESERVE_BYTES / 2);

    for (int step = 0; step < 250; step++) {
      semel.run(20 * MILLI);
      assertThat(semel.primary(0).node()).isNotEqualTo(other.node());
    }
    assertThat(roomy).contains(semel.primary(0));
  }

  /** Random seeds allow this halt. */
  @Test
  @ExpectedToFail("Known issue: full-disk-needs-an-operator")
  void noNodeHaltsWhenAnotherProgramTakesTheLastOfItsDisk() {
    assertNoHaltWhile(drive -> drive.fill(0));
  }

  @Test
  void noNodeHaltsAtReadsThatFailOnce() {
    assertNoHaltWhile(drive -> drive.setFlaky(true));
  }

  @Test
  void norDoesOneThatIsStarting() {
    Machine victim = all.getLast();
    victim.drive().setFlaky(true);
    for (int boot = 0; boot < 20; boot++) {
      semel.store(0, 100);
      victim.kill();
      victim.start();
      NodeProcess process = victim.process();
      semel.run(SECOND);
      assertThat(victim.process()).isSameAs(process);
    }
  }

  private void assertNoHaltWhile(Consumer<Drive> fault) {
    storeTwiceTheReserve();
    Machine victim =
        all.stream().filter(it -> !it.equals(semel.primary(0))).findAny().orElseThrow();
    NodeProcess process = victim.process();
    fault.accept(victim.drive());
    storeTwiceTheReserve();
    semel.run(10 * SECOND);
    assertThat(victim.process()).isSameAs(process);
  }

  private void storeTwiceTheReserve() {
    for (int bytes = 0; bytes < 2 * RESERVE_BYTES; bytes += RECORD_BYTES) {
      semel.store(0, RECORD_BYTES);
      semel.run(20 * MILLI);
    }
  }

  private static boolean isRefused(GroupReply reply) {
    return reply instanceof GroupReply.Failure failure
        && failure.problem() == GroupReply.Problem.OVERLOADED;
  }

  private GroupReply store(String command) {
    return send(command, records++);
  }

  private GroupReply send(String command, int record) {
    return semel.ask(semel.primary(0), 0, request(command, record));
  }

  private static GroupRequest request(String command, int record) {
    byte[] body = ("" + RECORD_BYTES).getBytes(UTF_8);
    return new GroupRequest.Command("ballast", "record " + record, command, "once", body, 0);
  }
}
