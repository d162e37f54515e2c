package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.client.routing.ClientLoop;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.ResponseHandler;
import dev.semel.http.server.Responder;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The API of node 1 of three, on a clock that the test moves. */
abstract class ClockedNode implements ClusterAccess, ClientLoop, Responder {
  private final EmbeddedChannel timers = new EmbeddedChannel();
  ClusterMap map =
      ClusterMap.found(List.of(node(1), node(2), node(3)), 1, Map.of(1, "01", 2, "02", 3, "03"));
  final List<HttpResponse> responses = new ArrayList<>();
  private long nowNanos;

  /** Gives the node a request, and lets time pass. */
  void handle(HttpRequest request, int forMillis) {
    handle(List.of(request), forMillis);
  }

  void handle(List<HttpRequest> requests, int forMillis) {
    timers.freezeTime();
    Router router = new Router(Tokens.NONE);
    new Api(this, "http", _ -> this).addTo(router);
    requests.forEach(request -> router.handle(request, this));

    for (int millis = 0; millis < forMillis; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      timers.advanceTimeBy(1, MILLISECONDS);
      timers.runPendingTasks();
    }
  }

  /** Takes what the node sends to another, whose ID is its port. */
  abstract void onSent(int node, HttpRequest request, ResponseHandler handler);

  static NodeEntry node(int id) {
    Address http = new Address("127.0.0.1", id);
    return new NodeEntry(id, http, new Address("127.0.0.1", 10 + id), "", NodeEntry.State.ACTIVE);
  }

  @Override
  public int self() {
    return 1;
  }

  @Override
  public ClusterMap map() {
    return map;
  }

  @Override
  public Connection connect(URI node, int serverLoop) {
    return new Connection() {
      @Override
      public void send(HttpRequest request, long timeoutMillis, ResponseHandler handler) {
        onSent(node.getPort(), request, handler);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = loop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public RandomGenerator random() {
    return new Random(1);
  }

  @Override
  public void respond(HttpResponse response) {
    responses.add(response);
  }

  @Override
  public EventLoop loop() {
    return timers.eventLoop();
  }
}
