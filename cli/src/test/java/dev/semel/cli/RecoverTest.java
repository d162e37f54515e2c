package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.admin.NodeStatus;
import dev.semel.server.admin.StalledGroup;
import dev.semel.server.map.ClusterMap;
import dev.semel.storage.Folders;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Data folders that go back in time, in a group of three. */
class RecoverTest extends ProcessTest {
  private static final String ONE_GROUP = "groups = 1\nloops = 1\n";

  @Test
  void aCopyMakesNoMajorityWithANodeThatMissedTheSameCommands() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = '1s'", 3).startAll();
    commitAtTwoAndPutOneBack();

    start(2, 3);
    awaitStall(StalledGroup.COPIES);
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("the data folders of nodes [2] are copies");
    assertThat(Run.on(cluster, "recover", "copies").exitedWith(2).err())
        .contains("node 1 is not up, and may hold newer data");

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
  void aLossThatIsProvedStopsTheGroupUntilOneLogIsKept() throws Exception {
    cluster.configure(ONE_GROUP + "restart-wait = '1s'", 3).startAll();
    commitAtTwoAndPutOneBack();
    hideThatItIsACopy(2);
    start(2, 3);
    assertThat(add().text()).as("three commands are lost").isEqualTo("1");

    start(1);
    awaitStall(StalledGroup.LOST_COMMIT);
    cluster.await(it -> isStoppedAt(it, 1) && isStoppedAt(it, 3));
    assertThat(Run.on(cluster, "status").exitedWith(1).out())
        .contains("a commit was lost", "node 1 has committed entries", "semel recover keep NODE");
    assertThat(Run.on(cluster, "recover", "copies").exitedWith(1).err())
        .contains("a commit was lost", "semel recover keep NODE");
    Run.on(cluster, "recover", "keep", "9").exitedWith(2);

    Run.on(cluster, "recover", "keep", "1").succeeded();
    assertThat(add().text()).isEqualTo("4");
    cluster.await(ClusterStatus::healthy);
    assertThat(cluster.node(3).output()).contains("an operator keeps the log of node 1");
  }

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
    cluster.configure(ONE_GROUP, 3).startAll();
    String threeNodes = Files.readString(cluster.config());
    add();
    cluster.close();
    for (int node : List.of(1, 2)) {
      copy(cluster.data(node), backup(node));
    }
    cluster.startAll();
    cluster.declare(4, "");
    start(4);
    awaitLog(4, "is blank");
    Run.on(cluster, "nodes", "replace", "3", "4").succeeded();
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
    cluster.configure(ONE_GROUP, 3).startAll();
    add();
    cluster.close();
    for (int node = 1; node <= 3; node++) {
      copy(cluster.data(node), backup(node));
    }
    cluster.startAll();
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
  void aRestoreGoesOnFromANodeThatALaterMapHasForgotten() throws Exception {
    cluster.configure(ONE_GROUP, 3).startAll();
    add();
    cluster.close();
    for (int node : List.of(1, 2)) {
      copy(cluster.data(node), backup(node));
    }
    cluster.startAll();
    add();
    backUp(3);
    cluster.await(ClusterStatus::healthy);
    cluster.declare(4, "");
    start(4);
    awaitLog(4, "is blank");
    Run.on(cluster, "nodes", "replace", "3", "4").succeeded();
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
  void aTrialOfABackupIsRefusedIfItReachesALiveNode() throws Exception {
    cluster.configure(ONE_GROUP, 3).startAll();
    add();
    cluster.close();
    try (LocalCluster trial =
        new LocalCluster(folder.resolve("trial"), Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      trial.configure(ONE_GROUP, 2);
      for (int node : List.of(1, 2)) {
        copy(cluster.data(node), trial.data(node));
      }
      ClusterMap before = cluster.startAll().map();
      trial.start(1);
      trial.start(2);
      trial.await(it -> Stream.of(1, 2, 3).allMatch(it::isServing));

      for (Run run :
          List.of(
              Run.on(trial, "recover", "copies"),
              Run.on(trial, "recover", "copies", "--without", "3"),
              Run.on(trial, "recover", "keep", "1"))) {
        assertThat(run.exitedWith(2).err()).contains("node 1 runs twice", "node 3 answers");
      }
      trial.declare(3, "");
      Run.on(trial, "recover", "copies", "--without", "3").succeeded();

      assertThat(cluster.await(ClusterStatus::healthy).map()).isEqualTo(before);
      assertThat(add().text()).isEqualTo("2");
    }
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
  void twoOfThreeFoldersCanMoveAtOnce() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    add();
    moveToACopy(1, 2);
    start(1, 2);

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
        .contains("0 serve", "semel recover copies")
        .doesNotContain("go back");
    Run.on(cluster, "recover", "copies", "--without", String.valueOf(others[3])).succeeded();
    assertThat(add().text()).isEqualTo("2");
  }

  @Test
  void copiesThatNeverVotedDoNotMakeTheirOriginalsOld() throws Exception {
    ClusterStatus before = cluster.configure(SMALL, 3).startAll();
    add();
    moveToACopy(1, 2, 3);
    start(1, 2, 3);
    cluster.await(it -> it.groups().stream().allMatch(group -> group.copies().size() == 3));
    assertThat(Run.on(cluster, "status").exitedWith(1).out()).contains("First stop every node");

    for (int node = 1; node <= 2; node++) {
      cluster.node(node).kill();
      Folders.delete(cluster.data(node));
      Files.move(backup(node), cluster.data(node));
      start(node);
    }
    assertThat(disks(cluster.await(ClusterStatus::healthy))).isEqualTo(disks(before));
    assertThat(add().text()).isEqualTo("2");
  }

  @Test
  void aDecisionThatMakesNoSenseIsRefusedWithTheReason() throws Exception {
    cluster.configure(ONE_GROUP, 1).startAll();
    String now = "\"atMillis\":" + System.currentTimeMillis();
    URI route = cluster.urls().getFirst().resolve("/v1/cluster/recover");
    Map<String, String> complaints =
        Map.of(
            "{" + now + "}",
            "at least one group",
            "{\"groups\":[1]," + now + "}",
            "from 0 to 0",
            "{\"groups\":[null]," + now + "}",
            "from 0 to 0",
            "{\"groups\":[0],\"keep\":2," + now + "}",
            "not in the cluster",
            "{\"groups\":[0]," + now + "}",
            "the log to go on from",
            "{\"groups\":[0]}",
            "within 10 minutes",
            "{\"groups\":[0],\"atMillis\":9000000000000000000}",
            "within 10 minutes");

    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (Map.Entry<String, String> complaint : complaints.entrySet()) {
        HttpResponse<String> response =
            http.send(
                HttpRequest.newBuilder(route)
                    .POST(HttpRequest.BodyPublishers.ofString(complaint.getKey()))
                    .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(complaint.getValue());
      }
    }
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

  /** Stops every node, and gives these their backups. */
  private void putBack(int... nodes) throws Exception {
    cluster.close();
    for (int node : nodes) {
      Folders.delete(cluster.data(node));
      copy(backup(node), cluster.data(node));
    }
  }

  /** Stops the nodes and leaves each a copy, with its original files as its backup. */
  private void moveToACopy(int... nodes) throws Exception {
    IntStream.of(nodes).forEach(node -> cluster.node(node).kill());
    for (int node : nodes) {
      Files.move(cluster.data(node), backup(node));
      copy(backup(node), cluster.data(node));
    }
  }

  /** A snapshot of a whole file system leaves no more trace than this. */
  private void hideThatItIsACopy(int node) throws IOException {
    Files.delete(cluster.data(node).resolve("current/log/stamp"));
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

  private record Result(String text, long op, long view) {}

  private Result add() throws IOException {
    return send("tally", "add", "{}");
  }

  private Result send(String app, String command, String body) throws IOException {
    try (SemelClient client = SemelClient.builder(cluster.urls()).build()) {
      Call call =
          Call.command(app, "key", command, UUID.randomUUID().toString(), body.getBytes(UTF_8));
      Answer answer = client.send(call.withDeadline(Duration.ofMinutes(1))).join();
      return new Result(new String(answer.body(), UTF_8), answer.op(), answer.view());
    }
  }

  private void awaitStall(StalledGroup stall) throws Exception {
    cluster.await(clusterStatus -> !clusterStatus.stalledBy(stall).isEmpty());
  }

  private static boolean isStoppedAt(ClusterStatus clusterStatus, int node) {
    return clusterStatus.answers().size() == 3
        && clusterStatus.answers().values().stream()
            .allMatch(it -> it.state() == NodeStatus.State.SERVING)
        && clusterStatus.answers().get(node).groups().stream()
            .anyMatch(it -> it.divergence() != null);
  }

  private static List<String> disks(ClusterStatus clusterStatus) {
    return clusterStatus.answers().values().stream().map(NodeStatus::disk).toList();
  }

  private void start(int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.start(node);
    }
  }

  private Path backup(int node) {
    return folder.resolve("backup-" + node);
  }

  /** Files that exist already are overwritten in place, and others are left where they are. */
  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("cp", "-a", from + "/.", to.toString()).start().waitFor())
        .isZero();
  }
}
