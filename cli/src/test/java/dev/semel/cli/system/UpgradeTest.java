package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.result;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.cli.Semel;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.Inspection;
import dev.semel.server.map.StatusJson;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Third-party effects that release 1.0.0 left open, some in its store and some only in its log.
 * {@code src/test/upgrade/write.py} had that release write them.
 */
@Timeout(300)
class UpgradeTest {
  private static final Path RELEASE = Path.of("src/test/upgrade/1.0.0.zip");
  private static final List<String> CARDS_IN_DOUBT =
      List.of("/store/card-lost", "/store/card-held", "/log/card-lost", "/log/card-held");
  private static final List<String> MESSAGES_IN_DOUBT =
      List.of("/store/sms-lost", "/store/sms-held", "/log/sms-lost", "/log/sms-held");
  private static final String UNSENT = "/log/card-unsent";
  private static final String SETTINGS =
      """
      groups = 1
      loops = 1
      settings.outbox.destinations = "cards, sms"
      destinations.cards = { kind = "idempotency-key", provider = "http-status", url = "URL", key-lifetime = "36500d", timeout = "2s" }
      destinations.sms = { kind = "at-most-once", provider = "http-status", url = "URL" }
      """;

  /**
   * By path, each effect's ID and the key that the release sent with it; and the op at which the
   * first four had been called.
   */
  private record Written(Map<String, String> ids, Map<String, String> keys, long storedThrough) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final EventLoopGroup loops = Transport.loops("service", 1);
  private final Map<String, Set<String>> keys = new ConcurrentHashMap<>();
  private volatile int status;
  private Written written;
  private LocalCluster cluster;
  private SemelClient client;
  private HttpClient node;

  @BeforeEach
  void unpack() throws Exception {
    FrozenDataTest.unpack(RELEASE, folder);
    written = StatusJson.read(Files.readAllBytes(folder.resolve("effects.json")), Written.class);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer service = HttpServer.start(loops, anyPort, new ServerOptions(), this::serve);
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster.configure(
        SETTINGS.replace("URL", "http://127.0.0.1:" + service.address().getPort()), 1);
    client = Requests.client(cluster.urls());
    node = new HttpClient(loops.next(), cluster.urls().getFirst(), new ClientOptions());
    try (DataFolder data = DataFolder.openExisting(cluster.data(1))) {
      assertThat(Inspection.of(data).replicas())
          .singleElement()
          .matches(replica -> replica.checkpoint() >= written.storedThrough())
          .matches(replica -> replica.op() > replica.checkpoint());
    }
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
    loops.shutdownGracefully();
  }

  @Test
  void openEffectsKeepTheirKeysAndNewOnesGetUuids() throws Exception {
    status = 200;
    startAndResume();

    for (String path : CARDS_IN_DOUBT) {
      until(() -> outcome(path).equals("succeeded"));
      assertThat(written.keys().get(path)).isEqualTo(written.ids().get(path));
      assertThat(keys.get(path)).containsExactly(written.keys().get(path));
    }
    until(() -> outcome(UNSENT).equals("succeeded"));
    assertThat(keys.get(UNSENT)).containsExactly(written.ids().get(UNSENT));

    String json = "{'effects': [{'destination': 'cards', 'path': '/new'}]}";
    Call order = Requests.command("outbox", "new", "transact", json);
    client.send(order.at(cluster.urls().getFirst())).join();
    until(() -> keys.containsKey("/new"));
    assertThat(keys.get("/new"))
        .singleElement()
        .asString()
        .matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  }

  @Test
  void openEffectsKeepTheirDoubt() throws Exception {
    status = 422;
    startAndResume();

    // Every member has restarted, so a lost history may have made this call.
    until(
        () ->
            keys.containsKey(UNSENT) && effect(UNSENT).path("detail").asText().contains("release"));
    assertThat(outcome(UNSENT)).isEqualTo("pending");
    assertThat(send(HttpRequest.post("/v1/release", new Headers(), new byte[0])).status())
        .isEqualTo(200);
    until(() -> outcome(UNSENT).equals("refused"));
    for (List<String> paths : List.of(CARDS_IN_DOUBT, MESSAGES_IN_DOUBT)) {
      for (String path : paths) {
        until(() -> effect(path).path("state").asText().equals("unknown"));
        assertThat(effect(path).path("mayHaveActed").asBoolean()).as(path).isTrue();
        assertThat(outcome(path)).as(path).isEqualTo("pending");
      }
    }
    assertThat(keys).containsKeys(CARDS_IN_DOUBT.toArray(String[]::new));
    assertThat(keys.keySet()).doesNotContainAnyElementsOf(MESSAGES_IN_DOUBT);
  }

  /** The release paused the cards, so that one of their effects was never sent. */
  private void startAndResume() throws Exception {
    cluster.start(1);
    until(() -> effect(UNSENT).path("detail").asText().contains("paused"));
    String resume = "/v1/groups/0/destinations/cards/resume";
    assertThat(send(HttpRequest.post(resume, new Headers(), new byte[0])).status()).isEqualTo(200);
  }

  private void serve(HttpRequest request, Responder responder) {
    if (request.method().equals("POST")) {
      String key = String.valueOf(request.headers().get("idempotency-key"));
      keys.computeIfAbsent(request.path(), _ -> ConcurrentHashMap.newKeySet()).add(key);
    }
    responder.respond(HttpResponse.json(status, "{}".getBytes(UTF_8)));
  }

  private JsonNode effect(String path) {
    HttpRequest show = HttpRequest.get("/v1/effects/" + written.ids().get(path), new Headers());
    return StatusJson.read(send(show).body(), JsonNode.class).path("effects").path(0);
  }

  private String outcome(String path) throws Exception {
    String[] keyAndName = path.substring(1).split("/", -1);
    Call query = Call.query("outbox", keyAndName[0], "outcome", "name", keyAndName[1]);
    return result(client.send(query.at(cluster.urls().getFirst())).join()).path("state").asText();
  }

  private HttpResponse send(HttpRequest request) {
    return node.send(request, 60_000).join();
  }

  private static void until(Callable<Boolean> condition) {
    await()
        .atMost(LocalCluster.PATIENCE)
        .ignoreException(CompletionException.class)
        .until(condition);
  }
}
