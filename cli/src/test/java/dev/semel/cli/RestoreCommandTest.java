package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.StreamWriter;
import dev.semel.cli.backup.ConfiguredArchive;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.fixtures.FencedService;
import dev.semel.server.restore.HistoryLines;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores of real clusters, each onto new addresses. An order makes two calls, one after the
 * other.
 */
class RestoreCommandTest extends ProcessTest {
  private final EventLoopGroup loops = Transport.loops("services", 1);
  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final AtomicInteger requests = new AtomicInteger();
  private final List<LocalCluster> restored = new ArrayList<>();
  private FencedService service;
  private String settings;
  private String url;
  private volatile boolean receiverDown;

  @BeforeEach
  void configure() throws IOException {
    service =
        new FencedService(
            folder.resolve("receiver"),
            request -> {
              actions.add(request.path());
              return new Outcome(200, "{}".getBytes(UTF_8));
            });
    HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (request, responder) -> {
              requests.incrementAndGet();
              if (receiverDown) {
                responder.respond(HttpResponse.text(503, "down"));
              } else {
                service.handle(request, responder);
              }
            });
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    url = "http://127.0.0.1:" + server.address().getPort();
    settings =
        """
        groups = 4
        loops = 1
        settings.outbox.destinations = "pay"
        destinations.pay = { kind = "fenced", url = "%s", headers.authorization = "Bearer %s" }
        backup = { url = "%3$s/archive", key = "${file:%3$s/backup.key}" }
        """
            .formatted(url, FencedService.TOKEN, folder);
    cluster.configure(settings, 3);
  }

  @AfterEach
  void stop() throws IOException {
    restored.forEach(LocalCluster::close);
    loops.shutdownGracefully();
    service.close();
  }

  @Test
  void aTakeOverShutsTheOldClusterOutAndGoesOnOnceReleased() throws Exception {
    String first = cluster.startAll().map().cluster();
    order(cluster, "a");
    awaitActions("a");
    semel(cluster, "nodes", "drain", "3").succeeded();
    changeDestinations(cluster, "pause", "pay");
    order(cluster, "b");
    changeDestinations(cluster, "pause", "pay"); // It ends once "b" is archived.

    LocalCluster next = restore("--take-over");
    eventually(
        () -> assertThat(semel(cluster, "status").exitedWith(1).out()).contains("taken over"));
    cluster.close();
    assertThat(next.startAll().map().cluster()).isNotEqualTo(first);
    changeDestinations(next, "resume", "pay");
    assertThat(semel(next, "status").exitedWith(3).out()).contains("restored");
    changeDestinations(next, "release", "--all");
    for (String name : List.of("a", "b", "c")) {
      order(next, name);
    }

    awaitActions("a", "b", "c");
    semel(next, "nodes", "drain", "2").succeeded();
    semel(next, "backup", "verify").succeeded();
  }

  @Test
  void aDrillOfAClusterThatIsStillWritingServesAndCallsNobody() throws Exception {
    cluster.startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    LocalCluster drill = newMachines();
    for (int node = 1; node <= 3; node++) {
      order(cluster, "n" + node);
      int expected = 2 * node;
      eventually(() -> assertThat(actions).hasSize(expected));
      restoreNode(drill, node).succeeded();
    }
    order(cluster, "last");
    awaitActions("n1", "n2", "n3", "last");
    cluster.close();
    drill.startAll();
    int before = requests.get();

    order(drill, "trial");
    semel(drill, "destinations", "release", "--all").exitedWith(2);
    drill.startAll();

    assertThat(semel(drill, "status").exitedWith(3).out()).contains("drill");
    assertThat(requests).hasValue(before);

    drill.close();
    assertThat(semel(drill, "backup", "import", drill.data(1).toString()).exitedWith(2).err())
        .contains("is of a drill");
  }

  @Test
  void aRestoreToBeforeAnotherRefusesTheRetriesOfBothHistoriesAndListsTheirEffects()
      throws Exception {
    cluster.startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    changeDestinations(cluster, "pause", "pay");
    order(cluster, "open");
    String time = Instant.now().toString();
    changeDestinations(cluster, "resume", "pay");
    order(cluster, "later");
    awaitActions("open", "later");
    cluster.close();
    LocalCluster second = restore("--take-over");
    second.startAll();
    changeDestinations(second, "release", "--all");
    order(second, "latest");
    awaitActions("open", "later", "latest");
    second.close();

    LocalCluster third = restore("--take-over", "--at", time);
    third.startAll();
    changeDestinations(third, "release", "--all");

    assertThat(List.of(order(third, "later"), order(third, "latest"))).containsOnly(409);
    assertThat(third.data(1).resolve("restore-findings.jsonl"))
        .content()
        .contains("/later-1", "/later-2", "/latest-1", "/latest-2");
    eventually(() -> assertThat(semel(third, "effects", "list").out()).doesNotContain("/open"));
    awaitActions("open", "later", "latest");
  }

  @Test
  void aDamagedArchiveLeavesAFolderThatNoNodeStartsOnUntilTheRestoreIsRepeated() throws Exception {
    String name = cluster.startAll().map().cluster();
    order(cluster, "a");
    awaitActions("a");
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    cluster.close();
    Path parts = folder.resolve("archive/histories/" + name + "/groups/2/parts");
    Files.move(parts, folder.resolve("away"));
    LocalCluster next = newMachines();

    assertThat(restoreNode(next, 1, "--take-over").exitedWith(1).err()).contains("is missing");
    JavaProcess node = next.start(1);
    node.process().waitFor();
    assertThat(node.output()).contains("has not finished");
    Files.move(folder.resolve("away"), parts);
    restoreNode(next, 1, "--take-over").succeeded();
    assertThat(restoreNode(next, 1, "--take-over").exitedWith(2).err()).contains("holds a node's");
    assertThat(restoreNode(next, 2, "--take-over", "--incomplete").exitedWith(2).err())
        .contains("other options");
    restoreNode(next, 2, "--take-over").succeeded();

    // The third node is empty, and copies from the others. That ends this restore for it too.
    String second = next.startAll().map().cluster();
    eventually(
        () ->
            assertThat(folder.resolve("archive/histories/" + second + "/streams/3/0/1")).exists());
    next.close();
    assertThat(restoreNode(newMachines(), 3, "--take-over").succeeded().out())
        .doesNotContain("of cluster " + second);
  }

  @Test
  void aCopyThatIsPutWhereTheArchiveWasIsIncomplete() throws Exception {
    archiveAndStop();
    Path archive = folder.resolve("archive");
    Path original = Files.move(archive, folder.resolve("original"));
    assertThat(
            new ProcessBuilder("cp", "-a", original.toString(), archive.toString())
                .start()
                .waitFor())
        .isZero();

    assertThat(semel(cluster, "backup", "status").exitedWith(3).out()).contains("a copy of");
    assertThat(restoreNode(newMachines(), 1, "--take-over").succeeded().out())
        .contains("may be a stale copy", "Stop every old node");
  }

  @Test
  void aDetachmentThatTheArchiveNeverSawIsShownByASurvivorOrByTheClusterFile() throws Exception {
    cluster.startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    Files.move(folder.resolve("archive"), folder.resolve("away"));
    settings = settings.replace("/archive", "/away");
    semel(cluster, "backup", "detach").succeeded();
    order(cluster, "a");
    awaitActions("a");

    assertThat(restoreNode(newMachines(), 1, "--moved").succeeded().out())
        .contains("its effects do not wait for it");
    cluster.close();
    Files.move(folder.resolve("away"), folder.resolve("archive"));
    assertThat(semel(cluster, "backup", "status").exitedWith(3).out()).contains("was detached");
    assertThat(
            semel(cluster, "restore", "--id=1", "--data=" + folder.resolve("new"), "--take-over")
                .succeeded()
                .out())
        .contains("counts as incomplete", "was detached");
  }

  @Test
  void aReceiverThatHasSeenMoreThanTheArchiveStopsEveryRelease() throws Exception {
    cluster.startAll();
    order(cluster, "a");
    awaitActions("a");
    cluster.close();
    StorageSnapshot snapshot = StorageSnapshot.of(folder.resolve("archive"));
    cluster.startAll();
    order(cluster, "b");
    awaitActions("a", "b");
    cluster.close();
    snapshot.putBack();

    LocalCluster next = restore("--take-over");
    next.startAll();
    assertThat(semel(next, "destinations", "release", "--all").exitedWith(2).err())
        .contains("[pay]", "--incomplete");
    for (int group = 0; group < 4; group++) {
      assertThat(post(next, "/v1/groups/" + group + "/release")).isEqualTo(409);
      assertThat(post(next, "/v1/groups/" + group + "/destinations/pay/release")).isEqualTo(409);
    }
    assertThat(post(next, "/v1/release?without-receivers=true")).isEqualTo(409);
    eventually(() -> semel(next, "backup", "status").succeeded());
    next.close();

    LocalCluster last = restore("--take-over", "--incomplete");
    last.startAll();
    assertThat(semel(last, "destinations", "release", "--all").exitedWith(2).err())
        .contains("--retries-over");
    order(last, "b");
    changeDestinations(last, "release", "--all", "--retries-over");
    order(last, "c");
    awaitActions("a", "b", "c");
    assertThat(semel(last, "status").out()).doesNotContain("halted");
  }

  @Test
  void aReleaseOverHttpWaitsForTheReceiversWord() throws Exception {
    archiveAndStop();
    receiverDown = true;
    LocalCluster next = restore("--take-over");
    next.startAll();
    order(next, "a");

    assertThat(post(next, "/v1/groups/0/release")).isEqualTo(503);
    assertThat(post(next, "/v1/release")).isEqualTo(503);
    eventually(
        () -> assertThat(post(next, "/v1/groups/0/release?without-receivers=true")).isEqualTo(200));

    receiverDown = false;
    for (int group = 1; group < 4; group++) {
      String path = "/v1/groups/" + group + "/destinations/pay/release";
      eventually(() -> assertThat(post(next, path)).isEqualTo(200));
    }
    awaitActions("a");
  }

  @Test
  void aReleaseWaitsForGroupsThatHaveNoPrimary() throws Exception {
    archiveAndStop();
    LocalCluster next = restore("--take-over");
    next.start(1);
    eventually(
        () ->
            assertThatCode(() -> assertThat(post(next, "/v1/release")).isEqualTo(200))
                .doesNotThrowAnyException());

    CompletableFuture<Run> release =
        CompletableFuture.supplyAsync(() -> changeDestinations(next, "release", "--all"));
    // These take as long as the command's own first attempt.
    assertThat(List.of(post(next, "/v1/groups/0/release"), post(next, "/v1/groups/1/release")))
        .containsOnly(503);
    next.start(2);
    next.start(3);
    var _ = release.join();
    order(next, "a");
    awaitActions("a");
  }

  @Test
  void aRestoreThatIsGivenUpLeavesItsDoubtAndNoFault() throws Exception {
    archiveAndStop();
    restoreNode(newMachines(), 1, "--take-over", "--incomplete").succeeded();

    assertThat(restoreNode(newMachines(), 1, "--take-over", "--afresh").succeeded().out())
        .contains("an earlier restore was given --incomplete");
    assertThat(semel(cluster, "backup", "status").exitedWith(3).out())
        .contains("open", "incomplete");
    semel(cluster, "backup", "verify").succeeded();
  }

  @Test
  void theArchivesChecksFollowTheLineOfHistories() throws Exception {
    archiveAndStop();
    Archive archive = ConfiguredArchive.open(cluster.file());
    String first = archive.histories().getFirst();
    restoreNode(newMachines(), 1, "--take-over").succeeded();
    assertThat(semel(cluster, "backup", "status").exitedWith(3).out()).contains("nothing yet");

    // The second history is lost before its first checkpoint.
    ArchivedHistory second =
        archive.history(HistoryLines.parents(archive).keySet().iterator().next());
    var _ = new StreamWriter(second, 1);
    second.publish(archive.history(first).manifests().latest().description(), 0);
    try (LocalCluster third = restore("--take-over")) {
      third.startAll();
      eventually(() -> semel(third, "backup", "status").succeeded());
    }
    semel(cluster, "backup", "verify").succeeded();

    Path checkpoint = folder.resolve("archive/histories/" + first + "/groups/0/checkpoints/0/1");
    Files.writeString(checkpoint, "rot", StandardOpenOption.APPEND);
    assertThat(semel(cluster, "backup", "status").succeeded().out()).contains("is damaged");

    Path plan = folder.resolve("archive/restores/" + first + "/successor");
    Files.writeString(plan, "rot", StandardOpenOption.APPEND);
    assertThat(semel(cluster, "backup", "verify").exitedWith(1).err()).contains("successor");
    Files.delete(plan);
    assertThat(semel(cluster, "backup", "verify").exitedWith(1).err()).contains("successor");
    assertThat(restoreNode(newMachines(), 1, "--take-over", "--history", first).exitedWith(1).err())
        .contains("successor");
  }

  @Test
  void aTakeOverIsRefusedWhileAnOldNodeRunsThatCannotBeAsked() throws Exception {
    cluster.startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    settings += "security.directory = \"certs\"\n";
    LocalCluster next = newMachines();
    semel(next, "certs").succeeded();

    assertThat(restoreNode(next, 1, "--take-over").exitedWith(2).err()).contains("cannot be asked");
    assertThat(semel(cluster, "backup", "status").succeeded().out()).doesNotContain("sealed");
    restoreNode(next, 2).succeeded();
    restoreNode(next, 1, "--take-over", "--incomplete").succeeded();
  }

  @Test
  void aLoneBackupTellsOfADetachment() throws Exception {
    settings = settings.replace("groups = 4", "groups = 1");
    cluster.configure(settings, 3).startAll();
    semel(cluster, "nodes", "drain", "3").succeeded();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    Files.move(folder.resolve("archive"), folder.resolve("away"));
    settings = settings.replace("/archive", "/away");
    semel(cluster, "backup", "detach").succeeded();
    order(cluster, "a");
    awaitActions("a");
    cluster.node(1).close();
    cluster.node(2).close();

    eventually(
        () ->
            assertThatCode(
                    () ->
                        assertThat(restoreNode(newMachines(), 1, "--moved").succeeded().out())
                            .contains("did not wait for it"))
                .doesNotThrowAnyException());
  }

  @Test
  void anInexactRestoreAsksAboutStableNamesUntilTheyAreDeclared() throws Exception {
    archiveAndStop();
    assertThat(cluster.file().limits().stableNames()).isFalse();
    assertThat(restoreNode(newMachines(), 1, "--incomplete").succeeded().out())
        .contains("stable-names");

    settings = settings.replace("backup = {", "backup = { stable-names = true,");
    LocalCluster next = newMachines();
    assertThat(next.file().limits().stableNames()).isTrue();
    assertThat(restoreNode(next, 1, "--incomplete").succeeded().out())
        .doesNotContain("stable-names");
  }

  @Test
  void aRestoredClusterThatStartsWithoutItsArchiveWaitsUntilItIsDetached() throws Exception {
    archiveAndStop();
    LocalCluster next = restore("--take-over");
    Files.writeString(
        next.config(), Files.readString(next.config()).replaceAll("(?m)^backup = .*", ""));
    next.startAll();

    eventually(
        () ->
            assertThat(semel(next, "status", "--json").exitedWith(3).out())
                .containsIgnoringCase("elsewhere"));
    assertThat(semel(next, "destinations", "resume", "pay").exitedWith(1).out())
        .contains("the archive does not have it yet");
    semel(next, "backup", "detach").succeeded();
    order(next, "a");
    changeDestinations(next, "release", "--all");
    awaitActions("a");
  }

  @Test
  void aCopyOfTheArchiveIsIncompleteAndItsAddressesMustBeConfirmed() throws Exception {
    settings +=
        "destinations.cards = { kind = \"idempotency-key\", provider = \"stripe\", url = \""
            + url
            + "\" }";
    cluster.configure(settings, 3).startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    cluster.close();
    Files.move(folder.resolve("archive"), folder.resolve("copy"));
    settings = settings.replace("/archive", "/copy");
    assertThat(restoreNode(newMachines(), 1, "--moved").succeeded().out())
        .contains("counts as complete");
    assertThat(restoreNode(newMachines(), 1).succeeded().out()).contains("may be a stale copy");

    LocalCluster next = restore("--take-over");
    next.startAll();

    assertThat(semel(next, "destinations", "release", "--all").exitedWith(2).err())
        .contains("[cards]");
    eventually(() -> assertThat(post(next, "/v1/groups/0/release")).isEqualTo(409));
    changeDestinations(next, "release", "--all", "--addresses-checked", "--retries-over");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T14:30:00Z",
        " 2027-01-08t14:30z ",
        "2027-01-08 15:30 +01:00",
        "2027-01-08 15:30:00.000+0100",
        "2027-01-08 15:30:00+01",
        "2027-01-08 14:30 UTC",
        "2027-01-08 15:30 Europe/Paris"
      })
  void aTimeIsReadAsPeopleWriteItButNeedsItsZone(String text) {
    assertThat(Instant.ofEpochMilli(RestoreCommand.millisOf(text)))
        .isEqualTo("2027-01-08T14:30:00Z");
    assertThatThrownBy(() -> RestoreCommand.millisOf(text.strip().substring(0, 16)))
        .hasMessageContaining("zone");
  }

  private void archiveAndStop() throws Exception {
    cluster.startAll();
    eventually(() -> semel(cluster, "backup", "status").succeeded());
    cluster.close();
  }

  private LocalCluster newMachines() throws IOException {
    Path home = folder.resolve("restored-" + restored.size());
    restored.add(
        new LocalCluster(home, Semel.class, JavaProcess.LIGHT_OPTIONS).configure(settings, 3));
    return restored.getLast();
  }

  private LocalCluster restore(String... options) throws IOException {
    LocalCluster next = newMachines();
    for (int node = 1; node <= 3; node++) {
      restoreNode(next, node, options).succeeded();
    }
    return next;
  }

  private static Run restoreNode(LocalCluster on, int node, String... options) {
    Stream<String> command = Stream.of("restore", "--id=" + node, "--data=" + on.data(node));
    return semel(on, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private static Run semel(LocalCluster on, String... arguments) {
    return Run.of(
        Stream.concat(Stream.of(arguments), Stream.of("--config=" + on.config()))
            .toArray(String[]::new));
  }

  private static Run changeDestinations(LocalCluster on, String... arguments) {
    String[] command =
        Stream.concat(Stream.of("destinations"), Stream.of(arguments)).toArray(String[]::new);
    return semel(on, command).succeeded();
  }

  private static int post(LocalCluster on, String target) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest.Builder request = HttpRequest.newBuilder(on.urls().getFirst().resolve(target));
      return client
          .send(
              request.POST(HttpRequest.BodyPublishers.noBody()).build(), BodyHandlers.discarding())
          .statusCode();
    }
  }

  private static int order(LocalCluster on, String name) throws IOException {
    String body =
        """
        {"effects": [{"destination": "pay", "path": "/%1$s-1", "then": [{"destination": "pay", "path": "/%1$s-2"}]}]}
        """
            .formatted(name);
    try (SemelClient client =
        SemelClient.builder(on.urls()).threads(1).deadline(LocalCluster.PATIENCE).build()) {
      return client
          .send(Call.command("outbox", name, "transact", name, body.getBytes(UTF_8)))
          .join()
          .status();
    }
  }

  private void awaitActions(String... orders) {
    List<String> expected =
        Stream.of(orders).flatMap(it -> Stream.of("/" + it + "-1", "/" + it + "-2")).toList();
    eventually(() -> assertThat(actions).containsExactlyInAnyOrderElementsOf(expected));
  }
}
