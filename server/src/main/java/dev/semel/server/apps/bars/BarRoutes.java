package dev.semel.server.apps.bars;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.server.api.Access;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.api.Router;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.StatusJson;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The route by which nodes and operators exchange bars with this node. */
public final class BarRoutes {
  static final String PATH = "/v1/bars";

  private final Bars bars;
  private final Supplier<@Nullable ClusterMap> maps;
  private final Executor background;

  /** JSON is read and written on {@code background}, so that it delays no command. */
  public BarRoutes(Bars bars, Supplier<@Nullable ClusterMap> maps, Executor background) {
    this.bars = bars;
    this.maps = maps;
    this.background = background;
  }

  public void addTo(Router router) {
    router.add("POST", PATH, Access.NODE, this::exchange);
  }

  private void exchange(RouteRequest request, Responder out) {
    String cluster = request.parametersAmong(List.of("cluster")).get("cluster");
    ClusterMap map = maps.get();
    if (map == null) {
      throw Problem.NOT_READY.raise("this node is in no cluster yet");
    }
    if (!map.cluster().equals(cluster)) {
      throw Problem.CONFLICT.raise("the parameter cluster must be this node's, " + map.cluster());
    }
    byte[] body = request.body();
    background.execute(() -> out.respond(merge(body)));
  }

  private HttpResponse merge(byte[] body) {
    try {
      bars.merge(StatusJson.read(body, BarList.class));
    } catch (IllegalArgumentException e) {
      return Problem.MALFORMED.response(String.valueOf(e.getMessage()));
    }
    return HttpResponse.json(200, StatusJson.write(bars.list()));
  }
}
