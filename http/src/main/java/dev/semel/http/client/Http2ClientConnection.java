package dev.semel.http.client;

import dev.semel.http.Body;
import dev.semel.http.Headers;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.h2.Http2Connection;
import dev.semel.http.h2.ReceivedHeaders;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of an HTTP/2 connection. It takes no request before the server's settings have
 * come, so none is ever in doubt on a connection that never worked.
 */
final class Http2ClientConnection extends Http2Connection implements ClientConnection {
  /**
   * The silence timeout is counted in periodic checks. A pause of this process then counts as one
   * check, and does not drop a healthy connection.
   */
  private static final int SILENT_CHECKS = 4;

  /** How long a server has to show that it has read a request that has timed out. */
  private static final long DELIVERY_PROOF_MILLIS = 750;

  private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>();
  private final Channel channel;
  private final Origin origin;
  private final ClientOptions options;
  private final Pool pool;
  private final IdleTime idle;

  private boolean hasSettings;
  private long maxStreams = Long.MAX_VALUE;

  /** Wider than an ID, so that running out of them is not an overflow. */
  private long nextId;

  /** It takes no more requests, and closes when the open ones end. */
  private boolean draining;

  private boolean closed;
  private boolean flushing;

  /** Nothing has been read since a request was sent. */
  private boolean awaitingRead;

  private int silentChecks;

  /** Set while the socket is full, when a new request would wait in a buffer past its deadline. */
  private @Nullable ChannelFuture unfinishedWrite;

  /** Pings are numbered. An answer shows that the server has read all that came before its ping. */
  private long lastPing;

  private long lastPingAnswered;

  Http2ClientConnection(
      ChannelHandlerContext context, Origin origin, ClientOptions options, Pool pool) {
    super(context, options.linger);
    this.channel = context.channel();
    this.origin = origin;
    this.options = options;
    this.pool = pool;
    this.idle = new IdleTime(channel);
    this.nextId = options.firstStreamId;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer.clientPreface();
    Http2Settings settings = new Http2Settings().pushEnabled(false);
    if (options.serverLoop >= 0) {
      settings.put(LOOP_SETTING, Long.valueOf(options.serverLoop));
    }
    open(settings);
    scheduleSilenceCheck();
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
    return hasSettings && !draining && unfinishedWrite == null && streams.size() < maxStreams;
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
    if (!pending.mayBegin(channel.eventLoop())) {
      return;
    }
    Stream stream = new Stream((int) nextId, pending);
    nextId += 2;
    draining = nextId > Integer.MAX_VALUE;
    awaitingRead = true;
    pending.streamId = stream.id;
    streams.put(stream.id, stream);
    OutgoingRequest request = pending.takeRequest();
    HttpScheme scheme = origin.secure() ? HttpScheme.HTTPS : HttpScheme.HTTP;
    writer.field(PseudoHeaderName.METHOD.value(), HttpMethod.valueOf(request.method()).asciiName());
    writer.field(PseudoHeaderName.SCHEME.value(), scheme.name());
    writer.field(PseudoHeaderName.AUTHORITY.value(), origin.authority());
    writer.field(PseudoHeaderName.PATH.value(), request.target());
    if (request.body().length > 0) {
      writer
          .fields()
          .number(HttpHeaderNames.CONTENT_LENGTH, AsciiString.EMPTY_STRING, request.body().length);
    }
    request.writeFields(writer.fields());
    send(stream.id, request.body(), 0, request.body().length);
    flushIfLimited(pending);
  }

  @Override
  public boolean isOpen(int id) {
    return streams.containsKey(id);
  }

  @Override
  public boolean mayResume(int id) {
    return streams.get(id).pending.mayContinue();
  }

  @Override
  public void onResumed(int id) {
    flushIfLimited(streams.get(id).pending);
  }

  private List<Stream> openStreams() {
    return List.copyOf(streams.values());
  }

  private void forget(Stream stream) {
    streams.remove(stream.id);
    forget(stream.id);
  }

  /** The clocks have just been read for a request with a deadline, so it must not linger. */
  private void flushIfLimited(PendingRequest pending) {
    if (pending.limits == null) {
      return;
    }
    flushing = true;
    ChannelFuture written = writer.flushNow();
    flushing = false;
    if (!written.isDone()) {
      unfinishedWrite = written;
      written.addListener(done -> channel.eventLoop().execute(() -> onWritten(written)));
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
    Stream stream = streams.get(id);
    if (stream == null) {
      return;
    }
    if (stream.headers == null) {
      if (headers.status < 0) {
        throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "bad status");
      }
      stream.status = headers.status;
      if (stream.status >= 200) {
        stream.headers = headers.toHeaders();
      }
    }
    if (endStream) {
      complete(stream);
    }
  }

