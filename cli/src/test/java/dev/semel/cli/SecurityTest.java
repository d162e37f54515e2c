package dev.semel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SecurityTest extends ProcessTest {
  private static final String SECURE = SMALL + "\n[security]\ndirectory = 'certs'";

  @Test
  void aClusterRunsOnWhatCertsMakesAndKeepsItsTokensToItself() throws Exception {
    cluster.configure(SECURE, 3);
    assertThat(Run.on(cluster, "status").exitedWith(1).err()).contains("ca.pem", "semel certs");
    Run.on(cluster, "certs").succeeded();
    cluster.startAll();
    Credentials files = cluster.file().credentials();

    try (SemelClient client =
        SemelClient.builder(cluster.urls())
            .tls(files.clientTls())
            .token(files.clientToken())
            .build()) {
      new Traffic(client).during(() -> Run.on(cluster, "nodes", "drain", "1").succeeded());
    }
    assertThat(status(files, "GET", "/healthz", "none")).isEqualTo(200);
    assertThat(status(files, "GET", "/v1/status", "none")).isEqualTo(401);
    assertThat(status(files, "GET", "/v1/status", files.clientToken())).isEqualTo(200);
    assertThat(status(files, "GET", "/v1/status", files.monitorToken())).isEqualTo(200);
    assertThat(status(files, "GET", "/metrics", files.monitorToken())).isEqualTo(200);
    assertThat(status(files, "GET", "/v1/groups/0/effects", files.monitorToken())).isEqualTo(403);
    assertThat(status(files, "POST", "/v1/apps/outbox/k/transact", files.monitorToken()))
        .isEqualTo(403);
    assertThat(status(files, "GET", "/v1/apps/outbox/k/version", files.monitorToken()))
        .isEqualTo(403);
    assertThat(status(files, "POST", "/v1/cluster", files.clientToken())).isEqualTo(403);
    assertThat(status(files, "POST", "/v1/cluster", files.operatorToken())).isEqualTo(400);
    assertThat(status(files, "GET", "/v1/apps/semel/cluster/map", files.clientToken()))
        .isEqualTo(404);
    assertThat(cluster.node(1).output() + Run.on(cluster, "status", "--json").out())
        .contains("\"draining\"")
        .doesNotContain(files.clientToken(), files.operatorToken());
  }

  @Test
  void certsAddsWhatIsMissingAndReplacesNothing() throws Exception {
    cluster.configure(SECURE, 1);
    Run.on(cluster, "certs").succeeded();
    Path certs = folder.resolve("certs");
    String authority = Files.readString(certs.resolve("ca.pem"));

    cluster.declare(2, "");
    assertThat(Run.on(cluster, "certs").succeeded().out().lines())
        .hasSize(2)
        .allMatch(line -> line.contains("node-2"));
    assertThat(certs.resolve("ca.pem")).hasContent(authority);
    assertThat(Duration.between(Instant.now(), new Credentials(certs).expiry(2)).toDays())
        .isBetween(820L, 825L);
    for (String secret : new String[] {"ca-key.pem", "node-2-key.pem", "operator.token"}) {
      assertThat(Files.getPosixFilePermissions(certs.resolve(secret)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aFolderWithNoMonitorTokenStillServesAndCertsAddsOne() throws Exception {
    cluster.configure(SECURE, 1);
    Run.on(cluster, "certs").succeeded();
    Credentials files = cluster.file().credentials();
    Files.delete(files.folder().resolve("monitor.token"));
    cluster.startAll();

    assertThat(status(files, "GET", "/metrics", files.clientToken())).isEqualTo(200);
    assertThat(status(files, "GET", "/metrics", "")).isEqualTo(401);
    assertThat(Run.on(cluster, "certs").succeeded().out().lines())
        .singleElement()
        .asString()
        .endsWith("monitor.token");
  }

  private int status(Credentials files, String method, String path, String token) throws Exception {
    EventLoopGroup loops = Transport.loops("test", 1);
    ClientOptions options = new ClientOptions().tls(files.clientTls());
    try (HttpClient client = new HttpClient(loops.next(), cluster.urls().getFirst(), options)) {
      Headers headers = Headers.of("authorization", ("Bearer " + token).strip());
      byte[] body = (method.equals("GET") ? "" : "{}").getBytes(StandardCharsets.UTF_8);
      return client.send(new HttpRequest(method, path, headers, body), 30_000).get().status();
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
