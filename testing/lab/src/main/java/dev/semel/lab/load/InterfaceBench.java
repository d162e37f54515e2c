package dev.semel.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.Callback;
import dev.semel.client.Keys;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.Transport;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.HdrHistogram.Histogram;

/** Times one way of asking a cluster at a time, in an open loop. There is no audit. */
public final class InterfaceBench implements AutoCloseable {
  /** How a request travels. */
  public enum Path {
    JAVA_CLIENT,
    HTTP_1_AT_PRIMARY,
    HTTP_1_FORWARDED,
    HTTP_2_FORWARDED
  }

  /**
   * What it asks. A large order is ten times the usual size. An order of the built-in outbox makes
   * six calls, each to any of its destinations.
   */
  public enum RequestKind {
    ORDER,
    LARGE_ORDER,
    SETTLED_ORDER,
    OUTBOX_ORDER,
    READ
  }

  /** A wait runs from the scheduled send. Anything but a 200 is a failure. */
  public record Timing(long requests, long failures, double medianMillis, double p99Millis) {}

  private static final int CUSTOMERS = 100_000;
  private static final int ORDER_BYTES = 400;
  private static final int CALL_DATA_BYTES = 50;
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  private final EventLoopGroup loops = Transport.loops("ways", 1);
  private final EventLoop loop = loops.next();
  private final List<URI> nodes;
  private final List<String> outboxDestinations;
  private final SemelClient client;
  private final Map<URI, HttpClient> http1 = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom();
  private final Baskets usual = new Baskets(random, ORDER_BYTES);
  private final Baskets large = new Baskets(random, 10 * ORDER_BYTES);
  private long orders;

  public InterfaceBench(List<URI> nodes, List<String> outboxDestinations) {
    this.outboxDestinations = outboxDestinations;
    this.nodes = nodes;
    this.client = SemelClient.builder(nodes).loops(loops).deadline(DEADLINE).build();
    ClientOptions pool = new ClientOptions().http2(false).maxConnections(2000);
    nodes.forEach(node -> http1.put(node, new HttpClient(loop, node, pool)));
  }

  /** {@code primaries} has, for each group, the position of its primary among the nodes. */
  public Timing time(Path path, RequestKind kind, List<Integer> primaries, int rate, int seconds)
      throws InterruptedException {
    Pass pass = new Pass(path, kind, primaries, rate, Math.multiplyExact(rate, seconds));
    loop.execute(pass::sendDue);
    pass.open.await();
    return new Timing(
        pass.micros.getTotalCount(),
        pass.failures,
        pass.micros.getValueAtPercentile(50) / 1000.0,
        pass.micros.getValueAtPercentile(99) / 1000.0);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private Call call(RequestKind kind) {
    String customer = "c" + random.nextInt(CUSTOMERS);
    if (kind == RequestKind.READ) {
      return Call.query("larkfield", customer, "customer");
    }
    byte[] order = (kind == RequestKind.LARGE_ORDER ? large : usual).next(orders++).json();
    if (kind == RequestKind.OUTBOX_ORDER) {
      return Call.command(
          "outbox", customer, "transact", usual.idempotencyKey(), transaction(order));
    }
    Call place = Call.command("larkfield", customer, "place", usual.idempotencyKey(), order);
    return kind == RequestKind.SETTLED_ORDER ? place.awaitSettled(DEADLINE) : place;
  }

  /** As in one of Larkfield's orders, two calls come first, and four follow an answer. */
  private byte[] transaction(byte[] order) {
    String followOns = String.join(",", effect(""), effect(""), effect(""), effect(""));
    return ("{\"put\":{\"order\":"
            + new String(order, US_ASCII)
            + "},\"effects\":["
            + effect(followOns)
            + ","
            + effect("")
            + "]}")
        .getBytes(US_ASCII);
  }

  private String effect(String followOns) {
    byte[] data = new byte[CALL_DATA_BYTES];
    random.nextBytes(data);
    return "{\"destination\":\"%s\",\"path\":\"/email\",\"body\":{\"text\":\"%s\"},\"then\":[%s]}"
        .formatted(
            outboxDestinations.get(random.nextInt(outboxDestinations.size())),
            HexFormat.of().formatHex(data),
            followOns);
  }

  private void sendByClient(Call call, IntConsumer onStatus) {
    client.send(
        call,
        new Callback() {
          @Override
          public void onAnswer(Answer answer) {
            onStatus.accept(answer.status());
          }

          @Override
          public void onFailure(SemelException failure) {
            onStatus.accept(failure.status());
          }
        });
  }

  private void sendByHttp1(Call call, URI node, IntConsumer onStatus) {
    String target = "/v1/apps/" + call.app() + "/" + call.key() + "/" + call.name();
    HttpRequest request =
        call.idempotencyKey() == null
            ? HttpRequest.get(target, new Headers())
            : HttpRequest.post(
                target + (call.settleWithin() == null ? "" : "?wait=settled"),
                Headers.of("idempotency-key", call.idempotencyKey()),
                call.body());
    Objects.requireNonNull(http1.get(node))
        .send(request, DEADLINE.toMillis())
        .whenComplete((response, _) -> onStatus.accept(response == null ? 0 : response.status()));
  }

  /** One measurement. It lives on the loop until the latch opens. */
  private final class Pass {
    final Path path;
    final RequestKind kind;
    final List<Integer> primaries;
    final double meanGapNanos;
    final CountDownLatch open;
    final Histogram micros = new Histogram(3);
    long dueNanos = System.nanoTime();
    int unsent;
    long failures;

    Pass(Path path, RequestKind kind, List<Integer> primaries, int rate, int requests) {
      this.path = path;
      this.kind = kind;
      this.primaries = primaries;
      this.meanGapNanos = 1e9 / rate;
      this.open = new CountDownLatch(requests);
      this.unsent = requests;
    }

    void sendDue() {
      long nowNanos = System.nanoTime();
      for (; unsent > 0 && nowNanos - dueNanos >= 0; unsent--) {
        send(call(kind), dueNanos);
        dueNanos += (long) (meanGapNanos * random.nextExponential());
      }
      if (unsent > 0) {
        loop.schedule(this::sendDue, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    }

    void send(Call call, long scheduledNanos) {
      IntConsumer onStatus =
          status -> {
            micros.recordValue((System.nanoTime() - scheduledNanos) / 1000);
            failures += status == 200 ? 0 : 1;
            open.countDown();
          };
      int primary = primaries.get(Keys.groupOf(call.key(), primaries.size()));
      URI other = nodes.get((primary + random.nextInt(1, nodes.size())) % nodes.size());
      switch (path) {
        case JAVA_CLIENT -> sendByClient(call, onStatus);
        case HTTP_1_AT_PRIMARY -> sendByHttp1(call, nodes.get(primary), onStatus);
        case HTTP_1_FORWARDED -> sendByHttp1(call, other, onStatus);
        case HTTP_2_FORWARDED -> sendByClient(call.at(other), onStatus);
      }
    }
  }
}
