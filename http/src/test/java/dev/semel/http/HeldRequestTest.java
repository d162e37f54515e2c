package dev.semel.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.Exchange;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.server.ServerOptions;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that may use only connections which opened before some moment. */
class HeldRequestTest extends Loopback {
  private final List<String> arrived = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Runnable> waiters = new LinkedBlockingQueue<>();
  private volatile long clearedNanos = System.nanoTime();
  private volatile boolean closesConnections;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsBesideANewConnectionAndHoldsUpNoOther(boolean http2) throws Exception {
    HttpClient client = client(serve(), new ClientOptions().http2(http2).sharesWrites(true));
    var first = send(client, new byte[0], WAIT, () -> false);
    var wary = sendWary(client, "/wary");
    Runnable again = waiters.poll(30, SECONDS);
    assertThat(first.get().status()).isEqualTo(200);
    assertThat(send(client, new byte[0], WAIT, () -> false).get().status()).isEqualTo(200);
    assertThat(arrived).doesNotContain("/wary");

    clearedNanos = System.nanoTime();
    again.run();
    assertThat(wary.get().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotWaitForAConnectionThatWasClearedBefore(boolean http2) throws Exception {
    HttpClient client = client(serve(), new ClientOptions().http2(http2));
    client.send(post(new byte[0]), WAIT).get();
    clearedNanos = System.nanoTime();

    assertThat(sendWary(client, "/").get().status()).isEqualTo(200);
    assertThat(waiters).isEmpty();
  }

  @Test
  void itsWaitDoesNotMakeItsConnectionStaleThoughTheServerOnceClosedOneEarly() throws Exception {
    URI url =
        serve(
            new ServerOptions(),
            (request, out) ->
                out.respond(HttpResponse.text(200, "").with("keep-alive", "timeout=0")));
    HttpClient client = client(url, new ClientOptions().http2(false));
    client.send(post(new byte[0]), WAIT).get();
    var wary = sendWary(client, "/");
    Runnable again = waiters.poll(30, SECONDS);
    clearedNanos = System.nanoTime();
    Thread.sleep(100);
    again.run();

    assertThat(wary.get().status()).isEqualTo(200);
  }

  @Test
  void itKeepsItsConnectionFromOthersThatWouldUseItUp() throws Exception {
    closesConnections = true;
    HttpClient client = client(serve(), new ClientOptions().http2(false));
    var wary = sendWary(client, "/wary");
    Runnable again = waiters.poll(30, SECONDS);
    clearedNanos = System.nanoTime();
    client.send(post(new byte[0]), WAIT).get();
    again.run();

    assertThat(wary.get().status()).isEqualTo(200);
    assertThat(waiters).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFailsAsNotSentIfItIsNeverClearedAndLeavesTheConnectionToOthers(boolean http2)
      throws Exception {
    HttpClient client = client(serve(), new ClientOptions().http2(http2).maxConnections(1));
    assertThat(assertFails(sendWary(client, "/wary"), HttpFailure.Kind.LATE, false))
        .hasMessageContaining("not confirmed in time");

    assertThat(client.send(post(new byte[0]), WAIT).get().status()).isEqualTo(200);
    assertThat(arrived).doesNotContain("/wary");
  }

  @Test
  void itFailsAsNotSentWhenItsClientCloses() throws Exception {
    HttpClient client = client(serve(), new ClientOptions());
    var wary = sendWary(client, "/wary");
    waiters.poll(30, SECONDS);
    client.close();

    assertFails(wary, HttpFailure.Kind.CLOSED, false);
  }

  private URI serve() throws IOException {
    return serve(
        new ServerOptions(),
        (request, out) -> {
          arrived.add(request.path());
          HttpResponse ok = HttpResponse.text(200, "");
          out.respond(closesConnections ? ok.with("connection", "close") : ok);
        });
  }

  private CompletableFuture<HttpResponse> sendWary(HttpClient client, String path) {
    CompletableFuture<HttpResponse> result = new CompletableFuture<>();
    client.send(
        new Exchange("POST", path, new byte[0], WAIT, () -> false) {
          @Override
          protected boolean mayUse(long openedNanos, Runnable again) {
            return clearedNanos - openedNanos > 0 || !waiters.add(again);
          }

          @Override
          protected void writeFields(FieldWriter out) {}

          @Override
          public void onResponse(HttpResponse response) {
            result.complete(response);
          }

          @Override
          public void onFailure(HttpFailure failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
