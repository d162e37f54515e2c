package dev.semel.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.semel.http.client.ClientOptions;
import dev.semel.http.client.Exchange;
import dev.semel.http.client.HttpClient;
import dev.semel.http.client.HttpFailure;
import dev.semel.http.server.HttpHandler;
import dev.semel.http.server.HttpServer;
import dev.semel.http.server.LentRequest;
import dev.semel.http.server.Responder;
import dev.semel.http.server.ServerOptions;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What each end allocates for a call like Larkfield's, over TLS and in rounds of a busy node's
 * size. The compiler can only lower these counts, so they are limits. A change that raises one has
 * a price: measure that with the headline benchmark of docs/performance.md.
 */
class HttpCountsTest extends Loopback {
  private static final int CALLS_A_ROUND = 100;
  private static final int ROUNDS = 300;
  private static final AsciiString ID = AsciiString.cached("id");
  private static final AsciiString PREFIX = AsciiString.cached("3fa85f64c1d2-17-3-");
  private static final Headers SHARED = Headers.of("content-type", "application/json").shared();
  private static final byte[] BODY = new byte[300];
  private static final HttpResponse DONE = new HttpResponse(200, SHARED, "{}".getBytes(US_ASCII));

  private volatile CompletableFuture<Void> round = new CompletableFuture<>();
  private long sequence = 1_000_000;
  private int open;

  @ParameterizedTest
  @CsvSource({"true, 100, 280", "false, 350, 1000"})
  void aCallAllocatesNoMoreThanWhenItWasLastPriced(
      boolean inPlace, int clientBytes, int serverBytes) throws Exception {
    EventLoop serverLoop = loops.next();
    EventLoop clientLoop = loops.next();
    Tls own = TlsTest.issued(TlsTest.authority(), "127.0.0.1");
    HttpServer server =
        HttpServer.start(
            serverLoop,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new ServerOptions().tls(Tls.serving(own.certificate(), own.key())),
            new Service(inPlace));
    HttpClient client =
        new HttpClient(
            clientLoop,
            URI.create("https://127.0.0.1:" + server.address().getPort()),
            new ClientOptions().tls(Tls.trusting(own.authority())));
    List<Call> calls = Stream.generate(() -> new Call(inPlace)).limit(CALLS_A_ROUND).toList();
    runRounds(clientLoop, client, calls);
    long clientBefore = allocatedOn(clientLoop);
    long serverBefore = allocatedOn(serverLoop);

    runRounds(clientLoop, client, calls);

    assertThat((allocatedOn(clientLoop) - clientBefore) / (ROUNDS * CALLS_A_ROUND))
        .as("the client's bytes")
        .isLessThanOrEqualTo(clientBytes);
    assertThat((allocatedOn(serverLoop) - serverBefore) / (ROUNDS * CALLS_A_ROUND))
        .as("the server's bytes")
        .isLessThanOrEqualTo(serverBytes);
  }

  private void runRounds(EventLoop loop, HttpClient client, List<Call> calls) throws Exception {
    for (int left = ROUNDS; left > 0; left--) {
      round = new CompletableFuture<>();
      loop.execute(() -> calls.forEach(call -> call.start(client)));
      round.get();
    }
  }

  private static long allocatedOn(EventLoop loop) throws Exception {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return loop.submit(threads::getCurrentThreadAllocatedBytes).get();
  }

  private record Service(boolean inPlace) implements HttpHandler {
    @Override
    public void handle(HttpRequest request, Responder out) {
      out.respond(DONE.with(ID, requireNonNull(request.headers().get(ID))));
    }

    @Override
    public void handleLent(LentRequest request, Responder out) {
      if (inPlace && request.headers().find(ID) instanceof LentText id) {
        out.respond(DONE, ID, id);
      } else {
        handle(request.keep(), out);
      }
    }
  }

  private final class Call extends Exchange {
    private final boolean inPlace;
    private long number;

    Call(boolean inPlace) {
      this.inPlace = inPlace;
    }

    void start(HttpClient client) {
      open++;
      number = sequence++;
      begin("POST", "/ticket", WAIT, false);
      body(BODY, 0, BODY.length);
      client.send(this);
    }

    @Override
    protected void writeFields(FieldWriter out) {
      out.fields(SHARED);
      out.number(ID, PREFIX, number);
    }

    @Override
    protected boolean onWhole(int status, Headers fields, byte[] bytes, int offset, int length) {
      if (inPlace) {
        end(fields);
      }
      return inPlace;
    }

    @Override
    public void onResponse(HttpResponse response) {
      end(response.headers());
    }

    private void end(Headers fields) {
      if (!fields.isNumbered(ID, PREFIX, number)) {
        round.completeExceptionally(new AssertionError("another call's answer"));
      } else if (--open == 0) {
        round.complete(null);
      }
    }

    @Override
    public void onFailure(HttpFailure failure) {
      round.completeExceptionally(failure);
    }
  }
}
