package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Hundreds of large responses are all in their sockets when the client's loop next reads. */
class ResponseBurstTest extends Loopback {
  private static final int CALLS = 400;
  private static final String BODY = "x".repeat(40_000);

  private long timeoutMillis = WAIT;

  @Test
  void theLoopRunsItsTasksBeforeItHasReadThemAll() throws Exception {
    assertThat(answeredInTheFirstTurn(false)).isLessThan(CALLS * 2 / 3);
  }

  @Test
  void eachIsWholeAlthoughItsServerHasClosed() throws Exception {
    assertThat(answeredInTheFirstTurn(true)).isPositive();
  }

  @Test
  void noneTimesOutWhileItOnlyWaitsToBeRead() throws Exception {
    timeoutMillis = 3_000;
    assertThat(answeredInTheFirstTurn(false)).isLessThan(CALLS);
  }

  private long answeredInTheFirstTurn(boolean closes) throws Exception {
    EventLoop loop = loops.next();
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    Semaphore written = new Semaphore(0);
    try (ServerSocket listener = listen()) {
      HttpClient client =
          new HttpClient(
              loop,
              url(listener.getLocalPort()),
              new ClientOptions().http2(false).maxConnections(CALLS));
      for (int i = 0; i < CALLS; i++) {
        responses.add(client.send(post(new byte[0]), timeoutMillis));
        sockets.add(listener.accept());
        var request =
            new BufferedReader(new InputStreamReader(sockets.get(i).getInputStream(), US_ASCII));
        assertThat(request.lines().anyMatch(String::isEmpty)).isTrue();
      }
      CompletableFuture<Long> first =
          CompletableFuture.anyOf(responses.toArray(CompletableFuture<?>[]::new))
              .thenApplyAsync(
                  any -> responses.stream().filter(CompletableFuture::isDone).count(), loop);
      Semaphore blocked = new Semaphore(0);
      loop.execute(
          () -> {
            blocked.release();
            written.acquireUninterruptibly();
          });
      blocked.acquire();
      if (timeoutMillis < WAIT) {
        assumeTrue(responses.stream().noneMatch(CompletableFuture::isDone), "too slow a machine");
        Thread.sleep(timeoutMillis + 100);
      }
      byte[] answer =
          ("HTTP/1.1 200 OK\r\ncontent-length: " + BODY.length() + "\r\n\r\n" + BODY)
              .getBytes(US_ASCII);
      for (Socket socket : sockets) {
        socket.getOutputStream().write(answer);
        if (closes) {
          socket.close();
        }
      }
      written.release();
      for (var response : responses) {
        assertThat(response.get().bodyText()).isEqualTo(BODY);
      }
      return first.get();
    } finally {
      written.release();
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
