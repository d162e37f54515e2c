package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

class TokensTest {
  private static final String NEXT = "the-token-that-replaces-it";

  private Credentials files;
  private Tokens tokens;

  @BeforeEach
  void makeCredentials(@TempDir Path folder) throws IOException, GeneralSecurityException {
    files = new Credentials(folder);
    Authority.complete(files, List.of(nodeAt(1)));
    tokens = new Tokens(files, file("history"), List::of);
  }

  @Test
  void whatANodeShowsItsPeersIsNotAnOperatorsRight() throws IOException {
    String operators = files.operatorToken();
    Files.delete(file("operator.token"));
    tokens = new Tokens(files, file("history"), List::of);
    EventLoopGroup loops = Transport.loops("test", 1);
    CompletableFuture<Caller> shown = new CompletableFuture<>();
    try (HttpServer peer =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions().tls(files.serverTls(1)),
            (request, out) -> {
              shown.complete(tokens.callerOf(request.headers().get("authorization")));
              out.respond(HttpResponse.text(204, ""));
            })) {
      new OperatorClient(loops.next(), files, tokens::forPeers)
          .mapAfter(nodeAt(peer.address().getPort()), 0)
          .join();
    } finally {
      loops.shutdownGracefully();
    }

    assertThat(shown.join()).isEqualTo(Caller.OF_NODE);
    assertThat(grant(operators)).isEqualTo(Caller.OF_OPERATOR);
    assertThat(file("node.token")).content().doesNotContain(operators);
  }

  @Test
  void aNodeThatStillHasTheOperatorsTokenShowsItForEarlierReleases() throws IOException {
    Files.delete(file("node.token"));

    assertThat(new Tokens(files, file("history"), List::of).forPeers())
        .isEqualTo(files.operatorToken());
  }

  @Test
  void aConnectionThatRepeatsItsHeaderLosesAWithdrawnTokenAtOnce() throws IOException {
    String header = "Bearer " + files.clientToken();
    assertThat(tokens.callerOf(header)).isEqualTo(Caller.OF_CLIENT);

    Files.writeString(file("client.token"), NEXT);
    tokens.reload();

    assertThat(tokens.callerOf(header)).isEqualTo(Caller.STRANGER);
  }

  @Test
  void aStaleNodeTokenRevivesNothingAndCertsRenewsIt() throws Exception {
    String leaked = files.operatorToken();
    Files.writeString(file("operator.token"), NEXT);
    tokens.reload();
    assertThat(grant(leaked)).isEqualTo(Caller.STRANGER);

    Authority.complete(files, List.of());
    Files.delete(file("operator.token"));
    tokens.reload();
    assertThat(grant(leaked)).isEqualTo(Caller.STRANGER);
    assertThat(grant(NEXT)).isEqualTo(Caller.OF_OPERATOR);
  }

  @Test
  void norDoesItOnceTheOperatorsFileIsMissing() throws Exception {
    String leaked = files.operatorToken();
    Files.writeString(file("operator.token"), NEXT);
    tokens.reload();
    Files.delete(file("operator.token"));
    tokens.reload();

    assertThat(grant(leaked)).isEqualTo(Caller.STRANGER);
    assertThat(grant(NEXT)).isEqualTo(Caller.OF_OPERATOR);
    assertThat(grant(tokens.forPeers())).isEqualTo(Caller.OF_OPERATOR);
  }

  @Test
  void norAfterARestartEvenIfTheTokenWasReplacedWhileTheNodeWasDown() throws Exception {
    String digest = files.nodeTokens().getFirst();
    Files.writeString(file("operator.token"), NEXT);
    tokens = new Tokens(files, file("history"), List::of);
    Files.delete(file("operator.token"));

    assertThatThrownBy(() -> new Tokens(files, file("history"), List::of))
        .hasMessageContaining("was taken out");
    assertThat(file("history")).content(ISO_8859_1).doesNotContain(digest);
  }

  @Test
  void certsMakesNoOperatorsTokenInANodesFolder() throws Exception {
    Files.delete(file("operator.token"));
    Files.delete(file("ca-key.pem"));

    assertThat(Authority.complete(files, List.of(nodeAt(1)))).isEmpty();
  }

  @Test
  void aTokenThatIsTakenOutOfItsFileIsRefusedWithNoRestart() throws IOException {
    String leaked = files.clientToken();
    Files.writeString(file("client.token"), NEXT);
    tokens.reload();

    assertThat(grant(leaked)).isEqualTo(Caller.STRANGER);
    assertThat(grant(NEXT)).isEqualTo(Caller.OF_CLIENT);
  }

  @Test
  void aBadFileLocksNobodyOutAndHoldsUpNoOtherFile() throws IOException {
    String clients = files.clientToken();
    Files.writeString(file("operator.token"), NEXT);
    for (byte[] bad : new byte[][] {{}, {'a'}, {-1}}) {
      Files.write(file("client.token"), bad);
      tokens.reload();

      assertThat(grant(clients)).isEqualTo(Caller.OF_CLIENT);
      assertThat(grant(NEXT)).isEqualTo(Caller.OF_OPERATOR);
      assertThat(grant("")).isEqualTo(Caller.STRANGER);
    }
  }

  @Test
  void aFileThatStaysBadWithdrawsTheTokensThatItHasLost() throws IOException {
    String client = files.clientToken();
    String operator = files.operatorToken();
    for (String kept : List.of(client + "\nslip", "# " + client)) {
      Files.writeString(file("client.token"), kept);
      reloadUntilFinal();
      assertThat(grant(client))
          .isEqualTo(kept.startsWith("#") ? Caller.STRANGER : Caller.OF_CLIENT);
    }
    Files.writeString(file("operator.token"), operator + "\nslip");
    reloadUntilFinal();
    assertThat(grant(operator)).isEqualTo(Caller.OF_OPERATOR);

    Files.writeString(file("client.token"), client);
    tokens.reload();
    assertThat(grant(client)).isEqualTo(Caller.OF_CLIENT);
    Files.delete(file("client.token"));
    Files.writeString(file("operator.token"), "");
    reloadUntilFinal();
    assertThat(List.of(grant(client), grant(operator))).containsOnly(Caller.STRANGER);
    assertThat(tokens.forPeers()).isNotNull();
  }

  @Test
  void anOperatorsTokenThatIsShreddedMakesWayForItsDigest() throws IOException {
    String operator = files.operatorToken();
    Files.write(file("operator.token"), new byte[] {-1});
    reloadUntilFinal();
    Files.delete(file("operator.token"));
    tokens.reload();
    assertThat(grant(operator)).isEqualTo(Caller.OF_OPERATOR);
    assertThat(new Tokens(files, file("history"), List::of).callerOf("Bearer " + operator))
        .isEqualTo(Caller.OF_OPERATOR);
  }

  @Test
  void anOptionalTokenIsWithdrawnOnlyOnceItsFileHasStayedMissing() throws IOException {
    List<String> optional =
        List.of(files.feedTokens().getFirst(), files.monitorTokens().getFirst());
    Files.delete(file("feed.token"));
    Files.delete(file("monitor.token"));
    tokens.reload();
    assertThat(optional).map(this::grant).containsExactly(Caller.OF_FEED, Caller.OF_MONITOR);

    reloadUntilFinal();
    assertThat(optional).map(this::grant).containsOnly(Caller.STRANGER);
  }

  private void reloadUntilFinal() {
    for (int i = 0; i < Credentials.BAD_READINGS; i++) {
      tokens.reload();
    }
  }

  private Caller grant(String token) {
    return tokens.callerOf("Bearer " + token);
  }

  private Path file(String name) {
    return files.folder().resolve(name);
  }

  private static NodeEntry nodeAt(int port) {
    Address address = new Address("127.0.0.1", port);
    return new NodeEntry(1, address, address, "", NodeEntry.State.ACTIVE);
  }
}
