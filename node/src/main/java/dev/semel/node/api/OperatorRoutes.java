package dev.semel.node.api;

import dev.semel.engine.port.Answer;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.request.Request;
import dev.semel.http.Responder;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * What operators ask of effects and destinations. Each request concerns one group and goes through
 * its primary; the {@code semel} command asks every group in turn.
 */
final class OperatorRoutes {
  private static final int MAX_PAGE = 1000;

  private final Gateway gateway;

  OperatorRoutes(Gateway gateway) {
    this.gateway = gateway;
  }

  void addTo(Router router) {
    String destination = "/v1/groups/{group}/destinations/{name}";
    router.add("GET", "/v1/groups/{group}/effects", Access.OPERATOR, this::list);
    router.add("POST", destination + "/pause", Access.OPERATOR, setPaused(true));
    router.add("POST", destination + "/resume", Access.OPERATOR, setPaused(false));
    router.add(
        "GET",
        "/v1/effects/{id}",
        Access.OPERATOR,
        onEffect((id, request) -> new Request.ShowEffect(id)));
    router.add(
        "POST",
        "/v1/effects/{id}/retry",
        Access.OPERATOR,
        onEffect((id, request) -> new Request.RetryEffect(id)));
    router.add(
        "POST",
        "/v1/effects/{id}/resolve",
        Access.OPERATOR,
        onEffect((id, request) -> new Request.ResolveEffect(id, answer(request), null, 0)));
  }

  private void list(RouteRequest request, Responder responder) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("destination", "stuck", "after", "limit"));
    String after = parameters.get("after");
    String stuck = parameters.getOrDefault("stuck", "false");
    if (!stuck.equals("true") && !stuck.equals("false")) {
      throw Problem.MALFORMED.raise("stuck must be true or false");
    }
    Request list =
        new Request.ListEffects(
            parameters.get("destination"),
            stuck.equals("true"),
            after == null ? null : effectId(after),
            RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
    gateway.ask(gateway.group(request.variable(0)), list, request.http(), responder);
  }

  private Router.Handler setPaused(boolean paused) {
    return (request, responder) ->
        gateway.ask(
            gateway.group(request.variable(0)),
            new Request.SetPaused(request.variable(1), paused),
            request.http(),
            responder);
  }

  private Router.Handler onEffect(BiFunction<EffectId, RouteRequest, Request> operation) {
    return (request, responder) -> {
      EffectId id = effectId(request.variable(0));
      if (id.group() >= gateway.groups()) {
        throw Problem.NOT_FOUND.raise("this cluster has no group " + id.group());
      }
      gateway.ask(id.group(), operation.apply(id, request), request.http(), responder);
    };
  }

  private static EffectId effectId(String text) {
    try {
      return EffectId.parse(text);
    } catch (IllegalArgumentException e) {
      throw Problem.MALFORMED.raise(String.valueOf(e.getMessage()));
    }
  }

  /** The request's body stands for the body of the service's answer. */
  private static Answer answer(RouteRequest request) {
    Map<String, String> parameters = request.parametersAmong(List.of("outcome", "status"));
    boolean succeeded =
        switch (parameters.getOrDefault("outcome", "")) {
          case "succeeded" -> true;
          case "refused" -> false;
          default -> throw Problem.MALFORMED.raise("give outcome=succeeded or outcome=refused");
        };
    String status = parameters.getOrDefault("status", succeeded ? "200" : "400");
    return new Answer(succeeded, RouteRequest.number("status", status, 200, 599), request.body());
  }
}
