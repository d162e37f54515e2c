package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/** Every published route gets bursts of its largest requests, at a node with a small heap. */
class RouteFloodTest extends ProcessTest {
  private static final int BURST = 200;

  /** It takes three times the room once it is escaped. */
  private static final String LONGEST_NAME = "!".repeat(1024);

  private static final String CURSOR = "!".repeat(8000);
  private static final byte[] LARGEST_BODY = ("1" + " ".repeat((256 << 10) - 1)).getBytes(UTF_8);
  private static final String CHANGE = "/v1/groups/1/timers/resume";

  private final EventLoopGroup loops = Transport.loops("test", 1);
  private Credentials files;

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void noFloodStopsANodeOrCostsAChangeItsAuditLine() throws Exception {
    cluster.configure("groups = 64\nloops = 2\nsecurity.directory = 'certs'", 3);
    Run.on(cluster, "certs").succeeded();
    cluster.startAll();
    files = cluster.file().credentials();
    JsonNode spec =
        new ObjectMapper()
            .valueToTree(new Yaml().load(Files.readString(Path.of("../docs/openapi.yaml"))));
    int routes = 0;
    int changes = 0;

    try (HttpClient flooder = connect();
        HttpClient operator = connect()) {
      for (Map.Entry<String, JsonNode> path : spec.get("paths").properties()) {
        for (String method : List.of("get", "post", "put")) {
          JsonNode operation = path.getValue().path(method);
          if (operation.isMissingNode()) {
            continue;
          }
          routes++;
          var flood = flood(flooder, method.toUpperCase(Locale.ROOT), path.getKey(), operation);
          HttpRequest change = request("operator", "POST", CHANGE + "?&&", new byte[0]);
          changes += statusOf(operator, change).get(60, SECONDS) == 200 ? 1 : 0;
          CompletableFuture.allOf(flood.toArray(CompletableFuture[]::new)).get(60, SECONDS);

          assertThat(List.of(1, 2, 3))
              .as("the nodes after %s %s", method, path.getKey())
              .allMatch(node -> cluster.node(node).process().isAlive());
          assertThat(flood.stream().map(CompletableFuture::join).distinct())
              .as("the answers to %s %s", method, path.getKey())
              .doesNotContain(500)
              .anyMatch(status -> status > 0);
        }
      }
      HttpRequest tooLong =
          request("operator", "GET", "/v1/keys/outbox/" + "!".repeat(30_000), new byte[0]);
      HttpRequest command =
          request("operator", "POST", "/v1/apps/outbox/k/transact", "{}".getBytes(UTF_8));
      eventually(() -> assertThat(statusOf(operator, tooLong).get()).isEqualTo(400));
      eventually(() -> assertThat(statusOf(operator, command).get()).isEqualTo(200));
    }

    assertThat(routes).isGreaterThan(50);
    assertThat(changes).isPositive();
    cluster.node(1).kill();
    try (var lines = Files.lines(cluster.log(1))) {
      assertThat(lines.filter(it -> it.contains(CHANGE + "?&&\",\"status\":200")).count())
          .isEqualTo(changes);
    }
  }

  /** Some lack the right, some have a key far past the limit, and some a full body. */
  private List<CompletableFuture<Integer>> flood(
      HttpClient client, String method, String path, JsonNode operation) throws IOException {
    boolean hasCursor = operation.path("parameters").findValuesAsText("name").contains("after");
    String query = hasCursor ? "?after=" + CURSOR : "";
    List<CompletableFuture<Integer>> statuses = new ArrayList<>();
    for (int i = 0; i < (hasCursor ? 5 * BURST : BURST); i++) {
      String target =
          path.replace("{group}", Integer.toString(i % 64))
              .replace("{app}", "outbox")
              .replace("{key}", i % 20 < 2 ? "!".repeat(20_000) : LONGEST_NAME)
              .replaceAll("\\{\\w+}", LONGEST_NAME);
      byte[] body = i % 40 >= 38 && !method.equals("GET") ? LARGEST_BODY : new byte[0];
      // Most of a listing's bulk is in its parts, so more of those have the right.
      String who = i % 2 == 0 || (hasCursor && i % 8 > 1) ? "operator" : "monitor";
      statuses.add(statusOf(client, request(who, method, target + query, body)));
    }
    return statuses;
  }

  private HttpClient connect() throws IOException {
    ClientOptions options = new ClientOptions().tls(files.clientTls());
    return new HttpClient(loops.next(), cluster.urls().getFirst(), options);
  }

  private HttpRequest request(String who, String method, String target, byte[] body)
      throws IOException {
    Headers headers =
        Headers.of(
            "authorization",
            "Bearer " + files.namedTokens(who).getFirst(),
            "idempotency-key",
            UUID.randomUUID().toString());
    return new HttpRequest(method, target, headers, body);
  }

  /** 0 if the node has reset the connection, as it may while it is short of memory. */
  private static CompletableFuture<Integer> statusOf(HttpClient client, HttpRequest request) {
    return client.send(request, 50_000).thenApply(HttpResponse::status).exceptionally(_ -> 0);
  }
}
