package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.api.Application;
import dev.semel.api.Effect;
import dev.semel.api.Registry;
import dev.semel.api.Settings;
import dev.semel.client.Keys;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.server.fixtures.Jars;
import dev.semel.server.map.StatusJson;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Named tokens and the audit trail. Each request goes to every node, so most are forwarded. */
class RightsTest extends ProcessTest {
  private static final String SETTINGS =
      """
      groups = 4
      loops = 1
      applications = ['Market.jar', 'Loyalty.jar']
      security.directory = 'certs'
      settings.market.fee = '1'
      access.checkout.may = ['run market/place', 'run market/take', 'query market/*']
      access.support.may = ['show market']
      access.ann.may = ['repair', 'export market', 'run */*']
      access.ci.may = ['deploy']
      """;

  public static final class Market implements Application {
    @Override
    public String name() {
      return "market";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      String fee = settings.text("fee", "none");
      registry.command(
          "place",
          Integer.class,
          (tx, count) -> {
            tx.emit(Effect.send("market", tx.key(), "take", count).then("taken"));
            tx.schedule("late", Duration.ofDays(1), "take", count);
            return "placed";
          });
      registry.command("cancel", Integer.class, (_, _) -> "cancelled");
      registry.internal("take", Integer.class, (_, count) -> count);
      registry.outcome("taken", (tx, outcome) -> tx.put("taken", outcome.status()));
      registry.query("taken", (key, _) -> key.get("taken", Integer.class).orElse(0));
      registry.query("fee", (_, _) -> fee);
    }
  }

  public static final class Loyalty implements Application {
    @Override
    public String name() {
      return "loyalty";
    }

    @Override
    public void register(Registry registry, Settings settings) {
      String rate = settings.text("rate", "none");
      registry.query("rate", (_, _) -> rate);
      registry.command(
          "place",
          Integer.class,
          (tx, count) -> {
            tx.schedule("secret", Duration.ofDays(1), "place", count);
            return count;
          });
    }
  }

  private final EventLoopGroup loops = Transport.loops("test", 1);
  private Credentials files;

