package dev.semel.http.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionShareTest {
  private static final int SHARE = 20;
  private static final int POOLS = 6;

  private final EventLoopGroup loops = Transport.loops("test", 1);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  @Test
  void thePoolsOfSlowServersStayWithinOneShareAndEachGetsItsAnswers() throws Exception {
    AtomicInteger open = new AtomicInteger();
    AtomicInteger mostOpen = new AtomicInteger();
    HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (request, out) -> {
              mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
              Runnable answer =
                  () -> {
                    open.decrementAndGet();
                    out.respond(HttpResponse.text(200, ""));
                  };
              var unused = out.loop().schedule(answer, 50, TimeUnit.MILLISECONDS);
            });
    URI url = URI.create("http://127.0.0.1:" + server.address().getPort());
    ConnectionShare share = new ConnectionShare(SHARE);
    List<CompletableFuture<HttpResponse>> answers = new ArrayList<>();

    for (int pool = 0; pool < POOLS; pool++) {
      HttpClient client =
          new HttpClient(loops.next(), url, new ClientOptions().http2(false), share);
      for (int i = 0; i < 30; i++) {
        answers.add(client.send(HttpRequest.get("/", new Headers()), 60_000));
      }
    }

    for (CompletableFuture<HttpResponse> answer : answers) {
      assertThat(answer.get(60, SECONDS).status()).isEqualTo(200);
    }
    assertThat(mostOpen.get()).isLessThanOrEqualTo(SHARE + POOLS);
  }

  @Test
  void poolsThatCameFirstAndStayBusyLeaveALaterOneItsPart() throws Exception {
    AtomicInteger openOfLate = new AtomicInteger();
    CompletableFuture<Void> lateHasItsPart = new CompletableFuture<>();
    HttpServer server =
        HttpServer.start(
            loops,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions(),
            (request, out) -> {
              if (!request.target().equals("/late")) {
                Runnable answer = () -> out.respond(HttpResponse.text(200, ""));
                var unused = out.loop().schedule(answer, 20, TimeUnit.MILLISECONDS);
              } else if (openOfLate.incrementAndGet() == 8) {
                lateHasItsPart.complete(null);
              }
            });
    URI url = URI.create("http://127.0.0.1:" + server.address().getPort());
    ConnectionShare share = new ConnectionShare(64);
    ClientOptions options = new ClientOptions().http2(false);
    for (int pool = 0; pool < 5; pool++) {
      HttpClient client = new HttpClient(loops.next(), url, options, share);
      // Each pool has taken what it may before the next one begins.
      List<CompletableFuture<HttpResponse>> first = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        first.add(sendForEver(client));
      }
      first.get(0).get(60, SECONDS);
    }

    HttpClient late = new HttpClient(loops.next(), url, options, share);
    for (int i = 0; i < 8; i++) {
      var unused = late.send(HttpRequest.get("/late", new Headers()), 60_000);
    }

    assertThat(lateHasItsPart).succeedsWithin(30, SECONDS);
  }

  /** Returns the first answer. */
  private static CompletableFuture<HttpResponse> sendForEver(HttpClient client) {
    CompletableFuture<HttpResponse> answer =
        client.send(HttpRequest.get("/", new Headers()), 60_000);
    var unused = answer.thenApply(first -> sendForEver(client));
    return answer;
  }
}
