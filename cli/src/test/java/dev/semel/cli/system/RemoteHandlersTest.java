package dev.semel.cli.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.semel.cli.Semel;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.config.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes, and the worker and the client of typescript/, which {@code npm test} builds. */
@Tag("external")
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RemoteHandlersTest {
  private static final Path SCRIPTS = Program.CHECKOUT.resolve("typescript/dist/test");
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final List<String> ACTIONS = new CopyOnWriteArrayList<>();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static HttpServer shop;
  private static Program worker;
  private static int port;
  private static volatile boolean shopIsBusy;

  @BeforeAll
  static void start() throws Exception {
    shop = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    shop.createContext(
        "/act",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          boolean acts = !shopIsBusy && ACTIONS.add(new String(body, UTF_8));
          exchange.sendResponseHeaders(acts ? 200 : 429, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    shop.start();
    port = FreePorts.next();
    startWorker();
    cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS);
    cluster
        .configure(
            """
      groups = 4
      loops = 1
      [remote.probe]
      url = "http://127.0.0.1:%1$d"
      token = "secret"
      timeout = "10s"
      destinations = ["shop"]
      [destinations.bank]
      kind = "idempotency-key"
      provider = "http-status"
      key-lifetime = "24h"
      url = "http://127.0.0.1:%2$d"
      [destinations.shop]
      kind = "idempotency-key"
      provider = "http-status"
      key-lifetime = "24h"
      url = "http://127.0.0.1:%2$d"
      """
                .formatted(port, shop.getAddress().getPort()),
            3)
        .startAll();
  }

  @AfterAll
  static void stop() {
    worker.close();
    cluster.close();
    shop.stop(0);
  }

  @Test
  void numbersAndTextSurviveARecordAndACall() throws Exception {
    String value = "[9007199254740993,0.1234567890123456789,'12345678901234567890','Zoë\u2028\\n']";
    String deep = "[".repeat(30) + value + "]".repeat(30);
    assertThat(post("ann/store", "{'name':'__proto__','value':" + deep + "}")).startsWith("200");
    assertThat(get("ann/record?name=__proto__")).contains(deep);

    post(
        "ann/call?wait=settled&timeout=60s",
        "{'destination':'shop','path':'/act','body':" + value + "}");
    assertThat(ACTIONS).containsOnlyOnce(value.replace('\'', '"'));
    assertThat(get("ann/record?name=call")).contains("'succeeded'", value);
  }

  @Test
  void eachKindOfFailureHasItsStatus() throws Exception {
    assertThat(post("bob/place", "{'id':'1'}")).startsWith("200");
    assertThat(post("bob/place", "{'id':'1'}")).startsWith("409").contains("this order exists");
    assertThat(post("bob/place", "{}\n{}")).startsWith("400");
    assertThat(post("bob/plcae", "{}")).startsWith("404").contains("no command named plcae");
    assertThat(post("bob/tell", "'ed'")).startsWith("404").contains("an internal command");
    assertThat(post("bob/call", "{'destination':'bank','path':'/act'}")).startsWith("500");
    assertThat(post("bob/store", "{'name':'a'}")).startsWith("500");
    assertThat(post("bob/call", "{'destination':'shop','boddy':1}")).startsWith("500");
  }

  @Test
  void outcomesTimersAndMessagesWaitForAWorkerThatIsDown() throws Exception {
    shopIsBusy = true;
    post("cy/call", "{'destination':'shop','path':'/act','body':'kept'}");
    post("di/call", "{'destination':'shop','path':'/act','body':'unwanted','name':'n'}");
    post("di/cancel", "'n'");
    eventually("di/record?name=call", "'withdrawn'");
    Program.semel(folder, "timers", "pause", "--config=" + cluster.config());
    post("cy/later", "'ed'");
    worker.close();
    shopIsBusy = false;
    Program.semel(folder, "timers", "resume", "--config=" + cluster.config());
    await().atMost(LocalCluster.PATIENCE).until(() -> ACTIONS.contains("\"kept\""));
    assertThat(post("ed/place", "{'id':'refused'}"))
        .startsWith("429")
        .contains("the worker of probe is down", "'applied':'no'");

    startWorker();
    eventually("cy/record?name=call", "'body':'kept'");
    eventually("cy/record?name=message", "'body':1");
    assertThat(get("ed/record?name=count")).contains("'result':1");
    assertThat(ACTIONS).containsOnlyOnce("\"kept\"").doesNotContain("\"unwanted\"");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void theClientsCommandsRunOnceThoughTheWorkerAndANodeAreKilled() throws Exception {
    List<Object> command = new ArrayList<>(List.of("node", SCRIPTS.resolve("load.js"), 0, 32, 20));
    command.addAll(cluster.urls());
    try (Program load = new Program(folder, Map.of(), command.toArray())) {
      load.awaitMoreOutput();
      worker.close();
      startWorker();
      load.awaitMoreOutput();
      cluster.node(1).kill();
      load.awaitMoreOutput();
      load.endInput();
      assertThat(load.awaitSuccess()).contains("each run once");
    }
  }

  private static void startWorker() throws IOException, InterruptedException {
    worker =
        new Program(folder, Map.of(), "node", SCRIPTS.resolve("worker.js"), port, "secret")
            .awaitListening(port);
  }

  private static void eventually(String query, String part) {
    await()
        .atMost(LocalCluster.PATIENCE)
        .untilAsserted(() -> assertThat(get(query)).contains(part));
  }

  private static String get(String target) throws IOException, InterruptedException {
    return send(target, HttpRequest.newBuilder());
  }

  private static String post(String target, String json) throws IOException, InterruptedException {
    return send(
        target,
        HttpRequest.newBuilder()
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
  }

  /** The status and the body, with single quotes. */
  private static String send(String target, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    request.uri(cluster.urls().getFirst().resolve("/v1/apps/probe/" + target));
    HttpResponse<String> response =
        HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body().replace('"', '\'');
  }
}
