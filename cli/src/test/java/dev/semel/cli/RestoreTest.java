package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.server.map.ClusterMap;
import dev.semel.storage.Folders;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whole clusters that go back to their backups. */
class RestoreTest extends CopiedFoldersTest {
  @Test
  void aClusterOfCopiesWaitsForAnOperator() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    for (int node = 1; node <= 3; node++) {
      add();
      backUp(node);
    }
    cluster.await(ClusterStatus::healthy);
    long lostView = add().view();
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
    assertThat(Run.on(cluster, "status").exitedWith(1).out()).contains("semel recover copies");

    Run.on(cluster, "recover", "copies").succeeded();
    Result next = add();
    assertThat(next.text()).isEqualTo("4");
    assertThat(next.view()).isGreaterThan(lostView + (1L << 40));
    assertThat(disks(cluster.await(ClusterStatus::healthy))).isEqualTo(disks(before));
    assertThat(cluster.node(1).output()).contains("an operator lets groups");
    assertThat(Run.on(cluster, "recover", "copies").succeeded().out())
        .contains("nothing was changed");
  }

  @Test
  void aRestoreGoesOnFromANodeThatNoOlderCopyOrClusterFileKnows() throws Exception {
    addOnceAndBackUp(1, 2);
    String threeNodes = Files.readString(cluster.config());
    replaceThreeByFour();
    add();
    backUp(4);
    putBack(1, 2, 4);

    String fourNodes = Files.readString(cluster.config());
    Files.writeString(cluster.config(), threeNodes);
    start(1, 2);
    cluster.await(it -> it.isServing(1) && it.isServing(2));
    Files.writeString(cluster.config(), fourNodes);
    start(4);
    cluster.await(it -> it.isServing(4));
    Run.on(cluster, "recover", "copies").succeeded();

    assertThat(add().text()).isEqualTo("3");
  }

  @Test
  void aRestoreAtNewAddressesLeavesThemInAMapThatIsAboveTheLostOne() throws Exception {
    addOnceAndBackUp(1, 2, 3);
    Run.on(cluster, "nodes", "drain", "1").succeeded();
    Run.on(cluster, "nodes", "drain", "2").succeeded();
    long lostVersion = cluster.await(ClusterStatus::healthy).map().version();
    putBack(1, 2, 3);

    cluster.configure(ONE_GROUP, 3);
    start(1, 2, 3);
    cluster.await(it -> Stream.of(1, 2, 3).allMatch(it::isServing));
    Run.on(cluster, "recover", "copies").succeeded();

    assertThat(add().text()).isEqualTo("2");
    ClusterMap map = cluster.await(ClusterStatus::healthy).map();
    assertThat(map.version()).isGreaterThan(lostVersion);
    assertThat(map.nodes()).isEqualTo(cluster.file().nodes());
  }

  @Test
  void aRestoreThatReusesTheAddressOfAGivenUpNodeAsksForAnotherBeforeItStarts() throws Exception {
    addOnceAndBackUp(1, 2);
    putBack(1, 2);
    String withoutTwo =
        Files.readString(cluster.config()).replaceAll("\\[\\[nodes]]\nid = 2[^\\[]*", "");
    Files.writeString(cluster.config(), withoutTwo.replace("id = 3", "id = 2"));
    start(1, 2);
    cluster.await(it -> it.isServing(1) && it.isServing(2));

    assertThat(Run.on(cluster, "recover", "copies", "--without", "3").exitedWith(2).err())
        .contains("list node 3 in the cluster file");
    assertThat(cluster.node(1).output()).doesNotContain("an operator lets groups");
    cluster.declare(3, "");
    Run.on(cluster, "recover", "copies", "--without", "3").succeeded();

    assertThat(add().text()).isEqualTo("2");
    assertThat(cluster.await(ClusterStatus::serving).map().nodes())
        .isEqualTo(cluster.file().nodes());
  }

  @Test
  void aRestoreGoesOnFromANodeThatALaterMapHasForgotten() throws Exception {
    addOnceAndBackUp(1, 2);
    add();
    backUp(3);
    cluster.await(ClusterStatus::healthy);
    replaceThreeByFour();
    cluster.await(it -> it.isServing(4) && it.answers().get(4).nodeCount() == 3);
    putBack(1, 2, 3);
    // Node 4 has the later map and no log, like a node that holds only other groups.
    Folders.delete(cluster.data(4).resolve("current"));

    start(1, 2, 4);
    cluster.await(it -> Stream.of(1, 2, 4).allMatch(it::isServing));
    assertThat(Run.on(cluster, "recover", "copies").exitedWith(2).err())
        .contains("node 3 is not up");
    start(3);
    cluster.await(it -> it.isServing(3));
    Run.on(cluster, "recover", "copies").succeeded();

    assertThat(add().text()).isEqualTo("3");
    Run.on(cluster, "nodes", "remove", "3").succeeded();
    assertThat(cluster.await(ClusterStatus::healthy).map().node(3)).isEmpty();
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
      String url = "http://127.0.0.1:" + sms.getAddress().getPort();
      String destination = "destinations.sms = { kind = 'at-most-once', url = '" + url + "' }";
      cluster.configure(ONE_GROUP + destination, 1).startAll();
      Run.on(cluster, "destinations", "pause", "sms").succeeded();
      send(
          "outbox",
          "transact",
          "{\"effects\":[{\"destination\":\"sms\",\"path\":\"/send\",\"text\":\"hi\"}]}");
      backUp(1);
      cluster.await(ClusterStatus::healthy);
      Run.on(cluster, "destinations", "resume", "sms").succeeded();
      await().atMost(LocalCluster.PATIENCE).until(() -> calls.get() == 1);

      cluster.close();
      copy(backup(1), cluster.data(1));
      start(1);
      awaitStall(StalledGroup.COPIES);
      Run.on(cluster, "recover", "copies").succeeded();
      Run.on(cluster, "destinations", "resume", "sms").succeeded();

      await()
          .atMost(LocalCluster.PATIENCE)
          .until(() -> Run.on(cluster, "effects", "list").out().contains("unknown"));
      assertThat(calls).hasValue(1);
    } finally {
      sms.stop(0);
    }
  }

  /** Stops every node, and gives these their backups. */
  private void putBack(int... nodes) throws Exception {
    cluster.close();
    for (int node : nodes) {
      Folders.delete(cluster.data(node));
      copy(backup(node), cluster.data(node));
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

  private void replaceThreeByFour() throws Exception {
    cluster.declare(4, "");
    start(4);
    awaitLog(4, "is blank");
    Run.on(cluster, "nodes", "replace", "3", "4").succeeded();
  }
}
