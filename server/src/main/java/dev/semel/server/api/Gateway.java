package dev.semel.server.api;

import dev.semel.client.routing.ApiNames;
import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.Delivery;
import dev.semel.client.routing.RequestRouter;
import dev.semel.client.routing.Routing;
import dev.semel.client.routing.SettleWait;
import dev.semel.format.effect.Shape;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.tracing.Tracing;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets a request to its group's primary: this node's replica, or else another node's API. */
final class Gateway {
  /**
   * How long to look for a primary: enough to outlast a view change, and still refuse within a
   * second.
   */
  private static final long FIND_PRIMARY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /**
   * The promised bound on a refusal. A request that this node held for longer was waiting for other
   * things.
   */
  private static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The least that is left of the search after this node has held a request: enough for a
   * hand-over.
   */
  private static final long LEAST_FIND_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * A primary answers no probe while a handler runs on its first loop, or while that loop loads
   * classes. A request waits up to this long for one whose heartbeats still arrive.
   */
  private static final long BUSY_PRIMARY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Only a backstop: a primary that is alive answers every request, if only to refuse it. */
  private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(30);

  static final String NO_ROOM =
      "the server has no memory free for this request's work on this connection";

  /** About what the objects of a request to one group take, beside its text. */
  private static final int PART_BYTES = 1 << 10;

  private static final List<CharSequence> FORWARDED =
      List.of(
          HttpHeaderNames.AUTHORIZATION,
          ApiNames.IDEMPOTENCY_KEY,
          ApiNames.EVENT,
          ApiNames.EVENT_PARTS,
          Shape.TRACEPARENT,
          Api.CHECKED,
          AuditTrail.LOGGED);
  private static final List<CharSequence> RETURNED =
      List.of(
          HttpHeaderNames.CONTENT_TYPE,
          HttpHeaderNames.CACHE_CONTROL,
          HttpHeaderNames.RETRY_AFTER,
          ApiNames.APPLIED,
          ApiNames.REPEATED);

  private final ClusterAccess cluster;
  private final String scheme;
  private final Function<EventLoop, ClientLoop> clientLoops;
  private final Map<EventLoop, RequestRouter> routers = new ConcurrentHashMap<>();

  private final Listings listings = new Listings();
  private volatile @Nullable Routing routing;

  /** Set before the first request, if the node traces. */
  @Nullable Tracing tracing;

  Gateway(ClusterAccess cluster, String scheme, Function<EventLoop, ClientLoop> clientLoops) {
    this.cluster = cluster;
    this.scheme = scheme;
    this.clientLoops = clientLoops;
  }

  /** The cluster map as clients see it. Raises a problem on a node that has none. */
  Routing routing() {
    ClusterMap map = cluster.map();
    if (map == null) {
      throw Problem.NOT_READY.raise("this node is in no cluster yet; run `semel init`");
    }
    Routing known = routing;
    if (known == null || known.version() != map.version()) {
      List<Routing.Node> nodes =
          map.nodes().stream()
              .map(node -> new Routing.Node(node.id(), URI.create(scheme + "://" + node.http())))
              .toList();
      known = new Routing(map.cluster(), map.version(), nodes, map.placement(), map.ancestors());
      routing = known;
    }
    return known;
  }

  int groups() {
    return routing().groups().size();
  }

  /** The group that a segment of a path names. */
  int group(String text) {
    return RouteRequest.number("the group", text, 0, groups() - 1);
  }

  /** Adds to a response what a caller needs to find the primary. */
  HttpResponse withRoutingHeaders(HttpResponse response, int primary) {
    response.headers().add(ApiNames.MAP, Long.toString(routing().version()));
    response.headers().add(ApiNames.CLUSTER, routing().cluster());
    if (primary != GroupReply.NotPrimary.UNKNOWN) {
      response.headers().add(ApiNames.PRIMARY, Integer.toString(primary));
    }
    return response;
  }

