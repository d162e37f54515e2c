package dev.semel.server.admin;

import static java.util.Objects.requireNonNull;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupReply;
import dev.semel.server.api.Access;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.api.SharedResponse;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapCodec;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The HTTP routes for a node's status and for the cluster map. */
public final class AdminRoutes {
  public static final String HEALTH = "/healthz";
  public static final String LIVE = "/livez";
  public static final String READY = "/readyz";

  static final String STATUS = "/v1/status";
  static final String MAP = "/v1/cluster";
  static final String REFRESH = MAP + "/refresh";

  private final MapKeeper maps;
  private final Supplier<NodeStatus> status;
  private final Executor background;
  private final SharedResponse latestMap;

  /** JSON is written on {@code background}, so that a large document delays no command. */
  public AdminRoutes(MapKeeper maps, Supplier<NodeStatus> status, Executor background) {
    this.maps = maps;
    this.status = status;
    this.background = background;
    this.latestMap = new SharedResponse(background, () -> ok(requireNonNull(maps.map())));
  }

  public void addTo(Router router) {
    // A node halts by itself when it breaks, so one that answers at all needs no restart.
    router.add("GET", LIVE, Access.OPEN, (_, out) -> out.respond(ok(Map.of("alive", true))));
    router.add("GET", HEALTH, Access.OPEN, probe(background, () -> status.get().whyNotServing()));
    router.add(
        "GET", STATUS, Access.MONITOR, new SharedResponse(background, () -> ok(status.get())));
    router.add("GET", MAP, Access.CLIENT, this::read);
    router.add("POST", MAP, Access.OPERATOR, this::propose);
    router.add("POST", REFRESH, Access.OPERATOR, this::refresh);
  }

  static Router.Handler probe(Executor thread, Supplier<Optional<String>> objection) {
    return new SharedResponse(
        thread,
        () ->
            objection
                .get()
                .map(Problem.NOT_READY::response)
                .orElseGet(() -> ok(Map.of("state", NodeStatus.State.SERVING))));
  }

  private void read(RouteRequest request, Responder out) {
    String after = request.parametersAmong(List.of("after")).getOrDefault("after", "0");
    int version = RouteRequest.number("after", after, 0, Integer.MAX_VALUE);
    ClusterMap map = maps.map();
    if (map == null || map.version() <= version) {
      out.respond(HttpResponse.text(204, ""));
    } else {
      latestMap.handle(request, out);
    }
  }

  private void propose(RouteRequest request, Responder out) {
    ClusterMap next = RouteRequest.parsed(() -> MapCodec.decode(request.body()));
    if (next.version() == 1) {
      found(next, out);
      return;
    }
    ClusterMap current = maps.map();
    if (current == null || !current.canBecome(next)) {
      throw Problem.CONFLICT.raise("this is not a later map of this node's cluster");
    }
    maps.propose("an operator", next, reply -> out.respond(verdict(reply, "the map")));
  }

  private void found(ClusterMap first, Responder out) {
    maps.found(first)
        .thenAccept(
            held ->
                out.respond(
                    held.filter(map -> map.cluster().equals(first.cluster())).isPresent()
                        ? ok(Map.of("cluster", first.cluster()))
                        : Problem.CONFLICT.response(
                            "this node is in another cluster, or listens at another address")));
  }

  /** The response to a proposal for the authority, which would change {@code what}. */
  public static HttpResponse verdict(GroupReply reply, String what) {
    return switch (reply) {
      case GroupReply.Done done when done.status() == 200 -> HttpResponse.json(200, done.body());
      case GroupReply.Done _ ->
          Problem.CONFLICT.response(what + " has changed meanwhile; try again");
      case GroupReply.Failure failure ->
          Problem.NO_MAJORITY.response(failure.detail() + "; try again", failure.maybeApplied());
      case GroupReply.NotPrimary _,
          GroupReply.Effects _,
          GroupReply.OfClaim _,
          GroupReply.MessageList _,
          GroupReply.BarList _,
          GroupReply.RecordList _,
          GroupReply.Changes _,
          GroupReply.TimerList _ ->
          Problem.NOT_PRIMARY.response("this node does not lead the map's group; try again");
    };
  }

  private void refresh(RouteRequest request, Responder out) {
    maps.offer(RouteRequest.parsed(() -> MapCodec.decode(request.body())));
    out.respond(HttpResponse.text(204, ""));
  }

  private static HttpResponse ok(Object document) {
    return HttpResponse.json(200, StatusJson.write(document));
  }
}
