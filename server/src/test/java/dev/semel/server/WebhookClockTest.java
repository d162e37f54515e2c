package dev.semel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.host.port.Jit;
import dev.semel.server.admin.ClusterAdmin;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.config.FreePorts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebhookClockTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration ERROR = Duration.ofDays(-1);
  private static final String SECRET = "the provider's";

  @TempDir private Path folder;
  private int port;

  @Test
  void aNodeWithAWrongClockTakesFreshEventsAndNoStaleOnes() throws Exception {
    StringBuilder text =
        new StringBuilder(
            """
        groups = 1
        loops = 1
        webhooks.bank = { scheme = "stripe", secret = "%s", app = "outbox", key = "{id}", input = "{}", field = "paid" }
        """
                .formatted(SECRET));
    for (int id = 1; id <= 3; id++) {
      port = FreePorts.next();
      text.append(
          "[[nodes]]\nid = %s\nhttp = '127.0.0.1:%s'\npeer = '127.0.0.1:%s'\nwebhooks = '127.0.0.1:%s'\n"
              .formatted(id, FreePorts.next(), FreePorts.next(), port));
    }
    Path config = Files.writeString(folder.resolve("cluster.toml"), text);
    try (var _ = start(config, 1, Duration.ZERO);
        var _ = start(config, 2, Duration.ZERO);
        var _ = start(config, 3, ERROR);
        var admin = new ClusterAdmin(ClusterFile.read(config))) {
      admin.found(PATIENCE);
      admin.await(ClusterStatus::healthy, PATIENCE);
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () -> {
                assertThat(deliverSignedAt(Instant.now())).isEqualTo(200);
                assertThat(deliverSignedAt(Instant.now().plus(ERROR))).isEqualTo(401);
              });
    }
  }

  private Node start(Path config, int id, Duration clockError) throws Exception {
    Ports ports =
        new Ports() {
          @Override
          public long wallMillis() {
            return Instant.now().plus(clockError).toEpochMilli();
          }

          // A node's tasks fail as it is closed, which must not end the tests' process.
          @Override
          public void halt(Throwable cause) {}
        };
    return Node.start(
        new NodeOptions(
            config, ClusterFile.read(config), id, folder.resolve("node-" + id), null, false),
        ports,
        Jit.NONE);
  }

  private int deliverSignedAt(Instant time) throws Exception {
    String body = "{\"id\":\"e1\"}";
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
    byte[] signature = mac.doFinal((time.getEpochSecond() + "." + body).getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/webhooks/bank"))
            .header(
                "stripe-signature",
                "t=" + time.getEpochSecond() + ",v1=" + HexFormat.of().formatHex(signature))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
