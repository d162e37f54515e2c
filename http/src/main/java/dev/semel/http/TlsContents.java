package dev.semel.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One reading of {@link Tls} files, so that what is checked is also what is used. Each text is
 * empty if there is no such file. A method that cannot use one throws an {@link
 * IllegalArgumentException} that names the file.
 */
public record TlsContents(Tls files, String authorityPem, String certificatePem, String keyPem) {
  public static TlsContents read(Tls files) {
    return new TlsContents(
        files, textOf(files.authority()), textOf(files.certificate()), textOf(files.key()));
  }

  private static String textOf(@Nullable Path file) {
    try {
      return file == null ? "" : Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw new IllegalArgumentException(file + " is missing or unreadable", e);
    }
  }

  public List<X509Certificate> authorities() {
    return Parser.certificates(files.authority(), authorityPem);
  }

  /** This end's certificate, and then those that signed it. */
  public List<X509Certificate> chain() {
    return Parser.certificates(files.certificate(), certificatePem);
  }

  public PrivateKey key() {
    return Parser.key(files.key(), keyPem);
  }

  /** The same files, for a server that asks for no client certificate. */
  public TlsContents withoutAuthority() {
    return new TlsContents(
        new Tls(null, files.certificate(), files.key()), "", certificatePem, keyPem);
  }

  public SslContext serverContext() {
    return build(
        withProtocols(
            serverBuilder(), ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1));
  }

  public SslContext clientContext(String protocol) {
    return build(withProtocols(clientBuilder(), protocol));
  }

  /**
   * The server's end, for any protocol. It requires a client certificate if there is an authority.
   */
  public SslContextBuilder serverBuilder() {
    if (files.certificate() == null || files.key() == null) {
      throw new IllegalArgumentException("a TLS server needs a certificate and its key");
    }
    SslContextBuilder builder = SslContextBuilder.forServer(key(), chain());
    builder.clientAuth(files.authority() == null ? ClientAuth.NONE : ClientAuth.REQUIRE);
    return withAuthority(builder);
  }

  /** The client's end, for any protocol. It checks the server's host name. */
  public SslContextBuilder clientBuilder() {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (files.certificate() != null && files.key() != null) {
      builder.keyManager(key(), chain());
    }
    return withAuthority(builder);
  }

  public SslContext build(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot set up TLS from " + files, e);
    }
  }

  private SslContextBuilder withAuthority(SslContextBuilder builder) {
    return files.authority() == null ? builder : builder.trustManager(authorities());
  }

  private static SslContextBuilder withProtocols(SslContextBuilder builder, String... protocols) {
    return builder.applicationProtocolConfig(
        new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            SelectorFailureBehavior.NO_ADVERTISE,
            SelectedListenerFailureBehavior.ACCEPT,
            protocols));
  }

  /** It leaves the key out. */
  @Override
  public String toString() {
    return files.toString();
  }

  /** Netty offers its readers of PEM only to subclasses. */
  private abstract static class Parser extends SslContext {
    static List<X509Certificate> certificates(@Nullable Path file, String pem) {
      try {
        return file == null ? List.of() : List.of(toX509Certificates(streamOf(pem)));
      } catch (GeneralSecurityException | RuntimeException e) {
        throw new IllegalArgumentException(file + " holds no valid certificates in PEM", e);
      }
    }

    static PrivateKey key(@Nullable Path file, String pem) {
      try {
        return toPrivateKey(streamOf(pem), null);
      } catch (GeneralSecurityException | IOException | RuntimeException e) {
        throw new IllegalArgumentException(file + " holds no valid PKCS #8 key in PEM", e);
      }
    }

    private static InputStream streamOf(String pem) {
      return new ByteArrayInputStream(pem.getBytes(ISO_8859_1));
    }
  }
}
