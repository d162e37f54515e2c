package dev.semel.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.semel.api.Settings;
import dev.semel.client.Keys;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Applications' commands and queries. */
final class AppRoutes {
  private static final List<String> COMMAND_PARAMETERS = List.of("wait", "timeout");
  private static final Duration MAX_SETTLE = Duration.ofMinutes(1);

  private final Gateway gateway;

  AppRoutes(Gateway gateway) {
    this.gateway = gateway;
  }

  void addTo(Router router) {
    router.add("POST", "/v1/apps/{app}/{key}/{name}", Access.RUN, this::command);
    router.add("GET", "/v1/apps/{app}/{key}/{name}", Access.QUERY, this::query);
  }

  private void command(RouteRequest request, Responder responder) {
    boolean isEvent = request.http().headers().contains(ApiNames.EVENT);
    if (isEvent && !request.caller().may(Access.NODE)) {
      throw Problem.FORBIDDEN.raise(
          "Semel-Event needs the node token, since handlers take an event for the provider's word");
    }
    String idempotencyKey =
        idempotencyKey(
            request.http().headers(), isEvent ? ApiNames.EVENT : ApiNames.IDEMPOTENCY_KEY);
    if (request.http().headers().contains(HttpHeaderNames.CONTENT_ENCODING)) {
      throw Problem.MALFORMED.raise("send the body as plain JSON, with no Content-Encoding");
    }
    long settleMillis = settleMillis(request.parametersAmong(COMMAND_PARAMETERS));
    String key = request.variable(1);
    GroupRequest command =
        new GroupRequest.Command(
            request.variable(0),
            key,
            request.variable(2),
            idempotencyKey,
            request.body(),
            settleMillis,
            isEvent,
            "",
            isEvent
                ? requireNonNullElse(request.http().headers().get(ApiNames.EVENT_PARTS), "")
                : "");
    gateway.ask(Keys.groupOf(key, gateway.groups()), command, request.http(), responder);
  }

  private void query(RouteRequest request, Responder responder) {
    String key = request.variable(1);
    GroupRequest query =
        new GroupRequest.Query(request.variable(0), key, request.variable(2), request.parameters());
    gateway.ask(Keys.groupOf(key, gateway.groups()), query, request.http(), responder);
  }

  private static String idempotencyKey(Headers headers, AsciiString name) {
    String key = headers.get(name);
    if (key == null) {
      throw Problem.MALFORMED.raise(
          "a command needs an Idempotency-Key header; " + Keys.IDEMPOTENCY_KEY_RULE);
    }
    if (!Keys.isIdempotencyKey(key)) {
      throw Problem.MALFORMED.raise(Keys.IDEMPOTENCY_KEY_RULE);
    }
    // If a library or gateway adds a fresh key of its own, taking that one would run each repeat.
    for (int i = 0; i < headers.size(); i++) {
      if (headers.name(i).equals(name.toString()) && !key.contentEquals(headers.value(i))) {
        throw Problem.MALFORMED.raise("the request has two different Idempotency-Key headers");
      }
    }
    return key;
  }

  private static long settleMillis(Map<String, String> parameters) {
    if (parameters.isEmpty()) {
      return 0;
    }
    if (!"settled".equals(parameters.get("wait"))) {
      throw Problem.MALFORMED.raise("to wait for a command's effects, give wait=settled");
    }
    String text = parameters.getOrDefault("timeout", "10s");
    Duration timeout = RouteRequest.parsed(() -> Settings.parseDuration("timeout", text));
    if (timeout.isZero() || timeout.compareTo(MAX_SETTLE) > 0) {
      throw Problem.MALFORMED.raise("timeout must be from 1ms to 60s");
    }
    return timeout.toMillis();
  }
}