  /** Called on the responder's loop. {@code http} is the same request, as another node takes it. */
  void ask(int group, GroupRequest request, HttpRequest http, Responder responder) {
    if (tracing == null || !(request instanceof GroupRequest.Command command)) {
      route(group, request, http, responder);
      return;
    }
    Tracing.OpenSpan span =
        tracing.startCommand(
            command.app(), command.name(), group, http.headers().get(Shape.TRACEPARENT));
    String own = span.traceparent();
    // Only the first header of a name is forwarded.
    Headers headers = Headers.of(Shape.TRACEPARENT, own).addAll(http.headers());
    route(
        group,
        span.isSampled() ? command.traced(own) : command,
        new HttpRequest(http.method(), http.target(), headers, http.body()),
        new Observed(span::end, responder));
  }

  private record Observed(Consumer<HttpResponse> observer, Responder responder)
      implements Responder {
    @Override
    public void respond(HttpResponse response) {
      observer.accept(response);
      responder.respond(response);
    }

    @Override
    public boolean hold(int bytes) {
      return responder.hold(bytes);
    }

    @Override
    public EventLoop loop() {
      return responder.loop();
    }
  }

  /** A caller may have learnt this address while a node of its own cluster had it. */
  boolean isForAnotherCluster(HttpRequest http) {
    String meant = http.headers().get(ApiNames.CLUSTER);
    return meant != null && !meant.equals(routing().cluster());
  }

  private void route(int group, GroupRequest request, HttpRequest http, Responder responder) {
    if (isForAnotherCluster(http)) {
      HttpResponse refusal = Problem.NOT_PRIMARY.response("this node belongs to another cluster");
      responder.respond(withRoutingHeaders(refusal, GroupReply.NotPrimary.UNKNOWN));
      return;
    }
    boolean direct = http.headers().contains(ApiNames.DIRECT);
    if (!direct) {
      int primary = cluster.primary(group);
      if (primary != cluster.self()) {
        forward(group, primary, request, http, responder, 0);
        return;
      }
    }
    if (Listings.include(request)) {
      listings.add(
          responder.loop(),
          routerOf(responder)::nanos,
          end -> submit(group, request, http, direct, responder, end),
          () -> responder.respond(Listings.tooMany()));
    } else {
      submit(group, request, http, direct, responder, () -> {});
    }
  }

  /**
   * Runs {@code onReplied} once the group's reply is used up, even if the request is then
   * forwarded.
   */
  private void submit(
      int group,
      GroupRequest request,
      HttpRequest http,
      boolean direct,
      Responder responder,
      Runnable onReplied) {
    if (direct) {
      cluster.submit(
          group, request, new DirectAnswer(responder, cluster.otherLoop(group), onReplied));
      return;
    }
    long arrivedNanos = routerOf(responder).nanos();
    cluster.submit(
        group,
        request,
        reply ->
            onLoopOf(
                responder,
                () -> {
                  answerOrForward(group, request, http, responder, reply, arrivedNanos);
                  onReplied.run();
                }));
  }

  /** Nearly every request waits as one of these, which keeps neither its headers nor its body. */
  private final class DirectAnswer implements Consumer<GroupReply> {
    private final Responder responder;
    private final int otherLoop;
    private final Runnable onReplied;

    DirectAnswer(Responder responder, int otherLoop, Runnable onReplied) {
      this.responder = responder;
      this.otherLoop = otherLoop;
      this.onReplied = onReplied;
    }

    @Override
    public void accept(GroupReply reply) {
      if (responder.loop().inEventLoop()) {
        responder.respond(directResponse(reply, otherLoop));
        onReplied.run();
      } else {
        onLoopOf(responder, () -> accept(reply));
      }
    }
  }

  /** The most that a request takes which a route makes of its own accord, forwarded or not. */
  static int bytesOfPart(HttpRequest part) {
    return PART_BYTES + part.target().length() + forwardedBytes(part);
  }

