package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.semel.backup.store.Vault;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import dev.semel.server.map.StatusJson;
import dev.semel.storage.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Searches every byte of the data folders and the archive, knowing only how bytes are packed. */
class ErasureTest extends ProcessTest {
  private static final Pattern SECRET = Pattern.compile("(ann|bob)-secret-[a-z]{5}");
  private static final String TRANSACT =
      """
      {"put": {"a": "KEY-secret-small", "b": "KEY-secret-large PADDING"},
       "schedule": {"t": {"after": "1d", "transact": {"put": {"c": "KEY-secret-timer"}}}},
       "effects": [
         {"destination": "down", "path": "/KEY-secret-paths", "body": "KEY-secret-calls PADDING",
          "then": [{"destination": "down", "body": "KEY-secret-chain"}]},
         {"destination": "echo", "path": "/refuse/KEY-secret-route", "body": ["KEY-secret-asked"]},
         {"destination": "echo", "path": "/refuse/KEY-secret-doubt", "body": "KEY-secret-doubt"},
         {"key": "cat", "transact": {"expectedVersion": 7, "put": {"d": "KEY-secret-input"}}}]}
      """;

  private static final String CALL = "{\"effects\": [{\"destination\": \"echo\", \"body\": 1}]}";

  private record Searched(ByteBuffer bytes, List<String> secrets) {}

  private final Map<Path, Searched> searched = new HashMap<>();
  private final HttpServer echo =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();

  ErasureTest() throws IOException {}

  @AfterEach
  void stopCalls() {
    load.shutdownNow();
    echo.stop(0);
  }

  /** A 422 is a refusal if it echoes a list, and leaves its call unknown if it echoes a string. */
  private static void answer(HttpExchange call) throws IOException {
    try (call) {
      byte[] body =
          new String(call.getRequestBody().readAllBytes(), UTF_8)
              .replace("asked", "given")
              .getBytes(UTF_8);
      call.getResponseHeaders().add("content-type", "application/json");
      call.sendResponseHeaders(
          call.getRequestURI().getPath().startsWith("/refuse") ? 422 : 200, body.length);
      call.getResponseBody().write(body);
    }
  }

  @Test
  void aPurgedKeysBytesLeaveEveryDiskAndTheArchive() throws Exception {
    echo.createContext("/", ErasureTest::answer);
    echo.start();
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    cluster.configure(
        """
        groups = 1
        loops = 1
        erasure-delay = "1s"
        settings.outbox.destinations = "down,echo"
        destinations.echo = { kind = "at-most-once", provider = "http-status", url = "http://127.0.0.1:%d" }
        destinations.down = { kind = "at-most-once", provider = "http-status", url = "http://127.0.0.1:%d" }
        backup = { url = "archive", key = "${file:backup.key}", retention = "2s" }
        """
            .formatted(echo.getAddress().getPort(), FreePorts.next()),
        3);
    int backup = cluster.startAll().groups().getFirst().primary() % 3 + 1;
    noteFilesBeforeAnySecret();
    try (SemelClient client =
        SemelClient.builder(cluster.urls()).deadline(LocalCluster.PATIENCE).build()) {
      for (String key : List.of("ann", "bob")) {
        client.send(command("outbox", key, "transact", TRANSACT)).join();
        client.send(command("notes", key, "keep", "\"KEY-secret-\"")).join();
        client.send(command("notes", key, "offer", "\"KEY-secret-notes\"")).join();
      }
      eventually(
          () ->
              assertThat(findings())
                  .contains(
                      "blocks ann-secret-small",
                      "blocks ann-secret-years",
                      "blocks ann-secret-reply",
                      "permanent ann-secret-large",
                      "permanent ann-secret-timer",
                      "permanent ann-secret-calls",
                      "archive ann-secret-paths",
                      "archive ann-secret-chain",
                      "archive ann-secret-route",
                      "archive ann-secret-doubt",
                      "archive ann-secret-input",
                      "archive ann-secret-notes",
                      "archive ann-secret-sorry",
                      "archive ann-secret-large",
                      "archive ann-secret-years"));

      eventually(() -> assertThat(unknownCallsOfAnn()).hasSize(1));

      cluster.node(backup).kill();
      AtomicInteger calls = new AtomicInteger();
      var steadyCalls =
          load.scheduleWithFixedDelay(
              () ->
                  client
                      .send(command("outbox", "busy" + calls.incrementAndGet(), "transact", CALL))
                      .join(),
              0,
              100,
              TimeUnit.MILLISECONDS);
      client.send(command("outbox", "ann", "transact", "{\"purge\": true}")).join();
      client.send(command("notes", "ann", "keep", "\"ann-secret-later\"")).join();
      client.send(command("notes", "ann", "purge", "{}")).join();
      cluster.node(backup).restart();
      eventually(
          () ->
              assertThat(findings())
                  .filteredOn(found -> found.contains("ann-"))
                  .isNotEmpty()
                  .allMatch(found -> found.endsWith("doubt")));

      String open = unknownCallsOfAnn().getFirst();
      eventually(
          () ->
              Run.on(cluster, "effects", "resolve", open, "--refused", "--expect=unknown")
                  .succeeded());
      eventually(
          () ->
              assertThat(findings())
                  .noneMatch(found -> found.contains("ann-"))
                  .contains("blocks bob-secret-years", "archive bob-secret-years"));

      assertThat(steadyCalls.state()).isEqualTo(Future.State.RUNNING);
      assertThat(client.send(Call.query("notes", "bob", "note")).join().body())
          .asString()
          .contains("bob-secret-years");
      assertThatThrownBy(client.send(command("outbox", "ann", "transact", TRANSACT))::join)
          .hasMessageContaining("purged");
    }
  }

