package dev.semel.server.destinations;

import dev.semel.format.Range;
import dev.semel.http.client.HttpClient;
import dev.semel.primary.port.CallListener;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.SpoolFile;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's sender. It has connections of its own to each destination, so a call never
 * changes threads and a dead service never holds up another.
 */
final class HttpSender implements Sender {
  private final Map<String, Route> routes = new HashMap<>();
  private final Spool spool;
  private final ArrivingBodies bodies;

  /** By group, and then by the destination's number there: the client of the latest channel. */
  private @Nullable DestinationClient[][] clients = {};

  HttpSender(EventLoop loop, Collection<Endpoint> endpoints, Spool spool) {
    this.spool = spool;
    // A timer, unlike a task, lets the loop end its turn first.
    bodies =
        new ArrivingBodies(
            spool,
            task -> {
              var _ = loop.schedule(task, 1, TimeUnit.MILLISECONDS);
            });
    for (Endpoint endpoint : endpoints) {
      List<ControlCalls> controls = new ArrayList<>();
      for (HttpClient client : endpoint.controlClients(loop)) {
        String basePath = endpoint.settings.urls.get(controls.size()).getRawPath();
        controls.add(new ControlCalls(loop, endpoint, client, basePath));
      }
      routes.put(
          endpoint.settings.name(), new Route(endpoint, endpoint.effectClients(loop), controls));
    }
  }

  @Override
  public void send(DestinationChannel channel, EffectCall effect, CallListener listener) {
    client(channel).send(effect, listener);
  }

  @Override
  public void sendRun(
      DestinationChannel channel, EffectCall first, CallRun run, CallListener listener) {
    client(channel).sendRun(first, run, listener);
  }

  @Override
  public void fence(
      DestinationChannel channel, @Nullable ReceiverTime lease, Consumer<Result.OfFence> then) {
    client(channel).fence(lease, then);
  }

  @Override
  public void taken(
      DestinationChannel channel, long after, long upTo, int limit, Consumer<Result.OfTaken> then) {
    client(channel).taken(after, upTo, limit, then);
  }

  @Override
  public void closed(
      DestinationChannel channel,
      List<Range> ranges,
      long acceptedAbove,
      Consumer<Result.OfFence> then) {
    client(channel).closed(ranges, acceptedAbove, then);
  }

  /**
   * Opens the connections for fence calls ahead of need, because clients wait for a new primary's
   * fence. Any thread may call it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // After a failure, the first fence connects.
  void connect(DestinationSettings settings, int address) {
    Route route = Objects.requireNonNull(routes.get(settings.name()));
    new HealthProbe(settings, settings.urls.get(address), route.controls.get(address).client)
        .askReceiver();
  }

  void close() {
    routes.values().forEach(Route::close);
  }

  @SuppressWarnings("ReferenceEquality") // A channel that changes is a new object.
  private DestinationClient client(DestinationChannel channel) {
    int group = channel.group();
    int number = channel.number();
    if (group >= clients.length) {
      int known = clients.length;
      clients = Arrays.copyOf(clients, 2 * group + 1);
      Arrays.fill(clients, known, clients.length, new DestinationClient[0]);
    }
    if (number >= clients[group].length) {
      clients[group] = Arrays.copyOf(clients[group], number + 1);
    }
    DestinationClient client = clients[group][number];
    if (client == null || client.channel != channel) {
      String name = channel.destination().name();
      client = Objects.requireNonNull(routes.get(name), name).newClient(channel, bodies);
      clients[group][number] = client;
    }
    return client;
  }

  /**
   * The way to one destination: HTTP clients for each of its URLs.
   *
   * @param controls control calls have their own connections. If a fence queued behind effects, the
   *     receiver would meanwhile still take an old view's calls.
   */
  private record Route(
      Endpoint endpoint, List<HttpClient> effectClients, List<ControlCalls> controls) {
    void close() {
      effectClients.forEach(HttpClient::close);
      controls.forEach(control -> control.client.close());
    }

    DestinationClient newClient(DestinationChannel channel, ArrivingBodies bodies) {
      int index = channel.group() % effectClients.size();
      URI url = endpoint.settings.urls.get(index);
      return new DestinationClient(
          channel,
          endpoint,
          effectClients.get(index),
          controls.get(index),
          url.getRawPath(),
          bodies);
    }
  }

  @Override
  public SpoolFile newSpoolFile() {
    return spool.newFile();
  }

  @Override
  public UnaryOperator<byte[]> secretMask() {
    return SecretMask.of(routes.values().stream().map(it -> it.endpoint.mask).toList());
  }
}
