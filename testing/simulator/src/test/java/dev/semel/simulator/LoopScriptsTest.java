package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.Host;
import dev.semel.host.port.HostSettings;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups that move between a node's event loops, in simulated time. */
class LoopScriptsTest {
  private final ScriptedCluster semel = new ScriptedCluster(5, 1, HostSettings.DEFAULTS);
  private final Machine primary = semel.primary(0);

  @Test
  void backupsReturnToTheReplicationLoopAndSoDoesAPrimaryWhenTheLoadIsLight() {
    semel.cluster.machines().forEach(it -> hostOf(it).move(0, 2));
    semel.await("the group has moved", () -> hostOf(primary).loopOf(0) == 2);
    semel.count(0);

    semel.await("the group is back on the first loop", () -> isEverywhereOn(0));
  }

  @Test
  void noCommitWaitsForTheLoopsThatRunOtherNodesHandlers() {
    long viewChanges = viewChanges();
    long endNanos = semel.world.now() + 3 * SECOND;
    semel.cluster.machines().stream()
        .filter(it -> !it.equals(primary))
        .forEach(it -> requireNonNull(it.process()).stallLoopsAfterTheFirst(3 * SECOND));

    for (int command = 1; command <= 20; command++) {
      hostOf(primary).move(0, 2);
      assertThat(semel.count(0)).isEqualTo(command);
    }

    assertThat(semel.world.now()).isLessThan(endNanos);
    assertThat(viewChanges()).isEqualTo(viewChanges);
  }

  @Test
  void anIdlePrimaryWhoseLoopStallsIsReplacedThoughItsNodeStillSendsFrames() {
    NodeProcess process = requireNonNull(primary.process());
    process.feignWork(60 * SECOND);
    semel.await("the primary has a loop of its own", () -> hostOf(primary).loopOf(0) > 0);
    semel.run(20 * SECOND);
    process.stallLoopsAfterTheFirst(30 * SECOND);
    semel.run(10 * SECOND);

    assertThat(semel.cluster.machines())
        .filteredOn(it -> !it.equals(primary))
        .allMatch(it -> ScriptedCluster.forwardsTo(it, 0) != primary.node());
  }

  /**
   * As a backup of busy groups, the node's first loop sends every peer frames, which are pulses.
   */
  @Test
  void soIsOneWhoseNodeAcknowledgesOtherGroupsEntries() {
    ScriptedCluster busy = new ScriptedCluster(5, 5, HostSettings.DEFAULTS);
    List<Integer> others = List.of(1, 2, 3, 4);
    Machine idle = busy.primary(0);
    NodeProcess process = requireNonNull(idle.process());
    process.feignWork(60 * SECOND);
    busy.await("the primary has a loop of its own", () -> hostOf(idle).loopOf(0) > 0);
    busy.run(20 * SECOND);
    assertThat(others.stream().map(busy::primary)).doesNotContain(idle).doesNotHaveDuplicates();

    process.stallLoopsAfterTheFirst(30 * SECOND);
    for (long endNanos = busy.world.now() + 5 * SECOND; busy.world.now() < endNanos; ) {
      others.forEach(busy::count);
    }

    assertThat(busy.cluster.machines())
        .filteredOn(it -> !it.equals(idle))
        .allMatch(it -> ScriptedCluster.forwardsTo(it, 0) != idle.node());
  }

  @Test
  void commandsThatAreOpenDuringAMoveAreAnsweredAndNoViewChanges() {
    long viewChanges = viewChanges();
    List<GroupReply> replies = new ArrayList<>();
    int commands = 600;
    for (int sent = 0; sent < commands; sent++) {
      GroupRequest command =
          new GroupRequest.Command(
              "ballast", "counter", "count", "moving " + sent, "1".getBytes(UTF_8), 0);
      primary.withHandler(handler -> handler.submit(0, command, replies::add));
      hostOf(primary).move(0, sent % ScriptedCluster.LOOPS);
      for (long endNanos = semel.world.now() + MILLI; semel.world.now() < endNanos; ) {
        semel.world.step();
      }
    }
    semel.await("every reply", () -> replies.size() == commands);

    assertThat(replies).allMatch(reply -> reply instanceof GroupReply.Done);
    assertThat(semel.count(0)).isEqualTo(commands + 1);
    assertThat(viewChanges()).isEqualTo(viewChanges);
  }

  private boolean isEverywhereOn(int loop) {
    return semel.cluster.machines().stream().allMatch(it -> hostOf(it).loopOf(0) == loop);
  }

  private long viewChanges() {
    return semel.cluster.machines().stream()
        .mapToLong(it -> hostOf(it).status().viewChanges())
        .sum();
  }

  private static Host hostOf(Machine machine) {
    return requireNonNull(requireNonNull(machine.process()).host());
  }
}
