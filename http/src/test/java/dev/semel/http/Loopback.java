package dev.semel.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Servers and clients on the loopback address, which end with the test. */
@Timeout(60)
abstract class Loopback {
  static final long WAIT = 30_000;
  static final HttpHandler ECHO =
      (request, responder) -> responder.respond(HttpResponse.json(200, request.body()));

  /** Running one of these answers a request that {@link #hold} took. */
  final BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();

  final EventLoopGroup loops = Transport.loops("test", 2);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
  }

  void hold(HttpRequest request, Responder responder) {
    held.add(() -> ECHO.handle(request, responder));
  }

  HttpServer start(ServerOptions options, HttpHandler handler) throws IOException {
    return HttpServer.start(
        loops, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), options, handler);
  }

  URI serve(ServerOptions options, HttpHandler handler) throws IOException {
    return url(start(options, handler).address().getPort());
  }

  HttpClient client(URI url, ClientOptions options) {
    return new HttpClient(loops.next(), url, options);
  }

  /** Connects often enough to be accepted on each loop, and asks for each. */
  void assertEachLoopCanBeNamed(ServerOptions server, ClientOptions client, String scheme)
      throws Exception {
    List<EventExecutor> all = StreamSupport.stream(loops.spliterator(), false).toList();
    HttpHandler handler =
        (request, out) -> out.respond(HttpResponse.text(200, "on " + all.indexOf(out.loop())));
    URI url = URI.create(scheme + "://127.0.0.1:" + start(server, handler).address().getPort());
    for (int wanted : new int[] {0, 0, 1, 1, 0, 1, 1, 0, 2, 2, 3, 3}) {
      HttpClient aimed = new HttpClient((EventLoop) all.get(0), url, client.forServerLoop(wanted));
      assertThat(aimed.send(post(new byte[100_000]), WAIT).get().bodyText())
          .isEqualTo("on " + wanted % all.size());
    }
  }

  static ServerSocket listen() throws IOException {
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listener.setSoTimeout((int) WAIT); // A test's timeout cannot interrupt accept.
    return listener;
  }

  static URI url(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }

  static HttpRequest post(byte[] body) {
    return HttpRequest.post("/", new Headers(), body);
  }

  /** Posts a request that has a deadline. */
  static CompletableFuture<HttpResponse> send(
      HttpClient client, byte[] body, long timeoutMillis, BooleanSupplier deadlinePassed) {
    CompletableFuture<HttpResponse> future = new CompletableFuture<>();
    client.send(post(body), timeoutMillis, deadlinePassed, HttpClient.completing(future));
    return future;
  }

  static HttpFailure assertFails(
      CompletableFuture<?> response, HttpFailure.Kind kind, boolean maybeSent) {
    Throwable thrown = catchThrowable(response::get);
    assertThat(thrown).hasCauseInstanceOf(HttpFailure.class);
    HttpFailure failure = (HttpFailure) thrown.getCause();
    assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(kind);
    assertThat(failure.maybeSent()).as(failure.getMessage()).isEqualTo(maybeSent);
    return failure;
  }
}
