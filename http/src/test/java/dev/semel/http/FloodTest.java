package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that would take all of a loop's time. Waits are counted in their requests. */
class FloodTest extends Loopback {
  private static final int FLOODERS = 150;

  private final EventLoopGroup serverLoop = Transport.loops("flooded", 1);
  private final AtomicInteger served = new AtomicInteger();
  private final CompletableFuture<Integer> servedAtHealthCheck = new CompletableFuture<>();
  private volatile boolean flooding = true;

  @AfterEach
  void stopServer() {
    flooding = false;
    serverLoop.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  @Test
  void aSparedLoopServesOnlyTheConnectionsThatNameIt() throws Exception {
    EventLoopGroup three = Transport.loopsBesideOne("spared", 2);
    try {
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      HttpHandler handler =
          (request, out) ->
              out.respond(HttpResponse.text(200, "" + out.loop().equals(three.iterator().next())));
      URI url =
          url(HttpServer.start(three, anyPort, new ServerOptions(), handler).address().getPort());
      for (int i = 0; i < 6; i++) {
        HttpClient plain = client(url, new ClientOptions().http2(i < 3));
        assertThat(plain.send(post(new byte[1]), WAIT).get().bodyText()).isEqualTo("false");
      }
      HttpClient aimed = client(url, new ClientOptions().http2(true).forServerLoop(0));
      assertThat(aimed.send(post(new byte[1]), WAIT).get().bodyText()).isEqualTo("true");
    } finally {
      three.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHealthCheckBehindOtherNewcomersWaitsForFewFloodersAndEachOfThoseIsServed(boolean http2)
      throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    int port =
        HttpServer.start(serverLoop, anyPort, new ServerOptions(), this::handle)
            .address()
            .getPort();
    CountDownLatch everyoneServedThrice = new CountDownLatch(FLOODERS);
    ClientOptions options = new ClientOptions().http2(http2);
    for (int i = 0; i < FLOODERS; i++) {
      flood(client(url(port), options), 1, everyoneServedThrice);
    }
    everyoneServedThrice.await();

    for (int i = 0; i < 100; i++) {
      new Socket(InetAddress.getLoopbackAddress(), port).close();
    }
    try (Socket check = new Socket(InetAddress.getLoopbackAddress(), port)) {
      check.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      int before = served.get();

      assertThat(servedAtHealthCheck.get() - before).isLessThan(FLOODERS / 3);
    }
  }

  private void flood(HttpClient client, int number, CountDownLatch servedThrice) {
    var unused =
        client
            .send(post(new byte[10_000]), WAIT)
            .thenRun(
                () -> {
                  if (number == 3) {
                    servedThrice.countDown();
                  }
                  if (flooding) {
                    flood(client, number + 1, servedThrice);
                  }
                });
  }

  private void handle(HttpRequest request, Responder responder) {
    if (request.method().equals("GET")) {
      servedAtHealthCheck.complete(served.get());
    } else if (flooding) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(5));
      served.incrementAndGet();
    }
    responder.respond(HttpResponse.text(200, ""));
  }
}
