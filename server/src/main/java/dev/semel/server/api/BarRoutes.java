package dev.semel.server.api;

import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.function.Function;

/** The routes to the bars that a group keeps on handlers that have hung. */
record BarRoutes(Gateway gateway) {
  private static final String PATH = "/v1/groups/{group}/bars";

  void addTo(Router router) {
    router.add("GET", PATH, Access.SHOW, asking(_ -> new GroupRequest.ListBars()));
    router.add(
        "POST",
        PATH + "/{bar}/lift",
        Access.REPAIR,
        asking(request -> new GroupRequest.LiftBar(request.variable(1))));
    router.add("POST", PATH + "/{bar}/run", Access.NODE, asking(BarRoutes::report));
  }

  private Router.Handler asking(Function<RouteRequest, GroupRequest> what) {
    return (request, responder) ->
        gateway.ask(
            gateway.group(request.variable(0)), what.apply(request), request.http(), responder);
  }

  private static GroupRequest report(RouteRequest request) {
    String ended = request.parametersAmong(List.of("ended")).getOrDefault("ended", "");
    if (!ended.matches("true|false")) {
      throw Problem.MALFORMED.raise("give ended=true or ended=false");
    }
    return new GroupRequest.ReportRun(request.variable(1), Boolean.parseBoolean(ended));
  }
}
