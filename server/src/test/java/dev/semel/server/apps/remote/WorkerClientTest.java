package dev.semel.server.apps.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.semel.api.Cause;
import dev.semel.api.Transaction;
import dev.semel.app.OverLimit;
import dev.semel.app.Worker;
import dev.semel.http.LiveTls;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.server.destinations.Secrets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerClientTest {
  private final EventLoopGroup loops = Transport.loops("worker", 1);
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private final Queue<String> requests = new ConcurrentLinkedQueue<>();
  private volatile boolean isPaused;
  private volatile Duration slowRunsBlockFor = Duration.ZERO;
  private HttpServer worker;
  private volatile Duration distance = Duration.ZERO;
  private RemoteSettings settings;
  private final Secrets secrets = new Secrets(Path.of(""), Map.of());
  private WorkerClient client;

  /** The worker answers no request that has a slow line, however often that is retried. */
  @BeforeEach
  void start() throws IOException {
    worker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    worker.createContext(
        "/",
        exchange -> {
          byte[] lines = exchange.getRequestBody().readAllBytes();
          requests.add(new String(lines, UTF_8));
          if (new String(lines, UTF_8).contains("huge")) {
            lines = new byte[9 << 20];
          }
          if (new String(lines, UTF_8).contains("slow")) {
            LockSupport.parkNanos(slowRunsBlockFor.toNanos());
          } else if (!isPaused) {
            LockSupport.parkNanos(distance.toNanos());
            exchange.sendResponseHeaders(200, lines.length);
            exchange.getResponseBody().write(lines);
            exchange.close();
          }
        });
    worker.start();
    URI url = URI.create("http://127.0.0.1:" + worker.getAddress().getPort());
    connect(url, Duration.ofMillis(200));
  }

  private void connect(URI url, Duration timeout) {
    settings =
        new RemoteSettings(
            "shop", url, "token", timeout, new LiveTls(new Tls(null, null, null)), null);
    client = new WorkerClient(settings, secrets, List.of(loops.next()));
  }

  @AfterEach
  void stop() throws InterruptedException {
    worker.stop(0);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @ParameterizedTest
  @ValueSource(strings = {"report", "take"})
  void quickRunsAreAnsweredBesideSlowOnes(String quickHandler) throws InterruptedException {
    for (int round = 0; round < 50 && answered.size() < 10; round++) {
      post(30, i -> i < 20 ? "report" : quickHandler, i -> (i < 20 ? "slow" : "quick") + i);
    }
    assertThat(answered).hasSize(10).allMatch(it -> it.startsWith("quick"));
  }

  @Test
  void requestsShrinkOnceTheyHaveTimedOut() throws InterruptedException {
    post(1024, _ -> "bill", i -> "slow" + i);
    post(128, _ -> "remind", i -> "slow again" + i);
    assertThat(requests).noneMatch(it -> it.contains("again") && it.lines().count() > 64);
  }

  @Test
  void aRunThatKeepsTimingOutRests() throws InterruptedException {
    for (int i = 0; i < 20; i++) {
      post(1, _ -> "report", _ -> "slow");
    }
    assertThat(requests).hasSizeLessThan(10);
  }

  @Test
  void aRestEndsWhenASilentWorkerIsBack() throws InterruptedException {
    isPaused = true;
    while (requests.stream().filter(it -> it.contains("milk")).count() < 4) {
      post(1, _ -> "take", _ -> "milk");
      Thread.sleep(50);
    }
    isPaused = false;
    for (int tries = 0; tries < 30 && answered.isEmpty(); tries++) {
      post(1, _ -> "take", _ -> "milk");
      Thread.sleep(80);
    }
    assertThat(answered).containsExactly("milk");
  }

  @Test
  void slowRunsDoNotPileUpAtAWorkerWithOneThread() throws InterruptedException {
    slowRunsBlockFor = Duration.ofMillis(500);
    for (int round = 0; round < 3; round++) {
      post(20, _ -> "report", i -> "slow" + i);
    }
    int begun = requests.size();
    while (answered.isEmpty() && requests.size() < begun + 3) {
      post(1, _ -> "take", _ -> "quick" + System.nanoTime());
    }
    slowRunsBlockFor = Duration.ZERO;
    assertThat(answered).isNotEmpty();
  }

  @Test
  void requestsStayLargeAtADistantWorker() throws InterruptedException {
    connect(settings.url(), Duration.ofSeconds(4));
    distance = Duration.ofMillis(2100);
    post(1, _ -> "take", _ -> "first");
    distance = Duration.ZERO;
    post(128, _ -> "take", i -> "quick" + i);
    assertThat(requests).hasSize(2);
  }

  @Test
  void aSlowRunsRestSparesOtherInputsOfItsKey() {
    RemoteApplication shop = new RemoteApplication(settings, secrets, List.of(loops.next()));
    for (int i = 0; i < 3; i++) {
      assertThat(ask(shop, "slow")).isInstanceOf(Worker.Unavailable.class);
    }
    var _ = ask(shop, "quick");
    await().until(() -> requests.stream().anyMatch(it -> it.contains("quick")));
  }

  @Test
  void anAnswerThatIsTooLargeFailsItsRun() {
    connect(settings.url(), Duration.ofMinutes(1));
    var ran =
        (Worker.Ran) ask(new RemoteApplication(settings, secrets, List.of(loops.next())), "huge");
    assertThatThrownBy(() -> ran.decide().apply(null)).isInstanceOf(OverLimit.class);
  }

  @Test
  void anEmojiIsStoredInFourBytes() {
    String answer = "{\"read\":[],\"transact\":{\"put\":{\"note\":\"😀\"}}}";
    List<Object> put = new ArrayList<>();
    var tx =
        (Transaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transaction.class},
                (_, _, arguments) -> put.add(arguments[1]));
    var _ = WorkerAnswer.parse(answer.getBytes(UTF_8)).asRun().decide().apply(tx);
    assertThat(put).containsExactly("\"😀\"".getBytes(UTF_8));
  }

  private static Worker.Reply ask(Worker shop, String input) {
    CompletableFuture<Worker.Reply> reply = new CompletableFuture<>();
    var task = new Worker.OfCommand("take", ('"' + input + '"').getBytes(UTF_8), false);
    shop.ask(
        new Worker.Question(
            task, "tea", Map.of(), List.of(), 0, Optional.empty(), Cause.CLIENT, null),
        reply::complete);
    return reply.join();
  }

  /** Posts lines in one turn of the loop, and waits until each has ended. */
  private void post(int count, IntFunction<String> handler, IntFunction<String> key)
      throws InterruptedException {
    CountDownLatch ended = new CountDownLatch(count);
    loops.execute(
        () -> {
          for (int i = 0; i < count; i++) {
            client.post(
                SlowRuns.Run.of(handler.apply(i), key.apply(i), 0),
                key.apply(i).getBytes(UTF_8),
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
}
