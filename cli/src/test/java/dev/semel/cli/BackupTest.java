package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.backup.store.FolderStore;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An archive in a folder, as an operator meets it. */
class BackupTest extends ProcessTest {
  private final EventLoopGroup loops = Transport.loops("services", 1);
  private final List<String> actions = new CopyOnWriteArrayList<>();
  private final List<String> emitted = new ArrayList<>();

  @BeforeEach
  void configure() throws IOException {
    HttpServer sms =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (request, responder) -> {
              actions.add(request.path());
              responder.respond(HttpResponse.json(200, "{}".getBytes(UTF_8)));
            });
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    cluster.configure(
        """
        groups = 4
        loops = 1
        settings.outbox.destinations = "sms"
        destinations.sms = { kind = "at-most-once", provider = "http-status", url = "http://127.0.0.1:%d" }
        backup = { url = "archive", key = "${file:backup.key}" }
        """
            .formatted(sms.address().getPort()),
        3);
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void whileTheArchiveIsGoneCommandsGoOnAndEffectsWaitEvenAcrossAFailOver() throws Exception {
    cluster.startAll();
    emitAndAwait();
    move("archive", "away");
    awaitStatus(3, "wait for the archive");
    emit();
    cluster.node(1).kill();
    emit();
    assertThat(actions).hasSize(8);
    assertThat(semel("destinations", "resume", "sms").exitedWith(1).out())
        .contains("the archive does not have it yet");

    move("away", "archive");
    awaitActions();
    assertThat(semel("backup", "status").succeeded().out()).contains("complete");
    semel("backup", "verify").succeeded();
  }

  @Test
  void anOlderCopyThatReplacesTheArchiveIsBroughtUpToDateAndUsedOnceAttached() throws Exception {
    cluster.startAll();
    emitAndAwait();
    eventually(() -> semel("backup", "status").succeeded());
    cluster.close();
    snapshot(folder.resolve("archive"), folder.resolve("copy"));
    cluster.startAll();
    emitAndAwait();
    move("archive", "lost");
    awaitStatus(3, "wait for the archive");

    move("copy", "archive");
    emit();
    awaitStatus(3, "an archive that not every node has");
    assertThat(actions).hasSize(16);
    semel("backup", "detach").succeeded();
    semel("backup", "attach").succeeded();
    assertThat(
            semel("backup", "detach", "--noted", ClusterFile.read(cluster.config()).detached())
                .exitedWith(2)
                .err())
        .contains("earlier detachment");
    eventually(() -> semel("status").succeeded());
    emitAndAwait();

    semel("backup", "verify").succeeded();
  }

  @Test
  void objectsThatVanishWhileNoRequestFailsAreUploadedAgain() throws Exception {
    cluster.startAll();
    emitAndAwait();
    eventually(() -> semel("backup", "status").succeeded());
    StorageSnapshot snapshot = StorageSnapshot.of(folder.resolve("archive"));
    emitAndAwait();

    snapshot.putBack();
    emitAndAwait();

    eventually(() -> semel("backup", "verify").succeeded());
    eventually(() -> semel("backup", "status").succeeded());
  }

  @Test
  void detachingLetsEffectsGoOnAndMarksTheArchiveUntilItIsAttached() throws Exception {
    cluster.startAll();
    emitAndAwait();
    move("archive", "away");
    emit();
    semel("backup", "detach").succeeded();
    awaitActions();

    move("away", "archive");
    eventually(
        () ->
            assertThat(semel("backup", "status").exitedWith(3).out())
                .contains("4 groups do not wait"));
    awaitStatus(3, "semel backup attach");
    semel("backup", "attach").succeeded();
    eventually(() -> semel("backup", "status").succeeded());
  }

  @Test
  void itIsTurnedOnNodeByNodeAndANodeWithoutItThenSendsNothing() throws Exception {
    edit("backup =", "#backup =");
    cluster.startAll();
    emitAndAwait();
    edit("#backup =", "backup =");
    for (int node = 1; node <= 3; node++) {
      cluster.start(node);
      cluster.await(ClusterStatus::healthy);
      emitAndAwait();
    }
    eventually(() -> semel("backup", "status").succeeded());
    semel("backup", "verify").succeeded();

    edit("backup =", "#backup =");
    cluster.startAll();
    emit();
    awaitStatus(3, "an archive that not every node has");
    assertThat(actions).hasSize(emitted.size() - 8);
    semel("backup", "detach").succeeded();
    awaitActions();
  }