  @Override
  public void onData(int id, byte[] bytes, int offset, int length, boolean endStream) {
    Stream stream = streams.get(id);
    if (stream == null) {
      return;
    }
    if (!stream.received.fill(bytes, offset, length, options.maxBodyBytes)) {
      cancel(stream);
      finish(stream, true);
    } else if (endStream) {
      complete(stream);
    }
  }

  private void complete(Stream stream) {
    if (!isSending(stream.id)) {
      end(stream);
    } else {
      cancel(stream);
    }
    finish(stream, false);
  }

  private void finish(Stream stream, boolean truncated) {
    if (stream.headers == null) {
      stream.pending.fail(new HttpFailure(Kind.INVALID, true, "the response has no status"));
      return;
    }
    pool.onStatus(stream.status);
    HttpResponse response =
        new HttpResponse(stream.status, stream.headers, stream.received.take(), truncated);
    if (truncated) {
      stream.pending.onTooLarge(response, options);
    } else {
      stream.pending.succeed(response);
    }
  }

  @Override
  public void abandon(PendingRequest pending) {
    Stream stream = streams.get(pending.streamId);
    if (stream != null) {
      if (pending.limits != null) {
        demandProofOfDelivery();
      }
      cancel(stream);
    }
  }

  /**
   * A stream's reset travels behind its request, and so cannot withdraw one that is stuck in a
   * buffer. Only the connection's reset can, but that leaves every other request here in doubt.
   */
  private void demandProofOfDelivery() {
    long ping = ++lastPing;
    writer.ping(false, ping);
    Runnable check =
        () -> {
          if (lastPingAnswered < ping) {
            close(Kind.BROKEN, "a request timed out, and the server did not answer a ping");
          }
        };
    channel.eventLoop().schedule(check, DELIVERY_PROOF_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void onPingAnswered(long payload) {
    lastPingAnswered = Math.max(lastPingAnswered, payload);
  }

  @Override
  public void onAborted(int id, boolean refused, String why) {
    Stream stream = streams.get(id);
    if (stream == null) {
      return;
    }
    end(stream);
    stream.pending.fail(new HttpFailure(Kind.BROKEN, !refused, why));
  }

  @Override
  public void onGoAway(int lastStream) {
    draining = true;
    // All are taken out first: the handler of one might close the client, and so fail the rest.
    var untaken = openStreams().stream().filter(stream -> stream.id > lastStream).toList();
    untaken.forEach(this::forget);
    closeIfDrained();
    HttpFailure failure = new HttpFailure(Kind.BROKEN, false, "the server is going away");
    untaken.forEach(stream -> stream.pending.fail(failure));
  }

  private void cancel(Stream stream) {
    writer.reset(stream.id, Http2Error.CANCEL);
    end(stream);
  }

  private void end(Stream stream) {
    boolean wasFull = !hasRoom();
    forget(stream);
    if (wasFull && hasRoom()) {
      pool.onRoom(this);
    }
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (draining && streams.isEmpty()) {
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
    var open = openStreams();
    open.forEach(this::forget);
    if (open.isEmpty() && lastPingAnswered >= lastPing) {
      channel.close();
    } else {
      Transport.abort(channel);
    }
    pool.onClosed(this, why);
    HttpFailure failure = new HttpFailure(kind, true, why);
    open.forEach(stream -> stream.pending.fail(failure));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    idle.restart();
    super.channelRead(context, bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    awaitingRead = false;
    silentChecks = 0;
    super.channelReadComplete(context);
  }

  private void scheduleSilenceCheck() {
    long nanos = options.silenceTimeout.toNanos() / SILENT_CHECKS;
    channel.eventLoop().schedule(this::checkSilence, nanos, TimeUnit.NANOSECONDS);
  }

  private void checkSilence() {
    if (closed) {
      return;
    }
    if (awaitingRead || !streams.isEmpty()) {
      silentChecks++;
      if (silentChecks == 2) {
        awaitingRead = true;
        writer.ping(false, 0);
      } else if (silentChecks > SILENT_CHECKS) {
        close(Kind.BROKEN, "silent for " + options.silenceTimeout.toMillis() + " ms");
      }
    }
    scheduleSilenceCheck();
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
      channel.eventLoop().execute(() -> close(Kind.BROKEN, HttpFailure.describe(cause)));
    } else {
      close(Kind.BROKEN, HttpFailure.describe(cause));
    }
  }

  /** One request that awaits its response. */
  static final class Stream {
    final int id;
    final Body received = new Body();
    final PendingRequest pending;
    int status;

    /** Null until the final response, as against a 1xx, has begun. */
    @Nullable Headers headers;

    Stream(int id, PendingRequest pending) {
      this.id = id;
      this.pending = pending;
    }
  }
}
