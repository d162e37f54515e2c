package dev.semel.http.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names with several addresses, or changing ones. Ports on loopback stand for the addresses. */
@Timeout(60)
class AddressesTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final byte[] EMPTY_SETTINGS = {0, 0, 0, 4, 0, 0, 0, 0, 0};
  private static final byte[] SETTINGS_AND_GO_AWAY =
      HexFormat.of().parseHex("000000040000000000" + "000008070000000000" + "0000000000000000");

  private final EventLoopGroup loops = Transport.loops("test", 2);
  private final Semaphore lookUps = new Semaphore(0);
  private final BlockingQueue<Runnable> holds = new LinkedBlockingQueue<>();
  private final AtomicInteger accepted = new AtomicInteger();
  private volatile long closedNanos = System.nanoTime();
  private volatile List<InetSocketAddress> listed = List.of();

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestPassesOverDeadAddressesAndFailsOnlyIfAllAreDead(boolean http2) throws Exception {
    InetSocketAddress live = answering(200);
    listed = List.of(dead(), dead());
    HttpClient client = client(http2);
    assertThatThrownBy(get(client, "/")::get).hasMessageContaining("cannot connect");

    listed = List.of(dead(), dead(), live);

    assertThat(get(client, "/").get().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionsFollowTheNameAndFinishWhatTheyHaveBegun(boolean http2) throws Exception {
    CompletableFuture<Responder> held = new CompletableFuture<>();
    listed =
        List.of(
            serve(
                (request, out) -> {
                  if (request.path().equals("/slow")) {
                    held.complete(out);
                  } else {
                    out.respond(HttpResponse.text(200, ""));
                  }
                }));
    HttpClient client = client(http2);
    var slow = get(client, "/slow");
    Responder old = held.get();
    assertThat(get(client, "/").get().status()).isEqualTo(200);

    listed = List.of(answering(201));
    awaitStatus(client, 201);

    old.respond(HttpResponse.text(202, ""));
    assertThat(slow.get().status()).isEqualTo(202);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addressesWhoseGatewaysHaveNoServiceAreLeft(boolean http2) throws Exception {
    listed = List.of(answering(503), answering(502), answering(200));

    awaitStatus(client(http2), 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionOutlivesAFailedLookUp(boolean http2) throws Exception {
    listed = List.of(answering(200));
    HttpClient client = client(http2);
    get(client, "/").get();

    listed = List.of();

    for (int i = 0; i < 30; i++) {
      Thread.sleep(10);
      assertThat(get(client, "/").get().status()).isEqualTo(200);
    }
  }

  @Test
  void anAddressThatNeverGreetsIsPassedOver() throws Exception {
    try (ServerSocket frozen = new ServerSocket(0, 1, ANY_PORT.getAddress())) {
      listed = List.of((InetSocketAddress) frozen.getLocalSocketAddress(), answering(200));

      assertThat(get(client(true), "/").get().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAddressThatDropsEveryRequestIsLeft(boolean http2) throws Exception {
    try (ServerSocket dropping = new ServerSocket(0, 50, ANY_PORT.getAddress())) {
      new Thread(() -> dropEveryRequest(dropping, http2)).start();
      listed = List.of((InetSocketAddress) dropping.getLocalSocketAddress(), answering(200));
      HttpClient client = client(http2);

      while (get(client, "/").handle((response, failure) -> response).get() == null) {
        Thread.sleep(5);
      }

      assertThat(get(client, "/").get().status()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAddressThatClosesWhileARequestIsHeldIsLeft(boolean http2) throws Exception {
    try (ServerSocket closing = new ServerSocket(0, 50, ANY_PORT.getAddress());
        ServerSocket other = new ServerSocket(0, 50, ANY_PORT.getAddress())) {
      new Thread(() -> closeAtEveryHold(closing, http2)).start();
      listed =
          List.of(
              (InetSocketAddress) closing.getLocalSocketAddress(),
              (InetSocketAddress) other.getLocalSocketAddress());

      var unused = sendHeld(client(http2), 30_000);

      other.setSoTimeout(15_000);
      assertThatCode(() -> other.accept().close()).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatClosesWhileARequestIsHeldIsNotFloodedWithConnections(boolean http2)
      throws Exception {
    try (ServerSocket closing = new ServerSocket(0, 50, ANY_PORT.getAddress())) {
      new Thread(() -> closeAtEveryHold(closing, http2)).start();
      listed = List.of((InetSocketAddress) closing.getLocalSocketAddress());

      assertThat(sendHeld(client(http2), 4000).get().maybeSent()).isFalse();

      assertThat(accepted.get()).isBetween(1, 20);
    }
  }

  @Test
  void anAddressThatGoesAwayAtOnceIsLeftAfterFewConnections() throws Exception {
    try (ServerSocket draining = new ServerSocket(0, 50, ANY_PORT.getAddress())) {
      new Thread(() -> goAwayAtOnce(draining)).start();
      listed = List.of((InetSocketAddress) draining.getLocalSocketAddress(), answering(200));

      assertThat(get(client(true), "/").get().status()).isEqualTo(200);

      assertThat(accepted.get()).isBetween(1, 20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateFailureAtAnAddressThatWasLeftMovesNothing(boolean http2) throws Exception {
    CompletableFuture<Responder> held = new CompletableFuture<>();
    HttpHandler down =
        (request, out) -> {
          if (!held.complete(out)) {
            out.respond(HttpResponse.text(503, ""));
          }
        };
    listed = List.of(serve(down), answering(200));
    HttpClient client = client(http2);
    var slow = get(client, "/");
    held.get();
    awaitStatus(client, 200);
    awaitReviews();

    held.get().respond(HttpResponse.text(504, ""));
    slow.get();
    awaitReviews();

    assertThat(get(client, "/").get().status()).isEqualTo(200);
  }

  /** Each review begins with a look-up. They stop with the last connection, which idles 3 s. */
  private void awaitReviews() throws InterruptedException {
    lookUps.drainPermits();
    Assumptions.assumeTrue(lookUps.tryAcquire(3, 10, SECONDS), "no connection stayed open");
  }

  private static void dropEveryRequest(ServerSocket listener, boolean http2) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(http2 ? EMPTY_SETTINGS : new byte[0]);
        new Scanner(socket.getInputStream(), ISO_8859_1).findWithinHorizon("service.test", 0);
      } catch (IOException closed) {
        // The test has ended.
      }
    }
  }

  /** It leaves the closing to its client, which would otherwise see that before the settings. */
  private void goAwayAtOnce(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        accepted.incrementAndGet();
        socket.getOutputStream().write(SETTINGS_AND_GO_AWAY);
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException closed) {
        // The test has ended.
      }
    }
  }

  private void closeAtEveryHold(ServerSocket listener, boolean http2) {
    while (!listener.isClosed()) {
      Runnable again;
      try (Socket socket = listener.accept()) {
        accepted.incrementAndGet();
        socket.getOutputStream().write(http2 ? EMPTY_SETTINGS : new byte[0]);
        again = holds.poll(10, SECONDS);
      } catch (IOException | InterruptedException ended) {
        return;
      }
      closedNanos = System.nanoTime();
      if (again != null) {
        again.run();
      }
    }
  }

  /** Sends a request that is held beside each connection until the server has closed that one. */
  private CompletableFuture<HttpFailure> sendHeld(HttpClient client, long timeoutMillis) {
    CompletableFuture<HttpFailure> ended = new CompletableFuture<>();
    client.send(
        new Exchange("GET", "/", new byte[0], timeoutMillis, () -> false) {
          private long heldBesideNanos;

          @Override
          protected boolean mayUse(long openedNanos, Runnable again) {
            boolean isClosed = closedNanos - openedNanos > 0;
            if (!isClosed && openedNanos != heldBesideNanos) {
              heldBesideNanos = openedNanos;
              holds.add(again);
            }
            return isClosed;
          }

          @Override
          protected void writeFields(FieldWriter out) {}

          @Override
          public void onResponse(HttpResponse response) {
            ended.completeExceptionally(new AssertionError("it was answered"));
          }

          @Override
          public void onFailure(HttpFailure failure) {
            ended.complete(failure);
          }
        });
    return ended;
  }

  private HttpClient client(boolean http2) {
    ClientOptions options = new ClientOptions().http2(http2);
    options.resolver =
        origin -> {
          lookUps.release();
          return listed;
        };
    options.addressReview = Duration.ofMillis(50);
    return new HttpClient(loops.next(), URI.create("http://service.test"), options);
  }

  private static void awaitStatus(HttpClient client, int status) throws Exception {
    while (get(client, "/").get().status() != status) {
      Thread.sleep(5);
    }
  }

  private static CompletableFuture<HttpResponse> get(HttpClient client, String path) {
    return client.send(HttpRequest.get(path, new Headers()), 30_000);
  }

  private InetSocketAddress answering(int status) throws IOException {
    return serve((request, out) -> out.respond(HttpResponse.text(status, "")));
  }

  private InetSocketAddress serve(HttpHandler handler) throws IOException {
    return HttpServer.start(loops, ANY_PORT, new ServerOptions(), handler).address();
  }

  private static InetSocketAddress dead() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, ANY_PORT.getAddress())) {
      return new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
    }
  }
}
