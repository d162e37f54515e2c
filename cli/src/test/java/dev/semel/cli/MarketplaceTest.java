package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.map.StatusJson;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/**
 * Runs {@code examples/marketplace} while nodes are killed, and checks every order against what its
 * providers did. Those refuse some calls, and lose the answers to others.
 */
class MarketplaceTest extends ProcessTest {
  private static final String EXAMPLE = "../examples/marketplace";
  private static final int ORDERS = 240;
  private static final List<String> SKUS = List.of("tea", "jam", "oil");
  private static final Set<String> ENDS =
      Set.of("paid", "cancelled", "capture-failed", "needs-staff");

  private final Random providers = new Random(1);
  private final Map<String, Integer> statusByIdempotencyKey = new ConcurrentHashMap<>();

  /** By order, each call's path in the order of their verdicts. A refused one starts with "!". */
  private final Map<String, List<String>> verdicts = new ConcurrentHashMap<>();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private SemelClient client;

  @Test
  void everyOrderEndsWithItsMoneyStockHistoryListAndEventsRight() throws Exception {
    HttpServer mock =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mock.createContext("/", this::answer);
    mock.start();
    try (http) {
      start(mock.getAddress().getPort());
      var negative = Map.of("sku", "tea", "count", 1, "seller", "ann", "cents", -5);
      assertThatThrownBy(
              () -> run("gift", "place", Map.of("card", "visa", "items", List.of(negative))))
          .hasMessageContaining("no price is negative");
      placeOrdersThroughKills();
      cluster.await(ClusterStatus::healthy);
      Map<String, String> ends = new TreeMap<>();
      for (int number = 0; number < ORDERS; number++) {
        String order = "order-" + number;
        eventually(() -> ends.put(order, checkedEndOf(order)));
      }

      assertThat(ends.values()).contains("paid", "cancelled", "capture-failed", "needs-staff");
      for (String state : List.of("shipping", "capture-failed", "needs-staff")) {
        List<String> keys =
            ends.keySet().stream().filter(it -> ends.get(it).equals(state)).toList();
        eventually(
            () ->
                assertThat(get("/v1/lists/market/" + state + "?limit=1000").findValuesAsText("key"))
                    .containsExactlyInAnyOrderElementsOf(keys));
      }
      long delivered = verdicts.values().stream().filter(MarketplaceTest::wasDelivered).count();
      int left = 0;
      for (String sku : SKUS) {
        left += get("/v1/apps/market/sku:" + sku + "/stock").path("result").asInt();
      }
      assertThat(left).isEqualTo(100L * SKUS.size() - 2 * delivered);
    } finally {
      mock.stop(0);
      if (client != null) {
        client.close();
      }
    }
  }

  private void start(int port) throws Exception {
    String classes = folder.resolve("classes").toString();
    tool(
        "javac",
        "-proc:none",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classes,
        EXAMPLE + "/Market.java");
    tool("jar", "cf", folder + "/market.jar", "-C", classes, ".", "-C", EXAMPLE, "META-INF");
    StringBuilder file =
        new StringBuilder(
            "groups = 4\nloops = 1\napplications = ['market.jar']\nsettings.market.patience = '3s'\n");
    for (String name : List.of("psp", "courier", "bus")) {
      file.append(
          "destinations.%s = { kind = 'idempotency-key', provider = 'http-status', key-lifetime = '24h', url = 'http://127.0.0.1:%d' }\n"
              .formatted(name, port));
    }
    cluster.configure(file.toString(), 3).startAll();
    client = SemelClient.builder(cluster.urls()).deadline(LocalCluster.PATIENCE).build();
  }

  private void placeOrdersThroughKills() throws Exception {
    Random random = new Random(2);
    List<URI> urls = cluster.urls();
    try (var customers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<?>> all = new ArrayList<>();
      for (int number = 0; number < ORDERS; number++) {
        String order = "order-" + number;
        Random own = new Random(random.nextLong());
        all.add(CompletableFuture.runAsync(() -> shop(order, own, urls), customers));
        Thread.sleep(15);
        if (number % 80 == 40) {
          cluster.await(ClusterStatus::healthy);
          cluster.start(number / 80 + 1);
        }
      }
      all.forEach(CompletableFuture::join);
    }
  }

