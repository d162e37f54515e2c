package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpServer;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 forwards to node 2, whose replica gives the replies that a test lines up. */
class GatewayTest {
  private static final String COMMAND = "/v1/apps/app/key/place";
  private static final GroupReply NOT_PRIMARY =
      new GroupReply.NotPrimary(GroupReply.NotPrimary.UNKNOWN);
  private static final GroupReply IN_DOUBT =
      new GroupReply.Failure(GroupReply.Problem.NO_MAJORITY, "lost", true);
  private static final GroupReply OVERLOADED =
      new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "full");
  private static final GroupReply DONE =
      new GroupReply.Done(0, 1, 2, 200, "7".getBytes(UTF_8), List.of(), false, false);

  private final EventLoopGroup loops = Transport.loops("test", 2);
  private final Queue<GroupReply> replies = new ConcurrentLinkedQueue<>();
  private final EventExecutor groupLoop =
      StreamSupport.stream(loops.spliterator(), false).toList().get(1);
  private final AtomicInteger hops = new AtomicInteger();
  private volatile ClusterMap map;
  private HttpClient forwarder;

  @BeforeEach
  void start() throws IOException {
    List<NodeEntry> nodes = List.of(serve(1), serve(2));
    map = ClusterMap.found(nodes, 1, Map.of(1, "01", 2, "02"));
    URI url = URI.create("http://" + nodes.getFirst().http());
    forwarder = new HttpClient(loops.next(), url, new ClientOptions());
    // The forwarder's patience is short, so the first connection is made before it counts.
    replies.add(DONE);
    while (!replies.isEmpty()) {
      post(COMMAND);
    }
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void ridesOutAViewChange() {
    replies.addAll(List.of(IN_DOUBT, NOT_PRIMARY, DONE));

    assertThat(ReplyJson.read(post(COMMAND).body()).get("result").asInt()).isEqualTo(7);
  }

  @Test
  void aForwarderLearnsTheConnectionThatReachesTheGroupsLoop() {
    assertThat(hops).as("the first request went to the first loop").hasPositiveValue();
    replies.addAll(List.of(DONE, DONE, DONE));
    post(COMMAND);
    hops.set(0);

    assertThat(post(COMMAND).headers().contains("semel-loop")).isFalse();
    assertThat(post(COMMAND).status()).isEqualTo(200);
    assertThat(hops).hasValue(0);
  }

  @Test
  void wordsARefusalForOverloadOnlyOnce() {
    HttpResponse first = ReplyJson.response(OVERLOADED);

    assertThat(ReplyJson.response(OVERLOADED)).isSameAs(first);
    assertThat(
            ReplyJson.response(new GroupReply.Failure(GroupReply.Problem.OVERLOADED, "full", true))
                .headers()
                .get("semel-applied"))
        .isEqualTo("maybe");
  }

  @Test
  void passesOverloadOnWithoutRetrying() {
    replies.addAll(List.of(OVERLOADED, DONE));

    assertProblem(post(COMMAND), "overloaded", "no");
  }

  @Test
  void neverSaysNotAppliedAfterAnAttemptInDoubt() {
    replies.addAll(List.of(IN_DOUBT, OVERLOADED));

    assertProblem(post(COMMAND), "no-majority", "maybe");
  }

  @Test
  void neverRepeatsAnOperatorsChangeThatIsInDoubt() {
    replies.addAll(List.of(IN_DOUBT, DONE));

    assertProblem(post("/v1/effects/000000000000-0-1-1/retry"), "no-majority", "maybe");
    assertThat(replies).containsExactly(DONE);
  }

  @Test
  void refusesWhenNoNodeLeads() {
    HttpResponse response = post(COMMAND);

    assertThat(response.status()).isEqualTo(503);
    assertThat(response.headers().get("retry-after")).isNotNull();
  }

  @Test
  void aNodeInNoClusterSaysWhatToDo() {
    map = null;

    HttpResponse response = post(COMMAND);

    assertProblem(response, "not-ready", "no");
    assertThat(response.bodyText()).contains("semel init");
  }

  private HttpResponse post(String target) {
    Headers headers = Headers.of("idempotency-key", "once");
    return forwarder.send(HttpRequest.post(target, headers, new byte[0]), 30_000).join();
  }

  private static void assertProblem(HttpResponse response, String code, String applied) {
    assertThat(ReplyJson.read(response.body()).path("code").asText())
        .as(response.bodyText())
        .isEqualTo(code);
    assertThat(ReplyJson.read(response.body()).path("applied").asText()).isEqualTo(applied);
  }

  private NodeEntry serve(int id) throws IOException {
    Router router = new Router(Tokens.NONE);
    new Api(new Scripted(id), null).addTo(router);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    int port = HttpServer.start(loops, anyPort, Api.serverOptions(), router).address().getPort();
    Address http = new Address("127.0.0.1", port);
    return new NodeEntry(id, http, new Address("127.0.0.1", id), "", NodeEntry.State.ACTIVE);
  }

  private final class Scripted implements ClusterAccess {
    private final int id;

    Scripted(int id) {
      this.id = id;
    }

    @Override
    public int self() {
      return id;
    }

    @Override
    public ClusterMap map() {
      return map;
    }

    @Override
    public int primary(int group) {
      return 2;
    }

    @Override
    public int otherLoop(int group) {
      return groupLoop.inEventLoop() ? -1 : 1;
    }

    @Override
    public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
      hops.addAndGet(groupLoop.inEventLoop() ? 0 : 1);
      onReply.accept(
          id == 2
              ? Objects.requireNonNullElse(replies.poll(), NOT_PRIMARY)
              : new GroupReply.NotPrimary(2));
    }
  }
}
