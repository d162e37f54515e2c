package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.HostSettings;
import dev.semel.host.port.Network;
import dev.semel.host.status.GroupStatus.State;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.Prng;
import dev.semel.storage.Disk;
import dev.semel.vsr.log.Member;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How whole hosts tell a disk that has gone back in time from one that has not. */
class OldDiskScriptsTest {
  private static final HostSettings SETTINGS = settings(SECOND);

  private ScriptedCluster semel = new ScriptedCluster(5, 1, SETTINGS).allowingLoss();

  private static HostSettings settings(long checkpointNanos) {
    HostSettings usual = HostSettings.DEFAULTS;
    return new HostSettings(
        usual.replica(),
        ClusterShape.draw(new Prng(1)).host().logSizes(),
        usual.silenceNanos(),
        checkpointNanos,
        1 << 20,
        1 << 20,
        1 << 20,
        4_000,
        1_000_000,
        usual.featureLevel());
  }

  @Test
  @ExpectedToFail("Known issue: deleted-file-halts-its-node")
  void aNodeWhoseLogVanishesUnderItRejoinsWithNoRestart() throws IOException {
    Machine backup = semel.cluster.machine(semel.primary(0).node() % 5 + 1);
    Disk log = backup.data().log().open(backup.process().fakeProcess());
    backup.noteRolledBack();
    for (String name : log.list()) {
      log.delete(name);
    }

    semel.store(0, 10);
    semel.await("it has a new seat", () -> status(semel.primary(0), 0).orElseThrow().epoch() == 1);
    semel.await("the group is whole", () -> semel.isWhole(0));
  }

  /**
   * Two runs from one seed are the same until they are treated differently. So node 3 of the run
   * that stands still is a snapshot, with its memory, of node 3 of the run that goes on.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aMachineThatIsPutBackWithItsMemoryIsFoundOut(int secondsAlone) {
    ScriptedCluster snapshot = semel;
    semel = new ScriptedCluster(5, 1, SETTINGS);
    count(10);
    semel.run(SECOND);
    nodes(4, 5).forEach(Machine::kill);
    count(10);
    semel.run(3 * SECOND);
    nodes(1, 2, 3).forEach(Machine::cutPower);

    List<Machine> later = nodes(1, 2, 4, 5);
    semel = snapshot;
    later.forEach(it -> node(it.node()).putOriginalBack(it.data().copyFor(node(it.node()))));
    node(3).noteRolledBack();
    Member putBack = node(3).member();
    semel.run(secondsAlone * SECOND);
    nodes(4, 5).forEach(Machine::start);
    semel.run(10 * SECOND);
    assertThat(node(3).member()).isNotEqualTo(putBack);
    assertThat(states(4, 5)).doesNotContain(State.PRIMARY, State.BACKUP);

    nodes(1, 2).forEach(Machine::start);
    assertThat(semel.count(0, "a key that neither run has used")).isEqualTo(21);
  }

  @Test
  void aPrimaryThatIsPutBackWithItsMemoryIsFoundOut() {
    assertThat(isPrimaryFoundOut(10, SECOND, 0, _ -> {})).isTrue();
  }

  @Test
  void soIsOneThatThenLogsMoreThanItLost() {
    assertThat(isPrimaryFoundOut(10, SECOND, 20, _ -> {})).isTrue();
  }

  @Test
  void soIsOneThatLogsMoreAndThenRestarts() {
    Consumer<Machine> restart =
        machine -> {
          semel.run(5 * SECOND);
          machine.cutPower();
          machine.start();
        };
    assertThat(isPrimaryFoundOut(10, SECOND, 20, restart)).isTrue();
  }

  @Test
  void soIsOneWhosePeersStoppedAQuarterOfASecondAfterItsOnlyLostCommand() {
    assertThat(isPrimaryFoundOut(1, 250 * MILLI, 20, _ -> {})).isTrue();
  }

  @Test
  void soIsOneWhosePeersStoppedAtOnce() {
    assertThat(isPrimaryFoundOut(1, 0, 20, _ -> {})).isTrue();
  }

  /** Its peers go on to a new view. With one command, its log ends just where the old view did. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void soIsOneThatAloneStoppedAtOnce(int commands) {
    HostSettings rareCheckpoints = settings(100 * SECOND);
    semel = new ScriptedCluster(5, 1, rareCheckpoints).allowingLoss();
    Machine primary = semel.primary(0);
    Member identity = primary.member();
    ScriptedCluster lost = new ScriptedCluster(5, 1, rareCheckpoints);
    lost.count(0);
    lost.cluster.machine(primary.node()).cutPower();
    lost.run(2 * SECOND);

    List<Machine> others = putPrimaryBackAfter(lost, commands);
    others.forEach(Machine::start);
    semel.run(10 * SECOND);
    Set<Integer> drained = others.stream().map(Machine::node).collect(toSet());
    semel.assign(List.of(List.of(1, 2, 3, 4, 5)), drained);
    semel.await("it leads again", () -> semel.primary(0).equals(primary));
    assertThat(semel.count(0, "a key that neither run has used")).isEqualTo(2);
    assertThat(primary.member()).isNotEqualTo(identity);
  }

  /**
   * Puts the primary back as above, and gives it commands before it meets any other node.
   *
   * @param heardNanos how long the run that is lost goes on after its last command
   */
  private boolean isPrimaryFoundOut(
      int lost, long heardNanos, int commands, Consumer<Machine> whileAlone) {
    Machine primary = semel.primary(0);
    Member identity = primary.member();
    ScriptedCluster lostRun = new ScriptedCluster(5, 1, SETTINGS);
    IntStream.range(0, lost).forEach(_ -> lostRun.count(0));
    lostRun.run(heardNanos);

    List<Machine> others = putPrimaryBackAfter(lostRun, commands);
    whileAlone.accept(primary);
    others.subList(0, 2).forEach(Machine::start);
    semel.run(10 * SECOND);
    return !primary.member().equals(identity);
  }

