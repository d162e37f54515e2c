package dev.semel.server.admin;

import dev.semel.host.Host;
import dev.semel.http.HttpResponse;
import dev.semel.server.api.Access;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore asks of the old nodes. Each names its cluster, since addresses are reused. A
 * restore runs on the new nodes, which need have no operator token.
 */
public record TakeOverRoutes(Supplier<@Nullable ClusterMap> maps, Supplier<@Nullable Host> hosts) {
  public static final String WITNESS = "witness";
  public static final String DRAIN = "drain";
  public static final String SHUT_OUT = "shut-out";

  public static String path(String cluster, String verb) {
    return "/v1/histories/" + cluster + "/" + verb;
  }

  public void addTo(Router router) {
    router.add(
        "GET",
        path("{cluster}", WITNESS),
        Access.NODE,
        (request, out) -> {
          var _ =
              host(request)
                  .archiveStatusBeside(heardIn(request))
                  .thenAccept(it -> out.respond(HttpResponse.json(200, StatusJson.write(it))));
        });
    router.add(
        "POST",
        path("{cluster}", DRAIN),
        Access.NODE,
        (request, out) ->
            out.respond(HttpResponse.json(200, StatusJson.write(host(request).drain()))));
    router.add(
        "POST",
        path("{cluster}", SHUT_OUT),
        Access.NODE,
        (request, out) -> {
          host(request).onSealed();
          out.respond(HttpResponse.text(204, ""));
        });
  }

  private static Set<Integer> heardIn(RouteRequest request) {
    String list = request.parametersAmong(List.of("heard")).getOrDefault("heard", "");
    return Stream.of(list.split(",", -1))
        .filter(it -> !it.isEmpty())
        .map(it -> RouteRequest.number("heard", it, 1, Integer.MAX_VALUE))
        .collect(Collectors.toSet());
  }

  private Host host(RouteRequest request) {
    ClusterMap map = maps.get();
    Host host = hosts.get();
    if (map == null || !map.cluster().equals(request.variable(0))) {
      throw Problem.CONFLICT.raise("this node is not in that cluster");
    } else if (host == null) {
      throw Problem.NOT_READY.raise("this node is starting");
    }
    return host;
  }
}
