package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.storage.Folders;
import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Data folders that are copied to a new place, with nothing lost. */
class MovedFoldersTest extends CopiedFoldersTest {
  @Test
  void aFolderThatIsCopiedToANewPlaceCatchesUpAndVotesAgain() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    moveToACopy(2);
    add();

    start(2);
    awaitLog(2, "the data folder is a copy");
    assertThat(disks(cluster.await(ClusterStatus::healthy))).isEqualTo(disks(before));
    cluster.node(1).kill();
    cluster.await(ClusterStatus::serving);
    assertThat(add().text()).isEqualTo("2");
  }

  @Test
  void twoCopiesOfThreeWaitUntilOneGoesBackToItsOriginal() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    add();
    moveToACopy(1, 2);

    start(1, 2);
    cluster.await(it -> it.stalledBy(StalledGroup.COPIES).size() == it.groups().size());
    goBack(1);

    assertThat(disks(cluster.await(ClusterStatus::healthy))).isEqualTo(disks(before));
    assertThat(add().text()).isEqualTo("2");
  }

  @Test
  void aPrimaryThatOnlyCopiesCouldAnswerDoesNotCountAsServing() throws Exception {
    int primary = cluster.configure(ONE_GROUP, 5).startAll().groups().getFirst().primary();
    add();
    int[] others = IntStream.rangeClosed(1, 5).filter(node -> node != primary).toArray();
    moveToACopy(others);
    start(others[0], others[1], others[2]);

    awaitStall(StalledGroup.COPIES);
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("0 serve", "semel backup import", "semel restore")
        .doesNotContain("go back");
  }

  @Test
  void copiesThatNeverVotedDoNotMakeTheirOriginalsOld() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    add();
    moveToACopy(1, 2, 3);
    start(1, 2, 3);
    cluster.await(it -> it.groups().stream().allMatch(group -> group.copies().size() == 3));
    assertThat(Run.on(cluster, "status").exitedWith(1).out()).contains("First stop every node");

    goBack(1);
    goBack(2);
    assertThat(disks(cluster.await(ClusterStatus::healthy))).isEqualTo(disks(before));
    assertThat(add().text()).isEqualTo("2");
  }

  private void goBack(int node) throws Exception {
    cluster.node(node).kill();
    Folders.delete(cluster.data(node));
    Files.move(backup(node), cluster.data(node));
    start(node);
  }

  /** Stops the nodes and leaves each a copy, with its original files as its backup. */
  private void moveToACopy(int... nodes) throws Exception {
    IntStream.of(nodes).forEach(node -> cluster.node(node).kill());
    for (int node : nodes) {
      Files.move(cluster.data(node), backup(node));
      copy(backup(node), cluster.data(node));
    }
  }
}
