package dev.semel.lab.load;

import dev.semel.client.SemelClient;
import dev.semel.http.Tls;
import dev.semel.server.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster under load, and what it takes to be its client. */
public record Target(List<URI> nodes, @Nullable Tls tls, @Nullable String token) {
  /** Takes the credentials from a folder, if there is one. */
  public static Target of(List<URI> nodes, @Nullable Path certificates) throws IOException {
    if (certificates == null) {
      return new Target(nodes, null, null);
    }
    Credentials credentials = new Credentials(certificates);
    return new Target(nodes, credentials.clientTls(), credentials.clientToken());
  }

  public SemelClient.Builder client() {
    SemelClient.Builder builder = SemelClient.builder(nodes);
    if (tls != null) {
      builder.tls(tls);
    }
    if (token != null) {
      builder.token(token);
    }
    return builder;
  }
}