  @Test
  void aPurgeReachesAStandbyAndTheHistoryThatItHasReplaced() throws Exception {
    Run.of("backup", "key", folder.resolve("backup.key").toString()).succeeded();
    String settings =
        """
        groups = 1
        loops = 1
        erasure-delay = "1s"
        backup = { url = "%1$s/archive", key = "${file:%1$s/backup.key}", retention = "8s" }
        """
            .formatted(folder);
    cluster.configure(settings, 1).startAll();
    try (LocalCluster standby =
            new LocalCluster(folder.resolve("standby"), Semel.class, JavaProcess.LIGHT_OPTIONS)
                .configure(settings, 1);
        JavaProcess follower = StandbyTest.startFollower(standby, 1)) {
      noteFilesBeforeAnySecret();
      for (String key : List.of("ann", "bob")) {
        send(cluster, command("notes", key, "keep", "\"KEY-secret-\""));
      }
      eventually(() -> assertThat(findingsIn("standby")).contains("blocks ann-secret-years"));
      send(cluster, command("notes", "ann", "purge", "{}"));
      eventually(
          () ->
              assertThat(findingsIn("standby"))
                  .noneMatch(found -> found.contains("ann-"))
                  .contains("blocks bob-secret-years"));

      cluster.close();
      Folders.delete(cluster.data(1));
      follower.kill();
      assertThat(StandbyTest.restore(standby, 1, "--take-over").succeeded().out())
          .contains("The standby had 1");
      standby.startAll();
      send(standby, command("notes", "bob", "purge", "{}"));
      eventually(() -> assertThat(findings()).isEmpty());
    }
  }

  private static void send(LocalCluster to, Call call) throws IOException {
    try (SemelClient client =
        SemelClient.builder(to.urls()).deadline(LocalCluster.PATIENCE).build()) {
      assertThat(client.send(call).join().status()).isEqualTo(200);
    }
  }

  private static Call command(String app, String key, String name, String json) {
    String body = json.replace("KEY", key).replace("PADDING", "so that it compresses ".repeat(30));
    return Call.command(app, key, name, "once" + body.hashCode(), body.getBytes(UTF_8));
  }

  private List<String> unknownCallsOfAnn() {
    String list = Run.on(cluster, "effects", "list", "--stuck", "--json").succeeded().out();
    return StatusJson.read(list.getBytes(UTF_8), JsonNode.class).findParents("state").stream()
        .filter(it -> it.get("state").asText().equals("unknown"))
        .filter(it -> it.toString().contains("ann-secret"))
        .map(it -> it.get("id").asText())
        .toList();
  }

  private Set<String> findings() {
    return findingsIn("");
  }

  /** Each secret, after the name of a folder that has it. */
  private Set<String> findingsIn(String subfolder) {
    Set<String> found = new TreeSet<>();
    Map<Path, byte[]> contents = contents();
    searched.keySet().retainAll(contents.keySet());
    contents.keySet().removeIf(file -> !file.toString().startsWith(subfolder));
    contents.forEach(
        (file, bytes) -> {
          String place =
              file.startsWith("archive") ? "archive" : file.getParent().getFileName() + "";
          secretsIn(file, bytes).forEach(it -> found.add(place + " " + it));
        });
    return found;
  }

  /** Each node's ballast is noise, which would take longer to search than all else together. */
  private void noteFilesBeforeAnySecret() {
    eventually(
        () ->
            contents()
                .forEach(
                    (file, bytes) ->
                        searched.put(file, new Searched(ByteBuffer.wrap(bytes), List.of()))));
  }

  /** A file is searched again whenever its bytes have changed. */
  private List<String> secretsIn(Path file, byte[] bytes) {
    Searched last = searched.get(file);
    if (last == null || !last.bytes.equals(ByteBuffer.wrap(bytes))) {
      var secrets = SECRET.matcher(Unpacked.textOf(bytes)).results().map(MatchResult::group);
      last = new Searched(ByteBuffer.wrap(bytes), secrets.toList());
      searched.put(file, last);
    }
    return last.secrets;
  }

  /** Every file below the test's folder at about one moment, decrypted if it is in the archive. */
  private Map<Path, byte[]> contents() {
    Map<Path, byte[]> contents = new HashMap<>();
    Path archive = folder.resolve("archive");
    try (Stream<Path> files = Files.walk(folder)) {
      Vault vault = cluster.file().backup().open().vault();
      for (Path file :
          files.filter(it -> Files.isRegularFile(it) && !it.getParent().equals(folder)).toList()) {
        contents.put(
            folder.relativize(file),
            file.startsWith(archive)
                ? vault.get(archive.relativize(file).toString())
                : Files.readAllBytes(file));
      }
    } catch (IOException | UncheckedIOException changed) {
      throw new AssertionError("a file went while the others were read", changed);
    }
    return contents;
  }
}
