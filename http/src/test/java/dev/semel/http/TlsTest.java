package dev.semel.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.ServerOptions;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest extends Loopback {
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

    assertThatThrownBy(call(url, http2, Tls.trusting(mutual.authority()))::get)
        .hasCauseInstanceOf(HttpFailure.class);
    assertThat(call(url, http2, mutual).get().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void saysSoIfTheServerHasNoTls(boolean http2) throws Exception {
    URI url = URI.create("https://127.0.0.1:" + serve(new ServerOptions(), ECHO).getPort());
    Tls trust = Tls.trusting(authority().toTempRootCertPem().toPath());

    assertThatThrownBy(call(url, http2, trust)::get).hasMessageEndingWith("does not speak TLS");
  }

  private URI serveTls(Tls tls, HttpHandler handler) throws Exception {
    return URI.create(
        "https://127.0.0.1:" + serve(new ServerOptions().tls(tls), handler).getPort());
  }

  private CompletableFuture<HttpResponse> call(URI url, boolean http2, Tls tls) {
    return client(url, new ClientOptions().http2(http2).tls(tls))
        .send(post(new byte[100_000]), WAIT);
  }

  private static X509Bundle authority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static Tls issued(X509Bundle authority, String address) throws Exception {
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
