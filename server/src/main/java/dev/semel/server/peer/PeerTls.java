package dev.semel.server.peer;

import dev.semel.http.LiveTls;
import io.netty.handler.ssl.SslContext;
import java.util.Objects;
import java.util.function.Supplier;

/** Mutual TLS 1.3: each end shows a certificate from the cluster's own authority. */
public record PeerTls(Supplier<SslContext> accepting, Supplier<SslContext> dialling) {
  private static final String PROTOCOL = "TLSv1.3";

  public static PeerTls of(LiveTls tls) {
    // Without an authority, the accepting end would admit callers that show no certificate.
    Objects.requireNonNull(tls.files().authority());
    return new PeerTls(
        tls.context("accepting peer", it -> it.build(it.serverBuilder().protocols(PROTOCOL))),
        tls.context("dialling peer", it -> it.build(it.clientBuilder().protocols(PROTOCOL))));
  }
}
