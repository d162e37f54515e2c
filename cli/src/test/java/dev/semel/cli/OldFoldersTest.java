package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.host.disk.DurablePosition;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.server.data.FolderFingerprint;
import dev.semel.storage.Folders;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Members whose disks are old or empty, and what an operator is then told. */
class OldFoldersTest extends CopiedFoldersTest {
  @Test
  void aCopyMakesNoMajorityWithANodeThatMissedTheSameCommands() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = '1s'", 3).startAll();
    commitAtTwoAndPutOneBack();

    start(2, 3);
    awaitStall(StalledGroup.COPIES);
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("the data folders of nodes [2] are copies");

    start(1);
    assertThat(add().text()).isEqualTo("4");
    cluster.await(ClusterStatus::healthy);
  }

  @Test
  void aRolledBackDiskWaitsForTheNodeThatHoldsTheCommands() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = 'forever'", 3).startAll();
    commitAtTwoAndPutOneBack();
    hideThatItIsACopy(2);

    start(2, 3);
    awaitStall(StalledGroup.RESTARTED);
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("wait for nodes [1]", "restart-wait");

    start(1);
    assertThat(add().text()).isEqualTo("4");
  }

  @Test
  void aWaitForEverEndsOnceEveryNodeThatStatusNamesIsUpThoughWithAnEmptyFolder() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = 'forever'", 5).startAll();
    add();
    cluster.close();
    Folders.delete(cluster.data(4));
    Folders.delete(cluster.data(5));
    start(1, 2, 3);
    awaitStall(StalledGroup.RESTARTED);
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("wait for nodes [4, 5]", "Start every node", "on an empty folder");

    start(4);
    cluster.await(it -> String.valueOf(it.groups().getFirst().trouble()).endsWith("nodes [5]"));
    start(5);
    assertThat(add().text()).isEqualTo("2");
    cluster.await(ClusterStatus::healthy);
  }

  @Test
  void aLossThatIsProvedStopsTheGroupUntilOneHistoryIsRestored() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = '1s'", 3).startAll();
    commitAtTwoAndPutOneBack();
    hideThatItIsACopy(2);
    start(2, 3);
    assertThat(add().text()).as("three commands are lost").isEqualTo("1");

    start(1);
    awaitStall(StalledGroup.LOST_COMMIT);
    cluster.await(it -> isStoppedAt(it, 1) && isStoppedAt(it, 3));
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("a commit was lost", "node 1 has committed entries", "semel backup import");

    cluster.close();
    assertThat(importFolders(ONE_GROUP, 3, folder).exitedWith(2).err())
        .contains("--keep " + cluster.data(1));
    assertThat(importFolders(ONE_GROUP, 3, folder, "--keep", cluster.data(1)).succeeded().out())
        .containsPattern("node-3 .*another history");
    restore(1, 2, 3);
    assertThat(add().text()).isEqualTo("4");
  }

  /** Nodes 1 and 2 alone commit three commands. Then all are down, and node 2 has old files. */
  private void commitAtTwoAndPutOneBack() throws Exception {
    cluster.node(3).kill();
    cluster.node(2).kill();
    copy(cluster.data(2), backup(2));
    start(2);
    add();
    add();
    long op = add().op();
    // A node that restarts knows for sure only of the commits that it had written down.
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(
            () -> StoreFolder.checkpointsIn(cluster.data(1).resolve("current/store")).get(0),
            checkpoint -> checkpoint.op() >= op);
    cluster.close();
    Folders.delete(cluster.data(2));
    copy(backup(2), cluster.data(2));
  }

  /** A snapshot of a whole file system leaves no more trace than this. */
  private void hideThatItIsACopy(int node) throws IOException {
    FolderFingerprint.renew(cluster.data(node).resolve("current/log"), DurablePosition.NONE);
  }

  private static boolean isStoppedAt(ClusterStatus clusterStatus, int node) {
    return clusterStatus.answers().size() == 3
        && clusterStatus.answers().values().stream()
            .allMatch(it -> it.state() == NodeStatus.State.SERVING)
        && clusterStatus.answers().get(node).groups().stream()
            .anyMatch(it -> it.divergence() != null);
  }
}
