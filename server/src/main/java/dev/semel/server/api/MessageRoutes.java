package dev.semel.server.api;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.message.MessageId;
import dev.semel.format.message.MessageState;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.request.GroupRequest.ChangeMessage.Verb;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** What operators ask of messages between keys. Each request goes to the group that sent them. */
record MessageRoutes(Gateway gateway) {
  private static final int MAX_PAGE = 1000;

  void addTo(Router router) {
    router.addFiltering("/v1/groups/{group}/messages", Access.SHOW, this::list);
    addChange(router, "cancel", (id, request) -> plain(id, Verb.CANCEL, request));
    addChange(router, "repeat", (id, request) -> plain(id, Verb.REPEAT, request));
    addChange(router, "discard", MessageRoutes::discard);
    addChange(router, "resolve", MessageRoutes::resolve);
  }

  private void list(RouteRequest request, Responder responder) {
    Map<String, String> parameters =
        request.parametersAmong(List.of("state", "app", "key", "after", "limit"));
    String after = parameters.get("after");
    GroupRequest list =
        new GroupRequest.ListMessages(
            RouteRequest.parsed(
                () -> MessageState.parse(parameters.getOrDefault("state", "waiting"))),
            TimerRoutes.keyIn(request, gateway),
            after == null ? null : RouteRequest.parsed(() -> MessageId.parse(after)),
            RouteRequest.number("limit", parameters.getOrDefault("limit", "100"), 1, MAX_PAGE));
    gateway.ask(gateway.group(request.variable(0)), list, request.http(), responder);
  }

  private void addChange(
      Router router, String verb, BiFunction<MessageId, RouteRequest, GroupRequest> change) {
    router.add(
        "POST",
        "/v1/messages/{id}/" + verb,
        Access.REPAIR,
        (request, responder) -> {
          MessageId id = RouteRequest.parsed(() -> MessageId.parse(request.variable(0)));
          if (id.group() >= gateway.groups()) {
            throw Problem.NOT_FOUND.raise("this cluster has no group " + id.group());
          }
          gateway.ask(id.group(), change.apply(id, request), request.http(), responder);
        });
  }

  private static GroupRequest plain(MessageId id, Verb verb, RouteRequest request) {
    OperatorRoutes.refuseParameters(request);
    return new GroupRequest.ChangeMessage(id, verb, null);
  }

  private static GroupRequest resolve(MessageId id, RouteRequest request) {
    Map<String, String> parameters = request.parametersAmong(List.of("outcome", "status", "body"));
    ServiceAnswer answer = OperatorRoutes.answerIn(request, parameters);
    return new GroupRequest.ChangeMessage(
        id, Verb.RESOLVE, answer, OperatorRoutes.lacksBody(answer, parameters));
  }

  private static GroupRequest discard(MessageId id, RouteRequest request) {
    Verb verb =
        switch (request.parametersAmong(List.of("expect")).getOrDefault("expect", "")) {
          case "outcome-pending" -> Verb.DISCARD_OUTCOME;
          case "refused" -> Verb.DISCARD_REFUSAL;
          default -> throw Problem.MALFORMED.raise("give expect=outcome-pending or expect=refused");
        };
    return new GroupRequest.ChangeMessage(id, verb, null);
  }
}
