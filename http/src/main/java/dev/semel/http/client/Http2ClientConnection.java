package dev.semel.http.client;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.h2.Http2Connection;
import dev.semel.http.h2.ReceivedHeaders;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of an HTTP/2 connection. It takes no request before the server's settings have
 * come, so none is ever in doubt on a connection that never worked.
 */
final class Http2ClientConnection extends Http2Connection implements ClientConnection {
  /** A response that has begun to arrive. */
  private record Arriving(int status, Headers headers, Body body) {}

  private final StreamSlots slots;
  private final IntObjectHashMap<Arriving> arriving = new IntObjectHashMap<>();

  /** The limits of the open requests that have deadlines. */
  private final IntObjectHashMap<SendLimits> limits = new IntObjectHashMap<>();

  private final Channel channel;
  private final EventLoop loop;
  private final Origin origin;
  private final ClientOptions options;
  private final Pool pool;
  private final IdleTime idle;
  private final Liveness liveness;
  private final TimeoutAlarm alarm;

  /** For each method, the pseudo-headers other than the path. */
  private final Map<String, Headers> pseudoHeaders = new HashMap<>();

  private boolean hasSettings;
  private long maxStreams = Long.MAX_VALUE;

  /** It takes no more requests, and closes when the open ones end. */
  private boolean draining;

  private boolean closed;
  private boolean flushing;

  /** Set while the socket is full, when a new request would wait in a buffer past its deadline. */
  private @Nullable ChannelFuture unfinishedWrite;

  Http2ClientConnection(
      ChannelHandlerContext context, Origin origin, ClientOptions options, Pool pool) {
    super(context, options.linger);
    this.channel = context.channel();
    this.loop = channel.eventLoop();
    this.origin = origin;
    this.options = options;
    this.pool = pool;
    idle = new IdleTime(channel);
    slots = new StreamSlots(options.firstStreamId);
    alarm = new TimeoutAlarm(loop, this::expire);
    liveness =
        new Liveness(
            loop,
            writer,
            options.silenceTimeout,
            () -> slots.count() > 0,
            why -> close(Kind.BROKEN, why));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer.clientPreface();
    Http2Settings settings = new Http2Settings().pushEnabled(false);
    if (options.serverLoop >= 0) {
      settings.put(LOOP_SETTING, Long.valueOf(options.serverLoop));
    }
    open(settings);
    liveness.start();
  }

  @Override
  public void onSettings(Http2Settings settings) {
    if (closed) {
      return;
    }
    hasSettings = true;
    Long limit = settings.maxConcurrentStreams();
    if (limit != null) {
      maxStreams = limit;
    }
    pool.onRoom(this);
  }

  @Override
  public boolean hasRoom() {
    return hasSettings && !draining && unfinishedWrite == null && slots.count() < maxStreams;
  }

  /** A server announces its close with GOAWAY, but a firewall forgets a connection silently. */
  @Override
  public boolean isStale() {
    return idle.isStale(IdleLimit.USUAL_MILLIS);
  }

  @Override
  public void retire() {
    draining = true;
    closeIfDrained();
  }

  @Override
  public void send(PendingRequest pending) {
    if (!pending.mayBegin(loop)) {
      return;
    }
    int id = slots.add(pending);
    draining = !slots.hasIdsLeft();
    liveness.onSent();
    alarm.cover(pending.timeoutAtNanos());
    OutgoingRequest request = pending.request();
    byte[] target = request.target().getBytes(StandardCharsets.ISO_8859_1);
    byte[] body = request.body();
    FieldWriter fields = writer.fields();
    fields.sharedFields(pseudoHeaders(request.method()));
    fields.bytes(PseudoHeaderName.PATH.value(), target, 0, target.length);
    if (body.length > 0) {
      fields.number(HttpHeaderNames.CONTENT_LENGTH, AsciiString.EMPTY_STRING, body.length);
    }
    request.writeFields(fields);
    send(id, body, 0, body.length);
    if (pending.limits() != null) {
      limits.put(id, pending.limits());
      flushAtOnce();
    }
  }

  private Headers pseudoHeaders(String method) {
    Headers headers = pseudoHeaders.get(method);
    if (headers == null) {
      headers =
          new Headers()
              .add(PseudoHeaderName.METHOD.value(), HttpMethod.valueOf(method).asciiName())
              .add(
                  PseudoHeaderName.SCHEME.value(),
                  (origin.secure() ? HttpScheme.HTTPS : HttpScheme.HTTP).name())
              .add(PseudoHeaderName.AUTHORITY.value(), origin.authority());
      pseudoHeaders.put(method, headers);
    }
    return headers;
  }

  @Override
  public boolean isOpen(int id) {
    return slots.holds(id);
  }

  @Override
  public boolean mayResume(int id) {
    return !limits.containsKey(id) || limits.get(id).mayContinue();
  }

  @Override
  public void onResumed(int id) {
    if (limits.containsKey(id)) {
      flushAtOnce();
    }
  }

  /** The clocks have just been read for a request with a deadline, so it must not linger. */
  private void flushAtOnce() {
    flushing = true;
    ChannelFuture written = writer.flushNow();
    flushing = false;
    if (!written.isDone()) {
      unfinishedWrite = written;
      written.addListener(done -> loop.execute(() -> onWritten(written)));
    }
  }

