package dev.semel.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.semel.server.tracing.Tracing;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server whose certificate is from an authority that the JDK does not know. */
class PrivateAuthorityTest {
  private static final String BUCKET =
      """
      [backup]
      url = "s3://semel"
      key = "0123456789abcdef0123456789abcdef"
      endpoint = "URL"
      region = "here"
      access-key = "name"
      secret-key = "secret"
      """;
  private static final String TRUSTED = "tls.authority = \"ca.pem\"\n";

  private final CompletableFuture<String> asked = new CompletableFuture<>();
  private HttpsServer server;

  @TempDir Path folder;

  @BeforeEach
  void start() throws Exception {
    X509Bundle authority =
        new CertificateBuilder().subject("CN=ca").setIsCertificateAuthority(true).buildSelfSigned();
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=localhost")
            .addSanDnsName("localhost")
            .buildIssuedBy(authority);
    Files.writeString(folder.resolve("ca.pem"), authority.getCertificatePEM());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(own.toKeyManagerFactory().getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            asked.complete(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().add("x-amz-request-id", "1");
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void aBucketIsTrustedOnlyByItsOwnAuthority() throws IOException {
    assertThatThrownBy(() -> read(BUCKET).backup().open().vault().has("plan"))
        .isInstanceOf(IOException.class);
    assertThat(asked).isNotDone();

    assertThat(read(BUCKET + TRUSTED).backup().open().vault().has("plan")).isTrue();
  }

  @Test
  void spansReachACollectorWithItsOwnAuthority() throws Exception {
    ClusterFile file = read("[tracing]\nendpoint = \"URL\"\nsample = 1\n" + TRUSTED);
    new Tracing(file.tracing(), 1, it -> it).startCommand("shop", "buy", 0, null).span().end();

    assertThat(asked.get(60, TimeUnit.SECONDS)).isEqualTo("/v1/traces");
  }

  private ClusterFile read(String tables) throws IOException {
    String text =
        tables.replace("URL", "https://localhost:" + server.getAddress().getPort())
            + "[[nodes]]\nid = 1\nhttp = \"127.0.0.1:1\"\npeer = \"127.0.0.1:2\"\n";
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), text));
  }
}
