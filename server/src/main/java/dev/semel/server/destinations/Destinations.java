package dev.semel.server.destinations;

import dev.semel.base.LogLimiter;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Sender;
import dev.semel.server.tracing.Tracing;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outside services that this node is configured to call. Thread-safe. */
public final class Destinations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Destinations.class);
  private static final Duration SECRETS_PERIOD = Duration.ofSeconds(1);

  /** A URL that is neither in use nor in trouble is probed this often. */
  private static final Duration IDLE_PROBE_GAP = Duration.ofMinutes(1);

  /** Hears whether a probe was served at one of a destination's URLs, which are counted from 0. */
  public interface ProbeListener {
    void onProbe(String destination, int address, boolean served);
  }

  private final List<Endpoint> endpoints;
  private final List<HttpSender> senders = new CopyOnWriteArrayList<>();
  private final ExecutorService watchers = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Reads the secrets that the settings name. Makes no connection.
   *
   * @param folder where the relative paths of secret files start: the cluster file's folder
   * @throws dev.semel.server.settings.BadSetting if a secret is missing or cannot be a header
   */
  public Destinations(
      List<DestinationSettings> settings, Path folder, Map<String, String> environment) {
    Secrets secrets = new Secrets(folder, environment);
    endpoints = settings.stream().map(each -> new Endpoint(each, secrets)).toList();
  }

  public void traceWith(Tracing tracing) {
    endpoints.forEach(endpoint -> endpoint.traceWith(tracing));
  }

  /** What the engine needs to know of them. */
  public List<Destination> declared() {
    return endpoints.stream().map(Endpoint::declared).toList();
  }

  /** One sentence for each destination whose calls could be read or forged on the network. */
  public List<String> exposures() {
    return endpoints.stream()
        .map(endpoint -> endpoint.settings)
        .filter(settings -> settings.exposure() != null)
        .map(settings -> "destinations." + settings.name() + " " + settings.exposure())
        .toList();
  }

  /** Makes the sender for one event loop, to be used on that loop alone. */
  public Sender sender(EventLoop loop, Spool spool) {
    HttpSender sender = new HttpSender(loop, endpoints, spool);
    senders.add(sender);
    return sender;
  }

  /**
   * Starts to probe the destinations, whether or not this node leads anything, and to follow
   * changes to their secret files. Call it once, when the senders have been made.
   */
  public void watch(
      EventLoop loop, BiPredicate<String, Integer> needsProbe, ProbeListener listener) {
    for (Endpoint endpoint : endpoints) {
      watchers.execute(() -> followSecrets(endpoint));
      AccessTokens tokens = endpoint.tokens;
      if (tokens != null) {
        watchers.execute(() -> tokens.keepFresh(loop));
      }
      List<HttpClient> clients = endpoint.controlClients(loop);
      for (int i = 0; i < clients.size(); i++) {
        int address = i;
        watchers.execute(
            () -> keepProbing(endpoint, address, clients.get(address), needsProbe, listener));
      }
    }
  }

  @Override
  public void close() {
    watchers.shutdownNow();
    senders.forEach(HttpSender::close);
  }

  private void keepProbing(
      Endpoint endpoint,
      int address,
      HttpClient client,
      BiPredicate<String, Integer> needsProbe,
      ProbeListener listener) {
    DestinationSettings settings = endpoint.settings;
    HealthProbe probe = new HealthProbe(settings, settings.urls.get(address), client);
    boolean wasServed = true;
    boolean connected = !settings.fenced();
    try (client) {
      while (true) {
        String failure = probe.failure();
        failure = failure == null && endpoint.tokens != null ? endpoint.tokens.failure() : failure;
        boolean served = failure == null;
        if (served && !connected) {
          senders.forEach(sender -> sender.connect(settings, address));
          connected = true;
        }
        if (served && !wasServed) {
          LOG.info("Destination {} can be reached from this node", settings.name());
        } else if (!served && wasServed && !watchers.isShutdown()) {
          LOG.warn("Destination {} cannot be reached from this node: {}", settings.name(), failure);
        }
        wasServed = served;
        listener.onProbe(settings.name(), address, served);
        Duration gap = settings.destination.probeGap(served);
        long gapsLeft = IDLE_PROBE_GAP.dividedBy(gap);
        do {
          Thread.sleep(gap);
        } while (--gapsLeft > 0 && !needsProbe.test(settings.name(), address));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private static void followSecrets(Endpoint endpoint) {
    LogLimiter errors = LogLimiter.onChange();
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(SECRETS_PERIOD.toNanos());
      try {
        endpoint.refreshHeaders();
        errors.reset();
      } catch (IllegalArgumentException e) {
        String error = String.valueOf(e.getMessage());
        if (errors.allows(error, System.nanoTime())) {
          LOG.warn("Destination {} keeps its old headers: {}", endpoint.settings.name(), error);
        }
      }
    }
  }
}
