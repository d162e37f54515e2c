package dev.semel.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.LogLimiter;
import dev.semel.client.Keys;
import dev.semel.client.routing.ApiNames;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.server.Responder;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.api.Api;
import dev.semel.server.api.Problem;
import dev.semel.server.api.RouteRequest;
import dev.semel.server.template.JsonDocument;
import dev.semel.server.webhooks.Verifier;
import dev.semel.server.webhooks.WebhookSettings;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one webhook's events, on one event loop. It answers 200 only for an event that has
 * committed or that no node has a route for, since a provider sends every other again.
 */
final class WebhookIntake {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookIntake.class);

  /** However many events arrive, the groups' queues get only this many from each node. */
  static final int MOST_AT_ONCE = 128;

  private enum Result {
    TAKEN,
    REPEATED,
    IGNORED,
    UNVERIFIED,
    UNFIT,
    REFUSED,
    DEFERRED;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  final Verifier verifier;
  private final WebhookSettings settings;
  private final Api api;
  private final PeerRoutes peers;
  private final Supplier<@Nullable String> token;
  private final Counter results;
  private final LongSupplier wallMillis;
  private final Map<Result, LogLimiter> warnings = new EnumMap<>(Result.class);
  private int underWay;

  WebhookIntake(
      WebhookSettings settings,
      Verifier verifier,
      Api api,
      PeerRoutes peers,
      Supplier<@Nullable String> token,
      Counter results,
      LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.settings = settings;
    this.verifier = verifier;
    this.api = api;
    this.peers = peers;
    this.token = token;
    this.results = results;
    for (Result result : Result.values()) {
      results.initLabelValues(settings.name(), result.label());
    }
  }

  void take(HttpRequest request, Responder out) {
    String whyNot = verifier.whyNot(request, wallMillis.getAsLong() / 1000);
    if (whyNot != null) {
      out.respond(turnAway(Result.UNVERIFIED, Problem.UNAUTHORIZED, whyNot));
      return;
    } else if (underWay == MOST_AT_ONCE) {
      out.respond(
          turnAway(Result.DEFERRED, Problem.OVERLOADED, "too many of its events are under way"));
      return;
    }
    GroupRequest.Command command;
    try {
      command = settings.commandFor(request);
    } catch (IllegalArgumentException e) {
      out.respond(
          turnAway(
              Result.UNFIT,
              Problem.NOT_READY,
              "the event does not fit the cluster file: " + e.getMessage()));
      return;
    }
    if (command == null) {
      peers.whyKeep(
          settings.name(),
          request,
          why ->
              out.respond(
                  why == null
                      ? accept(Result.IGNORED)
                      : turnAway(
                          Result.DEFERRED,
                          Problem.NOT_READY,
                          "this node has no route for it, but " + why)));
      return;
    }
    int group = Keys.groupOf(command.key(), api.groupCount());
    var answer = api.ask(group, command, asRequest(command), out.loop());
    underWay++;
    var _ =
        answer.thenAccept(
            response -> {
              underWay--;
              out.respond(translate(response));
            });
  }

  private HttpRequest asRequest(GroupRequest.Command command) {
    Headers headers = Headers.of(ApiNames.EVENT, command.idempotencyKey());
    if (!command.eventParts().isEmpty()) {
      headers = headers.add(ApiNames.EVENT_PARTS, command.eventParts());
    }
    String bearer = token.get();
    return HttpRequest.post(
        ApiNames.APPS_PATH
            + String.join(
                "/",
                RouteRequest.encode(command.app()),
                RouteRequest.encode(command.key()),
                RouteRequest.encode(command.name())),
        bearer == null ? headers : headers.add("authorization", "Bearer " + bearer),
        command.body());
  }

  /** Some providers give up after a 4xx, so whatever a later delivery could mend gets 503. */
  private HttpResponse translate(HttpResponse answer) {
    boolean isStored = answer.headers().contains(ApiNames.REPEATED);
    if (answer.status() == 200) {
      return accept(isStored ? Result.REPEATED : Result.TAKEN);
    }
    JsonDocument problem = new JsonDocument(answer.body());
    String detail = detailOf(problem, answer.status());
    if (problem.hasText("code") && problem.text("code").equals("refused")) {
      // The only refusal that is stored is that of an event which a restore has dropped.
      return turnAway(Result.REFUSED, isStored ? Problem.CONFLICT : Problem.NOT_READY, detail);
    }
    return switch (answer.status()) {
      case 429 -> turnAway(Result.DEFERRED, Problem.OVERLOADED, detail);
      case 503 -> turnAway(Result.DEFERRED, Problem.NO_MAJORITY, detail);
      default -> turnAway(Result.UNFIT, Problem.NOT_READY, detail);
    };
  }

  /** It may quote any text of the event, even one that could name no key. */
  static String detailOf(JsonDocument problem, int status) {
    return problem.hasText("detail") ? problem.value("detail").asText() : "HTTP " + status;
  }

  private HttpResponse accept(Result result) {
    results.labelValues(settings.name(), result.label()).inc();
    return HttpResponse.json(200, ("{\"result\":\"" + result.label() + "\"}\n").getBytes(UTF_8));
  }

  private HttpResponse turnAway(Result result, Problem problem, String why) {
    results.labelValues(settings.name(), result.label()).inc();
    if (warnings
        .computeIfAbsent(result, _ -> LogLimiter.perPeriod(1, Duration.ofMinutes(1)))
        .allows(why, System.nanoTime())) {
      LOG.warn("An event of the webhook {} is {}: {}", settings.name(), result.label(), why);
    }
    return problem.response(why, problem == Problem.NO_MAJORITY);
  }
}
