package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that must not arrive late. {@link Http2WireTest} has the cases that need frames. */
class DeadlineTest extends Loopback {
  private static final long TIMEOUT_MILLIS = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadlineThatPassesWhileARequestWaitsLeavesItCertainlyUnsent(boolean http2)
      throws Exception {
    URI url = serve(new ServerOptions().maxStreams(1), this::hold);
    HttpClient client = client(url, new ClientOptions().http2(http2).maxConnections(1));
    AtomicBoolean passed = new AtomicBoolean();
    var first = send(client, new byte[] {1}, WAIT, passed::get);
    var late = send(client, new byte[] {2}, WAIT, passed::get);
    var next = send(client, new byte[] {3}, WAIT, () -> false);

    Runnable answerFirst = held.take();
    passed.set(true);
    answerFirst.run();
    held.take().run();

    assertThat(first.get().body()).containsExactly(1);
    assertFails(late, Kind.LATE, false);
    assertThat(next.get().body()).containsExactly(3);
    assertThat(held).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'', 1000", "'timeout=1, max=100', 500"})
  void aConnectionThatTheServerMayBeAboutToCloseIsNotUsed(String keepAlive, long idleMillis)
      throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions().http2(false));
      var first = send(client, new byte[0], WAIT, () -> false);
      try (Socket old = listener.accept()) {
        answer(old, keepAlive);
        first.get();
        Thread.sleep(idleMillis);

        var second = send(client, new byte[0], WAIT, () -> false);

        assertThat(old.getInputStream().read()).isEqualTo(-1);
        try (Socket fresh = listener.accept()) {
          answer(fresh, keepAlive);
          assertThat(second.get().status()).isEqualTo(200);
        }
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aCloseThatTheLoopHasNotReadYetIsNoticed() throws Exception {
    try (ServerSocket listener = listen()) {
      EventLoop loop = loops.next();
      HttpClient client =
          new HttpClient(loop, url(listener.getLocalPort()), new ClientOptions().http2(false));
      var first = send(client, new byte[0], WAIT, () -> false);
      Socket old = listener.accept();
      answer(old, "");
      first.get();

      var second =
          loop.submit(
                  () -> {
                    old.close();
                    Thread.sleep(100);
                    return send(client, new byte[0], WAIT, () -> false);
                  })
              .get();

      try (Socket fresh = listener.accept()) {
        answer(fresh, "");
        assertThat(second.get().status()).isEqualTo(200);
      }
    }
  }

  private static void answer(Socket server, String keepAlive) throws IOException {
    server.setSoTimeout((int) WAIT);
    assertThat(server.getInputStream().read(new byte[1000])).isPositive();
    String reply = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\nkeep-alive: " + keepAlive + "\r\n\r\n";
    server.getOutputStream().write(reply.getBytes(US_ASCII));
  }

  @Test
  void aDeadlineThatPassesWhileARequestLingersLeavesItCertainlyUnsent() throws Exception {
    AtomicInteger arrived = new AtomicInteger();
    HttpHandler counting =
        (request, out) -> {
          arrived.incrementAndGet();
          ECHO.handle(request, out);
        };
    URI url = serve(new ServerOptions(), counting);
    HttpClient client = client(url, new ClientOptions().linger(Duration.ofMillis(800)));
    long beganNanos = System.nanoTime();
    assertThat(send(client, new byte[1], WAIT, () -> false).get().status()).isEqualTo(200);

    var late = send(client, new byte[1], WAIT, () -> System.nanoTime() - beganNanos > 799_000_000);

    assertFails(late, Kind.LATE, false);
    assertThat(arrived).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseWhileARequestIsEncodedHasItsDeadlineAskedAboutAgain(boolean passes) throws Exception {
    HttpClient client = client(serve(new ServerOptions(), this::hold), new ClientOptions());

    var response = send(client, new byte[1], WAIT, pausingAfterTheFirstLook(passes));

    if (passes) {
      assertFails(response, Kind.LATE, false);
    } else {
      held.take().run();
      assertThat(response.get().status()).isEqualTo(200);
    }
    assertThat(held.poll(200, MILLISECONDS)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseWhileASharedWriteIsEncodedHasItsEarlierDeadlinesAskedAboutAgain(boolean passes)
      throws Exception {
    EventLoop loop = loops.next();
    URI url = serve(new ServerOptions(), this::hold);
    HttpClient client = new HttpClient(loop, url, new ClientOptions().sharesWrites(true));
    AtomicBoolean hasPaused = new AtomicBoolean();
    BooleanSupplier pausing = pausingAfterTheFirstLook(false);
    List<BooleanSupplier> deadlines =
        List.of(
            () -> false,
            () -> passes && hasPaused.get(),
            () -> {
              hasPaused.set(true);
              return pausing.getAsBoolean();
            });

    var responses =
        loop.submit(
                () -> deadlines.stream().map(it -> send(client, new byte[1], WAIT, it)).toList())
            .get();

    for (int count = 0; !passes && count < responses.size(); count++) {
      held.take().run();
    }
    for (var response : responses) {
      if (passes) {
        assertFails(response, Kind.LATE, false);
      } else {
        assertThat(response.get().status()).isEqualTo(200);
      }
    }
    assertThat(held.poll(200, MILLISECONDS)).isNull();
  }

  /** So a pause just before a write can make only one request late. */
  @Test
  void eachRequestIsWrittenBeforeTheNextOnesDeadlineIsAskedAbout() throws Exception {
    EventLoopGroup other = Transport.loops("client", 1);
    try {
      HttpClient client =
          new HttpClient(other.next(), serve(new ServerOptions(), this::hold), new ClientOptions());
      CompletableFuture<Boolean> firstHasArrived = new CompletableFuture<>();
      BooleanSupplier looksForTheFirst =
          () -> {
            long endNanos = System.nanoTime() + MILLISECONDS.toNanos(WAIT);
            while (held.isEmpty() && !firstHasArrived.isDone() && System.nanoTime() < endNanos) {
              LockSupport.parkNanos(MILLISECONDS.toNanos(1));
            }
            firstHasArrived.complete(!held.isEmpty());
            return false;
          };

      other.execute(
          () -> {
            send(client, new byte[1], WAIT, () -> false);
            send(client, new byte[1], WAIT, looksForTheFirst);
          });

      assertThat(firstHasArrived.get()).isTrue();
    } finally {
      other.shutdownGracefully(0, 0, MILLISECONDS);
    }
  }

  /** No client can stop this call, so operators must wait while a former primary is silent. */
  @Test
  void aCallThatIsPausedAfterTheLastLookAtTheClocksIsSentAndNotReportedAsUnsent() throws Exception {
    HttpClient client = client(serve(new ServerOptions(), ECHO), new ClientOptions().http2(false));

    assertThat(send(client, new byte[1], WAIT, pausingAfterTheFirstLook(true)).get().status())
        .isEqualTo(200);
  }

  private static BooleanSupplier pausingAfterTheFirstLook(boolean deadlinePassesMeanwhile) {
    AtomicBoolean paused = new AtomicBoolean();
    return () -> {
      if (paused.getAndSet(true)) {
        return deadlinePassesMeanwhile;
      }
      CompletableFuture.runAsync(() -> {}, delayedExecutor(50, MILLISECONDS)).join();
      return false;
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongBodyArrivesWhole(boolean http2) throws Exception {
    HttpClient client = client(serve(new ServerOptions(), ECHO), new ClientOptions().http2(http2));
    byte[] body = new byte[900_000];
    body[body.length - 1] = 7;

    assertThat(send(client, body, WAIT, () -> false).get().body()).isEqualTo(body);
    assertThat(send(client, body, WAIT, () -> false).get().body()).isEqualTo(body);
  }

  @Test
  void whatTheKernelStillHoldsAtTheTimeoutIsNeverDelivered() throws Exception {
    try (ServerSocket listener = listen()) {
      listener.setReceiveBufferSize(4096);
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions().http2(false));
      var response = send(client, new byte[100_000], TIMEOUT_MILLIS, () -> false);
      try (Socket server = listener.accept()) {
        assertFails(response, Kind.TIMEOUT, true);
        for (EventExecutor loop : loops) {
          loop.submit(() -> {}).sync(); // The connection closes in the turn that fails its request.
        }

        assertThatThrownBy(server.getInputStream()::readAllBytes)
            .isInstanceOf(SocketException.class)
            .hasMessageContaining("reset");
      }
    }
  }
}
