package dev.semel.http.client;

import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure.Kind;
import io.netty.channel.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request from the moment that a client takes it until its handler has heard how it ended. */
final class PendingRequest {
  private static final Logger LOG = LoggerFactory.getLogger(PendingRequest.class);

  final long timeoutMillis;

  /** Null unless the request has a deadline. */
  final @Nullable SendLimits limits;

  private final ResponseHandler handler;
  private final TimingWheel timeouts;

  /** Null once a connection has taken it: what waits for a response is kept small. */
  private @Nullable OutgoingRequest request;

  /** The connection that it was written to; null while it is certainly unsent. */
  @Nullable ClientConnection connection;

  int streamId;
  boolean ended;

  // Its place in the timeouts.
  long deadlineTick;
  @Nullable PendingRequest previous;
  @Nullable PendingRequest next;

  PendingRequest(
      OutgoingRequest request,
      long timeoutMillis,
      @Nullable SendLimits limits,
      ResponseHandler handler,
      TimingWheel timeouts) {
    this.limits = limits;
    this.request = request;
    this.timeoutMillis = timeoutMillis;
    this.handler = handler;
    this.timeouts = timeouts;
  }

  OutgoingRequest takeRequest() {
    OutgoingRequest taken = Objects.requireNonNull(request, "a request is sent once");
    request = null;
    return taken;
  }

  /** Whether its first byte may be written now. If not, it fails soon, as certainly not sent. */
  boolean mayBegin(EventLoop loop) {
    if (limits == null || limits.mayBegin()) {
      return true;
    }
    failUnsent(loop, Kind.LATE, "its deadline passed before it could be sent");
    return false;
  }

  /** Whether more of its body may be written now. If not, its timeout will end it. */
  boolean mayContinue() {
    return limits == null || limits.mayContinue();
  }

  /** Fails in a later turn of the loop, since a handler never runs within a call of send. */
  void failUnsent(EventLoop loop, Kind kind, String why) {
    connection = null;
    loop.execute(() -> fail(new HttpFailure(kind, false, why)));
  }

  /** Ends a request whose response is over the limit, and has been read up to it. */
  void onTooLarge(HttpResponse start, ClientOptions options) {
    if (options.truncateBodies) {
      succeed(start);
    } else {
      String why = "the response is over the limit of " + options.maxBodyBytes + " bytes";
      fail(new HttpFailure(Kind.INVALID, true, why));
    }
  }

  void succeed(HttpResponse response) {
    if (end()) {
      try {
        handler.onResponse(response);
      } catch (RuntimeException e) {
        LOG.error("A response's handler failed", e);
      }
    }
  }

  void fail(HttpFailure failure) {
    if (end()) {
      try {
        handler.onFailure(failure);
      } catch (RuntimeException e) {
        LOG.error("A response's handler failed", e);
      }
    }
  }

  private boolean end() {
    if (ended) {
      return false;
    }
    ended = true;
    timeouts.remove(this);
    return true;
  }
}
