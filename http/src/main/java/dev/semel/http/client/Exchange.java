package dev.semel.http.client;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure.Kind;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request, from the moment that it is made until its response or failure. The client's queue or
 * one connection holds it at a time, and only the holder ends it. Connections of both protocols
 * only report what they saw. This class alone decides what that proves:
 *
 * <ul>
 *   <li><i>Certainly not sent:</i> no byte was written, or the server says that it did not read the
 *       request and has sent no part of a response.
 *   <li><i>Answered:</i> a final response has ended with the length that it announced.
 *   <li><i>In doubt:</i> everything else.
 * </ul>
 */
public abstract class Exchange implements ResponseHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor fetches the rest of a longer body by itself. */
  private static final int TOUCHED_BYTES = 512;

  final String method;
  final String target;
  final byte[] requestBody;
  final int timeoutMillis;
  private final @Nullable BooleanSupplier deadlinePassed;

  /** When its timeout began to run. */
  private long sinceNanos = System.nanoTime();

  /** The monotonic clock stands still while a machine is suspended, and the wall clock may not. */
  private long sinceWallMillis;

  // Over HTTP/2: its stream, and the ping that follows the last of its bytes so far.
  int streamId;
  long provingPing;

  /** Some part of a response has come, if only an interim one. */
  private boolean heard;

  private int status;
  private @Nullable Headers headers;
  private @Nullable Body body;
  private boolean truncated;

  /**
   * Starts the timeout.
   *
   * @param target the path and query as they travel, already percent-encoded
   * @param deadlinePassed null unless the request must not arrive late. It is asked just before the
   *     first byte goes to the socket, and a request that has missed its deadline fails as
   *     certainly not sent. The timeout then bounds the wait for a connection, and starts again at
   *     that byte. Whatever has not been delivered at the timeout is dropped, with the connection
   *     if need be. Such a request is costly to leave in doubt, so it is never written to a stale
   *     connection.
   */
  protected Exchange(
      String method,
      String target,
      byte[] body,
      long timeoutMillis,
      @Nullable BooleanSupplier deadlinePassed) {
    this.method = method;
    this.target = target;
    this.requestBody = body;
    this.timeoutMillis = (int) Math.min(Math.max(0, timeoutMillis), Integer.MAX_VALUE);
    this.deadlinePassed = deadlinePassed;
  }

  /** Writes the request's header fields. It is called at most once, on the client's loop. */
  protected abstract void writeFields(FieldWriter out);

  /**
   * Whether it is no longer wanted, and must fail as certainly not sent. It is asked when a
   * connection is ready to write it.
   */
  protected boolean isCalledOff() {
    return false;
  }

  /**
   * Whether a request with a deadline may be written on a connection that opened at this {@link
   * System#nanoTime}. If not, it waits beside that connection for up to 2 s, and is asked again
   * after {@code again} has run on any thread.
   */
  protected boolean mayUse(long openedNanos, Runnable again) {
    return true;
  }

  /** Where the response's body goes. It is called at most once, when the head has come. */
  protected Body newBody() {
    return new Body();
  }

  /**
   * Reads what the subclass is about to need, and returns any number that depends on it. Many
   * exchanges are touched in a row, so that their cache misses overlap.
   */
  protected int touch() {
    return 0;
  }

  /** As {@link #touch}, for all that its writing needs. */
  final int touchRequest() {
    int sum = touch() + target.length();
    for (int at = Math.min(requestBody.length, TOUCHED_BYTES) - 1;
        at >= 0;
        at -= CACHE_LINE_BYTES) {
      sum += requestBody[at];
    }
    return sum;
  }

  final boolean hasDeadline() {
    return deadlinePassed != null;
  }

  final long sinceNanos() {
    return sinceNanos;
  }

  final long timeoutAtNanos() {
    return sinceNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Some servers answer 411 to a POST that does not say that it is empty. */
  final boolean announcesLength() {
    return requestBody.length > 0 || !(method.equals("HEAD") || method.equals("GET"));
  }

  /**
   * Whether its first byte may no longer be written. If it has a deadline, its timeout starts
   * again, so that a wait for a connection costs it no time for its response.
   */
  final boolean isLate() {
    if (deadlinePassed == null) {
      return false;
    }
    // The clocks are read first, so that a pause in between cannot lengthen the request's life.
    sinceNanos = System.nanoTime();
    sinceWallMillis = System.currentTimeMillis();
    return deadlinePassed.getAsBoolean();
  }

  /** The time since its deadline was asked about, by whichever clock has advanced more. */
  final long millisSinceAsked() {
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos),
        System.currentTimeMillis() - sinceWallMillis);
  }

  /**
   * Whether more of it may go to the socket now. A process that wakes from a pause serves its
   * sockets before its timers, so each write asks.
   */
  final boolean mayContinue() {
    return deadlinePassed == null || millisSinceAsked() < timeoutMillis;
  }

  /** The final response's status, or 0 before it has come. */
  final int status() {
    return status;
  }

  /** A block before the final response is an interim one, and a block after it holds trailers. */
  final void onHead(int status, Headers headers) {
    heard = true;
    if (this.headers == null && status >= 200) {
      this.status = status;
      this.headers = headers;
      this.body = newBody();
    }
  }

  /** Returns false if no more can be taken, in which case the response must be ended now. */
  final boolean onContent(ByteBuf piece, int maxBytes) {
    truncated = body == null || !body.fill(piece, maxBytes);
    return !truncated;
  }

  /** The body may lack its end. */
  final void onCut() {
    truncated = true;
  }

  /** Ends it if it {@link #isCalledOff}, and returns whether it did. */
  final boolean endIfCalledOff() {
    boolean calledOff = isCalledOff();
    if (calledOff) {
      endUnwritten(Kind.LATE, "it was called off before it could be sent");
    }
    return calledOff;
  }

  final void endLate() {
    endUnwritten(Kind.LATE, "its deadline passed before it could be sent");
  }

  /** No byte of the request was written. */
  final void endUnwritten(Kind kind, String why) {
    fail(kind, false, why);
  }

  /** The server says that it never took the request, which any part of a response disproves. */
  final void endRefused(Kind kind, String why) {
    fail(kind, heard, heard ? why + ", after its response had begun" : why);
  }

  /** The request was written, and its stream, its connection or its time has ended. */
  final void endInterrupted(Kind kind, String why) {
    fail(kind, true, why);
  }

  /** The server has ended the response, or {@link #onContent} has refused more of it. */
  final void endResponse(ClientOptions options) {
    if (headers == null || body == null) {
      endInterrupted(Kind.INVALID, "the response has no status");
    } else if (truncated && !options.truncateBodies) {
      endInterrupted(
          Kind.INVALID,
          "the response was cut short, or is over the limit of " + options.maxBodyBytes + " bytes");
    } else if (!truncated && !isAsAnnounced(headers, body.length())) {
      endInterrupted(
          Kind.BROKEN,
          "the response ended after " + body.length() + " bytes, which is not its content-length");
    } else {
      try {
        onResponse(new HttpResponse(status, headers, body.take(), truncated));
      } catch (RuntimeException e) {
        LOG.error("A response's handler failed", e);
      }
    }
  }

  /** Some responses have no body by rule, whatever they announce (RFC 9110, section 6.4.1). */
  private boolean isAsAnnounced(Headers fields, int length) {
    return !fields.contains(CONTENT_LENGTH)
        || fields.getLong(CONTENT_LENGTH, -1) == length
        || method.equals("HEAD")
        || status == 204
        || status == 304;
  }

  /** A handler that throws must not break the connection that called it. */
  private void fail(Kind kind, boolean maybeSent, String why) {
    try {
      onFailure(new HttpFailure(kind, maybeSent, why));
    } catch (RuntimeException e) {
      LOG.error("A response's handler failed", e);
    }
  }
}
