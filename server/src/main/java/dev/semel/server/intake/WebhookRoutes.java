package dev.semel.server.intake;

import dev.semel.base.LogLimiter;
import dev.semel.server.api.Access;
import dev.semel.server.api.Api;
import dev.semel.server.api.Problem;
import dev.semel.server.api.Router;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.settings.BadSetting;
import dev.semel.server.webhooks.Verifier;
import dev.semel.server.webhooks.WebhookSettings;
import dev.semel.server.webhooks.Webhooks;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.Collector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The route of every webhook. It needs no token, and must be served by a single event loop. */
public final class WebhookRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookRoutes.class);

  private final Map<String, WebhookIntake> intakes = new HashMap<>();
  private final PeerRoutes peers;
  private final LogLimiter warnings = LogLimiter.perPeriod(1, Duration.ofMinutes(1));
  private final Counter results =
      Counter.builder()
          .name("semel_webhook_events_total")
          .help("Deliveries of webhooks' events, at the node that received them.")
          .labelNames("webhook", "result")
          .withoutExemplars()
          .build();

  /**
   * {@code token} gives what this node shows when it forwards an event, and {@code wallMillis} the
   * time by which signatures expire.
   */
  public WebhookRoutes(
      List<WebhookSettings> all,
      Secrets secrets,
      Api api,
      PeerRoutes peers,
      Supplier<@Nullable String> token,
      LongSupplier wallMillis) {
    this.peers = peers;
    for (WebhookSettings each : all) {
      intakes.put(
          each.name(),
          new WebhookIntake(
              each, new Verifier(each, secrets), api, peers, token, results, wallMillis));
    }
  }

  public Collector metrics() {
    return results;
  }

  public void addTo(Router router) {
    router.add(
        "POST",
        Webhooks.PATH + "{name}",
        Access.OPEN,
        (request, out) -> {
          WebhookIntake intake = intakes.get(request.variable(0));
          if (intake == null) {
            // Some providers give up after a 404.
            throw (peers.isElsewhere(request.variable(0)) ? Problem.NOT_READY : Problem.NOT_FOUND)
                .raise("this node's cluster file has no such webhook");
          }
          intake.take(request.http(), out);
        });
  }

  /** Reads the secret files again. Any one thread may call it. */
  public void reloadSecrets() {
    for (WebhookIntake intake : intakes.values()) {
      try {
        intake.verifier.reload();
      } catch (BadSetting e) {
        if (warnings.allows("", System.nanoTime())) {
          LOG.warn("{}; only its other secrets are accepted", e.getMessage());
        }
      }
    }
  }
}
