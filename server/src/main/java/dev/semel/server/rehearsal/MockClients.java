package dev.semel.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.semel.client.Answer;
import dev.semel.client.Call;
import dev.semel.client.SemelClient;
import dev.semel.client.SemelException;
import dev.semel.server.admin.OperatorClient;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/** Places, repeats and reads orders of the {@link MockShop}, some 300 a second at most. */
final class MockClients implements AutoCloseable {
  private static final int ORDERS_A_BURST = 6;
  private static final Duration BURST_GAP = Duration.ofMillis(20);
  private static final int MOST_OPEN_CALLS = 256;

  private final SemelClient client;
  private final SplittableRandom random = new SplittableRandom();
  private final Semaphore openCalls = new Semaphore(MOST_OPEN_CALLS);
  private final LongAdder answered = new LongAdder();
  private final long endNanos;
  private int orders;

  MockClients(ClusterFile file, Duration patience) throws IOException {
    endNanos = System.nanoTime() + patience.toNanos();
    Credentials credentials = requireNonNull(file.credentials());
    client =
        SemelClient.builder(
                file.nodes().stream().map(it -> OperatorClient.origin(it, credentials)).toList())
            .tls(credentials.clientTls())
            .token(credentials.clientToken())
            .deadline(patience)
            .build();
  }

  void order(int count) throws InterruptedException, TimeoutException {
    for (int end = orders + count; orders < end; orders++) {
      Call place =
          Call.command(MockShop.NAME, keyOf(orders), "place", noise(), body().getBytes(UTF_8));
      send(place, answered::increment);
      if (random.nextInt(3) == 0) {
        int earlier = random.nextInt(orders + 1);
        Call read = Call.query(MockShop.NAME, keyOf(earlier), "order", "id", "o" + earlier);
        send(random.nextInt(8) == 0 ? place : read, () -> {});
      }
      if (orders % ORDERS_A_BURST == 0) {
        Thread.sleep(BURST_GAP);
      }
    }
  }

  /** Waits for the open calls, and must be the last use. */
  long awaitAnswers() throws InterruptedException, TimeoutException {
    awaitRoom(MOST_OPEN_CALLS);
    return answered.sum();
  }

  @Override
  public void close() {
    client.close();
  }

  private void send(Call call, Runnable onAnswer) throws InterruptedException, TimeoutException {
    awaitRoom(1);
    var _ = sendUntilAdmitted(call).thenRun(onAnswer).whenComplete((_, _) -> openCalls.release());
  }

  /** On busy cores the made-up nodes refuse more calls than a client repeats by itself. */
  private CompletableFuture<Answer> sendUntilAdmitted(Call call) {
    return client
        .send(call)
        .exceptionallyCompose(
            failure ->
                failure instanceof SemelException refusal && refusal.status() == 429
                    ? sendUntilAdmitted(call)
                    : CompletableFuture.failedFuture(failure));
  }

  private void awaitRoom(int calls) throws InterruptedException, TimeoutException {
    if (!openCalls.tryAcquire(calls, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      throw new TimeoutException("its orders took too long");
    }
  }

  private static String keyOf(int order) {
    return "customer-" + order % 701;
  }

  private String noise() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private String body() {
    String item = "{\"name\":\"" + noise() + "\",\"count\":" + random.nextInt(1000) + "}";
    String items =
        String.join(",", Collections.nCopies(random.nextInt(1, orders % 16 == 0 ? 200 : 12), item));
    return "{\"id\":\"o" + orders + "\",\"progress\":\"PLACED\",\"items\":[" + items + "]}";
  }
}
