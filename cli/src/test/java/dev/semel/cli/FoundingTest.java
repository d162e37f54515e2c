package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FoundingTest extends ProcessTest {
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

      cluster.start(2);
      cluster.start(3);
      assertThat(cluster.await(ClusterStatus::healthy).answers().values())
          .extracting(NodeStatus::cluster)
          .containsOnly(name);
      traffic.round();
    }
  }
}
