package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WebhookRollTest extends ProcessTest {
  private static final String WEBHOOK =
      "webhooks.%s = { scheme = 'token', secret = 's', id = '{id}', field = 'type', is = ['paid'], app = 'outbox', key = 'k', input = '{}' }\n";

  @Test
  void noNodeDropsAnEventThatARestartedNodeHasARouteFor() throws Exception {
    cluster.configure("groups = 1\nloops = 1\n" + WEBHOOK.formatted("cards"), 0);
    for (int id = 1; id <= 3; id++) {
      cluster.declare(id, "");
      cluster.declareWebhookPort();
    }
    cluster.startAll();
    awaitAnswer(2, "refunded", "ignored");

    String next = Files.readString(cluster.config()).replace("['paid']", "['paid', 'refunded']");
    Files.writeString(cluster.config(), WEBHOOK.formatted("parcels") + next);
    restart(1);
    assertThat(deliver(2, "cards", "refunded")).contains("503", "node 1 has one");
    assertThat(deliver(2, "parcels", "paid")).startsWith("503");
    assertThat(deliver(2, "nothing", "paid")).startsWith("404");
    awaitAnswer(2, "other", "ignored");

    cluster.node(1).kill();
    assertThat(deliver(2, "cards", "refunded")).contains("503", "node 1 has one");
    assertThat(deliver(2, "cards", "other")).contains("503", "nodes [1] do not answer");

    restart(1);
    awaitAnswer(2, "other", "ignored");
    restart(2);
    // A delivery that got 503 in a change of view may have committed.
    awaitAnswer(2, "refunded", "taken", "repeated");
    URI version = cluster.urls().getFirst().resolve("/v1/apps/outbox/k/version");
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(
            () -> send(HttpRequest.newBuilder(version).build()),
            it -> it.contains("\"version\":1"));
  }

  private void restart(int node) throws Exception {
    cluster.start(node);
    cluster.await(ClusterStatus::healthy);
  }

  private void awaitAnswer(int node, String type, String... results) {
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> deliver(node, "cards", type), it -> Stream.of(results).anyMatch(it::contains));
  }

  private String deliver(int node, String webhook, String type) throws Exception {
    String origin = "http://" + cluster.file().webhooks().addresses().get(node);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(origin + "/v1/webhooks/" + webhook))
            .header("authorization", "s")
            .POST(HttpRequest.BodyPublishers.ofString("{\"id\":\"e1\",\"type\":\"" + type + "\"}"))
            .build();
    return send(request);
  }

  private static String send(HttpRequest request) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> answer = client.send(request, HttpResponse.BodyHandlers.ofString());
      return answer.statusCode() + " " + answer.body();
    }
  }
}
