package dev.semel.server.peer;

import dev.semel.http.Tls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.util.Objects;
import javax.net.ssl.SSLException;

/** Mutual TLS 1.3: each end shows a certificate from the cluster's own authority. */
public record PeerTls(SslContext accepting, SslContext dialling) {
  private static final String PROTOCOL = "TLSv1.3";

  public static PeerTls of(Tls files) throws SSLException {
    File authority = Objects.requireNonNull(files.authority()).toFile();
    File certificate = Objects.requireNonNull(files.certificate()).toFile();
    File key = Objects.requireNonNull(files.key()).toFile();
    return new PeerTls(
        SslContextBuilder.forServer(certificate, key)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .trustManager(authority)
            .endpointIdentificationAlgorithm("HTTPS")
            .protocols(PROTOCOL)
            .build());
  }
}
