package dev.semel.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.testing.Traffic;
import dev.semel.client.SemelClient;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.TlsContents;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.processes.LocalCluster;
import dev.semel.server.admin.ClusterStatus;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SecurityTest extends ProcessTest {
  private static final String SECURE = SMALL + "\n[security]\ndirectory = 'certs'";
  private static final List<String> SHARED_FILES =
      List.of("ca.pem", "client.token", "operator.token", "monitor.token");

  private Traffic traffic;

  @Test
  void aClusterRunsOnWhatCertsMakesAndKeepsItsTokensToItself() throws Exception {
    cluster.configure(SECURE, 3);
    assertThat(Run.on(cluster, "status").exitedWith(1).err())
        .contains("operator.token", "semel certs");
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
    assertThat(status(files, "GET", "/v1/status", files.monitorTokens().getFirst())).isEqualTo(200);
    assertThat(status(files, "GET", "/metrics", files.monitorTokens().getFirst())).isEqualTo(200);
    assertThat(status(files, "GET", "/v1/groups/0/effects", files.monitorTokens().getFirst()))
        .isEqualTo(403);
    assertThat(
            status(files, "POST", "/v1/apps/outbox/k/transact", files.monitorTokens().getFirst()))
        .isEqualTo(403);
    assertThat(status(files, "GET", "/v1/apps/outbox/k/version", files.monitorTokens().getFirst()))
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
    Date end =
        TlsContents.read(new Credentials(certs).mutualTls(2)).chain().getFirst().getNotAfter();
    assertThat(Duration.between(Instant.now(), end.toInstant()).toDays()).isBetween(820L, 825L);
    for (String secret : new String[] {"ca-key.pem", "node-2-key.pem", "operator.token"}) {
      assertThat(Files.getPosixFilePermissions(certs.resolve(secret)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void certsRefusesToSignWithTheKeyOfARetiredAuthority() throws Exception {
    cluster.configure(SECURE, 1);
    Run.on(cluster, "certs").succeeded();
    Credentials next = new Credentials(folder.resolve("next"));
    Authority.complete(next, cluster.file().nodes());
    Path certs = folder.resolve("certs");
    Files.copy(next.folder().resolve("ca.pem"), certs.resolve("ca.pem"), REPLACE_EXISTING);
    Files.delete(certs.resolve("node-1.pem"));

    assertThat(Run.on(cluster, "certs").exitedWith(1).err())
        .contains("ca-key.pem is not the key of the first authority");
    assertThat(certs.resolve("node-1.pem")).doesNotExist();

    Files.copy(next.folder().resolve("ca-key.pem"), certs.resolve("ca-key.pem"), REPLACE_EXISTING);
    Run.on(cluster, "certs").succeeded();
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

  @Test
  void everyCredentialIsReplacedByRollingRestartsUnderTraffic() throws Exception {
    cluster.configure(SECURE, 3);
    Run.on(cluster, "certs").succeeded();
    cluster.startAll();
    Credentials files = cluster.file().credentials();
    Credentials old = new Credentials(Files.createDirectory(folder.resolve("old")));
    Credentials next = new Credentials(folder.resolve("next"));
    Authority.complete(next, cluster.file().nodes());
    for (String name : SHARED_FILES) {
      Files.copy(files.folder().resolve(name), old.folder().resolve(name));
    }

    join(files, old, next);
    restartEachUnderTraffic(files);
    join(files, next, old);
    for (int node = 1; node <= 3; node++) {
      for (String name : List.of("node-" + node + ".pem", "node-" + node + "-key.pem")) {
        Files.copy(next.folder().resolve(name), files.folder().resolve(name), REPLACE_EXISTING);
      }
    }
    restartEachUnderTraffic(files);
    assertThat(status(next, "GET", "/v1/status", old.operatorToken())).isEqualTo(200);
    join(files, next);
    restartEachUnderTraffic(files);

    assertThat(status(next, "GET", "/v1/status", next.clientToken())).isEqualTo(200);
    assertThat(status(next, "GET", "/v1/status", old.clientToken())).isEqualTo(401);
    assertThat(status(next, "GET", "/v1/status", old.operatorToken())).isEqualTo(401);
    assertThatThrownBy(() -> status(old, "GET", "/livez", ""))
        .hasMessageContaining("valid certification path");
  }

  @Test
  void nodesNeedNoOperatorsTokenAndTakeNewTokensWhileTheyRun() throws Exception {
    cluster.configure(SECURE, 3);
    Run.on(cluster, "certs").succeeded();
    cluster.startAll();
    Credentials files = cluster.file().credentials();
    String leaked = files.operatorToken();
    Credentials next = new Credentials(folder.resolve("next"));
    Authority.complete(next, List.of());

    Path nodeTokens = files.folder().resolve("node.token");
    Files.copy(next.folder().resolve("node.token"), nodeTokens, REPLACE_EXISTING);
    Files.delete(files.folder().resolve("operator.token"));
    await()
        .atMost(LocalCluster.PATIENCE)
        .until(() -> status(files, "GET", "/v1/status", leaked) == 401);

    // A blank node gets the map only by a call to a peer.
    cluster.node(3).kill();
    wipe(3);
    cluster.start(3);
    cluster.await(ClusterStatus::healthy);
    assertThat(status(files, "POST", "/v1/groups/0/bars/0/run", files.tokenToShow()))
        .isEqualTo(400);
    assertThat(status(files, "POST", "/v1/cluster", files.tokenToShow())).isEqualTo(403);
    assertThat(status(files, "POST", "/v1/cluster", next.operatorToken())).isEqualTo(400);
  }

  /** Writes each shared file as those of the sources, one after the other. */
  private static void join(Credentials target, Credentials... sources) throws IOException {
    for (String name : SHARED_FILES) {
      StringBuilder text = new StringBuilder();
      for (Credentials source : sources) {
        text.append(Files.readString(source.folder().resolve(name)));
      }
      Files.writeString(target.folder().resolve(name), text);
    }
  }

  private void restartEachUnderTraffic(Credentials files) throws Exception {
    try (SemelClient client =
        SemelClient.builder(cluster.urls())
            .tls(files.clientTls())
            .token(files.clientToken())
            .build()) {
      traffic = traffic == null ? new Traffic(client) : traffic.continuedBy(client);
      traffic.during(
          () -> {
            for (int node = 1; node <= 3; node++) {
              cluster.start(node);
              cluster.await(ClusterStatus::healthy);
            }
          });
    }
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