  /** Returns the other machines, which are off and have the disks of the run that is lost. */
  private List<Machine> putPrimaryBackAfter(ScriptedCluster lostRun, int commands) {
    Machine primary = semel.primary(0);
    List<Machine> others =
        semel.cluster.machines().stream().filter(it -> !it.equals(primary)).toList();
    lostRun.cluster.machines().forEach(Machine::cutPower);
    others.forEach(it -> it.putOriginalBack(lostRun.cluster.machine(it.node()).data().copyFor(it)));
    primary.noteRolledBack();
    Random noise = new Random(1);
    for (int i = 0; i < commands; i++) {
      String key = new BigInteger(4_000, noise).toString(36);
      GroupRequest command =
          new GroupRequest.Command("ballast", key, "count", "" + i, "1".getBytes(UTF_8), 0);
      primary.withHandler(handler -> handler.submit(0, command, _ -> {}));
    }
    semel.run(SECOND);
    return others;
  }

  @Test
  void nodesThatWereCutOffWaitForTheHolders() {
    // The wait must not be counted from their boot.
    semel.run(30 * SECOND);
    Runnable heal = semel.cluster.network().add(Hazard.cut((from, to, _) -> from > 3 != to > 3));
    semel.run(2 * SECOND);
    FakeDataFolder old = node(3).data().copy();
    count(10);
    nodes(1, 2, 3).forEach(Machine::cutPower);
    node(3).tamper(old);
    heal.run();
    node(3).start();
    semel.run(50 * SECOND);
    assertThat(states(3, 4, 5)).containsOnly(State.WAITING);

    nodes(1, 2).forEach(Machine::start);
    assertThat(semel.count(0)).isEqualTo(11);
  }

