package dev.semel.server.destinations;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.Destination;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether this node can reach one URL of a destination. The engine decides when, and what
 * follows from it.
 */
record HealthProbe(DestinationSettings settings, URI url, HttpClient client) {
  private static final int TIMEOUT_MILLIS = (int) Destination.PROBE_TIMEOUT.toMillis();
  private static final int HANDSHAKE_MILLIS = 5000;

  /** Returns why the service seems to be down, or null. It blocks. */
  @Nullable String failure() throws InterruptedException {
    try {
      if (settings.fenced()) {
        askReceiver().get();
      } else if (settings.probePath == null) {
        connect();
        return url.getScheme().equals("https")
            ? client.connect(HANDSHAKE_MILLIS).get().orElse(null)
            : null;
      } else {
        int status = get(settings.probePath).get().status();
        return status < 500 ? null : "HTTP " + status + " from its probe-path";
      }
      return null;
    } catch (IOException | ExecutionException e) {
      return String.valueOf(e instanceof ExecutionException ? e.getCause() : e);
    }
  }

  /** Any reply will do. The request has no view, so no receiver can act on it. */
  CompletableFuture<HttpResponse> askReceiver() {
    return get(url.getRawPath() + FencedMessages.FENCE_PATH);
  }

  private CompletableFuture<HttpResponse> get(String target) {
    return client.send(
        HttpRequest.get(target, Headers.of("user-agent", HeaderSettings.USER_AGENT)),
        TIMEOUT_MILLIS);
  }

  /**
   * Only opens a connection, to any one of the addresses, so that a healthy third party gets no
   * request that it did not expect.
   */
  private void connect() throws IOException {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    int port = url.getPort() < 0 ? usualPort : url.getPort();
    InetAddress[] addresses = InetAddress.getAllByName(url.getHost());
    for (int i = 0; i < addresses.length; i++) {
      try (Socket socket = new Socket()) {
        socket.connect(new InetSocketAddress(addresses[i], port), TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        if (i == addresses.length - 1) {
          throw e;
        }
      }
    }
  }
}
