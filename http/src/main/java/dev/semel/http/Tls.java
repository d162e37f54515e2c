package dev.semel.http;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The PEM files of one end of a TLS connection.
 *
 * @param authority certificates that the other end's must chain to. Without them a client trusts
 *     the JDK's authorities, and a server asks for no client certificate
 * @param certificate this end's certificate chain; optional for a client
 * @param key the certificate's private key, in PKCS #8
 */
public record Tls(@Nullable Path authority, @Nullable Path certificate, @Nullable Path key) {
  /** A client that trusts the given authority and shows no certificate. */
  public static Tls trusting(Path authority) {
    return new Tls(authority, null, null);
  }

  /** A server that asks for no client certificate. */
  public static Tls serving(Path certificate, Path key) {
    return new Tls(null, certificate, key);
  }
}
