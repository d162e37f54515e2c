package dev.semel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.host.port.Loop;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.Secrets;
import dev.semel.server.intake.Absences;
import dev.semel.server.intake.PeerRoutes;
import dev.semel.server.intake.WebhookRoutes;
import dev.semel.server.map.LivenessReport;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Its loop runs no task, so a round of questions to the peers lasts as if one of them hung. */
class WebhookFloodTest implements Loop {
  private static final int EVENTS = 1000;
  private static final String FILE =
      """
      webhooks.cards = { scheme = 'token', secret = 's', id = '{id}', field = 'type', is = ['paid'], app = 'outbox', key = 'k', input = '{}' }
      nodes = [{ id = 1, http = '127.0.0.1:1', peer = '127.0.0.1:2', webhooks = '127.0.0.1:3' }]
      """;

  private final EventLoopGroup loops = Transport.loops("test", 1);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: unrouted-events-fill-the-port",
      withExceptions = AssertionError.class)
  void eventsThatNoRouteTakesLeaveRoomOnThePort(@TempDir Path folder) throws Exception {
    ClusterFile file = ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), FILE));
    PeerRoutes peers =
        new PeerRoutes(
            1,
            () -> null,
            _ -> new CompletableFuture<>(),
            this,
            new Absences(LivenessReport.NEVER, System::nanoTime));
    Router router = new Router(Tokens.NONE);
    Secrets secrets = new Secrets(folder, Map.of());
    new WebhookRoutes(file.webhooks().all(), secrets, null, peers, () -> null, () -> 0)
        .addTo(router);
    ServerOptions options = new Budget(1L << 30, 100_000).fitWebhooks(new ServerOptions());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    int port = HttpServer.start(loops, address, options, router).address().getPort();
    HttpClient provider =
        new HttpClient(
            loops.next(), URI.create("http://127.0.0.1:" + port), new ClientOptions().http2(true));

    CompletableFuture<Integer> firstStatus = new CompletableFuture<>();
    byte[] event = ("{\"id\":\"e1\",\"type\":\"other\"}" + " ".repeat(8 << 10)).getBytes(UTF_8);
    for (int i = 0; i < EVENTS; i++) {
      HttpRequest request =
          HttpRequest.post("/v1/webhooks/cards", Headers.of("authorization", "s"), event);
      var _ =
          provider
              .send(request, 60_000)
              .handle(
                  (it, failure) ->
                      failure == null
                          ? firstStatus.complete(it.status())
                          : firstStatus.completeExceptionally(failure));
    }

    assertThat(firstStatus.completeOnTimeout(0, 30, SECONDS).get()).isNotEqualTo(429);
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public void schedule(long delayNanos, Runnable task) {}
}
