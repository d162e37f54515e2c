package dev.semel.cli.system;

import static dev.semel.cli.system.Requests.command;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.semel.cli.Semel;
import dev.semel.client.SemelClient;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import dev.semel.processes.JavaProcess;
import dev.semel.processes.LocalCluster;
import dev.semel.receiver.Outcome;
import dev.semel.server.fixtures.FencedService;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A destination's limit on three real nodes. A slow machine only makes the limit easier to keep.
 */
@Timeout(300)
class RateLimitTest {
  private static final int PER_SECOND = 60;
  private static final int NODES = 3;
  private static final int EFFECTS_PER_COMMAND = 10;

  private record Action(String text, long nanos) {}

  private final List<Action> actions = new CopyOnWriteArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void nodesKeepToItTogetherAndOneBusyKeyGetsTheSharesOfIdleNodes() throws Exception {
    EventLoopGroup loops = Transport.loops("service", 1);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (FencedService service = new FencedService(folder.resolve("receiver"), this::act);
        HttpServer server = HttpServer.start(loops, anyPort, new ServerOptions(), service);
        LocalCluster cluster = new LocalCluster(folder, Semel.class, JavaProcess.LIGHT_OPTIONS)) {
      int port = server.address().getPort();
      cluster.configure(settings(port), NODES).startAll();
      try (SemelClient client = Requests.client(cluster.urls())) {
        long startNanos = System.nanoTime();
        IntStream.range(0, 24).forEach(i -> emit(client, "key " + i, "spread " + i));
        await()
            .atMost(LocalCluster.PATIENCE)
            .until(() -> actions.size() >= 24 * EFFECTS_PER_COMMAND);
        checkLimitSince(startNanos);

        startNanos = System.nanoTime();
        IntStream.range(0, 400).forEach(i -> emit(client, "one key", "busy " + i));
        await("more calls in 3 s than the shares of two nodes allow")
            .atMost(LocalCluster.PATIENCE)
            .until(() -> since(System.nanoTime() - 3_000_000_000L).size() > 3 * PER_SECOND * 3 / 4);
        checkLimitSince(startNanos);
      }
    } finally {
      loops.shutdownGracefully();
    }
    assertThat(actions).extracting(Action::text).doesNotHaveDuplicates();
  }

  /**
   * At no moment had more calls arrived than the limit allows, with a few in hand for each node.
   */
  private void checkLimitSince(long startNanos) {
    int count = 0;
    for (Action action : since(startNanos)) {
      double allowed = PER_SECOND * (action.nanos() - startNanos) / 1e9 + 3 * NODES;
      assertThat((double) ++count).isLessThanOrEqualTo(allowed);
    }
  }

  private static String settings(int port) {
    return """
      groups = 6
      loops = 1
      settings.outbox.destinations = "shop"
      [destinations.shop]
      kind = "fenced"
      url = "http://127.0.0.1:%d"
      headers.authorization = "Bearer %s"
      calls-per-second = %d
      """
        .formatted(port, FencedService.TOKEN, PER_SECOND);
  }

  private List<Action> since(long nanos) {
    return actions.stream().filter(action -> action.nanos() - nanos >= 0).toList();
  }

  private Outcome act(HttpRequest request) {
    actions.add(new Action(new String(request.body(), UTF_8), System.nanoTime()));
    return Outcome.of(200, "{}");
  }

  private static void emit(SemelClient client, String key, String name) {
    String effects =
        IntStream.range(0, EFFECTS_PER_COMMAND)
            .mapToObj(i -> name + " " + i)
            .map("{'name':'%1$s','destination':'shop','path':'/do','text':'%1$s'}"::formatted)
            .collect(joining(","));
    assertThat(
            client
                .send(command("outbox", key, "transact", "{'effects':[" + effects + "]}"))
                .join()
                .status())
        .isEqualTo(200);
  }
}
