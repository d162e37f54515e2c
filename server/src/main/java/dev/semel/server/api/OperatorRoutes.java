package dev.semel.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.http.server.Responder;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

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
    router.addFiltering("/v1/groups/{group}/effects", Access.SHOW, this::list);
    router.add(
        "GET",
        "/v1/effects/{id}",
        Access.SHOW,
        onEffect((id, _) -> new GroupRequest.ShowEffect(id)));
    addEffectChange(router, "retry", OperatorRoutes::retry);
    addEffectChange(router, "repeat", OperatorRoutes::repeat);
    addEffectChange(router, "resolve", OperatorRoutes::resolve);
    addEffectChange(router, "discard", OperatorRoutes::discard);
    addDestinationChange(router, "pause", request -> setPaused(request, true));
    addDestinationChange(router, "resume", request -> setPaused(request, false));
    addDestinationChange(router, "clear-alarm", OperatorRoutes::clearAlarm);
    addGroupChange(
        router, "archive/detach", Access.OPERATOR, request -> setDetached(request, true, false));
    addGroupChange(
        router,
        "archive/detach-noted",
        Access.OPERATOR,
        request -> setDetached(request, true, true));
    addGroupChange(
        router, "archive/attach", Access.OPERATOR, request -> setDetached(request, false, false));
  }

  private static GroupRequest setDetached(RouteRequest request, boolean detached, boolean noted) {
    refuseParameters(request);
    String name = new String(request.body(), UTF_8).strip().toLowerCase(Locale.ROOT);
    if (!name.matches("[0-9a-z-]{0,80}")) {
      throw Problem.MALFORMED.raise("the body must be empty, or the name in the `detached` line");
    }
    return new GroupRequest.SetDetached(detached, noted, name);
  }

  private void addEffectChange(
      Router router, String verb, BiFunction<EffectId, RouteRequest, GroupRequest> change) {
    router.add("POST", "/v1/effects/{id}/" + verb, Access.REPAIR, onEffect(change));
  }

  private void addDestinationChange(
      Router router, String verb, Function<RouteRequest, GroupRequest> change) {
    addGroupChange(router, "destinations/{name}/" + verb, Access.REPAIR, change);
  }

  private void addGroupChange(
      Router router, String path, Access access, Function<RouteRequest, GroupRequest> change) {
    router.add(
        "POST",
        "/v1/groups/{group}/" + path,
        access,
        (request, responder) ->
            gateway.ask(
                gateway.group(request.variable(0)),
                change.apply(request),
                request.http(),
                responder));
  }

  private void list(RouteRequest request, Responder responder) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("destination", "app", "key", "stuck", "after", "limit"));
    String after = parameters.get("after");
    GroupRequest list =
        new GroupRequest.ListEffects(
            parameters.get("destination"),
            TimerRoutes.keyIn(request, gateway),
            RouteRequest.flag(parameters, "stuck"),
            after == null ? null : effectId(after),
            RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
    gateway.ask(gateway.group(request.variable(0)), list, request.http(), responder);
  }

  private Router.Handler onEffect(BiFunction<EffectId, RouteRequest, GroupRequest> operation) {
    return (request, responder) -> {
      EffectId id = effectId(request.variable(0));
      if (id.group() >= gateway.groups()) {
        throw Problem.NOT_FOUND.raise("this cluster has no group " + id.group());
      }
      gateway.ask(id.group(), operation.apply(id, request), request.http(), responder);
    };
  }

  private static GroupRequest retry(EffectId id, RouteRequest request) {
    refuseParameters(request);
    return new GroupRequest.RetryEffect(id);
  }

  private static GroupRequest repeat(EffectId id, RouteRequest request) {
    Map<String, String> parameters = request.parametersAmong(List.of("repeats", "follow-ons"));
    String followOns = parameters.get("follow-ons");
    if (followOns != null && !followOns.equals("send")) {
      throw Problem.MALFORMED.raise("the parameter follow-ons can only be send");
    }
    return new GroupRequest.RepeatEffect(id, repeats(parameters), followOns != null);
  }

  /** The request's body stands for the body of the service's answer. */
  private static GroupRequest resolve(EffectId id, RouteRequest request) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("outcome", "status", "body", "expect", "repeats"));
    ServiceAnswer answer = answerIn(request, parameters);
    String expected = parameters.get("expect");
    return new GroupRequest.ResolveEffect(
        id,
        answer,
        expected == null ? null : state(expected),
        repeats(parameters),
        lacksBody(answer, parameters));
  }

  static boolean lacksBody(ServiceAnswer answer, Map<String, String> parameters) {
    String body = parameters.get("body");
    if (body != null && (!body.equals("none") || answer.body().length > 0)) {
      throw Problem.MALFORMED.raise("the parameter body can only be none, and then send no body");
    }
    return answer.succeeded() && answer.body().length == 0 && body == null;
  }

  static ServiceAnswer answerIn(RouteRequest request, Map<String, String> parameters) {
    boolean succeeded =
        switch (parameters.getOrDefault("outcome", "")) {
          case "succeeded" -> true;
          case "refused" -> false;
          default -> throw Problem.MALFORMED.raise("give outcome=succeeded or outcome=refused");
        };
    String status = parameters.getOrDefault("status", succeeded ? "200" : "400");
    if (request.body().length > ServiceAnswer.MAX_BODY_BYTES) {
      throw Problem.TOO_LARGE.raise(
          "an outcome's body may have at most " + ServiceAnswer.MAX_BODY_BYTES + " bytes");
    }
    return new ServiceAnswer(
        succeeded, RouteRequest.number("status", status, 200, 599), request.body());
  }

  private static GroupRequest discard(EffectId id, RouteRequest request) {
    String expected = request.parametersAmong(List.of("expect")).get("expect");
    if (expected == null) {
      throw Problem.MALFORMED.raise("give expect=outcome-pending or expect=refused");
    }
    return new GroupRequest.DiscardEffect(id, state(expected));
  }

  private static GroupRequest setPaused(RouteRequest request, boolean paused) {
    refuseParameters(request);
    return new GroupRequest.SetPaused(request.variable(1), paused);
  }

  private static GroupRequest clearAlarm(RouteRequest request) {
    String alarm = request.parametersAmong(List.of("alarm")).getOrDefault("alarm", "");
    if (alarm.isBlank()) {
      throw Problem.MALFORMED.raise("give alarm=TEXT, the alarm that you saw or its beginning");
    }
    return new GroupRequest.ClearAlarm(request.variable(1), alarm);
  }

  /**
   * A caller who adds a condition such as {@code expect} would assume that it was checked, so every
   * parameter is refused.
   */
  static void refuseParameters(RouteRequest request) {
    if (!request.parameters().isEmpty()) {
      throw Problem.MALFORMED.raise("this path takes no parameters");
    }
  }

  private static int repeats(Map<String, String> parameters) {
    return RouteRequest.number(
        "repeats", parameters.getOrDefault("repeats", "0"), 0, Integer.MAX_VALUE);
  }

  private static State state(String label) {
    List<State> states = Arrays.stream(State.values()).filter(it -> it != State.CLOSED).toList();
    return states.stream()
        .filter(state -> state.label().equals(label))
        .findFirst()
        .orElseThrow(
            () ->
                Problem.MALFORMED.raise(
                    "expect must be one of " + states.stream().map(State::label).toList()));
  }

  private static EffectId effectId(String text) {
    return RouteRequest.parsed(() -> EffectId.parse(text));
  }
}