  /** Their clocks leave the pause out, so the old disk dials anew before any holder times out. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 150", "0, 280", "1, 0", "1, 150", "1, 280"})
  void soDoNodesThatWereSuspended(int oldHolder, int redialMillis) {
    int primary = semel.primary(0).node();
    List<Machine> all = nodes(IntStream.range(0, 5).map(i -> (primary - 1 + i) % 5 + 1).toArray());
    List<Machine> holders = all.subList(0, 3);
    List<Machine> suspended = all.subList(3, 5);
    Machine putBack = holders.get(oldHolder);
    count(1);
    semel.run(SECOND);
    long redialNanos = semel.world.now() + 20 * SECOND + redialMillis * MILLI;
    suspended.forEach(it -> requireNonNull(it.process()).pause(20 * SECOND));
    Hazard apart =
        Hazard.cut((from, to, _) -> holders.contains(node(from)) != holders.contains(node(to)));
    Runnable heal = semel.cluster.network().add(apart);
    semel.run(2 * SECOND);
    FakeDataFolder old = putBack.data().copy();
    count(10);
    holders.forEach(Machine::kill);
    putBack.tamper(old);
    putBack.start();
    semel.run(redialNanos - semel.world.now());
    for (Machine machine : suspended) {
      requireNonNull(machine.process())
          .withHost(host -> host.onConnectionLost(putBack.node(), Network.HEARTBEAT_CHANNEL));
    }
    heal.run();
    semel.run(30 * SECOND);
    assertThat(states(putBack.node())).containsOnly(State.WAITING);

    holders.stream().filter(it -> !it.equals(putBack)).forEach(Machine::start);
    assertThat(semel.count(0)).isEqualTo(12);
  }

  /** The silence begins and ends between two ticks of their replicas. */
  @Test
  void soDoNodesWhoseLoopsStoodStillWhileTheyWereCutOff() {
    int primary = semel.primary(0).node();
    List<Machine> all = nodes(IntStream.range(0, 5).map(i -> (primary - 1 + i) % 5 + 1).toArray());
    List<Machine> holders = all.subList(0, 3);
    count(1);
    semel.run(SECOND);
    all.subList(3, 5).forEach(it -> requireNonNull(it.process()).stallLoops(6 * SECOND));
    Hazard apart =
        Hazard.cut((from, to, _) -> holders.contains(node(from)) != holders.contains(node(to)));
    Runnable heal = semel.cluster.network().add(apart);
    semel.run(2 * SECOND);
    FakeDataFolder old = node(primary).data().copy();
    count(10);
    holders.forEach(Machine::cutPower);
    node(primary).tamper(old);
    heal.run();
    node(primary).start();
    semel.run(30 * SECOND);
    assertThat(states(primary)).containsOnly(State.WAITING);

    holders.subList(1, 3).forEach(Machine::start);
    assertThat(semel.count(0)).isEqualTo(12);
  }

  @Test
  void nodesThatSawTheOthersStopWaitForNobody() {
    count(10);
    nodes(1, 2, 3).forEach(Machine::kill);
    semel.run(2 * SECOND);
    node(3).start();
    long startNanos = semel.world.now();
    assertThat(semel.count(0)).isEqualTo(11);
    assertThat(semel.world.now() - startNanos).isLessThan(3 * SECOND);
  }

  @Test
  void norDoThoseThatSawTheConnectionsCloseASecondLate() {
    Machine restarted = restartPrimaryOfThreeThatDiedAfterSilence(SECOND);
    semel.run(3 * SECOND);
    assertThat(states(restarted.node())).containsAnyOf(State.PRIMARY, State.BACKUP);
    assertThat(semel.count(0)).isEqualTo(11);
  }

  @Test
  void aCloseAfterALongSilenceProvesNothing() {
    Machine restarted = restartPrimaryOfThreeThatDiedAfterSilence(3 * SECOND);
    semel.run(50 * SECOND);
    assertThat(states(restarted.node())).containsOnly(State.WAITING);
  }

  private Machine restartPrimaryOfThreeThatDiedAfterSilence(long nanos) {
    count(10);
    int primary = semel.primary(0).node();
    List<Machine> dying = nodes(primary, primary % 5 + 1, (primary + 1) % 5 + 1);
    dying.forEach(it -> requireNonNull(it.process()).pause(2 * nanos));
    semel.run(nanos);
    dying.forEach(Machine::kill);
    semel.run(2 * SECOND);
    node(primary).start();
    return node(primary);
  }

  @Test
  void aPeerThatHasMissedOverAThousandBootsCostsNoDiskItsIdentity() {
    Machine looping = node(2);
    Member identity = looping.member();
    count(1);
    nodes(1, 3, 4, 5).forEach(Machine::kill);
    for (int boot = 0; boot < 1_010; boot++) {
      looping.kill();
      looping.start();
      semel.await("it has booted", () -> requireNonNull(looping.process()).hasBooted());
    }
    nodes(1, 3, 4, 5).forEach(Machine::start);
    semel.await("the group is whole", () -> semel.isWhole(0));
    semel.run(500 * MILLI);
    assertThat(looping.member()).isEqualTo(identity);
  }

  private void count(int times) {
    IntStream.range(0, times).forEach(_ -> semel.count(0));
  }

  private List<State> states(int... ids) {
    return nodes(ids).stream().map(machine -> status(machine, 0).orElseThrow().state()).toList();
  }

  private Machine node(int id) {
    return semel.cluster.machine(id);
  }

  private List<Machine> nodes(int... ids) {
    return IntStream.of(ids).mapToObj(this::node).toList();
  }
}
