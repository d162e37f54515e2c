package dev.semel.server.destinations;

import dev.semel.engine.port.DestinationChannel;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.ReceiverTime;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.Sender;
import dev.semel.http.client.HttpClient;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's sender. It has connections of its own to each destination, so a call never
 * changes threads and a dead service never holds up another.
 */
final class HttpSender implements Sender {
  private final Map<String, Route> routes = new HashMap<>();

  HttpSender(EventLoop loop, Collection<Endpoint> endpoints) {
    for (Endpoint endpoint : endpoints) {
      routes.put(endpoint.settings.name(), new Route(loop, endpoint));
    }
  }

  @Override
  public void send(DestinationChannel channel, EffectCall effect, Consumer<Result.OfSend> then) {
    client(channel).send(effect, then);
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

  void close() {
    routes.values().forEach(Route::close);
  }

  private DestinationClient client(DestinationChannel channel) {
    String name = channel.destination().name();
    return Objects.requireNonNull(routes.get(name), name).client(channel);
  }

  /**
   * The way to one destination: clients for each of its URLs, and each group's latest {@link
   * DestinationClient}.
   */
  private static final class Route {
    private final Endpoint endpoint;
    private final List<HttpClient> effectClients;

    /**
     * Control calls have their own connections. If a fence queued behind effects, the receiver
     * would meanwhile still take an old view's calls.
     */
    private final List<HttpClient> controlClients;

    private final IntObjectHashMap<DestinationClient> clientsByGroup = new IntObjectHashMap<>();

    Route(EventLoop loop, Endpoint endpoint) {
      this.endpoint = endpoint;
      effectClients = endpoint.effectClients(loop);
      controlClients = endpoint.controlClients(loop);
    }

    void close() {
      effectClients.forEach(HttpClient::close);
      controlClients.forEach(HttpClient::close);
    }

    @SuppressWarnings("ReferenceEquality") // A channel that changes is a new object.
    DestinationClient client(DestinationChannel channel) {
      DestinationClient client = clientsByGroup.get(channel.group());
      if (client == null || client.channel != channel) {
        int index = channel.group() % effectClients.size();
        URI url = endpoint.settings.urls.get(index);
        client =
            new DestinationClient(
                channel,
                endpoint,
                effectClients.get(index),
                controlClients.get(index),
                endpoint.guards.get(index),
                url.getRawPath());
        clientsByGroup.put(channel.group(), client);
      }
      return client;
    }
  }
}
