package dev.semel.server.api;

import dev.semel.app.HandlerLimits;
import dev.semel.client.routing.ApiNames;
import dev.semel.client.routing.ClientLoop;
import dev.semel.client.routing.NettyLoop;
import dev.semel.client.routing.RequestRouter;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.LiveTls;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.tracing.Tracing;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes that lead to groups' primaries, and those that tell a client where they are. */
public final class Api {
  /** Marks a release that another node has checked, and now passes on to a group's primary. */
  public static final String CHECKED = "semel-checked";

  private final ClusterAccess cluster;
  private final Gateway gateway;

  /** {@code tls} is how to trust the other nodes' APIs; null if they serve plain HTTP. */
  public Api(ClusterAccess cluster, @Nullable LiveTls tls) {
    this(cluster, tls == null ? "http" : "https", clientLoops(tls));
  }

  /** {@code clientLoops} says how a request that arrived on a loop is forwarded from there. */
  public Api(ClusterAccess cluster, String scheme, Function<EventLoop, ClientLoop> clientLoops) {
    this.cluster = cluster;
    this.gateway = new Gateway(cluster, scheme, clientLoops);
  }

  private static Function<EventLoop, ClientLoop> clientLoops(@Nullable LiveTls tls) {
    ClientOptions options =
        tls == null ? RequestRouter.options() : RequestRouter.options().tls(tls).loadTls();
    return loop -> new NettyLoop(loop, options);
  }

  /** The limits of a node's HTTP server. */
  public static ServerOptions serverOptions() {
    return new ServerOptions()
        .maxBodyBytes(HandlerLimits.BODY_BYTES)
        .waitsLong(Api::waitsForEffects);
  }

  /** A command takes parameters only in order to wait for its effects. */
  private static boolean waitsForEffects(String method, String target) {
    return target.indexOf('?') >= 0 && method.equals("POST") && target.contains(ApiNames.APPS_PATH);
  }

  public void addTo(Router router) {
    new AppRoutes(gateway).addTo(router);
    new OperatorRoutes(gateway).addTo(router);
    new BarRoutes(gateway).addTo(router);
    new MessageRoutes(gateway).addTo(router);
    new TimerRoutes(gateway).addTo(router);
    new KeyRoutes(gateway).addTo(router);
    RecordPages pages = new RecordPages(gateway);
    pages.addTo(router);
    new HistoryRoutes(pages).addTo(router);
    new ListRoutes(pages).addTo(router);
    new FeedRoutes(cluster, gateway).addTo(router);
    router.add("GET", ApiNames.ROUTING_PATH, Access.CLIENT, this::routing);
    router.add("GET", ApiNames.ROUTING_PATH + "/{group}", Access.OPEN, this::primary);
  }

  /** Call it before the routes serve. */
  public void traceWith(Tracing tracing) {
    gateway.tracing = tracing;
  }

  public int groupCount() {
    return gateway.groups();
  }

  /** The group that a part of a URL names. */
  public int group(String text) {
    return gateway.group(text);
  }

  /** The groups in a list with commas, each once, or all if there is no list. */
  public List<Integer> groups(@Nullable String list) {
    return list == null
        ? IntStream.range(0, gateway.groups()).boxed().toList()
        : Arrays.stream(list.split(",", -1)).map(it -> group(it.strip())).distinct().toList();
  }

  /**
   * Asks a group's primary, from {@code loop}. {@code http} is the same request, as another node
   * takes it.
   */
  public CompletableFuture<HttpResponse> ask(
      int group, GroupRequest request, HttpRequest http, EventLoop loop) {
    return gateway.answerOf(group, request, http, loop);
  }

  /**
   * Call it on the request's loop, before asking so many groups for something like {@code part}.
   */
  public static void payForParts(int count, HttpRequest part, Responder out) {
    if (!out.hold(count * Gateway.bytesOfPart(part))) {
      throw Problem.OVERLOADED.raise(Gateway.NO_ROOM);
    }
  }

  private void routing(RouteRequest request, Responder responder) {
    responder.respond(ReplyJson.ok(gateway.routing()));
  }

  /** Also the probe by which callers tell a slow node from a dead one, so it never waits. */
  private void primary(RouteRequest request, Responder responder) {
    int primary = cluster.primary(gateway.group(request.variable(0)));
    Integer known = primary == GroupReply.NotPrimary.UNKNOWN ? null : primary;
    var document = ReplyJson.JSON.createObjectNode().put("primary", known);
    responder.respond(gateway.withRoutingHeaders(ReplyJson.ok(document), primary));
  }
}
