package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster that was founded on three nodes, and one key that counts its commands. */
class GrowthTest extends ProcessTest {
  @Test
  void threeNodesGrowToFiveMembersWhileTheyServeAndThenBearTwoFailures() throws Exception {
    cluster.configure(SMALL, 3).startAll();
    assertThat(Run.on(cluster, "nodes", "grow").exitedWith(2).err())
        .contains("3 nodes are too few");
    for (int node : List.of(4, 5)) {
      cluster.declare(node, "");
      cluster.start(node);
      awaitLog(node, "is blank");
    }
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).threads(1).deadline(LocalCluster.PATIENCE).build()) {
      CompletableFuture<Run> growth =
          CompletableFuture.supplyAsync(() -> Run.on(cluster, "nodes", "grow", "4", "5"));
      int version = 0;
      while (!growth.isDone()) {
        advance(client, version++);
      }
      growth.join().succeeded();
      assertThat(cluster.await(ClusterStatus::healthy).groups())
          .allMatch(group -> group.members().size() == 5);
      assertThat(Run.on(cluster, "nodes", "grow", "4", "5").succeeded().out())
          .contains("version 2");

      cluster.node(1).kill();
      cluster.node(2).kill();
      cluster.await(ClusterStatus::serving);
      advance(client, version);
    }
  }

  /** It is refused unless every earlier command has run exactly once. */
  private static void advance(SemelClient client, int version) {
    byte[] body =
        "{\"expectedVersion\": %d, \"put\": {\"n\": 1}}".formatted(version).getBytes(UTF_8);
    Call call = Call.command("outbox", "counter", "transact", "c" + version, body);
    assertThat(client.send(call).join().status()).isEqualTo(200);
  }
}
