package dev.semel.lab.load;

import dev.semel.client.SemelClient;
import dev.semel.http.Tls;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster under load, and what it takes to be its client. */
public record Target(List<URI> nodes, @Nullable Tls tls, @Nullable String token) {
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
