package dev.semel.simulator;

import static dev.semel.simulator.ScriptedCluster.status;
import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.Host;
import dev.semel.host.port.HostSettings;
import dev.semel.host.wire.TransferTarget;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What customers see of planned changes of view, in simulated time. */
class HandOverScriptsTest {
  private ScriptedCluster semel = new ScriptedCluster(7, 1, HostSettings.DEFAULTS);
  private Machine primary = semel.primary(0);
  private final List<GroupReply> replies = new ArrayList<>();
  private int sent;

  @Test
  void theTransferTargetHasNoticeWhileThePrimaryStillServes() {
    requireNonNull(primary.process()).withHost(Host::handOverAll);
    semel.await("notice", () -> !transferTargets().isEmpty());
    int nextPrimary = transferTargets().getFirst().node();

    semel.run(200 * MILLI);
    semel.store(0, 10);
    assertThat(semel.primary(0)).isEqualTo(primary);
    semel.run(SECOND);
    assertThat(semel.primary(0).node()).isEqualTo(nextPrimary);
  }

  @Test
  void aNodeThatReturnsCanLeadOnlyOnceItHasStoredWhatItMissed() {
    Machine away =
        semel.cluster.machine(
            members().stream().filter(node -> node != primary.node()).findFirst().orElseThrow());
    away.kill();
    semel.store(0, 10_000);
    away.start();
    NodeProcess back = requireNonNull(away.process());
    semel.await("the boot", () -> back.host() != null);
    back.stallWriters(3 * SECOND);
    long endNanos = semel.world.now() + 3 * SECOND;

    semel.await("that it can lead", () -> back.host().status().nodeHealth().canLead());

    assertThat(semel.world.now()).isBetween(endNanos, endNanos + SECOND);
  }

  @Test
  void soCanOneThatWasAwayWithoutARestart() {
    NodeProcess away =
        requireNonNull(
            semel
                .cluster
                .machine(
                    members().stream()
                        .filter(node -> node != primary.node())
                        .findFirst()
                        .orElseThrow())
                .process());
    away.pause(10 * SECOND);
    away.stallWriters(14 * SECOND);
    semel.store(0, 10_000);
    semel.run(13 * SECOND);

    assertThat(away.host().status().nodeHealth().canLead()).isFalse();
    semel.await("that it can lead", () -> away.host().status().nodeHealth().canLead());
  }

  @Test
  void requestsWaitOutAReconfigurationAndTheNextMoveWaitsForThem() {
    List<Integer> nodes = new ArrayList<>(List.of(primary.node()));
    IntStream.rangeClosed(1, 7).filter(node -> !members().contains(node)).forEach(nodes::add);
    members().stream().filter(node -> node != primary.node()).limit(2).forEach(nodes::add);
    semel.assign(List.of(nodes), Set.of());

    semel.await("the first reconfiguration", () -> sendAndFind(1));
    long firstNanos = semel.world.now();
    semel.await("the second reconfiguration", () -> sendAndFind(2));

    assertThat(semel.world.now() - firstNanos).isGreaterThan(2 * SECOND);
    assertThat(replies).hasSizeGreaterThan(250);
    assertThat(replies).allMatch(reply -> reply instanceof GroupReply.Done);
  }

  /** Its cold handlers fill its loop, so it is moved to one of its own. */
  @Test
  void aNewPrimaryRefusesNothingWhileItsCodeIsCompiledThoughItChangesLoops() {
    semel = new ScriptedCluster(5, 1, 2, HostSettings.DEFAULTS, 0);
    primary = semel.primary(0);
    ScriptedLoad load = new ScriptedLoad(semel, 300);
    load.run(2 * SECOND);
    requireNonNull(primary.process()).withHost(Host::handOverAll);
    semel.await("notice", () -> !transferTargets().isEmpty());
    NodeProcess next =
        requireNonNull(semel.cluster.machine(transferTargets().getFirst().node()).process());
    semel.onCount =
        () -> {
          IntStream.range(0, 400).forEach(_ -> next.chargeRun());
          next.chargeCpu(16 * MILLI); // A compiler is as busy.
        };
    next.slowDown(MILLI / 50, 2_800 * MILLI);

    ScriptedLoad.Tally tally = load.run(5 * SECOND);
    assertThat(tally.refused).isZero();
    assertThat(tally.longestWaitNanos).isGreaterThan(SECOND);
  }

  @Test
  void aPrimaryWhoseReadsAreStuckLeavesAtOnce() {
    semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS, 1);
    primary = semel.primary(0);
    semel.store(0, 10);
    primary.drive().slowBy(5 * SECOND);
    sendAndFind(0);
    semel.run(400 * MILLI);
    assertThat(semel.primary(0)).isNotEqualTo(primary);
  }

  @Test
  void aPrimaryWhoseReadsHangWhileItsWritesAreQuickLeavesAndStaysAway() {
    semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS, 1);
    primary = semel.primary(0);
    semel.store(0, 10);
    requireNonNull(primary.process()).stallReaders(600 * SECOND);
    sendAndFind(0);
    semel.run(2 * SECOND);
    assertThat(semel.primary(0)).isEqualTo(primary);
    semel.run(5 * SECOND);
    for (int second = 0; second < 60; second++) {
      assertThat(semel.primary(0)).isNotEqualTo(primary);
      semel.run(SECOND);
    }
  }

  @Test
  void whileEveryNodeIsShortOfProcessorTimeAPrimarySitsOutAHiccup() {
    semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS, 1);
    primary = semel.primary(0);
    semel.store(0, 10);
    starve(2 * SECOND);
    primary.drive().slowBy(200 * MILLI);
    starve(400 * MILLI);
    primary.drive().slowBy(0);
    starve(SECOND);
    assertThat(semel.primary(0)).isEqualTo(primary);
  }

  @Test
  void aNodeIsDrainedThoughEverySyncTakesTensOfMilliseconds() {
    semel.cluster.machines().forEach(machine -> machine.drive().slowBy(45 * MILLI));
    long startNanos = semel.world.now();
    semel.assign(List.of(members()), Set.of(primary.node()));

    semel.await("a hand-over", () -> sendAndFind(0) && !semel.primary(0).equals(primary));
    assertThat(semel.world.now() - startNanos).isLessThan(2 * SECOND);
  }

  /** Keeps sending commands while every node runs for only a quarter of this time. */
  private void starve(long nanos) {
    for (long passed = 0; passed < nanos; passed += 20 * MILLI) {
      semel.cluster.machines().forEach(each -> requireNonNull(each.process()).pause(15 * MILLI));
      sendAndFind(0);
      semel.run(20 * MILLI);
    }
  }

  /** Sends a command, and says whether the group has reached this epoch. */
  private boolean sendAndFind(int epoch) {
    GroupRequest command =
        new GroupRequest.Command("ballast", "key", "store", "" + sent++, "1".getBytes(UTF_8), 0);
    primary.withHandler(handler -> handler.submit(0, command, replies::add));
    return status(primary, 0).orElseThrow().epoch() >= epoch;
  }

  private List<Integer> members() {
    return semel.cluster.assignment().groups().getFirst();
  }

  private List<TransferTarget> transferTargets() {
    int backup = members().stream().filter(node -> node != primary.node()).findAny().orElseThrow();
    return requireNonNull(requireNonNull(primary.process()).lastHeartbeatTo(backup))
        .nodeHealth()
        .transferTargets();
  }
}
