package dev.semel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.client.routing.Routing;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Four servers that play the nodes of one group, as a test directs. Node 3 is not in it at first.
 */
final class ScriptedCluster implements AutoCloseable {
  final List<Node> nodes = new ArrayList<>();
  volatile int primary;

  /** What the next routing names as replaced. */
  List<String> ancestors = List.of();

  private final EventLoopGroup loops = Transport.loops("scripted", 1);
  private volatile Routing routing;

  ScriptedCluster() throws IOException {
    for (int id = 0; id < 4; id++) {
      nodes.add(new Node(id));
    }
    place(1, 0, 1, 2);
  }

  void place(long version, Integer... members) {
    place("cluster", version, members);
  }

  void place(String name, long version, Integer... members) {
    List<Routing.Node> listed =
        List.of(members).stream().map(id -> new Routing.Node(id, nodes.get(id).url)).toList();
    routing = new Routing(name, version, listed, List.of(List.of(members)), ancestors);
  }

  static HttpResponse problem(int status, String code, String applied) {
    String json = "{\"code\":\"" + code + "\",\"detail\":\"scripted\"}";
    HttpResponse response = HttpResponse.json(status, json.getBytes(UTF_8));
    response.headers().add("semel-applied", applied);
    return response;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** As the primary, it answers a call with its own number as the view and the call's body. */
  final class Node {
    final int id;
    final HttpServer server;
    final URI url;

    /** Calls, as against requests for routing. */
    final BlockingQueue<HttpRequest> calls = new LinkedBlockingQueue<>();

    final AtomicInteger questions = new AtomicInteger();

    /** Given to calls before anything else is. */
    final Queue<HttpResponse> script = new ConcurrentLinkedQueue<>();

    /** It answers nothing at all. */
    volatile boolean silent;

    /** It keeps its answers to calls here, but still answers questions. */
    volatile Queue<Runnable> held;

    /** It names itself as the primary, whoever that is. */
    volatile boolean deluded;

    /** If it is set, the node leads this other cluster. */
    volatile Routing stranger;

    Node(int id) throws IOException {
      this.id = id;
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      server = HttpServer.start(loops, anyPort, new ServerOptions(), this::handle);
      url = URI.create("http://127.0.0.1:" + server.address().getPort());
    }

    private void handle(HttpRequest request, Responder responder) {
      HttpResponse response = answer(request);
      if (held != null && request.target().startsWith("/v1/apps/")) {
        held.add(() -> responder.respond(response));
      } else if (!silent) {
        responder.respond(response);
      }
    }

    private HttpResponse answer(HttpRequest request) {
      Routing routing = stranger == null ? ScriptedCluster.this.routing : stranger;
      String meant = request.headers().get("semel-cluster");
      if (meant != null && !meant.equals(routing.cluster())) {
        return problem(421, "not-primary", "no").with("semel-cluster", routing.cluster());
      }
      if (request.target().equals("/v1/routing")) {
        return HttpResponse.json(200, Codec.JSON.valueToTree(routing).toString().getBytes(UTF_8));
      }
      if (request.target().startsWith("/v1/routing/")) {
        questions.incrementAndGet();
        return pointing(HttpResponse.text(200, ""));
      }
      calls.add(request);
      HttpResponse scripted = script.poll();
      if (scripted != null) {
        return scripted;
      }
      if (primary != id && stranger == null) {
        return pointing(problem(421, "not-primary", "no"));
      }
      String result = request.body().length == 0 ? "null" : new String(request.body(), UTF_8);
      String json =
          "{\"group\":0,\"view\":%d,\"op\":9,\"effects\":[\"a\",\"b\"],\"result\":%s}\n"
              .formatted(id, result);
      return HttpResponse.json(200, json.getBytes(UTF_8));
    }

    private HttpResponse pointing(HttpResponse response) {
      response.headers().add("semel-primary", Integer.toString(deluded ? id : primary));
      response.headers().add("semel-map", Long.toString(routing.version()));
      response.headers().add("semel-cluster", routing.cluster());
      return response;
    }
  }
}
