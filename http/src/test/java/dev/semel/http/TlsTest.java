package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.ServerOptions;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest extends Loopback {
  @Test
  void aConnectionMovesToTheNamedLoopAfterItsHandshake() throws Exception {
    Tls own = issued(authority(), "127.0.0.1");

    assertEachLoopCanBeNamed(
        new ServerOptions().tls(Tls.serving(own.certificate(), own.key())),
        new ClientOptions().tls(Tls.trusting(own.authority())),
        "https");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void connectingAloneNeedsAHandshakeAndSendsNoRequest(boolean http2) throws Exception {
    Tls own = issued(authority(), "127.0.0.1");
    URI url = serveTls(Tls.serving(own.certificate(), own.key()), this::hold);
    ClientOptions trusting = new ClientOptions().http2(http2).tls(Tls.trusting(own.authority()));

    assertThat(client(url, trusting).connect(WAIT).get()).isEmpty();
    assertThat(client(url, new ClientOptions().http2(http2)).connect(WAIT).get()).isPresent();
    assertThat(held).isEmpty();
  }

  @Test
  void theClientNamesAServerWhoseNameHasNoDot() throws Exception {
    try (ServerSocket listener = listen()) {
      client(URI.create("https://localhost:" + listener.getLocalPort()), new ClientOptions())
          .connect(WAIT);
      try (Socket socket = listener.accept()) {
        DataInputStream hello = new DataInputStream(socket.getInputStream());
        hello.skipNBytes(3);
        assertThat(hello.readNBytes(hello.readUnsignedShort())).asString().contains("localhost");
      }
    }
  }

  @Test
  void filesThatWereLoadedAreNotNeededAgain() throws Exception {
    Tls own = issued(authority(), "127.0.0.1");
    URI url = serveTls(Tls.serving(own.certificate(), own.key()), ECHO);
    ClientOptions options = new ClientOptions().tls(Tls.trusting(own.authority()));
    client(url, options);

    Files.delete(own.authority());

    assertThat(client(url, options.forServerLoop(1)).send(post(new byte[1]), WAIT).get().status())
        .isEqualTo(200);
  }

  @Test
  void servesTheJdksClientOverHttp2() throws Exception {
    Tls own = issued(authority(), "127.0.0.1");
    URI url = serveTls(Tls.serving(own.certificate(), own.key()), ECHO);
    SSLContext trust =
        ((JdkSslContext)
                TlsContents.read(Tls.trusting(own.authority()))
                    .clientBuilder()
                    .sslProvider(SslProvider.JDK)
                    .build())
            .context();
    var client = java.net.http.HttpClient.newBuilder().sslContext(trust).build();

    for (int i = 0; i < 60; i++) {
      String body = "é".repeat(i * i * 30);
      var request =
          java.net.http.HttpRequest.newBuilder(url.resolve("/" + i))
              .header("x-note", Integer.toString(i).repeat(i * 100))
              .POST(BodyPublishers.ofString(body));
      var response = client.send(request.build(), BodyHandlers.ofString());

      assertThat(response.version()).isEqualTo(java.net.http.HttpClient.Version.HTTP_2);
      assertThat(response.body()).isEqualTo(body);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesAClientThatTrustsItsAuthority(boolean http2) throws Exception {
    Tls own = issued(authority(), "127.0.0.1");
    URI url = serveTls(Tls.serving(own.certificate(), own.key()), ECHO);

    assertThat(call(url, http2, Tls.trusting(own.authority())).get().body()).hasSize(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsNothingToAnotherAuthorityOrAnotherHost(boolean http2) throws Exception {
    X509Bundle authority = authority();
    Tls trust = Tls.trusting(authority.toTempRootCertPem().toPath());
    Tls stranger = issued(authority(), "127.0.0.1");
    Tls misnamed = issued(authority, "127.0.0.2");

    for (Tls wrong : new Tls[] {stranger, misnamed}) {
      URI url = serveTls(Tls.serving(wrong.certificate(), wrong.key()), ECHO);
      assertFails(call(url, http2, trust), Kind.UNREACHABLE, false);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void demandsAClientCertificateWhenGivenAnAuthority(boolean http2) throws Exception {
    Tls mutual = issued(authority(), "127.0.0.1");
    URI url = serveTls(mutual, ECHO);

    Tls stranger = issued(authority(), "127.0.0.1");
    Tls wrong = new Tls(mutual.authority(), stranger.certificate(), stranger.key());

    assertFails(call(url, http2, Tls.trusting(mutual.authority())), Kind.UNREACHABLE, false);
    assertFails(call(url, http2, wrong), Kind.UNREACHABLE, false);
    assertThat(call(url, http2, mutual).get().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void saysSoIfTheServerHasNoTls(boolean http2) throws Exception {
    URI url = URI.create("https://127.0.0.1:" + serve(new ServerOptions(), ECHO).getPort());
    Tls trust = Tls.trusting(authority().toTempRootCertPem().toPath());

    assertThatThrownBy(call(url, http2, trust)::get).hasMessageEndingWith("does not speak TLS");
  }

  @Test
  void anAlertThatComesAfterTheRequestStillProvesThatItWasNotRead() throws Exception {
    Tls mutual = issued(authority(), "127.0.0.1");
    SSLContext context =
        ((JdkSslContext) TlsContents.read(mutual).serverBuilder().build()).context();
    try (ServerSocket listener = listen()) {
      URI url = URI.create("https://127.0.0.1:" + listener.getLocalPort());
      ClientOptions options =
          new ClientOptions().http2(false).tls(Tls.trusting(mutual.authority()));
      var response = client(url, options).send(post(new byte[5000]), WAIT);
      try (Socket socket = listener.accept()) {
        SSLEngine server = context.createSSLEngine();
        server.setUseClientMode(false);
        server.setNeedClientAuth(true);
        ByteBuffer in = ByteBuffer.allocate(1 << 16);
        DataInputStream from = new DataInputStream(socket.getInputStream());
        byte[] head = from.readNBytes(5);
        in.put(head).put(from.readNBytes(ByteBuffer.wrap(head).getShort(3))).flip();
        answer(server, in, socket);
        // The client's last flight is far shorter than this, so the request has been written.
        ByteBuffer rest = ByteBuffer.wrap(from.readNBytes(5000));

        assertThatThrownBy(() -> answer(server, rest, socket)).isInstanceOf(SSLException.class);
        answer(server, ByteBuffer.allocate(0), socket);
        assertFails(response, Kind.UNREACHABLE, false);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aResponseWithNoLengthIsWholeOnlyIfCloseNotifyEndsIt(boolean notifies) throws Exception {
    Tls own = issued(authority(), "127.0.0.1");
    Tls serving = Tls.serving(own.certificate(), own.key());
    SSLContext context =
        ((JdkSslContext) TlsContents.read(serving).serverBuilder().build()).context();
    try (ServerSocket listener = listen()) {
      URI url = URI.create("https://127.0.0.1:" + listener.getLocalPort());
      ClientOptions options = new ClientOptions().http2(false).tls(Tls.trusting(own.authority()));
      var response = client(url, options.truncateBodies(true)).send(post(new byte[0]), WAIT);
      try (Socket socket = listener.accept()) {
        Socket secured = context.getSocketFactory().createSocket(socket, null, false);
        assertThat(secured.getInputStream().read(new byte[1000])).isPositive();
        secured.getOutputStream().write("HTTP/1.1 201 Created\r\n\r\nall".getBytes(US_ASCII));
        (notifies ? secured : socket).shutdownOutput();

        assertThat(response.get().bodyText()).isEqualTo("all");
        assertThat(response.get().truncated()).isEqualTo(!notifies);
      }
    }
  }

  /** Runs a server's handshake for as far as the given bytes take it. */
  private static void answer(SSLEngine server, ByteBuffer in, Socket socket) throws IOException {
    while (true) {
      ByteBuffer out = ByteBuffer.allocate(1 << 16);
      if (server.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
        server.getDelegatedTask().run();
      } else if (server.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        server.wrap(ByteBuffer.allocate(0), out);
        socket.getOutputStream().write(out.array(), 0, out.position());
      } else if (!in.hasRemaining() || server.unwrap(in, out).bytesConsumed() == 0) {
        return;
      }
    }
  }

  private URI serveTls(Tls tls, HttpHandler handler) throws Exception {
    return URI.create(
        "https://127.0.0.1:" + serve(new ServerOptions().tls(tls), handler).getPort());
  }

  private CompletableFuture<HttpResponse> call(URI url, boolean http2, Tls tls) {
    return client(url, new ClientOptions().http2(http2).tls(tls))
        .send(post(new byte[100_000]), WAIT);
  }

  static X509Bundle authority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  static Tls issued(X509Bundle authority, String address) throws Exception {
    X509Bundle own =
        new CertificateBuilder()
            .subject("CN=server")
            .addSanIpAddress(address)
            .buildIssuedBy(authority);
    return new Tls(
        authority.toTempRootCertPem().toPath(),
        own.toTempCertChainPem().toPath(),
        own.toTempPrivateKeyPem().toPath());
  }
}
