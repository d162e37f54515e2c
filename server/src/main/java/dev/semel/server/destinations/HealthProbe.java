package dev.semel.server.destinations;

import dev.semel.base.LogLimiter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpClient;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches one destination from a thread of its own, whether or not this node leads anything:
 * whether it can be reached from here, and whether its secrets have changed.
 */
final class HealthProbe {
  private static final Logger LOG = LoggerFactory.getLogger(HealthProbe.class);
  private static final int PERIOD_MILLIS = 1000;
  private static final int PROBE_TIMEOUT_MILLIS = 2000;

  /**
   * A destination that is not fenced is a third party's, and is probed only once in this many
   * periods.
   */
  private static final int THIRD_PARTY_PERIODS = 10;

  private final Endpoint endpoint;
  private final List<HttpClient> clients;
  private final Runnable onAnswered;
  private final Thread thread;
  private volatile boolean reachable;
  private final LogLimiter secretsErrors = LogLimiter.onChange();

  /** {@code onAnswered} runs on the probe's thread each time that a fenced destination answers. */
  HealthProbe(Endpoint endpoint, EventLoop loop, Runnable onAnswered) {
    this.onAnswered = onAnswered;
    this.endpoint = endpoint;
    clients = endpoint.controlClients(loop);
    thread = Thread.ofVirtual().name("probe-" + name()).unstarted(this::watch);
  }

  void start() {
    thread.start();
  }

  String name() {
    return endpoint.settings.name();
  }

  /** Whether every URL answered the last probe. */
  boolean reachable() {
    return reachable;
  }

  void close() {
    thread.interrupt();
    clients.forEach(HttpClient::close);
  }

  private void watch() {
    try {
      for (long period = 0; ; period++) {
        if (endpoint.settings.fenced() || period % THIRD_PARTY_PERIODS == 0) {
          probe(period == 0);
        }
        Thread.sleep(PERIOD_MILLIS);
        refreshSecrets();
      }
    } catch (InterruptedException closed) {
      reachable = false;
    }
  }

  private void probe(boolean first) throws InterruptedException {
    try {
      for (int i = 0; i < clients.size(); i++) {
        if (endpoint.settings.fenced()) {
          ask(clients.get(i), endpoint.settings.urls.get(i)).get();
        } else {
          connect(endpoint.settings.urls.get(i));
        }
      }
      if (!reachable && !first) {
        LOG.info("Destination {} can be reached from this node", name());
      }
      reachable = true;
      if (endpoint.settings.fenced()) {
        onAnswered.run();
      }
    } catch (IOException | ExecutionException e) {
      if ((reachable || first) && !thread.isInterrupted()) {
        Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
        LOG.warn("Destination {} cannot be reached from this node: {}", name(), "" + cause);
      }
      reachable = false;
    }
  }

  /** Any reply will do. The request has no view, so no receiver can act on it. */
  static CompletableFuture<HttpResponse> ask(HttpClient client, URI url) {
    String target = url.getRawPath() + FencedMessages.FENCE_PATH;
    return client.send(HttpRequest.get(target, new Headers()), PROBE_TIMEOUT_MILLIS);
  }

  /**
   * Only opens a connection, to any one of the addresses, so that a healthy third party gets no
   * request that it did not expect.
   */
  private static void connect(URI url) throws IOException {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    int port = url.getPort() < 0 ? usualPort : url.getPort();
    InetAddress[] addresses = InetAddress.getAllByName(url.getHost());
    for (int i = 0; i < addresses.length; i++) {
      try (Socket socket = new Socket()) {
        socket.connect(new InetSocketAddress(addresses[i], port), PROBE_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        if (i == addresses.length - 1) {
          throw e;
        }
      }
    }
  }

  private void refreshSecrets() {
    try {
      endpoint.refreshHeaders();
      secretsErrors.reset();
    } catch (IllegalArgumentException e) {
      String error = String.valueOf(e.getMessage());
      if (secretsErrors.allows(error, System.nanoTime())) {
        LOG.warn("Destination {} keeps its old headers: {}", name(), error);
      }
    }
  }
}
