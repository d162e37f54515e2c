package dev.semel.simulator;

import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.FakeDataFolder;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.FakeServices;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whole hosts that are restored across a change of members, or more than once. */
class RestoreScriptsTest extends RestoreScript {
  RestoreScriptsTest() {
    super(6, List.of(FakeServices.declare(Provider.PAYMENT)));
  }

  @Test
  void theOnlyCopyFromAfterAMoveReachesTheOthersByItsSnapshot() {
    List<FakeDataFolder> before = copies();
    Machine added = moveOneMember();
    for (int i = 0; i < 10; i++) {
      semel.count(0);
    }
    semel.run(3 * SECOND);
    List<FakeDataFolder> after = copies();

    restore(all.stream().map(it -> (it == added ? after : before).get(it.node() - 1)).toList());

    assertThat(semel.count(0)).isEqualTo(11);
    semel.await("the group is whole", () -> semel.isWhole(0));
  }

  @Test
  @ExpectedToFail("Known issue: full-disks-stall-a-restore-of-mixed-ages")
  void olderCopiesCatchUpOnNearlyFullDisks() {
    restoreMixedAgesOnNearlyFullDisks();

    semel.await("the group is whole", () -> semel.isWhole(0));
  }

  @Test
  void theyDoOnceThereIsRoom() {
    restoreMixedAgesOnNearlyFullDisks();
    all.forEach(it -> it.drive().makeRoom());

    semel.await("the group is whole", () -> semel.isWhole(0));
    assertThat(semel.count(0)).isEqualTo(11);
  }

  private void restoreMixedAgesOnNearlyFullDisks() {
    List<FakeDataFolder> before = copies();
    count(10);
    List<FakeDataFolder> after = copies();
    Machine newest = semel.primary(0);
    all.forEach(it -> it.drive().fill(LossScriptsTest.SETTINGS.reserveBytes() / 3));
    restore(all.stream().map(it -> (it == newest ? after : before).get(it.node() - 1)).toList());
  }

  @Test
  void aMemberWhoseNewerCopyHasLeftTheGroupRejoinsTheOlderOnes() {
    semel.count(0);
    semel.run(3 * SECOND);
    List<FakeDataFolder> before = copies();
    Machine leaver =
        semel.cluster.machine(semel.cluster.assignment().groups().getFirst().getLast());
    moveOneMember();
    semel.await("it has left", () -> ScriptedCluster.status(leaver, 0).isEmpty());
    semel.run(3 * SECOND);
    List<FakeDataFolder> after = copies();

    // With two other members given up, there is no majority without the leaver.
    semel.cluster.assignment().groups().getFirst().subList(0, 2).stream()
        .map(semel.cluster::machine)
        .forEach(Machine::destroy);
    restore(all.stream().map(it -> (it == leaver ? after : before).get(it.node() - 1)).toList());

    assertThat(semel.count(0)).isEqualTo(2);
  }

  @Test
  void aSecondRestoreOfOneCopyGetsAboveTheFenceThatTheFirstLeft() {
    pay("before the backup");
    List<FakeDataFolder> copies = copies();
    restore(copies);
    moveOneMember();
    pay("between the restores");
    long lostView = requireNonNull(primary().report()).view();

    restore(copies);

    pay("after the second restore");
    assertThat(requireNonNull(primary().report()).view()).isGreaterThan(lostView);
  }

  private void pay(String key) {
    semel.run(5 * SECOND);
    byte[] order = "{\"receiptBytes\":1,\"kept\":true}".getBytes(UTF_8);
    GroupRequest command = new GroupRequest.Command("shop", key, "order", "once", order, 0);
    assertThat(semel.ask(semel.primary(0), 0, command)).isInstanceOf(GroupReply.Done.class);
    semel.run(5 * SECOND);
    assertThat(requireNonNull(primary().report()).destinations().getFirst().open()).isZero();
  }
}
