package dev.semel.http.server;

import static java.util.Objects.requireNonNull;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request of either protocol, from its head to its response. It holds the request's memory in
 * the connection's budget, and passes the request to the handler.
 */
abstract class ServerExchange implements Responder {
  private static final Logger LOG = LoggerFactory.getLogger(ServerExchange.class);

  /** A request that the handler does not have yet. Its length is negative if it gave none. */
  private record Arrival(String target, Headers headers, long contentLength, Body body) {}

  final int headBytes;
  private final HttpHandler handler;
  private final ConnectionBudget budget;
  private final String method;

  /** Null once it has been passed on or dropped, so a request that waits is one small object. */
  private @Nullable Arrival arrival;

  private boolean waitsLong;
  private int heldBytes;

  /** The handler has the request and has not answered it. A reset does not change that. */
  private boolean inHand;

  private boolean ended;

  /** When the request began to arrive, or later when the response began to leave. */
  long sinceTick;

  /** {@code fieldBytes} is about what the target and the headers take in memory. */
  ServerExchange(
      HttpHandler handler,
      ConnectionBudget budget,
      String method,
      String target,
      Headers headers,
      int fieldBytes) {
    this(handler, budget, method, fieldBytes);
    arrival = new Arrival(target, headers, contentLength(headers), new Body());
    arrival.body.announce(arrival.contentLength);
  }

  /** For a request that has come whole, and goes to {@link #serve}. */
  ServerExchange(HttpHandler handler, ConnectionBudget budget, String method, int fieldBytes) {
    this.handler = handler;
    this.budget = budget;
    this.method = method;
    this.headBytes = ConnectionBudget.REQUEST_BYTES + fieldBytes;
    this.sinceTick = budget.tick();
  }

  private static long contentLength(Headers headers) {
    return headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1);
  }

  abstract void write(HttpResponse response);

  final boolean isHead() {
    return method.equals("HEAD");
  }

  /** Whether the client awaits a 100 before it sends the body (RFC 9110, section 10.1.1). */
  final boolean asksFirst() {
    return HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(
        requireNonNull(arrival).headers.get(HttpHeaderNames.EXPECT));
  }

  final boolean hasStalled() {
    return !inHand && budget.hasStalledSince(sinceTick);
  }

  /** Holds the memory for the head and returns null, or returns the request's refusal. */
  final @Nullable HttpResponse admit(ServerOptions options) {
    return admit(requireNonNull(arrival).target, arrival.contentLength, options);
  }

  private @Nullable HttpResponse admit(String target, long contentLength, ServerOptions options) {
    waitsLong = options.waitsLong.test(method, target);
    HttpResponse refusal =
        contentLength > options.maxBodyBytes
            ? budget.refusals().tooLarge()
            : budget.admitHead(target, headBytes, waitsLong);
    heldBytes = refusal == null ? headBytes : 0;
    return refusal;
  }

  /** Holds a piece of the body and returns null, or returns the request's refusal. */
  final @Nullable HttpResponse receive(ByteBuf piece, ServerOptions options) {
    Body body = requireNonNull(arrival).body;
    if (!body.fill(piece, options.maxBodyBytes)) {
      return budget.refusals().tooLarge();
    }
    return holdBody(body.capacity());
  }

  private @Nullable HttpResponse holdBody(int bodyBytes) {
    int bytes = headBytes + bodyBytes;
    HttpResponse refusal =
        bytes == heldBytes ? null : budget.admitMore(bytes - heldBytes, bytes, waitsLong);
    heldBytes = refusal == null ? bytes : heldBytes;
    return refusal;
  }

  @Override
  public final boolean hold(int bytes) {
    boolean fits = inHand && budget.admitMore(bytes, heldBytes + bytes, waitsLong) == null;
    heldBytes += fits ? bytes : 0;
    return fits;
  }

  final void dispatch() {
    Arrival whole = requireNonNull(arrival);
    arrival = null;
    if (takeInHand(whole.contentLength, whole.body.length())) {
      try {
        handler.handle(
            new HttpRequest(method, whole.target, whole.headers, whole.body.take()), this);
      } catch (RuntimeException e) {
        onHandlerFailed(e);
      }
    }
  }

  /** Admits and dispatches a whole request, whose body is within the limit. */
  final void serve(LentRequest request, ServerOptions options) {
    long contentLength = contentLength(request.headers());
    HttpResponse refusal = admit(request.target(), contentLength, options);
    refusal = refusal == null ? holdBody(request.length()) : refusal;
    if (refusal != null) {
      refuse(refusal);
    } else if (takeInHand(contentLength, request.length())) {
      try {
        handler.handleLent(request, this);
      } catch (RuntimeException e) {
        onHandlerFailed(e);
      }
    }
  }

  /** Returns false once it has refused a body that is not as long as was announced. */
  private boolean takeInHand(long contentLength, int bodyBytes) {
    if (contentLength >= 0 && contentLength != bodyBytes) {
      refuse(handler.error(400, "the body's length is not its content-length"));
      return false;
    }
    inHand = true;
    budget.onDispatched();
    return true;
  }

  private void onHandlerFailed(RuntimeException failure) {
    LOG.error("A request's handler failed", failure);
    refuse(handler.error(500, "the server failed; its log says why"));
  }

  /** Answers with an error of the server's own. */
  final void refuse(HttpResponse refusal) {
    handler.onRefused(refusal.status());
    respond(refusal);
  }

  /** Frees the request's memory, unless the handler still has it. */
  final void release() {
    if (!inHand) {
      arrival = null;
      budget.release(heldBytes);
      heldBytes = 0;
    }
  }

  /** No response will be written from now on. */
  final void end() {
    ended = true;
    release();
  }

  @Override
  public final void respond(HttpResponse response) {
    if (!loop().inEventLoop()) {
      try {
        // The task queue batches these: the loop is woken only if it sleeps, and writes once a
        // turn.
        loop().execute(() -> respond(response));
      } catch (RejectedExecutionException e) {
        LOG.debug("Dropped a response, since its connection's loop has shut down");
      }
      return;
    }
    if (beginResponse(response)) {
      // A response that cannot be written throws, and is followed by a 500.
      write(response);
      ended = true;
    }
  }

  /** On the loop: returns whether to write this response, or has written a refusal in its place. */
  final boolean beginResponse(HttpResponse response) {
    if (inHand) {
      inHand = false;
      budget.onAnswered();
    }
    release();
    HttpResponse refusal = ended ? null : budget.admitResponse(method, response);
    if (refusal != null) {
      handler.onRefused(refusal.status());
      write(refusal);
      ended = true;
    }
    return !ended;
  }

  @Override
  public final EventLoop loop() {
    return budget.eventLoop();
  }
}