  private void onWritten(ChannelFuture written) {
    if (written.equals(unfinishedWrite)) {
      unfinishedWrite = null;
      if (hasRoom()) {
        pool.onRoom(this);
      }
    }
  }

  @Override
  public void onSent(int id) {
    // The stream lives on until its response ends.
  }

  @Override
  public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) throws Http2Exception {
    if (!slots.holds(id)) {
      return;
    } else if (headers.status < 0) {
      throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "bad status");
    }
    // A block before the final response is a 1xx, and one after it holds trailers.
    Arriving response = arriving.get(id);
    if (response == null && headers.status >= 200) {
      response = new Arriving(headers.status, headers.toHeaders(), new Body());
      arriving.put(id, response);
    }
    if (endStream) {
      finish(id, response, false);
    }
  }

  @Override
  public void onData(int id, byte[] bytes, int offset, int length, boolean endStream) {
    Arriving response = arriving.get(id);
    if (response == null) {
      if (slots.holds(id)) {
        finish(id, null, !endStream);
      }
    } else if (!response.body().fill(bytes, offset, length, options.maxBodyBytes)) {
      finish(id, response, true);
    } else if (endStream) {
      finish(id, response, false);
    }
  }

  private void finish(int id, @Nullable Arriving response, boolean truncated) {
    Caller caller = truncated || isSending(id) ? cancel(id) : end(id);
    if (response == null) {
      caller.fail(new HttpFailure(Kind.INVALID, true, "the response has no status"));
      return;
    }
    pool.onStatus(response.status());
    caller.respond(
        new HttpResponse(response.status(), response.headers(), response.body().take(), truncated),
        options);
  }

  private void expire(long nowNanos) {
    for (int id :
        slots.ids().filter(id -> nowNanos - slots.timeoutAtNanos(id) >= 0).sorted().toArray()) {
      // The handler of an earlier one may have closed the connection.
      if (slots.holds(id)) {
        HttpFailure failure = HttpFailure.timeout(origin, slots.timeoutMillis(id));
        if (limits.containsKey(id)) {
          liveness.demandProofOfDelivery();
        }
        pool.onTimeout();
        cancel(id).fail(failure);
      }
    }
    slots.shrink();
    slots
        .ids()
        .mapToLong(id -> slots.timeoutAtNanos(id) - nowNanos)
        .min()
        .ifPresent(nanos -> alarm.cover(nowNanos + nanos));
  }

  @Override
  public void onPingAnswered(long payload) {
    liveness.onPingAnswered(payload);
  }

  @Override
  public void onAborted(int id, boolean refused, String why) {
    if (slots.holds(id)) {
      end(id).fail(new HttpFailure(Kind.BROKEN, !refused, why));
    }
  }

  @Override
  public void onGoAway(int lastStream) {
    draining = true;
    // All are taken out first: the handler of one might close the client, and so fail the rest.
    List<Caller> untaken = removeAbove(lastStream);
    closeIfDrained();
    HttpFailure failure = new HttpFailure(Kind.BROKEN, false, "the server is going away");
    untaken.forEach(caller -> caller.fail(failure));
  }

  private Caller cancel(int id) {
    writer.reset(id, Http2Error.CANCEL);
    return end(id);
  }

  private Caller end(int id) {
    boolean wasFull = !hasRoom();
    Caller caller = remove(id);
    if (wasFull && hasRoom()) {
      pool.onRoom(this);
    }
    closeIfDrained();
    return caller;
  }

  private List<Caller> removeAbove(int lastId) {
    int[] ids = slots.ids().filter(id -> id > lastId).sorted().toArray();
    return IntStream.of(ids).mapToObj(this::remove).toList();
  }

  private Caller remove(int id) {
    forget(id);
    arriving.remove(id);
    if (!limits.isEmpty()) {
      limits.remove(id);
    }
    return slots.remove(id);
  }

  private void closeIfDrained() {
    if (draining && slots.count() == 0) {
      close(Kind.BROKEN, "the connection takes no more requests");
    }
  }

  @Override
  public void onBroken(Http2Exception cause) {
    String what = hasSettings ? "the server broke HTTP/2: " : "the server does not speak HTTP/2: ";
    close(Kind.INVALID, what + cause.getMessage());
  }

  @Override
  public void close(Kind kind, String why) {
    if (closed) {
      return;
    }
    closed = true;
    draining = true;
    alarm.cancel();
    liveness.stop();
    List<Caller> open = removeAbove(0);
    if (open.isEmpty() && !liveness.awaitsProof()) {
      channel.close();
    } else {
      Transport.abort(channel);
    }
    pool.onClosed(this, why);
    HttpFailure failure = new HttpFailure(kind, true, why);
    open.forEach(caller -> caller.fail(failure));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    idle.restart();
    super.channelRead(context, bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    liveness.onRead();
    super.channelReadComplete(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(Kind.BROKEN, "the server closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (flushing) {
      // The write has failed at once, and a handler never runs within a call of send.
      draining = true;
      loop.execute(() -> close(Kind.BROKEN, HttpFailure.describe(cause)));
    } else {
      close(Kind.BROKEN, HttpFailure.describe(cause));
    }
  }
}
