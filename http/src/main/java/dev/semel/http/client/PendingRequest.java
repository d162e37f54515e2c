package dev.semel.http.client;

import dev.semel.http.client.HttpFailure.Kind;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A request that a client has taken. Its queue or one connection holds it at a time, and only the
 * holder ends it.
 *
 * @param limits null unless the request has a deadline
 */
record PendingRequest(
    OutgoingRequest request,
    Caller caller,
    int timeoutMillis,
    long timeoutAtNanos,
    @Nullable SendLimits limits) {
  static PendingRequest of(
      OutgoingRequest request, Caller caller, long timeoutMillis, @Nullable SendLimits limits) {
    int millis = (int) Math.min(Math.max(0, timeoutMillis), Integer.MAX_VALUE);
    long atNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    return new PendingRequest(request, caller, millis, atNanos, limits);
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
    loop.execute(() -> caller.fail(new HttpFailure(kind, false, why)));
  }
}
