package dev.semel.server.destinations;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Sender;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** The outside services that this node is configured to call. Thread-safe. */
public final class Destinations implements AutoCloseable {
  private final List<Endpoint> endpoints;
  private final List<HttpSender> senders = new CopyOnWriteArrayList<>();
  private final List<HealthProbe> probes = new CopyOnWriteArrayList<>();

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

  /** What the engine needs to know of them. */
  public List<Destination> declared() {
    return endpoints.stream().map(endpoint -> endpoint.settings.destination).toList();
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
  public Sender sender(EventLoop loop) {
    HttpSender sender = new HttpSender(loop, endpoints);
    senders.add(sender);
    return sender;
  }

  /** Starts to probe the destinations and to follow changes to their secret files. Call it once. */
  public void watch(EventLoop loop) {
    for (Endpoint endpoint : endpoints) {
      Runnable connect = () -> senders.forEach(sender -> sender.connectOnce(endpoint));
      probes.add(new HealthProbe(endpoint, loop, connect));
    }
    probes.forEach(HealthProbe::start);
  }

  /** The names of those that answered their last probe. Does not block. */
  public Set<String> reachable() {
    return probes.stream()
        .filter(HealthProbe::reachable)
        .map(HealthProbe::name)
        .collect(toUnmodifiableSet());
  }

  @Override
  public void close() {
    probes.forEach(HealthProbe::close);
    senders.forEach(HttpSender::close);
  }
}
