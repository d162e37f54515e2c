package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.result;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.semel.app.json.ValueJson;
import dev.semel.cli.testing.Trips;
import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * The keys that a {@link FlowSpecimen} has of {@link Trips}, or of its twin in a worker. Each is
 * left in the middle of a flow.
 */
record OpenFlows(String app, SemelClient client, URI node) {
  /** Halfway through a join, with its signal's value kept, a taken name and two queued events. */
  private static final String BOOKING = "booking";

  /** It has an undo, and waits for a signal under a timer. */
  private static final String AWAY = "away";

  /** Its final stage was refused. */
  private static final String UNPAID = "unpaid";

  /** One undo is open, and another waits. */
  private static final String CANCELLING = "cancelling";

  private static final String SUBSCRIBER = "subscriber";

  void write() {
    command(BOOKING, "book", "{'legs': ['bus', 'unsent'], 'fare': 'fare'}");
    command(BOOKING, "return", "'early'");
    command(BOOKING, "tip", "'tip/unanswered'");
    command(BOOKING, "tell", "'news/unanswered'");
    command(BOOKING, "tell", "'news/queued'");
    command(BOOKING, "forward", "'news/forwarded'");
    command(AWAY, "book", "{'legs': ['bus'], 'fare': 'fare'}");
    command(UNPAID, "book", "{'legs': ['bus'], 'fare': 'declined'}");
    command(UNPAID, "return", "'early'");
    command(CANCELLING, "book", "{'legs': ['slow-bus', 'slow-boat'], 'fare': 'fare'}");
    command(SUBSCRIBER, "subscribe", "'* * * * *'");
    awaitState(CANCELLING, AWAY);
    command(CANCELLING, "cancel", "{}");
    await().atMost(LocalCluster.PATIENCE).until(() -> show(BOOKING, "").contains("\"~join/"));
    awaitState(AWAY, AWAY);
    awaitState(UNPAID, UNPAID);
  }

  /** The calls that the provider has acted on, and has not answered. */
  Stream<String> unanswered() {
    return calls(BOOKING, "tip/unanswered", "news/unanswered");
  }

  /** What needs no further call. */
  void checkStored() {
    awaitState(AWAY, AWAY);
    awaitState(UNPAID, UNPAID);
    assertThat(show(AWAY, "/history")).containsSubsequence("book", "booking", "~saga-join");
    assertThat(get("/v1/lists/" + app + "/away")).contains(key(AWAY));
    assertThat(ValueJson.read(show(AWAY, "").getBytes(UTF_8), JsonNode.class).path("timers"))
        .hasSize(1);
    assertThat(command(BOOKING, "tip", "'tip/again'").status()).isEqualTo(409);
  }

  /** Ends every flow, and returns the calls that must have acted since the specimen was opened. */
  Stream<String> finish() {
    command(AWAY, "cancel", "{}");
    command(UNPAID, "retry", "{}");
    awaitState(BOOKING, "home");
    awaitState(AWAY, "cancelled");
    awaitState(UNPAID, "home");
    awaitState(CANCELLING, "cancelled");
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> get("/v1/lists/" + app + "/away"), page -> !page.contains(key("")));
    await().atMost(LocalCluster.PATIENCE).until(() -> query(SUBSCRIBER, "renewed").asBoolean());
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> Instant.parse(query(SUBSCRIBER, "next").asText()).isAfter(Instant.now()));
    return Stream.of(
            calls(BOOKING, "unsent", "fare", "news/queued"),
            Stream.of("/trips/news/forwarded \"friend of " + key(BOOKING) + '"'),
            calls(AWAY, "bus/undo"),
            calls(UNPAID, "declined"),
            calls(CANCELLING, "slow-bus/undo", "slow-boat/undo"))
        .flatMap(calls -> calls);
  }

  private void awaitState(String key, String state) {
    await().atMost(LocalCluster.PATIENCE).until(() -> query(key, "state").asText(), state::equals);
  }

  private JsonNode query(String key, String name) {
    return result(send(Call.query(app, key(key), name)));
  }

  private Answer command(String key, String name, String json) {
    return send(Requests.command(app, key(key), name, json));
  }

  private Answer send(Call call) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(LocalCluster.PATIENCE)
        .ignoreException(CompletionException.class)
        .until(() -> client.send(call).join(), _ -> true);
  }

  private String show(String key, String part) {
    return get("/v1/keys/" + app + "/" + key(key) + part);
  }

  private String get(String target) {
    HttpRequest request = HttpRequest.newBuilder(node.resolve(target)).build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return await()
          .pollDelay(Duration.ZERO)
          .atMost(LocalCluster.PATIENCE)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> http.send(request, BodyHandlers.ofString()), it -> it.statusCode() == 200)
          .body();
    }
  }

  private Stream<String> calls(String key, String... paths) {
    return Stream.of(paths).map(path -> "/trips/" + path + " \"" + key(key) + '"');
  }

  private String key(String name) {
    return app + "-" + name;
  }
}
