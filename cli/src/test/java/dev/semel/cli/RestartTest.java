package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.api.Application;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.server.Halt;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.fixtures.Jars;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartTest extends ProcessTest {
  @Test
  void aNodeThatIsToldToStopDuringItsBootExitsWithZero() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", cluster.config().toString()).start().waitFor())
        .isZero();
    cluster.start(1);

    // The pipe opens once the node reads its cluster file, and holds the boot at that point.
    try (var _ = Files.newOutputStream(cluster.config())) {
      assertThat(cluster.node(1).stop()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:+SplitIfBlocks",
        "-XX:+SplitIfBlocks -XX:-TieredCompilation -XX:TieredStopAtLevel=1"
      })
  void aNodeDoesNotStartWithTheOptimisationThatTakesWrongBranches(String options) throws Exception {
    List<String> arguments = List.of("node", "--id=1", "--data=" + cluster.data(1));
    try (var node =
        new JavaProcess(
            List.of(options.split(" ")), Semel.class, arguments, folder.resolve("log"))) {
      assertThat(node.process().waitFor()).isEqualTo(2);
      assertThat(node.output()).contains("needs the JVM option -XX:-SplitIfBlocks");
    }
  }

  /** Gives up as a program of its own would. */
  public static final class Quitter implements Application {
    @Override
    public String name() {
      return "quitter";
    }

    @Override
    @SuppressWarnings("SystemExitOutsideMain")
    public void register(Registry registry, Settings settings) {
      System.exit(1);
    }
  }

  @Test
  void oneWhoseApplicationExitsDoesNot() throws Exception {
    Jars.of(folder, Quitter.class);
    JavaProcess node = cluster.configure("applications = ['Quitter.jar']", 3).start(1);

    assertThat(node.process().waitFor()).isEqualTo(Halt.FATAL);
    assertThat(node.output()).contains("an application called System.exit");
  }

  @Test
  void aNodeThatIsToldToStopHandsOverAndStatusSaysWhatIsLeft() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    int busy = before.groups().getFirst().primary();
    int other = busy % 3 + 1;
    Run.on(cluster, "status").succeeded();
    cluster.await(ClusterStatus::ready);
    assertThat(probe(other, "/readyz").statusCode()).isEqualTo(200);

    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Traffic traffic = new Traffic(client);
      traffic.during(() -> assertThat(cluster.node(busy).stop()).isZero());
      assertThat(cluster.node(busy).output())
          .containsPattern("handing over [1-9]")
          .contains("with 0 primaries not handed over");
      cluster.await(ClusterStatus::serving);
      assertThat(Run.on(cluster, "status").exitedWith(3).out()).contains("2 of 3 nodes answer");
      Run.on(cluster, "status", "--wait", "--timeout=200ms").exitedWith(3);

      cluster.node(other).kill();
      cluster.await(
          clusterStatus -> clusterStatus.groups().stream().allMatch(it -> it.primary() == null));
      assertThat(Run.on(cluster, "status").exitedWith(1).out())
          .contains("only 1 of its 3 members are up");
      int last = other % 3 + 1;
      assertThat(probe(last, "/livez").statusCode()).isEqualTo(200);
      assertThat(probe(last, "/readyz").body()).contains("503", "is no-majority");

      cluster.start(busy);
      traffic.round();
      cluster.start(other);
      assertThat(Run.on(cluster, "status", "--wait").succeeded().out()).contains("3 of 3 nodes");
    }
  }

  @Test
  void membersThatStopCleanlyLeaveTheOneThatKeepsRunningAbleToVouch() throws Exception {
    cluster.configure(SMALL + "\nrestart-wait = 'forever'", 3).startAll();
    for (int id : List.of(2, 3)) {
      ProcessHandle node = cluster.node(id).process().toHandle();
      node.destroy();
      awaitLog(id, "primaries not handed over");
      // This makes the JVM's exit slow. It fails if the process has ended, which does no harm.
      new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid()).start().waitFor();
    }
    Thread.sleep(2000); // Longer than any silence that a node is allowed.
    cluster.node(2).kill();
    cluster.node(3).kill();

    cluster.start(2);

    assertThat(cluster.await(ClusterStatus::serving).groups()).allMatch(it -> it.primary() != null);
  }

  private HttpResponse<String> probe(int node, String path) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.urls().get(node - 1).resolve(path)).build();
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void aNodeWithAnOldOrDamagedDiskRejoinsAsAStrangerAndThenDeletesIt() throws Exception {
    cluster.configure(SMALL, 3).startAll();
    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Traffic traffic = new Traffic(client);
      traffic.round();
      cluster.node(2).kill();
      Path backup = folder.resolve("backup");
      for (Path file : tree(cluster.data(2))) {
        Files.copy(file, backup.resolve(cluster.data(2).relativize(file)));
      }
      cluster.start(2);
      String first = cluster.await(ClusterStatus::healthy).answers().get(2).disk();
      traffic.round();

      cluster.node(2).kill();
      wipe(2);
      Files.move(backup, cluster.data(2));
      String second = rejoin(traffic, first);

      cluster.node(2).kill();
      damage(2);
      assertThat(Run.of("inspect", cluster.data(2).toString()).exitedWith(1).out())
          .contains("cluster-map fails its checksum", "catalog fails its checksum");
      rejoin(traffic, second);

      // Every commit now needs the node that came back.
      cluster.node(1).kill();
      traffic.round();
    }
  }

  @Test
  void oldFilesGoFromAMemberAndFromANodeWithNoReplicasThoughAnotherMemberIsDown() throws Exception {
    List<Integer> members =
        cluster.configure("groups = 1\nloops = 1", 6).startAll().groups().getFirst().members();
    int spare =
        IntStream.rangeClosed(1, 6).filter(it -> !members.contains(it)).findAny().orElseThrow();
    cluster.node(members.getLast()).kill();

    for (int node : List.of(members.getFirst(), spare)) {
      cluster.node(node).kill();
      damage(node);
      cluster.start(node);
      awaitLog(node, "the old files are in");

      eventually(() -> assertThat(cluster.data(node).resolve("set-aside-1")).doesNotExist());
    }
  }

  @Test
  void aLoneNodeThatStartsWithoutItsStoreHaltsAndServesOnceThatIsBack() throws Exception {
    cluster.configure(SMALL, 1).startAll();
    String disk = cluster.await(ClusterStatus::healthy).answers().get(1).disk();
    cluster.node(1).kill();
    Path store = cluster.data(1).resolve("current/store");
    Path away = Files.move(store, folder.resolve("away"));

    cluster.start(1);
    awaitLog(1, "no other node has its data");
    assertThat(cluster.node(1).process().waitFor()).isEqualTo(Halt.FATAL);

    Folders.delete(store);
    Files.move(away, store);
    cluster.start(1);
    assertThat(cluster.await(ClusterStatus::healthy).answers().get(1).disk()).isEqualTo(disk);
  }

  @Test
  @ExpectedToFail("Known issue: deleted-file-halts-its-node")
  void aNodeWhoseFolderIsDeletedUnderItRejoinsWithNoRestart() throws Exception {
    cluster.configure(SMALL, 3).startAll();
    Folders.delete(Files.move(cluster.data(2).resolve("current"), folder.resolve("deleted")));
    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Traffic traffic = new Traffic(client);
      while (cluster.node(2).process().isAlive()
          && !cluster.node(2).output().contains("new disk identity")) {
        traffic.round();
      }
    }
    assertThat(cluster.node(2).output()).doesNotContain("halting");
    cluster.await(ClusterStatus::healthy);
  }

  private void damage(int node) throws IOException {
    for (Path file : tree(cluster.data(node))) {
      if (Files.isRegularFile(file)) {
        Files.writeString(file, "not what was written");
      }
    }
  }

  /** Starts node 2 on a bad disk, and returns its new identity. */
  private String rejoin(Traffic traffic, String oldDisk) throws Exception {
    cluster.start(2);
    traffic.during(() -> cluster.await(it -> it.healthy() && hasMovedOn(it, oldDisk)));
    assertThat(cluster.data(2)).isDirectoryNotContaining("glob:**/set-aside-*");
    return cluster.await(ClusterStatus::healthy).answers().get(2).disk();
  }

  private static boolean hasMovedOn(ClusterStatus clusterStatus, String oldDisk) {
    return !clusterStatus.answers().get(2).disk().equals(oldDisk)
        && clusterStatus.answers().get(2).warnings().stream()
            .noneMatch(it -> it.contains("damaged"));
  }

  @Test
  void aDataFolderServesOneProcessAndOneNode() throws Exception {
    cluster.configure(SMALL, 1).startAll();
    cluster.declare(2, "");
    String data = "--data=" + cluster.data(1);

    assertThat(Run.on(cluster, "node", "--id=2", data).exitedWith(1).err())
        .contains("another process is using the data folder");

    cluster.node(1).kill();
    assertThat(Run.of("inspect", cluster.data(1).toString()).succeeded().out())
        .contains("Node 1, ")
        .containsPattern("\n7 .* \\[1/[0-9a-f]+]");
    Files.move(cluster.data(1), cluster.data(2));
    assertThat(cluster.start(2).process().waitFor()).isEqualTo(2);
    assertThat(cluster.node(2).output()).contains("belongs to node 1, not to node 2");
  }

  private static List<Path> tree(Path root) throws IOException {
    try (Stream<Path> all = Files.walk(root)) {
      return all.toList();
    }
  }
}
