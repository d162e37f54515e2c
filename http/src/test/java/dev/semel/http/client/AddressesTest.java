package dev.semel.http.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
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

  private final EventLoopGroup loops = Transport.loops("test", 2);
  private final Semaphore lookUps = new Semaphore(0);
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
    byte[] emptySettings = {0, 0, 0, 4, 0, 0, 0, 0, 0};
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(http2 ? emptySettings : new byte[0]);
        new Scanner(socket.getInputStream(), ISO_8859_1).findWithinHorizon("service.test", 0);
      } catch (IOException closed) {
        // The test has ended.
      }
    }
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
