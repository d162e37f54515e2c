package dev.semel.server.security;

import dev.semel.http.Tls;
import dev.semel.server.settings.TextFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The folder that {@code semel certs} fills. Each machine needs only some of its files. */
public record Credentials(Path folder) {
  private static final int SHORTEST_TOKEN = 16;

  /** For a node's connections to and from other nodes. */
  public Tls mutualTls(int node) throws IOException {
    return new Tls(present(authority()), present(certificate(node)), present(key(node)));
  }

  /** For a node's HTTP server, whose callers show a token instead of a certificate. */
  public Tls serverTls(int node) throws IOException {
    return Tls.serving(present(certificate(node)), present(key(node)));
  }

  /** For whoever calls a node's HTTP server. */
  public Tls clientTls() throws IOException {
    return Tls.trusting(present(authority()));
  }

  /** When other nodes and clients will stop accepting a node's certificate. */
  public Instant expiry(int node) throws IOException {
    Instant own = read(certificate(node)).getNotAfter().toInstant();
    Instant issuers = read(authority()).getNotAfter().toInstant();
    return own.isBefore(issuers) ? own : issuers;
  }

  public String clientToken() throws IOException {
    return token(clientTokenFile());
  }

  public String operatorToken() throws IOException {
    return token(operatorTokenFile());
  }

  /** Null if the folder has none, as one that release 1.0.0 filled does not. */
  public @Nullable String monitorToken() throws IOException {
    return Files.exists(monitorTokenFile()) ? token(monitorTokenFile()) : null;
  }

  Path authority() {
    return folder.resolve("ca.pem");
  }

  Path authorityKey() {
    return folder.resolve("ca-key.pem");
  }

  Path certificate(int node) {
    return folder.resolve("node-" + node + ".pem");
  }

  Path key(int node) {
    return folder.resolve("node-" + node + "-key.pem");
  }

  Path clientTokenFile() {
    return folder.resolve("client.token");
  }

  Path operatorTokenFile() {
    return folder.resolve("operator.token");
  }

  Path monitorTokenFile() {
    return folder.resolve("monitor.token");
  }

  /** The first certificate in a PEM file. */
  static X509Certificate read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(present(file))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (CertificateException e) {
      throw new IOException(file + " holds no certificate: " + e.getMessage(), e);
    }
  }

  private static String token(Path file) throws IOException {
    String token = TextFile.read(present(file)).strip();
    if (token.length() < SHORTEST_TOKEN || !token.matches("[A-Za-z0-9._~+/=-]+")) {
      throw new IOException(
          file
              + " must hold one token: "
              + SHORTEST_TOKEN
              + " or more of A-Z a-z 0-9 . _ ~ + / = -");
    }
    return token;
  }

  private static Path present(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(file + " is missing or unreadable; `semel certs` makes it");
    }
    return file;
  }
}
