package dev.semel.http.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StreamIdTest {
  private static final HttpHandler ECHO =
      (request, responder) -> responder.respond(HttpResponse.json(200, request.body()));

  private final EventLoopGroup loops = Transport.loops("test", 2);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  @Test
  void movesToANewConnectionWhenStreamIdsRunOut() throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    int port = HttpServer.start(loops, anyPort, new ServerOptions(), ECHO).address().getPort();
    ClientOptions options = new ClientOptions();
    options.firstStreamId = Integer.MAX_VALUE - 8;
    HttpClient client =
        new HttpClient(loops.next(), URI.create("http://127.0.0.1:" + port), options);
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    for (int i = 0; i < 23; i++) {
      responses.add(client.send(HttpRequest.post("/", new Headers(), new byte[i]), 30_000));
    }

    for (int i = 0; i < 23; i++) {
      assertThat(responses.get(i).get().body()).hasSize(i);
    }
  }
}
