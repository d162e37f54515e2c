package dev.semel.simulator;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An outage lasts until its backlog has filled the disks. The outcomes then need room too. */
class BacklogScriptsTest {
  private static final int DISK_BYTES = 4 * FullDiskScriptsTest.RESERVE_BYTES;
  private static final int ORDERS_AT_ONCE = 50;
  private static final ServiceTrouble OUTAGE =
      new ServiceTrouble(
          Provider.PAYMENT, ServiceTrouble.ANY_NODE, CallFault.REFUSED_CONNECTION, 1);

  private final ScriptedCluster semel =
      new ScriptedCluster(
          5,
          1,
          1,
          FullDiskScriptsTest.SETTINGS,
          0,
          List.of(FakeServices.declare(Provider.PAYMENT)),
          ScriptedCluster.storeFor(FullDiskScriptsTest.SETTINGS));
  private final List<Machine> all = semel.cluster.machines();
  private List<NodeProcess> processes = processes();
  private int orders;

  @Test
  void commandsStopWhileTheOutcomesStillFitAndTheDrainIsNotSlowed() {
    fillWithBacklog(new Shop.Order(600, true));
    long endNanos = semel.world.now() + 3 * SECOND;

    drainForUpTo(2);
    semel.run(endNanos - semel.world.now());

    // The primary is asked, since its status is up to 100 ms old.
    GroupReply open =
        semel.ask(semel.primary(0), 0, new GroupRequest.ListEffects(null, false, null, 1));
    assertThat(((GroupReply.Effects) open).effects()).isEmpty();
    assertStillServing();
  }

  @Test
  void outcomesThatDoNotFitWaitForExpiryWhichDoesNotWaitForThem() {
    fillWithBacklog(new Shop.Order(4_000, false));
    assertThat(drainForUpTo(20)).isPositive();
    restartAll();

    assertThat(drainForUpTo(600)).isZero();
  }

  @Test
  void outcomesThatCanNeverFitWaitForRoom() {
    fillWithBacklog(new Shop.Order(4_000, true));
    assertThat(drainForUpTo(200)).isPositive();
    restartAll();
    assertThat(drainForUpTo(100)).isPositive();

    all.forEach(machine -> machine.drive().makeRoom());
    assertThat(drainForUpTo(10)).isZero();
  }

  @Test
  void outcomesWaitForTheBackupsRoomWhenThePrimaryHasMore() {
    fillWithBacklog(new Shop.Order(4_000, true));
    semel.primary(0).drive().makeRoom();

    assertThat(drainForUpTo(60)).isPositive();
  }

  @Test
  void disksThatFillTogetherMoveNoGroup() {
    long before = handOvers();
    all.forEach(machine -> machine.drive().fill(DISK_BYTES + machine.node() * DISK_BYTES / 40));
    semel.primary(0).drive().fill(DISK_BYTES);
    orderUntilRefused(new Shop.Order(1, false));

    assertThat(handOvers()).isEqualTo(before);
  }

  private void fillWithBacklog(Shop.Order order) {
    all.forEach(machine -> machine.drive().fill(DISK_BYTES));
    orderUntilRefused(order);
  }

  /** The service is down until no order has been taken for two seconds. */
  private void orderUntilRefused(Shop.Order order) {
    semel.services.begin(OUTAGE);
    byte[] body =
        "{\"receiptBytes\":%d,\"kept\":%b}"
            .formatted(order.receiptBytes(), order.kept())
            .getBytes(UTF_8);
    for (long takenNanos = semel.world.now(); semel.world.now() - takenNanos < 2 * SECOND; ) {
      List<GroupReply> replies = new ArrayList<>();
      for (int i = 0; i < ORDERS_AT_ONCE; i++) {
        GroupRequest command =
            new GroupRequest.Command("shop", "key " + orders++, "order", "once", body, 0);
        semel.primary(0).withHandler(host -> host.submit(0, command, replies::add));
      }
      semel.run(100 * MILLI);
      if (replies.stream().anyMatch(GroupReply.Done.class::isInstance)) {
        takenNanos = semel.world.now();
      }
    }
    assertThat(open()).isGreaterThan(1_000);
    semel.services.end(OUTAGE);
    long backlog = open();
    semel.await("the drain begins", () -> open() < backlog);
  }

  /** Returns how many effects are left. No node may halt, and a query is answered each second. */
  private long drainForUpTo(int seconds) {
    for (int second = 0; second < seconds && open() > 0; second++) {
      semel.run(SECOND);
      assertStillServing();
    }
    return open();
  }

  private void assertStillServing() {
    assertThat(processes()).as("the nodes' processes").isEqualTo(processes);
    GroupRequest query = new GroupRequest.Query("shop", "key 0", "paid", Map.of());
    assertThat(semel.askPrimary(0, query)).isInstanceOf(GroupReply.Done.class);
  }

  private void restartAll() {
    all.forEach(Machine::kill);
    all.forEach(Machine::start);
    processes = processes();
    semel.run(5 * SECOND);
  }

  private long open() {
    return requireNonNull(ScriptedCluster.status(semel.primary(0), 0).orElseThrow().report())
        .destinations()
        .getFirst()
        .open();
  }

  private long handOvers() {
    return processes().stream().mapToLong(it -> it.host().status().handOvers()).sum();
  }

  private List<NodeProcess> processes() {
    return all.stream().map(Machine::process).toList();
  }
}