  @Test
  void aSealedClusterServesNothingEvenAfterARestart() throws Exception {
    String name = cluster.startAll().map().cluster();
    emitAndAwait();
    cluster.file().backup().open().history(name).seal();
    cluster.start(1);
    eventually(
        () ->
            assertThat(semel("status").exitedWith(1).out().lines())
                .filteredOn(line -> line.contains("a restore has taken over"))
                .hasSize(3));
  }

  @Test
  void disksThatWereAllPutBackUnmarkedServeNothingUntilAnOperatorAcceptsTheLoss() throws Exception {
    cluster.startAll();
    emitAndAwait();
    cluster.close();
    for (int node = 1; node <= 3; node++) {
      snapshot(cluster.data(node), folder.resolve("old-" + node));
    }
    cluster.startAll();
    emitAndAwait();
    cluster.close();
    for (int node = 1; node <= 3; node++) {
      wipe(node);
      move("old-" + node, "node-" + node);
    }
    cluster.startAll();
    awaitStatus(3, "commands that their disks have lost");
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).threads(1).deadline(Duration.ofSeconds(1)).build()) {
      String body = "{\"effects\": [{\"destination\": \"sms\", \"path\": \"/n15\"}]}";
      var lost = Call.command("outbox", "n15", "transact", "n15", body.getBytes(UTF_8));
      eventually(
          () ->
              assertThatThrownBy(() -> client.send(lost).join())
                  .hasMessageContaining("accept the loss"));
    }
    assertThat(actions).hasSize(16);

    semel("backup", "detach").succeeded();
    emitAndAwait();
    assertThat(semel("backup", "attach").exitedWith(2).err()).contains("a new, empty archive");
    assertThat(semel("backup", "status").exitedWith(3).out()).contains("incomplete");

    edit("url = \"archive\"", "url = \"next\"");
    cluster.startAll();
    semel("backup", "attach").succeeded();
    eventually(() -> semel("status").succeeded());
    emitAndAwait();
    eventually(() -> semel("backup", "status").succeeded());
    semel("backup", "verify").succeeded();
  }

  @Test
  void aRestoredClusterDeletesItsParentsHistoryOnceTheRetentionHasPassed() throws Exception {
    edit("url = \"archive\"", "url = \"archive\", retention = \"4s\"");
    String parent = cluster.startAll().map().cluster();
    emitAndAwait();
    for (int restores = 0; restores < 2; restores++) {
      cluster.close();
      for (int node = 1; node <= 3; node++) {
        wipe(node);
        semel("restore", "--take-over", "--id=" + node, "--data=" + cluster.data(node)).succeeded();
      }
      String name = cluster.startAll().map().cluster();
      eventually(
          () -> assertThat(cluster.file().backup().open().histories()).containsExactly(name));
    }
    assertThat(folder.resolve("archive/histories/" + parent + "/groups/0/parts"))
        .isEmptyDirectory();
    semel("backup", "verify").succeeded();
  }

  @Test
  void aRestoredGroupAcknowledgesNothingBeforeItsFirstCheckpointIsArchived() throws Exception {
    cluster.startAll();
    eventually(() -> semel("backup", "status").succeeded());
    cluster.close();
    for (int node = 1; node <= 3; node++) {
      wipe(node);
      semel("restore", "--take-over", "--id=" + node, "--data=" + cluster.data(node)).succeeded();
    }
    move("archive", "away");
    Path obstacle = Files.createFile(folder.resolve("archive"));
    cluster.startAll();
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).threads(1).deadline(Duration.ofSeconds(3)).build()) {
      assertThat(
              client
                  .send(
                      Call.command(
                          "outbox", "a", "transact", "a", "{\"put\": {\"n\": 1}}".getBytes(UTF_8)))
                  .handle((answer, _) -> answer != null && answer.status() == 200)
                  .join())
          .isFalse();
    }

    cluster.close();
    Files.delete(obstacle);
    move("away", "archive");
    cluster.startAll();
    emit();
  }

  @Test
  void aTakeOverShutsOutNodesThatCannotSeeItsSeal() throws Exception {
    String name = cluster.startAll().map().cluster();
    eventually(() -> semel("backup", "status").succeeded());
    move("archive", "away");
    edit("url = \"archive\"", "url = \"away\"");
    emit();

    String data = "--data=" + folder.resolve("new");
    assertThat(semel("restore", "--take-over", "--moved", "--id=1", data).exitedWith(2).err())
        .contains("did not confirm that they have uploaded all", "has not been shut out");
    assertThat(cluster.file().backup().open().history(name).isSealed()).isFalse();

    // A refusal saves nothing once an interrupted command has left its seal.
    cluster.file().backup().open().history(name).seal();
    assertThat(semel("restore", "--take-over", "--moved", "--id=1", data).succeeded().err())
        .contains("did not confirm that they have uploaded all", "serves again within 30 s")
        .doesNotContain("could not be told");
    awaitStatus(1, "a restore has taken over");

    cluster.close();
    edit("backup =", "#backup =");
    for (int node = 1; node <= 3; node++) {
      cluster.start(node);
    }
    awaitStatus(1, "a restore has taken over");
  }

  /** A volume's snapshot keeps the file by which a node tells a copy, as a hard link does. */
  private static void snapshot(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        if (file.endsWith("stamp")) {
          Files.createLink(to.resolve(from.relativize(file)), file);
        } else {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
  }

  @Test
  void verifyNamesEveryBadObject() throws Exception {
    Path history = folder.resolve("archive/histories/" + cluster.startAll().map().cluster());
    emitAndAwait();
    eventually(() -> semel("backup", "status").succeeded());
    cluster.close();
    String missing = lastButOne(history, "streams/1/0/");
    String damaged = lastButOne(history, "streams/2/0/");
    Files.delete(history.resolve(missing));
    Files.writeString(history.resolve(damaged), "rot", StandardOpenOption.APPEND);
    Files.copy(
        history.resolve("groups/0/checkpoints/0/1"),
        history.resolve("groups/1/checkpoints/0/1"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(semel("backup", "verify").exitedWith(1).err())
        .contains(
            missing + " is missing",
            damaged + " is damaged",
            "groups/1/checkpoints/0/1 is foreign");

    Files.writeString(folder.resolve("backup.key"), "x".repeat(32));
    assertThat(semel("backup", "status").exitedWith(1).err()).contains("another key");
  }

  private static String lastButOne(Path history, String folder) throws IOException {
    return folder
        + (new FolderStore(history)
                .list(folder).stream().mapToInt(Integer::parseInt).max().orElseThrow()
            - 1);
  }

  private void emitAndAwait() throws IOException {
    emit();
    awaitActions();
  }

  private void emit() throws IOException {
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).threads(1).deadline(LocalCluster.PATIENCE).build()) {
      for (int i = 0; i < 8; i++) {
        String name = "n" + emitted.size();
        emitted.add("/" + name);
        String body = "{\"effects\": [{\"destination\": \"sms\", \"path\": \"/" + name + "\"}]}";
        client.send(Call.command("outbox", name, "transact", name, body.getBytes(UTF_8))).join();
      }
    }
  }

  private void awaitActions() {
    eventually(() -> assertThat(actions).containsExactlyInAnyOrderElementsOf(emitted));
    eventually(() -> assertThat(semel("effects", "list").succeeded().out()).doesNotContain("sms"));
  }

  private void awaitStatus(int exitCode, String text) {
    eventually(
        () ->
            assertThat(semel("status").exitedWith(exitCode).out().lines())
                .filteredOn(line -> line.contains(text))
                .hasSize(3));
  }

  private void move(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to));
  }

  private void edit(String from, String to) throws IOException {
    Files.writeString(cluster.config(), Files.readString(cluster.config()).replace(from, to));
  }

  private Run semel(String... arguments) {
    return Run.on(cluster, arguments);
  }
}
