package dev.semel.server;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.api.Access;
import dev.semel.server.api.Api;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.intake.WebhookRoutes;
import dev.semel.server.map.Address;
import dev.semel.server.monitor.Monitor;
import dev.semel.server.webhooks.Webhooks;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Serves the webhooks, and nothing else, with a port, a thread and a budget of their own. */
record WebhookPort(Budget budget, Threads threads, Tokens tokens, Monitor monitor) {
  private static final Duration SECRETS_PERIOD = Duration.ofSeconds(1);

  /** Does nothing unless the cluster file gives this node an address for them. */
  void open(NodeOptions options, Api api, LongSupplier wallMillis) throws IOException {
    Webhooks webhooks = options.file().webhooks();
    Address address = webhooks.addresses().get(options.id());
    if (address == null) {
      return;
    }
    Secrets secrets = new Secrets(options.file().folder(), System.getenv());
    WebhookRoutes routes =
        new WebhookRoutes(webhooks.all(), secrets, api, tokens::forPeers, wallMillis);
    Router router = new Router(Tokens.NONE);
    routes.addTo(router);
    router.add(
        "GET",
        AdminRoutes.LIVE,
        Access.OPEN,
        (_, out) -> out.respond(HttpResponse.json(200, new byte[] {'{', '}'})));
    monitor.add(routes.metrics());
    HttpServer.start(
        threads.newWebhookLoop(),
        options.listenFor(address),
        budget.fitWebhooks(new ServerOptions()).healthPaths(AdminRoutes.LIVE).certificateOf(webhooks.tls()),
        router);
    followSecrets(routes);
  }

  private void followSecrets(WebhookRoutes routes) {
    threads
        .maintenance()
        .schedule(
            SECRETS_PERIOD.toNanos(),
            () -> {
              routes.reloadSecrets();
              followSecrets(routes);
            });
  }
}
