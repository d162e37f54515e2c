package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.data.DataFolder;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.storage.Folders;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FoundingTest extends ProcessTest {
  @Test
  void nodesThatDieBetweenStoringTheFirstMapAndOpeningTheirDisksNeedOnlyStarting()
      throws Exception {
    cluster.configure(SMALL, 3);
    Map<Integer, String> disks = new HashMap<>();
    try (ClusterAdmin admin = new ClusterAdmin(cluster.file())) {
      for (NodeEntry node : cluster.file().nodes()) {
        cluster.start(node.id());
        awaitLog(node.id(), "is blank");
        disks.put(node.id(), admin.client().status(node).join().disk());
      }
    }
    cluster.close();
    ClusterMap first = ClusterMap.found(cluster.file().nodes(), 8, disks);
    // Node 3 dies before the map reaches it.
    for (int node = 1; node <= 2; node++) {
      try (DataFolder data = DataFolder.open(cluster.data(node))) {
        data.writeMap(node, first);
      }
    }

    for (int node = 1; node <= 3; node++) {
      cluster.start(node);
    }

    assertThat(Run.on(cluster, "init").succeeded().out()).contains(first.cluster());
    cluster
        .await(ClusterStatus::healthy)
        .answers()
        .values()
        .forEach(node -> assertThat(node.disk()).isEqualTo(disks.get(node.node())));

    // A folder that has voted, and then lost its log and store, is another disk.
    cluster.node(1).kill();
    Folders.delete(cluster.data(1).resolve("current"));
    cluster.start(1);
    assertThat(cluster.await(ClusterStatus::healthy).answers().get(1).disk())
        .isNotEqualTo(disks.get(1));
  }

  public static final class Greeter implements Application {
    @Override
    public String name() {
      return "greeter";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      String greeting = settings.text("greeting", "hello");
      registry.command("greet", byte[].class, (_, _) -> greeting);
    }
  }

  @Test
  void initSucceedsOnlyOnceEveryGroupTakesCommands() throws Exception {
    Jars.of(folder, Greeter.class);
    cluster.configure(
        SMALL + "\napplications = ['Greeter.jar']\nsettings.greeter.greeting = 'a'", 3);
    String agreed = Files.readString(cluster.config());
    for (int node = 1; node <= 3; node++) {
      Files.writeString(cluster.config(), agreed.replace("= 'a'", "= 'a" + node + "'"));
      cluster.start(node);
      awaitLog(node, "is blank");
    }
    Run.on(cluster, "init", "--timeout=1s").exitedWith(1);
    cluster.await(ClusterStatus::healthy);
    assertThat(Run.on(cluster, "init", "--timeout=3s").exitedWith(1).err())
        .contains("take no commands yet", "most nodes have not started with its jars");

    cluster.start(1);
    cluster.start(2);
    Run.on(cluster, "init").succeeded();
    try (ClusterAdmin admin = new ClusterAdmin(cluster.file())) {
      assertThat(admin.clusterStatus().deployment().number()).isOne();
    }
  }

  @Test
  void initNeedsEveryNodeAndNeverFoundsTwice() throws Exception {
    cluster.configure(SMALL, 3);
    cluster.start(1);
    cluster.start(2);
    awaitLog(1, "is blank");
    awaitLog(2, "is blank");
    assertThat(Run.on(cluster, "init", "--timeout=1s").exitedWith(1).err())
        .contains("founding needs every node", "node 3 does not answer");

    cluster.start(3);
    CompletableFuture<Run> rival =
        CompletableFuture.supplyAsync(() -> Run.on(cluster, "init"), Thread::startVirtualThread);
    Run first = Run.on(cluster, "init").succeeded();
    String name = cluster.await(ClusterStatus::healthy).map().cluster();
    assertThat(first.out()).contains(name);
    assertThat(cluster.node(1).output() + cluster.node(2).output() + cluster.node(3).output())
        .contains("an operator founds cluster " + name);
    assertThat(rival.join().succeeded().out()).contains(name);

    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Traffic traffic = new Traffic(client);
      traffic.round();
      assertThat(Run.on(cluster, "init").succeeded().out()).contains(name, "exists already");

      // The only node that answers is blank, and must not be taken for a new cluster.
      cluster.close();
      wipe(1);
      cluster.start(1);
      Run.on(cluster, "init", "--timeout=3s").exitedWith(1);

      Files.writeString(
          cluster.config(),
          Files.readString(cluster.config()).replace("groups = 8", "groups = 64"));
      cluster.start(2);
      cluster.start(3);
      assertThat(cluster.await(ClusterStatus::healthy).answers().values())
          .extracting(NodeStatus::cluster)
          .containsOnly(name);
      assertThat(Run.on(cluster, "status").out()).contains("groups = 64, which is ignored");
      traffic.round();
    }
  }
}
