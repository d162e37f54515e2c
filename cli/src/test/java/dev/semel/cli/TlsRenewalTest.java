package dev.semel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Running nodes take new TLS files. One folder serves them for every purpose. */
class TlsRenewalTest extends ProcessTest {
  private static final String TLS =
      "tls = { authority = 'certs/ca.pem', certificate = 'certs/node-1.pem', key = 'certs/node-1-key.pem' }";

  private final EventLoopGroup loops = Transport.loops("test", 1);
  private final List<String> calls = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopLoops() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void everyPortAndCallerMovesToANewAuthorityWithNoRestart() throws Exception {
    Credentials next = new Credentials(folder.resolve("next"));
    cluster.configure("", 3);
    Authority.complete(next, cluster.file().nodes());
    cluster.configure(settingsFor(serviceOf(next)), 3).declareWebhookPort();
    Run.on(cluster, "certs").succeeded();
    Credentials files = cluster.file().credentials();
    cluster.startAll();

    for (int node = 1; node <= 3; node++) {
      copy(next, files, "node-" + node + ".pem", "node-" + node + "-key.pem");
    }
    copy(next, files, "ca.pem");
    URI webhooks = URI.create("https://" + cluster.file().webhooks().addresses().get(3));
    onceConnected(() -> assertThat(get(webhooks, "/livez", files).status()).isEqualTo(200));
    for (URI node : cluster.urls()) {
      onceConnected(
          () ->
              assertThat(get(node, "/metrics", files).bodyText())
                  .contains("semel_tls_warnings 1.0", "semel_tls_file_expiry_timestamp_seconds{"));
    }
    // The node that returns has only the new files, and fetches the map from a peer.
    cluster.node(1).kill();
    wipe(1);
    cluster.start(1);
    cluster.await(ClusterStatus::healthy);
    try (SemelClient client =
        SemelClient.builder(cluster.urls())
            .tls(files.clientTls())
            .token(files.clientToken())
            .build()) {
      cluster.node(1).kill();
      byte[] effect = "{\"effects\":[{\"destination\":\"sms\",\"path\":\"/hi\"}]}".getBytes(UTF_8);
      var _ = client.send(Call.command("outbox", "k", "transact", "1", effect)).join();
    }
    eventually(() -> assertThat(calls).contains("/token", "/hi"));
    assertThat(Run.on(cluster, "status").out())
        .contains("stands for the account of destinations.bank");
  }

  @Test
  void nodesThatRefuseAnotherAuthorityStillForwardToEachOther() throws Exception {
    Credentials before = new Credentials(folder.resolve("before"));
    Credentials other = new Credentials(folder.resolve("other"));
    cluster.configure("groups = 1\nloops = 1\nsecurity.directory = 'certs'\n", 3);
    Authority.complete(other, cluster.file().nodes());
    Run.on(cluster, "certs").succeeded();
    Credentials files = cluster.file().credentials();
    Files.createDirectories(before.folder());
    copy(files, before, "ca.pem", "client.token");
    cluster.startAll();

    copy(other, files, "ca.pem");
    for (URI node : cluster.urls()) {
      onceConnected(
          () ->
              assertThat(get(node, "/metrics", before).bodyText())
                  .contains("semel_tls_warnings 1.0"));
    }

    for (URI node : cluster.urls()) {
      HttpResponse answer = get(node, "/v1/apps/outbox/k/version", before);
      assertThat(answer.status()).as(answer.bodyText()).isEqualTo(200);
    }
  }

  private static String settingsFor(String service) {
    return """
      groups = 1
      loops = 1
      security.directory = "certs"
      settings.outbox.destinations = "sms,bank"
      webhook-tls = { certificate = "certs/node-2.pem", key = "certs/node-2-key.pem" }
      webhooks.sms = { scheme = "token", secret = "s", id = "{id}", app = "outbox", key = "k", input = "{}" }
      destinations.sms = { kind = "at-most-once", provider = "http-status", url = "%1$s", %2$s, oauth = { token-url = "%1$s/token", client-id = "a", client-secret = "b", %2$s } }
      destinations.bank = { kind = "idempotency-key", key-lifetime = "24h", provider = "http-status", url = "%1$s", %2$s }
      """
        .formatted(service, TLS);
  }

  /** It takes only callers that this authority has certified. */
  private String serviceOf(Credentials authority) throws Exception {
    byte[] token = "{\"access_token\":\"t\",\"token_type\":\"Bearer\"}".getBytes(UTF_8);
    HttpServer service =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions().tls(authority.mutualTls(3)),
            (request, out) -> {
              calls.add(request.path());
              out.respond(HttpResponse.json(200, token));
            });
    return "https://127.0.0.1:" + service.address().getPort();
  }

  private static void copy(Credentials from, Credentials to, String... names) throws Exception {
    for (String name : names) {
      Path source = from.folder().resolve(name);
      Files.copy(source, to.folder().resolve(name), REPLACE_EXISTING);
    }
  }

  private HttpResponse get(URI origin, String path, Credentials files) throws Exception {
    ClientOptions options = new ClientOptions().tls(files.clientTls());
    try (HttpClient client = new HttpClient(loops.next(), origin, options)) {
      Headers headers = Headers.of("authorization", "Bearer " + files.clientToken());
      return client.send(HttpRequest.get(path, headers), 30_000).get();
    }
  }

  private static void onceConnected(ThrowingRunnable assertion) {
    await().atMost(LocalCluster.PATIENCE).ignoreExceptions().untilAsserted(assertion);
  }
}
