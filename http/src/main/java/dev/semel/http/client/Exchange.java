package dev.semel.http.client;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.h2.FrameWriter;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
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
 *
 * <p>An object may {@link #begin} another request from the moment that it is told how one ended.
 */
public abstract class Exchange implements ResponseHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor fetches the rest of a longer body by itself. */
  private static final int TOUCHED_BYTES = 512;

  String method = "GET";
  int timeoutMillis;
  private boolean hasDeadline;
  private final @Nullable BooleanSupplier deadlinePassed;

  // The target is a string and then a part of an array. The body is a part of another.
  private String target = "/";
  private byte[] tail = Body.EMPTY;
  private int tailOffset;
  private int tailLength;
  byte[] requestBytes = Body.EMPTY;
  int requestOffset;
  int requestLength;

  /** When its timeout began to run. */
  private long sinceNanos;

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
   * The timeout starts when the client first looks at the request, which is after any linger.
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
    this.deadlinePassed = deadlinePassed;
    begin(method, target, timeoutMillis, deadlinePassed != null);
    body(body, 0, body.length);
  }

  /** For an object that must {@link #begin} each of its requests. */
  protected Exchange() {
    deadlinePassed = null;
  }

  /**
   * Makes this a new request with no body. The arguments mean what the constructor's do, and {@link
   * #isPastDeadline} is asked about a deadline.
   */
  protected final void begin(
      String method, String target, long timeoutMillis, boolean hasDeadline) {
    this.method = method;
    this.target = target;
    this.timeoutMillis = (int) Math.min(Math.max(0, timeoutMillis), Integer.MAX_VALUE);
    this.hasDeadline = hasDeadline;
    tailLength = 0;
    requestLength = 0;
    status = 0;
    heard = false;
    truncated = false;
    headers = null;
    body = null;
  }

  /** Gives the request a body, which must not change until the request has ended. */
  protected final void body(byte[] bytes, int offset, int length) {
    requestBytes = bytes;
    requestOffset = offset;
    requestLength = length;
  }

  /** Adds bytes to the target, which must not change until the request has ended. */
  protected final void targetTail(byte[] bytes, int offset, int length) {
    tail = bytes;
    tailOffset = offset;
    tailLength = length;
  }

  protected boolean isPastDeadline() {
    return deadlinePassed != null && deadlinePassed.getAsBoolean();
  }

  /**
   * Offers an HTTP/2 response that has come whole, where it lies. If this returns true, the request
   * has ended; if not, {@link #onResponse} follows with a copy. The arguments are valid only during
   * the call.
   */
  protected boolean onWhole(int status, Headers fields, byte[] bytes, int offset, int length) {
    return false;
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

  /** As {@link #touch}, for what only {@link #writeFields} needs. */
  protected int touchFields() {
    return 0;
  }

  /** As {@link #touch}, for all that its writing needs. */
  final int touchRequest() {
    int sum = touch() + touchFields() + target.length();
    for (int at = Math.min(requestLength, TOUCHED_BYTES) - 1; at >= 0; at -= CACHE_LINE_BYTES) {
      sum += requestBytes[requestOffset + at];
    }
    return sum;
  }

  final String target() {
    return tailLength == 0 ? target : target + new String(tail, tailOffset, tailLength, ISO_8859_1);
  }

  /** The body as an array of its own, or the whole of the caller's. */
  final byte[] requestBody() {
    return requestLength == requestBytes.length
        ? requestBytes
        : Arrays.copyOfRange(requestBytes, requestOffset, requestOffset + requestLength);
  }

  /** Begins a header block with all of the request's fields. */
  final void writeHead(FrameWriter writer, Headers pseudoHeaders) {
    writer.request(pseudoHeaders, target, tail, tailOffset, tailLength);
    if (announcesLength()) {
      writer.contentLength(requestLength);
    }
    writeFields(writer.fields());
  }

  final boolean hasDeadline() {
    return hasDeadline;
  }

  final void startTimeout(long nowNanos) {
    sinceNanos = nowNanos;
  }

  final long sinceNanos() {
    return sinceNanos;
  }

  final long timeoutAtNanos() {
    return sinceNanos + 1_000_000L * timeoutMillis;
  }

  /** Some servers answer 411 to a POST that does not say that it is empty. */
  final boolean announcesLength() {
    return requestLength > 0 || !(method.equals("HEAD") || method.equals("GET"));
  }

  /**
   * Whether its first byte may no longer be written. If it has a deadline, its timeout starts
   * again, so that a wait for a connection costs it no time for its response.
   */
  final boolean isLate() {
    if (!hasDeadline) {
      return false;
    }
    // The clocks are read first, so that a pause in between cannot lengthen the request's life.
    sinceNanos = System.nanoTime();
    sinceWallMillis = System.currentTimeMillis();
    return isPastDeadline();
  }

  /** As {@link #isLate}, with the clocks as they were read for an earlier request of its write. */
  final boolean isLateBeside(Exchange first) {
    if (isPastDeadline()) {
      return true;
    }
    sinceNanos = first.sinceNanos;
    sinceWallMillis = first.sinceWallMillis;
    return false;
  }

  /** The time since its deadline was asked about. */
  final long millisSinceAsked() {
    return millisSince(sinceNanos, sinceWallMillis);
  }

  /** By whichever clock has advanced more. */
  private static long millisSince(long nanos, long wallMillis) {
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos),
        System.currentTimeMillis() - wallMillis);
  }

  /**
   * Whether more of it may go to the socket now. A process that wakes from a pause serves its
   * sockets before its timers, so each write asks.
   */
  final boolean mayContinue() {
    return !hasDeadline || millisSinceAsked() < timeoutMillis;
  }

  /** {@link #mayContinue} for a request with a deadline, even once this object is another. */
  final BooleanSupplier timeRemains() {
    long nanos = sinceNanos;
    long wallMillis = sinceWallMillis;
    int limitMillis = timeoutMillis;
    return () -> millisSince(nanos, wallMillis) < limitMillis;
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
      this.headers = headers.copy();
      this.body = newBody();
      body.announce(headers.getLong(CONTENT_LENGTH, -1));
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

  /** A final response has come in one piece, which is within the limit on bodies. */
  final void endWhole(int status, Headers fields, ByteBuf content, ClientOptions options) {
    int length = content.readableBytes();
    try {
      if (isAsAnnounced(status, fields, length)
          && onWhole(status, fields, content.array(), content.readerIndex(), length)) {
        return;
      }
    } catch (RuntimeException e) {
      LOG.error("A response's handler failed", e);
      return;
    }
    onHead(status, fields);
    var unused = onContent(content, options.maxBodyBytes);
    endResponse(options);
  }

  /** The server has ended the response, or {@link #onContent} has refused more of it. */
  final void endResponse(ClientOptions options) {
    if (headers == null || body == null) {
      endInterrupted(Kind.INVALID, "the response has no status");
    } else if (truncated && !options.truncateBodies) {
      endInterrupted(
          Kind.INVALID,
          "the response was cut short, or is over the limit of " + options.maxBodyBytes + " bytes");
    } else if (!truncated && !isAsAnnounced(status, headers, body.length())) {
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
  private boolean isAsAnnounced(int status, Headers fields, int length) {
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
