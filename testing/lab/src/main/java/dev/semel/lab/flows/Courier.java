package dev.semel.lab.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.server.map.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Delivers the courier's signed webhook, to each node in turn and with other bytes each time. */
final class Courier implements AutoCloseable {
  private static final String SECRET = "the lab's courier";

  static final String TABLE =
      """
      [webhooks.courier]
      scheme = "stripe"
      secret = "%s"
      app = "%s"
      command = "delivered"
      key = "{order}"
      """
          .formatted(SECRET, Grocer.NAME);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger attempts = new AtomicInteger();
  private final List<Address> nodes;

  Courier(List<Address> nodes) {
    this.nodes = nodes;
  }

  /**
   * Reports a delivery twice, and returns whether it was taken both times. The application would
   * refuse a second run, so an event that runs twice shows in the audit.
   */
  boolean report(String order) throws InterruptedException {
    boolean taken = untilFinal(order);
    return taken && untilFinal(order);
  }

  private boolean untilFinal(String order) throws InterruptedException {
    for (; ; Thread.sleep(100)) {
      try {
        HttpResponse<String> answer =
            http.send(request(order), HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() == 200 || answer.body().contains("the order is")) {
          return answer.statusCode() == 200;
        } else if (answer.statusCode() != 429 && answer.statusCode() != 503) {
          throw new IllegalStateException("the webhook got " + answer.body());
        }
      } catch (IOException down) {
        // Another node is tried next.
      }
    }
  }

  private HttpRequest request(String order) {
    int attempt = attempts.incrementAndGet();
    String body =
        "{\"id\":\"evt-%s\",\"order\":\"%s\",\"attempt\":%s}".formatted(order, order, attempt);
    long time = Instant.now().getEpochSecond();
    return HttpRequest.newBuilder(
            URI.create("http://" + nodes.get(attempt % nodes.size()) + "/v1/webhooks/courier"))
        .header("Stripe-Signature", "t=" + time + ",v1=" + sign(time + "." + body))
        .timeout(Duration.ofSeconds(2))
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private static String sign(String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
      return HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
