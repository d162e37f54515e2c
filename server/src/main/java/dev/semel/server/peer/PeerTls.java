package dev.semel.server.peer;

import dev.semel.http.Tls;
import io.netty.handler.ssl.SslContext;
import java.util.Objects;
import javax.net.ssl.SSLException;

/** Mutual TLS 1.3: each end shows a certificate from the cluster's own authority. */
public record PeerTls(SslContext accepting, SslContext dialling) {
  private static final String PROTOCOL = "TLSv1.3";

  public static PeerTls of(Tls files) throws SSLException {
    // Without an authority, the accepting end would admit callers that show no certificate.
    Objects.requireNonNull(files.authority());
    return new PeerTls(
        files.serverBuilder().protocols(PROTOCOL).build(),
        files.clientBuilder().protocols(PROTOCOL).build());
  }
}
