package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.server.destinations.Secrets;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerClientTest {
  /** The worker answers no request that has a slow line, however often that is retried. */
  @ParameterizedTest
  @ValueSource(strings = {"report", "take"})
  void quickRunsAreAnsweredBesideSlowOnes(String quickHandler) throws Exception {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    worker.createContext(
        "/",
        exchange -> {
          byte[] lines = exchange.getRequestBody().readAllBytes();
          if (!new String(lines, UTF_8).contains("slow")) {
            exchange.sendResponseHeaders(200, lines.length);
            exchange.getResponseBody().write(lines);
            exchange.close();
          }
        });
    worker.start();
    EventLoopGroup loops = Transport.loops("worker", 1);
    try {
      URI url = URI.create("http://127.0.0.1:" + worker.getAddress().getPort());
      WorkerClient client =
          new WorkerClient(
              new RemoteSettings(
                  "shop", url, "token", Duration.ofMillis(200), new Tls(null, null, null)),
              new Secrets(Path.of(""), Map.of()),
              List.of(loops.next()));
      Set<String> answered = ConcurrentHashMap.newKeySet();
      for (int round = 0; round < 50 && answered.size() < 10; round++) {
        CountDownLatch ended = new CountDownLatch(30);
        loops.execute(
            () -> {
              for (int i = 0; i < 30; i++) {
                String key = (i < 20 ? "slow" : "quick") + i;
                client.post(
                    i < 20 ? "report" : quickHandler,
                    key,
                    key.getBytes(UTF_8),
                    answer -> {
                      if (answer != null) {
                        answered.add(new String(answer, UTF_8));
                      }
                      ended.countDown();
                    });
              }
            });
        ended.await();
      }
      assertThat(answered).hasSize(10).allMatch(it -> it.startsWith("quick"));
    } finally {
      worker.stop(0);
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