  /** The copy that waits for the other node's socket. */
  private static int forwardedBytes(HttpRequest http) {
    int bytes = http.target().length() + http.body().length;
    for (CharSequence name : FORWARDED) {
      CharSequence value = http.headers().find(name);
      bytes += value == null ? 0 : value.length();
    }
    return bytes;
  }

  static HttpResponse noRoom() {
    return Problem.OVERLOADED.response(NO_ROOM);
  }

  /** The same, for a route that makes its own response, and has paid {@link #bytesOfPart}. */
  CompletableFuture<HttpResponse> answerOf(
      int group, GroupRequest request, HttpRequest http, EventLoop loop) {
    record Completing(CompletableFuture<HttpResponse> answer, EventLoop loop) implements Responder {
      @Override
      public void respond(HttpResponse response) {
        answer.complete(response);
      }
    }
    CompletableFuture<HttpResponse> answer = new CompletableFuture<>();
    ask(group, request, http, new Completing(answer, loop));
    return answer;
  }

  private void answerOrForward(
      int group,
      GroupRequest request,
      HttpRequest http,
      Responder responder,
      GroupReply reply,
      long arrivedNanos) {
    if (reply instanceof GroupReply.NotPrimary(int primary)) {
      forward(group, primary, request, http, responder, routerOf(responder).nanos() - arrivedNanos);
    } else {
      responder.respond(ReplyJson.response(reply));
    }
  }

  /** A primary that is cut off holds a request until it notices, and that time counts. */
  private static long findNanosAfter(long heldNanos) {
    return Math.max(
        FIND_PRIMARY_NANOS - (heldNanos < REFUSAL_NANOS ? heldNanos : 0), LEAST_FIND_NANOS);
  }

  /** Tells a caller that goes straight to primaries where it should have sent the request. */
  private HttpResponse directResponse(GroupReply reply, int otherLoop) {
    HttpResponse response = ReplyJson.response(reply);
    if (reply instanceof GroupReply.NotPrimary(int primary)) {
      return withRoutingHeaders(response, primary);
    }
    return otherLoop < 0 ? response : response.with(ApiNames.LOOP, Integer.toString(otherLoop));
  }

  /**
   * A reply is encoded on its connection's loop, which keeps that work off the loop of a busy
   * group.
   */
  private static void onLoopOf(Responder responder, Runnable task) {
    if (responder.loop().inEventLoop()) {
      task.run();
    } else if (!responder.loop().isShuttingDown()) {
      responder.loop().execute(task);
    }
  }

  private RequestRouter routerOf(Responder responder) {
    // The node keeps its own map fresh, so the router has no need to ask for one.
    return routers.computeIfAbsent(
        responder.loop(),
        loop ->
            new RequestRouter(clientLoops.apply(loop), routing(), stale -> {})
                .hearing(this::hears));
  }

  private void forward(
      int group,
      int primary,
      GroupRequest request,
      HttpRequest http,
      Responder responder,
      long heldNanos) {
    if (!responder.hold(forwardedBytes(http))) {
      responder.respond(noRoom());
      return;
    }
    RequestRouter router = routerOf(responder);
    router.follow(routing());
    router.suggest(group, primary);
    Headers headers =
        only(FORWARDED, http.headers())
            .add(ApiNames.DIRECT, ApiNames.TRUE)
            .add(ApiNames.CLUSTER, routing().cluster());
    String method = http.method().equals("HEAD") ? "GET" : http.method();
    long settleMillis =
        request instanceof GroupRequest.Command command ? command.settleMillis() : 0;
    router.deliver(
        group,
        new Forwarding(
            new HttpRequest(method, http.target(), headers, http.body()),
            router,
            findNanosAfter(heldNanos),
            new SettleWait(router.nanos() - heldNanos, settleMillis),
            responder));
  }

  /** A primary is worth waiting for only while a majority of its group is heard too. */
  private boolean hears(int group, URI node) {
    List<Integer> members = routing().groups().get(group);
    long heard = members.stream().filter(it -> it == cluster.self() || cluster.hears(it)).count();
    return heard > members.size() / 2
        && routing().nodes().stream()
            .anyMatch(it -> it.url().equals(node) && cluster.hears(it.id()));
  }

