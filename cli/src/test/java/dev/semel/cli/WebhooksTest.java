package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.api.OnHarness;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.server.admin.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A webhook of the built-in outbox, on nodes with TLS and tokens. */
class WebhooksTest extends OnHarness {
  private static final String KEY = "/v1/apps/outbox/%C3%A5%20%2F/";

  @Test
  void anEarlyEventRunsOnceWhenItComesAgainAtAnyNode() throws Exception {
    int backup = nodes.backupOf("å /");
    assertThat(nodes.deliver(backup, event("wrong", "å /", 0)).join().status()).isEqualTo(401);
    assertThat(nodes.deliver(backup, nodes.command(KEY + "transact", "{}")).join().status())
        .isEqualTo(404);
    eventually(() -> assertThat(deliver(backup, 1).bodyText()).contains("503", "the version is 0"));

    HttpRequest namesake =
        HttpRequest.post(
            KEY + "transact", nodes.asClient().add("idempotency-key", "sms:e1"), new byte[0]);
    assertThat(nodes.send(1, true, namesake).status()).isEqualTo(200);
    assertThat(deliver(backup, 2).bodyText()).contains("taken");
    assertThat(nodes.get(backup, "/metrics").bodyText())
        .contains("semel_webhook_events_total{result=\"taken\",webhook=\"sms\"}");

    nodes.cluster.start(nodes.primaryOf("å /"));
    nodes.cluster.await(ClusterStatus::healthy);
    for (int node : List.of(1, 2, 3)) {
      eventually(() -> assertThat(deliver(node, 3).bodyText()).contains("repeated"));
    }
    assertThat(nodes.get(1, KEY + "record?name=attempt").bodyText())
        .contains("{\"version\":2,\"value\":2}");
  }

  @Test
  void aClientCannotPassForTheProviderWhichMayNameItsOrigin() throws Exception {
    Headers headers = nodes.asClient().add("semel-event", "sms:e1");
    HttpRequest posing = HttpRequest.post("/v1/apps/outbox/posed/transact", headers, new byte[0]);
    assertThat(nodes.send(1, true, posing).status()).isEqualTo(403);

    HttpRequest real = event("a secret", "posed", 1);
    real.headers().add("origin", "events.example");
    eventually(
        () -> assertThat(nodes.deliver(1, real).join().bodyText()).contains("the version is 0"));
  }

  @Test
  void withoutAMajorityNoEventIsAcceptedAndAFloodIsTurnedAway() throws Exception {
    nodes.cluster.node(2).kill();
    nodes.cluster.node(3).kill();
    List<CompletableFuture<HttpResponse>> answers = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      answers.add(nodes.deliver(1, event("a secret", "flood-" + i, 1)));
    }
    assertThat(answers).extracting(it -> it.join().status()).containsOnly(429, 503);
    nodes.cluster.start(2);
    nodes.cluster.start(3);
    nodes.cluster.await(ClusterStatus::healthy);
  }

  private HttpResponse deliver(int node, int attempt) throws Exception {
    return nodes.deliver(node, event("a secret", "å /", attempt)).join();
  }

  private static HttpRequest event(String secret, String order, int attempt) {
    String body = "{\"id\":\"e1\",\"order\":\"%s\",\"attempt\":%s}".formatted(order, attempt);
    return HttpRequest.post(
        "/v1/webhooks/sms", Headers.of("authorization", secret), body.getBytes(UTF_8));
  }
}
