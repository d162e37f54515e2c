package dev.semel.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.ServerOptions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever has gone wrong with earlier requests and connections, a new request gets through. */
class PoolTest extends Http2Wire {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestsThatHangDoNotKeepANewOneFromTheServer(boolean http2) throws Exception {
    URI url =
        serve(
            new ServerOptions().maxStreams(1),
            (request, out) -> {
              if (request.body().length > 0) {
                ECHO.handle(request, out);
              }
            });
    HttpClient client = client(url, new ClientOptions().http2(http2));
    List<CompletableFuture<HttpResponse>> hanging = new ArrayList<>();
    for (int i = 0; i < 700; i++) {
      hanging.add(send(client, new byte[0], 10 * WAIT, () -> false));
    }

    assertThat(send(client, new byte[1], WAIT, () -> false).get().status()).isEqualTo(200);
    assertThat(hanging).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void aSilentConnectionTakesNoNewRequestAndKeepsItsOpenOnes() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var slow = client.send(get(), WAIT);
      try (Peer silent = Peer.accept(listener)) {
        silent.await(PING, 0);
        assertLaterRequestsGetAnotherConnection(client, listener);

        silent.answer(1);
        assertThat(slow.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aConnectionThatRefusesEveryStreamIsLeft() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var refused = client.send(get(), WAIT);
      try (Peer refusing = Peer.accept(listener)) {
        for (int id = 1; id <= 5; id += 2) {
          refusing.await(HEADERS, id);
          refusing.write(RST_STREAM, 0, id, ints(REFUSED_STREAM));
          assertFails(refused, Kind.BROKEN, true);
          refused = client.send(get(), WAIT);
        }
        assertIsAnsweredOnANewConnection(refused, listener);
      }
    }
  }

  @Test
  void aConnectionThatOnlyFinishesItsRequestsLeavesItsPlaceToAnother() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client =
          client(url(listener.getLocalPort()), new ClientOptions().maxConnections(1));
      var waiting = client.send(get(), 2 * WAIT);
      try (Peer leaving = Peer.accept(listener)) {
        leaving.await(HEADERS, 1);
        leaving.write(GOAWAY, 0, 0, ints(1, 0));
        leaving.dataBeforePong();

        assertIsAnsweredOnANewConnection(client.send(get(), WAIT), listener);
        leaving.answer(1);
        assertThat(waiting.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aHandshakeThatIsSlowFailsItsRequestsButIsNotStartedAgain() throws Exception {
    try (ServerSocket listener = listen()) {
      ClientOptions options = new ClientOptions().silenceTimeout(Duration.ofSeconds(2));
      HttpClient client = client(url(listener.getLocalPort()), options);
      assertFails(client.send(get(), WAIT), Kind.UNREACHABLE, false);

      try (Peer late = Peer.accept(listener)) {
        late.await(SETTINGS, 0);
        late.dataBeforePong();
        var next = client.send(get(), WAIT);
        late.await(HEADERS, 1);
        late.answer(1);
        assertThat(next.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aCallersShortTimeoutsCostNoConnectionThatIsWatchedForSilence() throws Exception {
    try (ServerSocket listener = listen()) {
      ClientOptions options = new ClientOptions().silenceTimeout(Duration.ofMillis(WAIT));
      HttpClient client = client(url(listener.getLocalPort()), options);
      var waiting = client.send(get(), WAIT);
      try (Peer slow = Peer.accept(listener)) {
        slow.await(HEADERS, 1);
        for (int written = 0; written < 5; ) {
          Throwable failure = client.send(get(), 200).handle((response, e) -> e).get();
          // On a busy machine a request may time out before it is written.
          written += ((HttpFailure) failure).maybeSent() ? 1 : 0;
        }
        var next = client.send(get(), WAIT);
        slow.await(HEADERS, 13);
        slow.answer(13);
        assertThat(next.get().status()).isEqualTo(200);

        slow.answer(1);
        assertThat(waiting.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aConnectionThatAnswersPingsButAdmitsNoBodyIsLeft() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var stuck = client.send(post(new byte[1]), WAIT);
      try (Peer stingy = Peer.accept(listener, setting(INITIAL_WINDOW_SIZE, 0))) {
        CompletableFuture.runAsync(stingy::answerPings, task -> new Thread(task).start());
        assertLaterRequestsGetAnotherConnection(client, listener);
        assertThat(stuck).isNotDone();
      }
    }
  }

  @Test
  void aConnectionThatAllowsNoStreamsIsJoinedByOneMoreAfterAWhile() throws Exception {
    try (ServerSocket listener = listen()) {
      var response = client(url(listener.getLocalPort()), new ClientOptions()).send(get(), WAIT);
      try (Peer closed = Peer.accept(listener, setting(MAX_CONCURRENT_STREAMS, 0))) {
        closed.dataBeforePong();
        assertIsAnsweredOnANewConnection(response, listener);
      }
    }
  }

  @Test
  void aConnectionThatComesToAllowNoStreamsIsClosed() throws Exception {
    try (ServerSocket listener = listen()) {
      client(url(listener.getLocalPort()), new ClientOptions()).send(get(), WAIT);
      try (Peer server = Peer.accept(listener)) {
        server.await(HEADERS, 1);
        server.write(SETTINGS, 0, 0, setting(MAX_CONCURRENT_STREAMS, 0));
        server.answer(1);

        assertThatCode(server.in::readAllBytes).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aSlowGreetingCostsARequestWithADeadlineNoneOfItsTimeout() throws Exception {
    try (ServerSocket listener = listen()) {
      HttpClient client = client(url(listener.getLocalPort()), new ClientOptions());
      var response = send(client, new byte[0], 6000, () -> false);
      Thread.sleep(3500);
      try (Peer slow = Peer.accept(listener)) {
        slow.await(HEADERS, 1);
        Thread.sleep(3000);
        slow.answer(1);

        assertThat(response.get().status()).isEqualTo(200);
      }
    }
  }

  /** Linux ignores attempts to connect while a listener's queue is full. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void anAddressThatAnswersNothingFailsOnlyTheRequestsWithDeadlinesEarly() throws Exception {
    try (ServerSocket full = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket first = new Socket(full.getInetAddress(), full.getLocalPort());
        Socket second = new Socket(full.getInetAddress(), full.getLocalPort())) {
      HttpClient client = client(url(full.getLocalPort()), new ClientOptions());
      var patient = client.send(get(), WAIT);

      assertFails(send(client, new byte[0], WAIT, () -> false), Kind.UNREACHABLE, false);

      for (Socket queued : List.of(first, second)) {
        full.accept().close();
        queued.close();
      }
      assertIsAnsweredOnANewConnection(patient, full);
    }
  }

  private static void assertIsAnsweredOnANewConnection(
      CompletableFuture<HttpResponse> response, ServerSocket listener) throws Exception {
    try (Peer fresh = Peer.accept(listener)) {
      fresh.await(HEADERS, 1);
      fresh.answer(1);
      assertThat(response.get().status()).isEqualTo(200);
    }
  }

  private void assertLaterRequestsGetAnotherConnection(HttpClient client, ServerSocket listener)
      throws Exception {
    var sending =
        loops.scheduleAtFixedRate(() -> client.send(get(), WAIT), 0, 200, TimeUnit.MILLISECONDS);
    try (Peer fresh = Peer.accept(listener)) {
      assertThat(fresh.await(HEADERS, 1)).isNotEmpty();
    } finally {
      sending.cancel(false);
    }
  }
}