  private static Headers only(List<CharSequence> names, Headers headers) {
    Headers kept = new Headers();
    for (CharSequence name : names) {
      String value = headers.get(name);
      if (value != null) {
        kept.add(name, value);
      }
    }
    return kept;
  }

  private static final class Forwarding extends Delivery {
    private final HttpRequest request;
    private final RequestRouter router;

    /** Its length is 0 unless the request is a command that waits for its effects. */
    private final SettleWait wait;

    private final long busyUntilNanos;
    private final boolean changes;
    private final boolean keyed;
    private final Responder responder;

    Forwarding(
        HttpRequest request,
        RequestRouter router,
        long findNanos,
        SettleWait wait,
        Responder responder) {
      super(
          router.nanos() + findNanos,
          router.nanos() + TimeUnit.MILLISECONDS.toNanos(wait.millis()) + DEADLINE_NANOS);
      this.request = request;
      this.router = router;
      this.wait = wait;
      this.busyUntilNanos = router.nanos() + BUSY_PRIMARY_NANOS;
      this.changes = !request.method().equals("GET");
      this.keyed = request.target().startsWith(ApiNames.APPS_PATH);
      this.responder = responder;
    }

    @Override
    protected HttpRequest request() {
      if (wait.millis() == 0) {
        return request;
      }
      String target = wait.target(request.target(), router.nanos());
      return new HttpRequest(request.method(), target, request.headers(), request.body());
    }

    /** A prompt refusal is part of the search, which would otherwise never end. */
    @Override
    protected void onRefused(long heldNanos) {
      if (heldNanos >= FIND_PRIMARY_NANOS - LEAST_FIND_NANOS) {
        searchAgain(router.nanos(), findNanosAfter(heldNanos));
      }
    }

    @Override
    protected void onLost(long heardNanos) {
      searchAgain(heardNanos, FIND_PRIMARY_NANOS);
    }

    /** The time that a command spent waiting at a primary was not spent looking for one. */
    private void searchAgain(long fromNanos, long findNanos) {
      if (isWait()) {
        extendPatience((fromNanos - wait.endNanos() < 0 ? fromNanos : wait.endNanos()) + findNanos);
      }
    }

    @Override
    protected void onPrimaryBusy() {
      long nowNanos = router.nanos();
      extendPatience(nowNanos + Math.min(LEAST_FIND_NANOS, busyUntilNanos - nowNanos));
    }

    @Override
    protected boolean isWait() {
      return wait.millis() > 0;
    }

    /** An operator's change has no idempotency key, so forwarding it twice could apply it twice. */
    @Override
    protected boolean isSafeToRepeat() {
      return !changes || keyed;
    }

    @Override
    protected void onResponse(HttpResponse response) {
      // The primary's "not applied" covers only the last forwarded attempt. An earlier one may have
      // been applied, and the caller sees them all as one request.
      if (changes && inDoubt() && response.headers().contains(ApiNames.APPLIED)) {
        onGaveUp(null, "the primary changed while it had the request");
      } else {
        Headers headers = only(RETURNED, response.headers());
        responder.respond(new HttpResponse(response.status(), headers, response.body()));
      }
    }

    @Override
    protected void onGaveUp(@Nullable HttpResponse refusal, String trouble) {
      GroupReply.Problem problem = GroupReply.Problem.NO_MAJORITY;
      String why = refusal == null ? trouble : reasonIn(refusal, trouble);
      responder.respond(
          ReplyJson.response(new GroupReply.Failure(problem, why, changes && inDoubt())));
    }

    /** A primary says why it refuses, and what to do. A proxy's 503 may have any body. */
    private static String reasonIn(HttpResponse refusal, String otherwise) {
      try {
        return ReplyJson.read(refusal.body()).path("detail").asText(otherwise);
      } catch (UncheckedIOException notJson) {
        return otherwise;
      }
    }
  }
}
