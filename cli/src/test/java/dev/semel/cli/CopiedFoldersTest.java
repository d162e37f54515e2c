package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Tests in which data folders are copied, and a counter shows which commands survive. */
abstract class CopiedFoldersTest extends ProcessTest {
  static final String ONE_GROUP = "groups = 1\nloops = 1\n";

  record Result(String text, long op, long view) {}

  Result add() throws IOException {
    return send("tally", "add", "{}");
  }

  Result send(String app, String command, String body) throws IOException {
    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Call call =
          Call.command(app, "key", command, UUID.randomUUID().toString(), body.getBytes(UTF_8));
      Answer answer = client.send(call.withDeadline(Duration.ofMinutes(1))).join();
      return new Result(new String(answer.body(), UTF_8), answer.op(), answer.view());
    }
  }

  void awaitStall(StalledGroup stall) throws Exception {
    cluster.await(clusterStatus -> !clusterStatus.stalledBy(stall).isEmpty());
  }

  static List<String> disks(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream().map(NodeStatus::disk).toList();
  }

  void start(int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.start(node);
    }
  }

  /** Writes the file of a new cluster, at other addresses, and imports into its archive. */
  Run importFolders(String settings, int nodes, Object... arguments) throws IOException {
    cluster.configure(
        settings
            + "\nbackup = { url = 'archive', key = 'a key of at least thirty-two characters' }",
        nodes);
    return Run.on(
        cluster,
        Stream.concat(Stream.of("backup", "import", "--scratch", folder), Stream.of(arguments))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  void restore(int... nodes) throws Exception {
    for (int node : nodes) {
      Folders.delete(cluster.data(node));
      Run.on(
              cluster,
              "restore",
              "--take-over",
              "--id",
              "" + node,
              "--data",
              "" + cluster.data(node))
          .succeeded();
    }
    start(nodes);
    cluster.await(ClusterStatus::healthy);
  }

  Path backup(int node) {
    return folder.resolve("backup-" + node);
  }

  /** Files that exist already are overwritten in place, and others are left where they are. */
  static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("cp", "-a", from + "/.", to.toString()).start().waitFor())
        .isZero();
  }

  /** Leaves three nodes serving after one command, of which these nodes' backups know. */
  void addOnceAndBackUp(int... nodes) throws Exception {
    cluster.configure(ONE_GROUP, 3).startAll();
    add();
    cluster.close();
    for (int node : nodes) {
      copy(cluster.data(node), backup(node));
    }
    cluster.startAll();
  }
}
