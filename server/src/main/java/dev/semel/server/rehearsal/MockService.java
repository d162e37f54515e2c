package dev.semel.server.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Tls;
import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import dev.semel.receiver.Journal;
import dev.semel.receiver.Outcome;
import dev.semel.receiver.Receiver;
import dev.semel.receiver.http.FencedHttp;
import dev.semel.receiver.http.Reply;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A service of every kind, which does nothing. It declines or fails a few calls. */
final class MockService implements AutoCloseable {
  private final EventLoopGroup loop = Transport.loops("rehearsal", 1);
  private final FencedHttp protocol = FencedHttp.withoutAuthentication();
  private final Receiver receiver = Receiver.open(new NoJournal());
  private final SplittableRandom random = new SplittableRandom();

  void listen(InetSocketAddress address, Tls tls) throws IOException {
    HttpServer.start(loop, address, new ServerOptions().tls(tls), this::handle);
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
  }

  private void handle(HttpRequest request, Responder responder) {
    if (!request.path().equals(MockShop.PATH)) {
      responder.respond(answer(request));
    } else if (random.nextInt(500) == 0) {
      responder.respond(HttpResponse.text(503, "try again"));
    } else {
      // A late answer leaves calls in flight for a take-over to inherit.
      HttpResponse answer = answer(request);
      var _ = loop.schedule(() -> responder.respond(answer), random.nextInt(100), MILLISECONDS);
    }
  }

  private HttpResponse answer(HttpRequest request) {
    Outcome outcome = Outcome.of(random.nextInt(50) == 0 ? 402 : 200, "{}");
    if (!request.headers().contains(FencedHttp.VIEW)) {
      return HttpResponse.json(outcome.status(), outcome.body());
    }
    CompletableFuture<Reply> served = new CompletableFuture<>();
    protocol.serve(
        request.path(),
        request.headers()::get,
        request.body(),
        (call, answer) -> receiver.transact(call, () -> outcome, answer),
        served::complete);
    Reply reply = served.resultNow();
    Headers headers = new Headers();
    reply.headers().forEach(headers::add);
    return new HttpResponse(reply.status(), headers, reply.body());
  }

  private static final class NoJournal implements Journal {
    @Override
    public void replay(Consumer<ByteBuffer> records) {}

    @Override
    public void append(ByteBuffer record) {}

    @Override
    public void whenDurable(Runnable task) {
      task.run();
    }
  }
}
