package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.NodeEntry;
import org.junit.jupiter.api.Test;

class NodesTest extends ProcessTest {
  @Test
  void theClusterGrowsAndShrinksWhileItServes() throws Exception {
    cluster.configure(SMALL, 5).startAll();
    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Traffic traffic = new Traffic(client);
      assertThat(Run.on(cluster, "nodes", "remove", "1").exitedWith(2).err()).contains("too few");
      cluster.declare(6, "");
      assertThat(Run.on(cluster, "nodes", "add", "6").exitedWith(2).err())
          .contains("node 6 would take on replicas, but does not answer");

      cluster.start(6);
      awaitLog(6, "waiting for `semel nodes add 6`");
      traffic.during(this::addSixWhileItCrashes);
      traffic.during(this::drainTwo);
      traffic.during(this::replaceDeadThreeWithSeven);
      traffic.during(() -> Run.on(cluster, "nodes", "remove", "1").succeeded());

      Run.on(cluster, "nodes", "replace", "3", "7").succeeded();
      Run.on(cluster, "nodes", "remove", "1").succeeded();
      assertThat(Run.on(cluster, "nodes", "remove", "9").exitedWith(2).err())
          .contains("node 9 is not in the cluster");

      ClusterStatus end = cluster.await(ClusterStatus::healthy);
      assertThat(end.map().nodes()).extracting(NodeEntry::id).containsExactly(2, 4, 5, 6, 7);
      StringBuilder logs = new StringBuilder();
      for (int node = 1; node <= 7; node++) {
        logs.append(cluster.node(node).output());
      }
      assertThat(logs)
          .contains("an operator proposed version 2 of the map: node 6 is added")
          .contains("node 2 becomes draining", "node 3 becomes leaving", "node 1 is forgotten");
      cluster.node(1).kill();
      cluster.node(4).kill();
      cluster.node(5).kill();
      traffic.round();
    }
  }

  private void addSixWhileItCrashes() throws Exception {
    Run.on(cluster, "nodes", "add", "6", "--no-wait").succeeded();
    awaitLog(6, "is up with disk identity");
    cluster.start(6);
    assertThat(Run.on(cluster, "nodes", "add", "6").succeeded().out()).contains("version 2");
    assertThat(cluster.await(ClusterStatus::healthy).groups())
        .filteredOn(group -> group.members().contains(6))
        .hasSizeBetween(6, 7);
  }

  private void drainTwo() throws Exception {
    Run.on(cluster, "nodes", "drain", "2").succeeded();
    assertThat(cluster.await(ClusterStatus::serving).ledBy(2)).isZero();
    Run.on(cluster, "nodes", "drain", "2", "--undo").succeeded();
  }

  private void replaceDeadThreeWithSeven() throws Exception {
    cluster.node(3).kill();
    cluster.declare(7, "");
    cluster.start(7);
    awaitLog(7, "is blank");
    cluster.await(ClusterStatus::serving);
    assertThat(Run.on(cluster, "nodes", "replace", "7", "3").exitedWith(2).err())
        .contains("node 7 is not in the cluster");
    Run.on(cluster, "nodes", "replace", "3", "7").succeeded();
  }
}
