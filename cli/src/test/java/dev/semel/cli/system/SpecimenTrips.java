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
import dev.semel.processes.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The part of a {@link Specimen} that releases from 2.0.0 on have, as keys of {@link Trips}. One
 * key is halfway through a join, and has a taken {@code once} name and a queued event. Another
 * waits for a signal under a timer. Both have a history, and are in a list.
 */
final class SpecimenTrips {
  static final String PATHS = "/trips/";

  /** The path and body of each of their calls that the receiver has acted on. */
  final List<String> actions = new CopyOnWriteArrayList<>();

  private final Function<Call, Answer> cluster;
  private final URI node;

  SpecimenTrips(Function<Call, Answer> cluster, URI node) {
    this.cluster = cluster;
    this.node = node;
  }

  /** Returns, for each of the two keys, an answer whose op follows all that the key has stored. */
  List<Answer> write(String key) {
    command(key, "book", "{'legs': ['closed', 'unsent']}");
    command(key, "tip", "'tip/unanswered'");
    command(key, "tell", "'news/unanswered'");
    command(key, "tell", "'news/queued'");
    command(away(key), "book", "{'legs': ['closed']}");
    List<String> acted = calls(key, "tip/unanswered", "news/unanswered").toList();
    await().atMost(LocalCluster.PATIENCE).until(() -> actions.containsAll(acted));
    await().atMost(LocalCluster.PATIENCE).until(() -> show(key, "").contains("\"~join/"));
    return List.of(state(key), awaitState(away(key), "away"));
  }

  /** What needs no further call. */
  void checkStored(String key) {
    assertThat(result(state(away(key))).asText()).isEqualTo("away");
    assertThat(show(away(key), "/history")).containsSubsequence("book", "booking", "~saga-join");
    assertThat(get("/v1/lists/trips/away")).contains(away(key));
    assertThat(ValueJson.read(show(away(key), "").getBytes(UTF_8), JsonNode.class).path("timers"))
        .hasSize(1);
    assertThat(command(key, "tip", "'tip/again'").status()).isEqualTo(409);
  }

  /** Ends the flows of these keys, and checks that each call which was still due acts once. */
  void checkFinishing(List<String> keys) {
    for (String key : keys) {
      awaitState(key, "away");
      command(key, "cancel", "{}");
      awaitState(key, "cancelled");
      command(away(key), "return", "'by train'");
      awaitState(away(key), "home");
    }
    List<String> due =
        keys.stream()
            .flatMap(key -> calls(key, "unsent", "unsent/undo", "closed/undo", "news/queued"))
            .toList();
    await()
        .atMost(LocalCluster.PATIENCE)
        .untilAsserted(() -> assertThat(actions).containsExactlyInAnyOrderElementsOf(due));
    assertThat(get("/v1/lists/trips/away")).doesNotContain(keys);
  }

  private Answer awaitState(String key, String state) {
    return await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> state(key), answer -> result(answer).asText().equals(state));
  }

  private Answer state(String key) {
    return cluster.apply(Call.query("trips", key, "state"));
  }

  private Answer command(String key, String name, String json) {
    return cluster.apply(Requests.command("trips", key, name, json));
  }

  private String show(String key, String part) {
    return get("/v1/keys/trips/" + URLEncoder.encode(key, UTF_8).replace("+", "%20") + part);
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

  private static Stream<String> calls(String key, String... paths) {
    return Stream.of(paths).map(path -> PATHS + path + " \"" + key + '"');
  }

  private static String away(String key) {
    return "away " + key;
  }
}