  /** The courier's scan or the customer's cancellation comes at any moment, or neither does. */
  private void shop(String order, Random random, List<URI> urls) {
    List<String> skus = new ArrayList<>(SKUS);
    Collections.shuffle(skus, random);
    var items =
        skus.stream()
            .limit(2)
            .map(it -> Map.of("sku", it, "count", 1, "seller", it, "cents", 5))
            .toList();
    assertThat(run(order, "place", Map.of("card", "visa", "items", items)).status()).isEqualTo(200);
    LockSupport.parkNanos(random.nextLong(300_000_000));
    if (random.nextInt(4) == 0) {
      var _ = run(order, "cancel", "");
    }
    if (random.nextInt(5) > 0) {
      eventually(
          () -> assertThat(scan(order, urls.get(random.nextInt(urls.size())))).isEqualTo(200));
    }
  }

  /** As a node passes a webhook's event on. */
  private int scan(String order, URI node) throws InterruptedException {
    HttpRequest event =
        HttpRequest.newBuilder(node.resolve("/v1/apps/market/" + order + "/scan"))
            .header("semel-event", "courier:1")
            .POST(HttpRequest.BodyPublishers.ofString("{\"signedBy\":\"Ada\"}"))
            .build();
    try {
      return http.send(event, HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (IOException down) {
      return 0;
    }
  }

  private String checkedEndOf(String order) throws Exception {
    String end = get("/v1/apps/market/" + order + "/state").path("result").asText();
    assertThat(end).as(order).isIn(ENDS);
    JsonNode runs = get("/v1/keys/market/" + order + "/history?limit=1000").path("runs");
    List<String> did =
        runs.findValues("did").stream()
            .flatMap(JsonNode::valueStream)
            .map(JsonNode::asText)
            .toList();
    List<String> all = verdicts.getOrDefault(order, List.of());
    List<String> calls = all.stream().filter(it -> !it.startsWith("/events/")).toList();

    assertThat(after("/events/", all)).as(order).isEqualTo(after("order -> ", did)).endsWith(end);
    long withdrawn = runs.findValuesAsText("cause").stream().filter("withdrawn"::equals).count();
    assertThat(after("calls ", did)).as(order).hasSize(all.size() + (int) withdrawn);
    if (wasDelivered(calls)) {
      assertThat(String.join(" ", calls) + " " + end)
          .as(order)
          .matches(
              "/authorisations /bookings (!/captures capture-failed|/captures /payouts /payouts paid"
                  + "|/captures (!/payouts !?/payouts|/payouts !/payouts) needs-staff)");
    } else {
      assertThat(String.join(" ", calls))
          .as(order)
          .matches(
              "(!/authorisations)?|/authorisations (!/bookings |/bookings !?/cancellations )?!?/voids");
      boolean isLeft = calls.contains("!/voids") || calls.contains("!/cancellations");
      boolean hadArrived =
          runs.valueStream()
              .takeWhile(it -> !it.path("did").toString().contains("order -> cancelling"))
              .anyMatch(it -> it.path("ran").asText().equals("scan"));
      assertThat(end).as(order).isEqualTo(isLeft || hadArrived ? "needs-staff" : "cancelled");
      if (hadArrived) {
        assertThat(runs.findValuesAsText("ran")).as(order).doesNotContain("cancel");
      }
    }
    return end;
  }

  private static boolean wasDelivered(List<String> calls) {
    return calls.stream().anyMatch(it -> it.endsWith("/captures"));
  }

  private static List<String> after(String prefix, List<String> all) {
    return all.stream()
        .filter(it -> it.startsWith(prefix))
        .map(it -> it.substring(prefix.length()))
        .toList();
  }

  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    String order =
        StatusJson.read(call.getRequestBody().readAllBytes(), JsonNode.class)
            .path("order")
            .asText();
    String idempotencyKey = call.getRequestHeaders().getFirst("idempotency-key");
    if (statusByIdempotencyKey.containsKey(idempotencyKey)) {
      // Without this, a refusal that follows a lost answer is rightly left unknown.
      call.getResponseHeaders().add("idempotent-replayed", "true");
    }
    int status =
        statusByIdempotencyKey.computeIfAbsent(
            idempotencyKey,
            _ -> {
              boolean refuses = !path.startsWith("/events/") && providers.nextInt(10) == 0;
              verdicts
                  .computeIfAbsent(order, _ -> new CopyOnWriteArrayList<>())
                  .add((refuses ? "!" : "") + path);
              return refuses ? 402 : 200;
            });
    if (providers.nextInt(40) > 0) {
      call.sendResponseHeaders(status, 2);
      call.getResponseBody().write("{}".getBytes(UTF_8));
    }
    call.close();
  }

  private Answer run(String order, String command, Object input) {
    return client
        .send(Call.command("market", order, command, command, StatusJson.write(input)))
        .join();
  }

  private JsonNode get(String target) throws Exception {
    HttpRequest request = HttpRequest.newBuilder(cluster.urls().getFirst().resolve(target)).build();
    return StatusJson.read(
        http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), JsonNode.class);
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
