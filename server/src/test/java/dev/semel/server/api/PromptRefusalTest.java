package dev.semel.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.client.routing.ClientLoop;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import dev.semel.http.Headers;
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
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary that is cut off from every other node, on a clock that the test moves. */
class PromptRefusalTest implements ClusterAccess, ClientLoop, Responder {
  private final EmbeddedChannel timers = new EmbeddedChannel();
  private final ClusterMap map =
      ClusterMap.found(List.of(node(1), node(2), node(3)), 1, Map.of(1, "01", 2, "02", 3, "03"));
  private final List<HttpResponse> responses = new ArrayList<>();
  private long nowNanos;
  private long heldNanos;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 750})
  void theTimeUntilItNoticesCountsTowardTheSecondWithinWhichItRefuses(int heldMillis) {
    heldNanos = MILLISECONDS.toNanos(heldMillis);
    timers.freezeTime();
    Router router = new Router(Tokens.NONE);
    new Api(this, "http", _ -> this).addTo(router);
    router.handle(HttpRequest.get("/v1/apps/app/key/read", new Headers()), this);

    for (int millis = 0; millis < 990; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      timers.advanceTimeBy(1, MILLISECONDS);
      timers.runPendingTasks();
    }
    assertThat(responses).map(HttpResponse::status).containsExactly(503);
  }

  private static NodeEntry node(int id) {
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
  public int primary(int group) {
    return 1;
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    GroupReply refusal = new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN);
    schedule(heldNanos, () -> onReply.accept(refusal));
  }

  /** Nothing that is sent arrives, and nothing says so. */
  @Override
  public Connection connect(URI node, int serverLoop) {
    return new Connection() {
      @Override
      public void send(HttpRequest request, long timeoutMillis, ResponseHandler handler) {}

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