  @BeforeEach
  void start() throws Exception {
    Jars.of(folder, Market.class);
    Jars.of(folder, Loyalty.class);
    cluster.configure(SETTINGS, 3);
    Run.on(cluster, "certs").succeeded();
    cluster.startAll();
    files = cluster.file().credentials();
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  @Test
  void aTokenHasItsRightsAndNoOthers() throws Exception {
    String group = "/v1/groups/" + Keys.groupOf("k", 4);
    expect(200, "checkout", "POST /v1/apps/market/k/place?wait=settled");
    expect(200, "checkout", "GET /v1/apps/market/k/taken");
    expect(200, "checkout", "GET /v1/routing");
    expect(403, "checkout", "POST /v1/apps/market/k/cancel");
    expect(403, "checkout", "POST /v1/apps/loyalty/k/place");
    expect(403, "checkout", "POST /v1/apps/outbox/k/transact");
    expect(403, "checkout", "GET /v1/keys/market/k");
    expect(403, "checkout", "POST /v1/apps/market/k/place", "semel-event", "bank:1");
    expect(403, "checkout", "POST /v1/apps/market/k/cancel", "semel-logged", token("node"));
    assertThat(text(send(1, "checkout", "POST /v1/apps/market/k/cancel")))
        .contains("the checkout token lacks the right", "run market/cancel");

    expect(404, "checkout", "POST /v1/apps/market/k/take");
    expect(404, "operator", "POST /v1/apps/market/k/take");
    assertThat(text(send(1, "client", "GET /v1/apps/market/k/taken"))).contains("\"result\":200");

    expect(200, "client", "POST /v1/apps/loyalty/k/place");
    expect(200, "support", "GET /v1/keys/market/k");
    expect(200, "support", "GET /v1/cluster/status");
    expect(403, "support", "GET /v1/keys/loyalty/k");
    expect(403, "support", "GET " + group + "/timers");
    expect(403, "support", "GET " + group + "/timers?app=loyalty&key=k");
    expect(403, "support", "GET " + group + "/bars?app=market");
    expect(403, "support", "POST " + group + "/timers/unschedule?app=market&key=k&name=late");
    expect(403, "support", "GET " + group + "/changes?app=market");
    expect(403, "support", "GET /v1/apps/market/k/taken");
    assertThat(text(send(1, "support", "GET " + group + "/timers?app=market&key=k&cursor=00")))
        .doesNotContain("secret");
    assertThat(text(send(1, "support", "GET /v1/deployment"))).doesNotContain("fee");
    assertThat(text(send(1, "ci", "GET /v1/deployment"))).contains("fee");

    expect(200, "ann", "GET " + group + "/changes?app=market");
    expect(403, "ann", "GET " + group + "/changes");
    expect(403, "ann", "POST " + group + "/archive/detach");
    expect(403, "ann", "POST /v1/deployment");
    expect(403, "ci", "POST /v1/cluster");
    assertThat(Run.on(cluster, "timers", "pause", "--as=support").exitedWith(1).toString())
        .contains("lacks the right \"repair\"");
  }

  @Test
  void rightsChangeWithNoRestartAndABadTableChangesNone() throws Exception {
    String text = Files.readString(cluster.config());
    String changed =
        text.replace("access.support.may = ['show market']", "access.bo.may = ['show *']");
    Files.writeString(cluster.config(), changed);
    Run.on(cluster, "certs").succeeded();
    eventually(() -> expect(200, "bo", "GET /v1/keys/loyalty/k"));
    expect(401, "support", "GET /v1/keys/market/k");

    Path mended = Files.writeString(folder.resolve("mended.toml"), changed);
    Files.writeString(cluster.config(), changed.replace("show *", "shwo *"));
    eventually(
        () ->
            assertThat(Run.of("status", "--config=" + mended).out())
                .contains("keeps its earlier [access] tables", "shwo"));
    Files.writeString(cluster.config(), changed);
    expect(200, "bo", "GET /v1/keys/loyalty/k");
    String token = token("bo");
    Files.delete(files.folder().resolve("bo.token"));
    eventually(() -> expect(401, "client", "GET /v1/status", "authorization", "Bearer " + token));
  }

  @Test
  void eachChangeLookUpAndExportLeavesOneLineThatItsTextCannotForge() throws Exception {
    String forged = "k\"}\n2027-01-01T00:00:00.000Z INFO  audit: {\"who\":\"ann\"}\u2028é";
    String escaped = GroupRequests.escape(forged);
    expect(200, "checkout", "POST /v1/apps/market/k/place");
    expect(200, "support", "GET /v1/keys/market/" + escaped, "semel-logged", token("support"));
    expect(403, "support", "GET /v1/keys/loyalty/k");
    expect(200, "ann", "POST /v1/groups/0/timers/pause");
    expect(200, "ann", "POST /v1/apps/market/k/cancel");
    expect(200, "operator", "POST /v1/groups/0/timers/resume");
    Run.on(cluster, "export", "--app=market", "--as=ann").succeeded();

    eventually(
        () -> {
          List<JsonNode> lines = audit();
          assertThat(lines)
              .filteredOn(it -> it.path("key").asText().equals(forged))
              .extracting(it -> it.path("who").asText() + " " + it.path("status"))
              .containsExactly("support 200", "support 200", "support 200");
          assertThat(count(lines, "support", "show", 200)).isEqualTo(3);
          assertThat(count(lines, "support", "show", 403)).isEqualTo(3);
          assertThat(count(lines, "ann", "repair", 200)).isEqualTo(3);
          assertThat(count(lines, "ann", "run", 200)).isEqualTo(3);
          assertThat(count(lines, "operator", "repair", 200)).isEqualTo(3);
          assertThat(count(lines, "ann", "export", 200)).isPositive();
          assertThat(count(lines, "checkout", "run", 200)).isZero();
        });
    assertThat(cluster.node(1).output()).doesNotContain(token("ann"), token("operator"));
  }

  @Test
  void aTeamDeploysItsOwnJarAndSettingsAndKeepsTheRest() throws Exception {
    Path next = Files.move(folder.resolve("Loyalty.jar"), folder.resolve("loyalty-2.jar"));
    try (FileSystem jar = FileSystems.newFileSystem(next)) {
      Files.writeString(jar.getPath("version"), "2");
    }
    Path settings = Files.writeString(folder.resolve("own.toml"), "settings.loyalty.rate = '7'");

    assertThat(
            Run.on(
                    cluster,
                    "deploy",
                    "--as=ci",
                    "--only",
                    "--settings=" + settings,
                    next.toString())
                .succeeded()
                .out())
        .contains("deployment 2", "loyalty-2.jar", "Market.jar")
        .doesNotContain("Loyalty.jar");

    assertThat(text(send(1, "client", "GET /v1/apps/loyalty/k/rate"))).contains("\"7\"");
    assertThat(text(send(1, "client", "GET /v1/apps/market/k/fee"))).contains("\"1\"");
    eventually(
        () ->
            assertThat(audit())
                .filteredOn(it -> it.path("what").asText().startsWith("deployment 2: loyalty-2"))
                .extracting(it -> it.path("who").asText())
                .containsExactly("ci"));
  }

  private static long count(List<JsonNode> lines, String who, String right, int status) {
    return lines.stream()
        .filter(it -> it.path("who").asText().equals(who))
        .filter(it -> it.path("right").asText().equals(right))
        .filter(it -> it.path("status").asInt() == status)
        .count();
  }

  private List<JsonNode> audit() throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    for (int node = 1; node <= 3; node++) {
      for (String line : cluster.node(node).output().lines().toList()) {
        String[] words = line.split(" +", 4);
        if (words.length == 4 && words[2].equals("audit:")) {
          lines.add(StatusJson.read(words[3].getBytes(UTF_8), JsonNode.class));
        }
      }
    }
    return lines;
  }

  private void expect(int status, String who, String request, String... headers) throws Exception {
    for (int node = 1; node <= 3; node++) {
      HttpResponse response = send(node, who, request, headers);
      assertThat(response.status())
          .as("%s by %s: %s", request, who, text(response))
          .isEqualTo(status);
    }
  }

  private HttpResponse send(int node, String who, String request, String... headers)
      throws Exception {
    ClientOptions options = new ClientOptions().tls(files.clientTls());
    try (HttpClient client = new HttpClient(loops.next(), cluster.urls().get(node - 1), options)) {
      Headers all = Headers.of(headers).add("idempotency-key", UUID.randomUUID().toString());
      if (!all.contains("authorization")) {
        all.add("authorization", "Bearer " + token(who));
      }
      String[] line = request.split(" ", 2);
      byte[] body = (request.startsWith("POST /v1/apps") ? "1" : "").getBytes(UTF_8);
      return client.send(new HttpRequest(line[0], line[1], all, body), 30_000).get();
    }
  }

  private String token(String name) throws IOException {
    return files.namedTokens(name).getFirst();
  }

  private static String text(HttpResponse response) {
    return new String(response.body(), UTF_8);
  }
}
