package dev.semel.server;

import dev.semel.http.HttpResponse;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.admin.AdminRoutes;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.api.Access;
import dev.semel.server.api.Api;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.intake.Absences;
import dev.semel.server.intake.PeerRoutes;
import dev.semel.server.intake.WebhookRoutes;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.monitor.Monitor;
import dev.semel.server.webhooks.Webhooks;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the webhooks, and nothing else, with a port, a thread and a budget of their own. */
record WebhookPort(Budget budget, Threads threads, Tokens tokens, Monitor monitor) {
  private static final Duration SECRETS_PERIOD = Duration.ofSeconds(1);

  /** Adds to the clients' port the route that tells other nodes which events this one takes. */
  static void publishFilters(NodeOptions options, Router router) {
    Webhooks webhooks = options.file().webhooks();
    PeerRoutes.publish(
        webhooks.addresses().containsKey(options.id()) ? webhooks.all() : List.of(), router);
  }

  /** Does nothing unless the cluster file gives this node an address for them. */
  void open(
      NodeOptions options, Api api, Supplier<@Nullable ClusterMap> map, LongSupplier wallMillis)
      throws IOException {
    Webhooks webhooks = options.file().webhooks();
    Address address = webhooks.addresses().get(options.id());
    if (address == null) {
      return;
    }
    Secrets secrets = new Secrets(options.file().folder(), System.getenv());
    EventLoopGroup loop = threads.newWebhookLoop();
    OperatorClient calls =
        new OperatorClient(loop.next(), options.file().credentials(), tokens::forPeers);
    PeerRoutes peers =
        new PeerRoutes(
            options.id(),
            map,
            node -> calls.get(node, PeerRoutes.PATH, PeerRoutes.TIMEOUT),
            threads.asLoop(loop.next()),
            new Absences(options.file().healAfterMillis(), System::nanoTime));
    WebhookRoutes routes =
        new WebhookRoutes(webhooks.all(), secrets, api, peers, tokens::forPeers, wallMillis);
    Router router = new Router(Tokens.NONE);
    routes.addTo(router);
    router.add(
        "GET",
        AdminRoutes.LIVE,
        Access.OPEN,
        (_, out) -> out.respond(HttpResponse.json(200, new byte[] {'{', '}'})));
    monitor.add(routes.metrics());
    HttpServer.start(
        loop,
        options.listenFor(address),
        budget
            .fitWebhooks(new ServerOptions())
            .healthPaths(AdminRoutes.LIVE)
            .certificateOf(webhooks.tls()),
        router);
    peers.start();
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
