package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.storage.Folders;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Whole clusters that go on from data folders. */
class ImportAndRestoreTest extends CopiedFoldersTest {

  @Test
  void copiesOfDifferentAgesWaitAndThenGoOnFromTheNewest() throws Exception {
    cluster.configure(SMALL, 3).startAll();
    for (int node = 1; node <= 3; node++) {
      add();
      backUp(node);
    }
    cluster.await(ClusterStatus::healthy);
    add();
    cluster.close();
    for (int node = 1; node <= 3; node++) {
      copy(backup(node), cluster.data(node));
    }
    assertThat(Run.of("inspect", cluster.data(1).toString()).succeeded().out())
        .contains("are copies");

    // The nodes renew their stamps, so at the second start only their logs know.
    for (int boot = 0; boot < 2; boot++) {
      start(1, 2, 3);
      cluster.await(it -> it.groups().stream().allMatch(group -> group.copies().size() == 3));
    }
    awaitStall(StalledGroup.COPIES);
    assertThat(Run.on(cluster, "status").exitedWith(1).out()).contains("semel backup import");
    cluster.close();
    importFolders(SMALL, 3, cluster.data(1), cluster.data(2), cluster.data(3)).succeeded();
    restore(1, 2, 3);

    assertThat(add().text()).isEqualTo("4");
  }

  @Test
  void aKilledMajorityLosesNothingAndTheNodeThatWasLeftOutIsAStranger() throws Exception {
    int primary = cluster.configure(ONE_GROUP, 3).startAll().groups().getFirst().primary();
    for (int command = 0; command < 5; command++) {
      add();
    }
    cluster.close();
    copy(cluster.data(primary), backup(primary));

    importFolders(ONE_GROUP, 3, cluster.data(primary % 3 + 1), cluster.data((primary + 1) % 3 + 1))
        .succeeded();
    restore(1, 2, 3);
    assertThat(add().text()).isEqualTo("6");

    cluster.node(primary).kill();
    Folders.delete(cluster.data(primary));
    copy(backup(primary), cluster.data(primary));
    start(primary);
    cluster.await(
        it ->
            it.serving() && it.unreachable().getOrDefault(primary, "").contains("another cluster"));
    cluster.node(primary).kill();
    assertThat(add().text()).isEqualTo("7");
  }

  @Test
  void theNewestCopyCountsThoughNoOlderOneKnowsItsNode() throws Exception {
    addOnceAndBackUp(1, 2);
    cluster.declare(4, "");
    start(4);
    awaitLog(4, "is blank");
    Run.on(cluster, "nodes", "replace", "3", "4").succeeded();
    add();
    backUp(4);
    cluster.close();

    importFolders(ONE_GROUP, 3, backup(1), backup(2), backup(4)).succeeded();
    restore(1, 2, 3);

    assertThat(add().text()).isEqualTo("3");
  }

  @Test
  void anEffectThatWasSentAfterTheCopyWasTakenIsNotSentAgain() throws Exception {
    AtomicInteger calls = new AtomicInteger();
    HttpServer sms =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    sms.createContext(
        "/send",
        exchange -> {
          calls.incrementAndGet();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    sms.start();
    try {
      String settings =
          ONE_GROUP
              + """
              settings.outbox.destinations = 'sms'
              destinations.sms = { kind = 'at-most-once', provider = 'http-status', url = 'http://127.0.0.1:%d' }
              """
                  .formatted(sms.getAddress().getPort());
      cluster.configure(settings, 1).startAll();
      Run.on(cluster, "destinations", "pause", "sms").succeeded();
      send(
          "outbox",
          "transact",
          "{\"effects\":[{\"destination\":\"sms\",\"path\":\"/send\",\"text\":\"hi\"}]}");
      backUp(1);
      cluster.await(ClusterStatus::healthy);
      Run.on(cluster, "destinations", "release", "sms", "--retries-over").succeeded();
      Run.on(cluster, "destinations", "resume", "sms").succeeded();
      await().atMost(LocalCluster.PATIENCE).until(() -> calls.get() == 1);
      cluster.close();

      importFolders(settings, 1, backup(1)).succeeded();
      restore(1);
      Run.on(cluster, "destinations", "release", "--all", "--retries-over").succeeded();
      Run.on(cluster, "destinations", "resume", "sms").succeeded();

      await()
          .atMost(LocalCluster.PATIENCE)
          .until(() -> Run.on(cluster, "effects", "list").out().contains("unknown"));
      assertThat(calls).hasValue(1);
    } finally {
      sms.stop(0);
    }
  }

  private void backUp(int node) throws Exception {
    cluster.await(it -> it.healthy() && hasAllEntries(it, node));
    cluster.node(node).kill();
    copy(cluster.data(node), backup(node));
    start(node);
  }

  private static boolean hasAllEntries(ClusterStatus clusterStatus, int node) {
    return clusterStatus.answers().values().stream()
        .flatMap(status -> status.groups().stream())
        .allMatch(
            other ->
                clusterStatus.answers().get(node).groups().get(other.group()).commit()
                    >= other.op());
  }
}
