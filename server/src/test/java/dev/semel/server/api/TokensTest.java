package dev.semel.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.map.Address;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.security.Authority;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TokensTest {
  private Credentials files;
  private Tokens tokens;

  @BeforeEach
  void makeCredentials(@TempDir Path folder) throws IOException, GeneralSecurityException {
    files = new Credentials(folder);
    Authority.complete(files, List.of(nodeAt(1)));
    tokens = new Tokens(files);
  }

  @Test
  @ExpectedToFail("Known issue: nodes-hold-the-operators-token")
  void whatANodeShowsItsPeersIsNotAnOperatorsRight() throws IOException {
    EventLoopGroup loops = Transport.loops("test", 1);
    CompletableFuture<Access> shown = new CompletableFuture<>();
    try (HttpServer peer =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions().tls(files.serverTls(1)),
            (request, out) -> {
              shown.complete(tokens.grant(request.headers().get("authorization")));
              out.respond(HttpResponse.text(204, ""));
            })) {
      new OperatorClient(loops.next(), files).mapAfter(nodeAt(peer.address().getPort()), 0).join();
    } finally {
      loops.shutdownGracefully();
    }

    assertThat(shown.join()).isNotEqualTo(Access.OPERATOR);
  }

  @Test
  @ExpectedToFail("Known issue: leaked-token-needs-restarts")
  void aTokenThatIsTakenOutOfItsFileIsRefusedWithNoRestart() throws IOException {
    String leaked = files.clientToken();
    Files.writeString(files.folder().resolve("client.token"), "the-token-that-replaces-it\n");

    assertThat(tokens.grant("Bearer " + leaked)).isEqualTo(Access.OPEN);
  }

  private static NodeEntry nodeAt(int port) {
    Address address = new Address("127.0.0.1", port);
    return new NodeEntry(1, address, address, "", NodeEntry.State.ACTIVE);
  }
}
