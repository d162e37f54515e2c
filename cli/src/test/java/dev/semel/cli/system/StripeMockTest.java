package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.command;
import static dev.semel.cli.system.Requests.result;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.cli.Semel;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.FreePorts;
import dev.semel.server.fixtures.Manual;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Charges cards at a server that this project did not write, while primaries are killed, and then
 * counts that server's charges. It serves as both kinds of third party: with keys and without.
 */
@Tag("external")
class StripeMockTest {
  private static final String SECRET = "sk_test_not_for_any_log";
  private static final int KILLS = 3;
  private static final int ORDERS_PER_KILL = 150;

  private static final String DESTINATIONS =
      """
      groups = 4
      loops = 1

      settings.outbox.destinations = "keyed/charges, once/charges"
      [destinations.keyed]
      FROM_THE_MANUAL
      [destinations.once]
      kind = "at-most-once"
      url = "URL"
      provider = "stripe"
      headers.authorization = "Bearer ${file:stripe.key}"
      """;

  @TempDir Path folder;
  private String url;
  private int orders;

  @Test
  @Timeout(400)
  void noCardIsChargedTwiceWhilePrimariesAreKilled() throws Exception {
    int port = FreePorts.next();
    String origin = "http://127.0.0.1:" + port;
    String fromTheManual = Manual.settings("stripe", origin, "stripe.key");
    url = origin + "/v1";
    Files.writeString(folder.resolve("stripe.key"), SECRET + "\n");
    Path server = Program.CHECKOUT.resolve("cli/src/test/stripe/server.js");
    try (Program stripe = new Program(folder, Map.of(), "node", server, port);
        LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      stripe.awaitListening(port);
      cluster
          .configure(DESTINATIONS.replace("URL", url).replace("FROM_THE_MANUAL", fromTheManual), 3)
          .startAll();
      try (SemelClient client = Requests.client(cluster.urls())) {
        for (int kill = 0; kill < KILLS; kill++) {
          killAPrimaryUnderLoad(cluster, client);
        }
        List<String> unknown = awaitNothingButUnknown(cluster);
        checkCharges(client, unknown.size());
        assertThat(unknown).as("at-most-once calls that a kill left in doubt").isNotEmpty();
      }
      assertThat(stripe.output()).as("charges that a new primary repeated").contains("replayed");
      assertNoFileOfTheClusterHoldsTheSecret();
    }
  }

  private void killAPrimaryUnderLoad(LocalCluster cluster, SemelClient client) throws Exception {
    ClusterStatus clusterStatus = cluster.await(ClusterStatus::healthy);
    int victim =
        Stream.of(1, 2, 3).max(Comparator.comparingLong(clusterStatus::ledBy)).orElseThrow();
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < ORDERS_PER_KILL; i++) {
      answers.add(client.send(order(orders++)));
      if (i % 10 == 0 && i <= ORDERS_PER_KILL / 2) {
        answers.getLast().join();
      }
      if (i == ORDERS_PER_KILL / 2) {
        cluster.node(victim).kill();
      }
      Thread.sleep(10);
    }
    assertThat(answers).extracting(answer -> answer.join().status()).containsOnly(200);
    cluster.start(victim);
  }

  private static Call order(int number) {
    String effects = charge("keyed", number) + "," + charge("once", number);
    return command("outbox", "order-" + number, "transact", "{'effects': [" + effects + "]}");
  }

  /** Every tenth card is declined, and the one after it meets a rate limit first. */
  private static String charge(String kind, int number) {
    String source =
        switch (number % 10) {
          case 0 -> "tok_chargeDeclined";
          case 1 -> "tok_429|tok_visa|" + kind + number;
          default -> "tok_visa";
        };
    String form =
        "amount=500&currency=usd&source=" + source + "&description=" + kind + "-" + number;
    return "{'name': '%s', 'destination': '%s', 'path': '/charges', 'text': '%s'}"
        .formatted(kind, kind, form);
  }

  /** Returns the IDs of the effects that are left. */
  private List<String> awaitNothingButUnknown(LocalCluster cluster) throws Exception {
    cluster.await(ClusterStatus::healthy);
    while (true) {
      String listed =
          Program.semel(
              folder, "effects", "list", "--limit=1000", "--json", "--config=" + cluster.config());
      JsonNode open = ValueJson.read(listed.getBytes(UTF_8), JsonNode.class);
      if (open.findValuesAsText("state").stream().allMatch("unknown"::equals)) {
        assertThat(open.findValuesAsText("destination")).doesNotContain("keyed");
        return open.findValuesAsText("id");
      }
    }
  }

  private void checkCharges(SemelClient client, int unknown) throws Exception {
    // Throws on a second charge with the same description.
    Map<String, JsonNode> charges =
        charges().stream().collect(toMap(it -> it.path("description").asText(), it -> it));
    int pending = 0;
    for (int number = 0; number < orders; number++) {
      for (String kind : List.of("keyed", "once")) {
        Call query = Call.query("outbox", "order-" + number, "outcome", "name", kind);
        JsonNode outcome = result(client.send(query).join());
        JsonNode charge = charges.remove(kind + "-" + number);
        String state = outcome.path("state").asText();
        if (kind.equals("once") && state.equals("pending")) {
          pending++;
          continue;
        }
        assertThat(state).isEqualTo(number % 10 == 0 ? "refused" : "succeeded");
        assertThat(charge).as("the charge %s-%d", kind, number).isNotNull();
        assertThat(outcome.path("body").toString()).contains(charge.path("id").asText());
      }
    }
    assertThat(pending).as("outcomes that never came").isEqualTo(unknown);
    assertThat(charges).as("charges that nobody ordered").isEmpty();
  }

  private List<JsonNode> charges() throws Exception {
    List<JsonNode> all = new ArrayList<>();
    JsonNode page;
    do {
      String after = all.isEmpty() ? "" : "&starting_after=" + all.getLast().path("id").asText();
      page = get(url + "/charges?limit=100" + after);
      page.path("data").forEach(all::add);
    } while (page.path("has_more").asBoolean());
    return all;
  }

  private void assertNoFileOfTheClusterHoldsTheSecret() throws Exception {
    String matches = Program.run(folder, "grep", "-rlaF", SECRET, ".");
    assertThat(matches.lines()).containsExactly("./stripe.key");
  }

  private static JsonNode get(String url) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).header("authorization", "Bearer " + SECRET).build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var response = http.send(request, BodyHandlers.ofByteArray());
      assertThat(response.statusCode()).as(url).isEqualTo(200);
      return ValueJson.read(response.body(), JsonNode.class);
    }
  }
}
