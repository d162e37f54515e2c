package dev.semel.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.server.ServerOptions;
import io.netty.util.concurrent.EventExecutor;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  void aRequestWithADeadlineDoesNotLinger() throws Exception {
    URI url = serve(new ServerOptions(), ECHO);
    HttpClient client = client(url, new ClientOptions().linger(Duration.ofHours(1)));

    assertThat(send(client, new byte[1], WAIT, () -> false).get().status()).isEqualTo(200);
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
