package dev.semel.http.client;

import static java.util.Objects.requireNonNull;

import dev.semel.http.Headers;
import dev.semel.http.PacedLoop;
import dev.semel.http.Transport;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.h2.Http2Connection;
import dev.semel.http.h2.ReceivedHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of an HTTP/2 connection. It takes no request before the server's settings have
 * come, so none is ever in doubt on a connection that never worked.
 */
final class Http2ClientConnection extends Http2Connection implements Liveness.Watched {
  /** Encoding a request takes far less than this, unless the process is paused. */
  private static final int PAUSE_MILLIS = 2;

  /**
   * A write that has this many requests, or bytes of their bodies, takes no more with deadlines.
   */
  private static final int MOST_IN_A_WRITE = 64;

  private static final int FULL_WRITE_BYTES = 16 << 10;

  /** A socket that has gathered this much may soon be full. */
  private static final int LONG_READ_BYTES = 48 << 10;

  private final StreamSlots slots;
  private final Channel channel;
  private final Origin origin;
  private final ClientOptions options;
  private final Pool pool;
  private final IdleTime idle;
  private final Liveness liveness;
  private final TimeoutAlarm alarm;

  /** For each method, the pseudo-headers other than the path. */
  private final Map<String, Headers> pseudoHeaders = new HashMap<>();

  private String lastMethod = "";
  private Headers lastPseudoHeaders = new Headers();

  private boolean hasSettings;
  private boolean opened;
  private long openedNanos;
  private long maxStreams = Long.MAX_VALUE;

  /** The highest stream on which any part of a response has come. */
  private int lastHeardId;

  /** It takes no more requests, and closes when the open ones end. */
  private boolean draining;

  /** Whether a request has waited for it to open, or beside it, since it was last used. */
  private boolean wasAwaited;

  private boolean closed;

  /** What the present turn has read. */
  private int readBytes;

  /** Nothing reads it. It keeps the compiler from removing the reads that fill the cache. */
  @SuppressWarnings("unused")
  private int prefetched;

  /** Set while the socket is full, when a new request would wait in a buffer past its deadline. */
  private @Nullable ChannelFuture unfinishedWrite;

  Http2ClientConnection(
      ChannelHandlerContext context, Origin origin, ClientOptions options, Pool pool) {
    super(context, Duration.ZERO);
    this.channel = context.channel();
    EventLoop loop = channel.eventLoop();
    this.origin = origin;
    this.options = options;
    this.pool = pool;
    idle = new IdleTime(channel);
    slots = new StreamSlots(options.firstStreamId);
    alarm = new TimeoutAlarm(loop, this::expire);
    liveness = new Liveness(loop, this, options.silenceTimeout);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writer.clientPreface();
    Http2Settings settings = new Http2Settings().pushEnabled(false);
    if (options.serverLoop >= 0) {
      settings.put(LOOP_SETTING, Long.valueOf(options.serverLoop));
    }
    open(settings);
  }

  @Override
  public void onSettings(Http2Settings settings) {
    if (closed) {
      return;
    }
    openedNanos = hasSettings ? openedNanos : System.nanoTime();
    hasSettings = true;
    Long limit = settings.maxConcurrentStreams();
    if (limit != null) {
      maxStreams = limit;
    }
    // A connection that allows no streams from the start has not opened yet, as the pool sees it.
    if (hasRoom()) {
      wasAwaited |= !opened;
      opened = true;
      pool.onRoom(this);
    } else if (opened && maxStreams == 0) {
      retire();
    }
  }

  @Override
  public boolean isConnected() {
    return channel.isActive();
  }

  @Override
  public boolean hasOpenRequests() {
    return slots.count() > 0;
  }

  @Override
  public void ping(long number) {
    writer.ping(false, number);
  }

  @Override
  public long openedNanos() {
    return openedNanos;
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
  public void onHeld() {
    wasAwaited = true;
  }

  @Override
  public boolean isRetired() {
    return draining;
  }

  @Override
  public void retire() {
    draining = true;
    closeIfDrained();
  }

  /** Writes the queue's first requests. Those with deadlines share no write with others. */
  @Override
  public void send(Queue<Exchange> queue) {
    wasAwaited = false;
    if (queue.element().hasDeadline()) {
      sendInTime(queue);
    } else {
      while (hasRoom() && !queue.isEmpty() && !queue.element().hasDeadline()) {
        Exchange next = queue.remove();
        if (!next.endIfCalledOff()) {
          write(next);
        }
      }
      writer.flushNow();
    }
    reviewBeat();
  }

  /** Input waits for the beat only while that holds nothing up, at this end or at the server. */
  private void reviewBeat() {
    if (options.followsBeat) {
      boolean follows = hasRoom() && !isHeldBack() && readBytes < LONG_READ_BYTES;
      ((PacedLoop) channel.eventLoop()).beat().setFollows(channel, follows);
    }
  }

  /**
   * After a pause while requests were encoded, their deadlines are asked about again. Header
   * compression has state, so if one is late by then, only the connection's end withdraws it.
   */
  private void sendInTime(Queue<Exchange> queue) {
    Exchange first = queue.remove();
    if (first.endIfCalledOff()) {
      return;
    } else if (first.isLate()) {
      first.endLate();
      return;
    }
    List<Exchange> written = writeWithOthers(first, queue);
    while (!closed && first.millisSinceAsked() >= PAUSE_MILLIS) {
      if (written.stream().anyMatch(Exchange::isLate)) {
        close(Kind.BROKEN, "this process was paused while it wrote another request", written);
        return;
      }
    }
    flush(first);
  }

  /** Encodes a request with a deadline, and those of the next that may share its write. */
  private List<Exchange> writeWithOthers(Exchange first, Queue<Exchange> queue) {
    List<Exchange> written = new ArrayList<>(Math.min(1 + queue.size(), MOST_IN_A_WRITE));
    int bytes = 0;
    for (Exchange next = first; ; next = queue.remove()) {
      write(next);
      written.add(next);
      bytes += next.requestLength;
      boolean isFull = written.size() == MOST_IN_A_WRITE || bytes >= FULL_WRITE_BYTES || !hasRoom();
      if (!options.sharesWrites || isFull || !isInTime(queue.peek(), first)) {
        return written;
      }
    }
  }

  private boolean isInTime(@Nullable Exchange exchange, Exchange first) {
    return exchange != null
        && exchange.hasDeadline()
        && pool.mayUse(exchange, this)
        && !exchange.isCalledOff()
        && !exchange.isLateBeside(first);
  }

  private void write(Exchange exchange) {
    slots.add(exchange);
    draining = !slots.hasIdsLeft();
    exchange.provingPing = liveness.onWritten();
    alarm.cover(exchange.timeoutAtNanos());
    if (!exchange.method.equals(lastMethod)) {
      lastMethod = exchange.method;
      lastPseudoHeaders = pseudoHeaders.computeIfAbsent(lastMethod, this::pseudoHeaders);
    }
    exchange.writeHead(writer, lastPseudoHeaders);
    send(exchange.streamId, exchange.requestBytes, exchange.requestOffset, exchange.requestLength);
  }

  private Headers pseudoHeaders(String method) {
    return Headers.of(PseudoHeaderName.METHOD.value(), AsciiString.of(method))
        .add(PseudoHeaderName.SCHEME.value(), origin.secure() ? "https" : "http")
        .add(PseudoHeaderName.AUTHORITY.value(), origin.authority())
        .shared();
  }

  @Override
  public boolean isOpen(int id) {
    return slots.get(id) != null;
  }

  @Override
  public boolean mayResume(int id) {
    return requireNonNull(slots.get(id)).mayContinue();
  }

  @Override
  public void onResumed(int id) {
    Exchange exchange = requireNonNull(slots.get(id));
    if (exchange.hasDeadline()) {
      exchange.provingPing = liveness.onWritten();
      flush(exchange);
    }
  }

  /** Gives the socket a request with a deadline, whose clocks have just been read. */
  private void flush(Exchange exchange) {
    ChannelFuture written = writer.flushNow();
    if (!written.isDone()) {
      unfinishedWrite = written;
      written.addListener(done -> onWritten(written));
      watch(written, exchange.timeRemains());
    }
  }

  /** Netty would finish a write whenever the socket has room, even on waking from a long pause. */
  private void watch(ChannelFuture written, BooleanSupplier timeRemains) {
    if (written.isDone()) {
      return;
    } else if (timeRemains.getAsBoolean()) {
      ((PacedLoop) channel.eventLoop()).beforeSockets(() -> watch(written, timeRemains));
    } else {
      close(Kind.TIMEOUT, "the server did not read a request before its timeout");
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
  public void prefetch(int id) {
    Exchange exchange = slots.get(id);
    prefetched = exchange == null ? 0 : exchange.status() + exchange.touch();
  }

  @Override
  public boolean onWhole(int id, ReceivedHeaders headers, ByteBuf body) {
    Exchange exchange = slots.get(id);
    if (exchange == null
        || exchange.status() != 0
        || headers.status < 200
        || headers.tooLarge
        || body.readableBytes() > options.maxBodyBytes) {
      return false;
    }
    lastHeardId = Math.max(lastHeardId, id);
    endStream(exchange, headers.status, false);
    exchange.endWhole(headers.status, headers.fields, body, options);
    return true;
  }

  @Override
  public void onHeaders(int id, ReceivedHeaders headers, boolean endStream) throws Http2Exception {
    Exchange exchange = slots.get(id);
    if (exchange == null) {
      return;
    } else if (headers.status < 0) {
      throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "bad status");
    } else if (headers.tooLarge) {
      throw Http2Exception.streamError(id, Http2Error.PROTOCOL_ERROR, "the head is too long");
    }
    lastHeardId = Math.max(lastHeardId, id);
    exchange.onHead(headers.status, headers.fields);
    if (endStream) {
      finish(exchange, false);
    }
  }

  @Override
  public void onData(int id, ByteBuf data, boolean endStream) {
    Exchange exchange = slots.get(id);
    if (exchange != null && (!exchange.onContent(data, options.maxBodyBytes) || endStream)) {
      finish(exchange, !endStream);
    }
  }

  private void finish(Exchange exchange, boolean early) {
    endStream(exchange, exchange.status(), early);
    exchange.endResponse(options);
  }

  private void endStream(Exchange exchange, int status, boolean early) {
    if (early || isSending(exchange.streamId)) {
      writer.reset(exchange.streamId, Http2Error.CANCEL);
    }
    end(exchange);
    if (status != 0) {
      liveness.onAnswered();
      pool.onStatus(this, status);
    }
  }

  private void expire(long nowNanos) {
    for (Exchange exchange : slots.expired(nowNanos, alarm::cover)) {
      if (closed) {
        return; // It has failed all the others.
      }
      if (exchange.hasDeadline()) {
        liveness.demandProofOfDelivery(exchange.provingPing);
      }
      // Where silence ends a connection, a timeout shows only that its caller was in a hurry.
      onUnanswered(options.silenceTimeout == null);
      writer.reset(exchange.streamId, Http2Error.CANCEL);
      end(exchange);
      exchange.endInterrupted(Kind.TIMEOUT, HttpFailure.noResponse(origin, exchange.timeoutMillis));
    }
    slots.shrink();
  }

  @Override
  public void onPingAnswered(long payload) {
    liveness.onPingAnswered(payload);
  }

  @Override
  public void onAborted(int id, String why) {
    Exchange exchange = slots.get(id);
    if (exchange == null) {
      return;
    }
    onUnanswered(true);
    end(exchange);
    exchange.endInterrupted(Kind.BROKEN, why);
  }

  private void onUnanswered(boolean blamesConnection) {
    pool.onUnanswered(this);
    if (blamesConnection && liveness.onFailed() && !draining) {
      pool.onSpoilt();
      draining = true;
    }
  }

  /**
   * A server that disowns a stream that it has answered cannot be believed about the others, so
   * they all stay open until they are answered or the connection ends.
   */
  @Override
  public void onGoAway(int lastStream) {
    draining = true;
    // All are taken out first: the handler of one might close the client, and so fail the rest.
    List<Exchange> untaken = lastStream < lastHeardId ? List.of() : removeAbove(lastStream);
    if (!untaken.isEmpty()) {
      pool.onUnanswered(this);
    }
    closeIfDrained();
    untaken.forEach(exchange -> exchange.endRefused(Kind.BROKEN, "the server is going away"));
  }

  private void end(Exchange exchange) {
    boolean wasFull = !hasRoom();
    remove(exchange);
    if (wasFull && hasRoom()) {
      pool.onRoom(this);
    }
    closeIfDrained();
  }

  private List<Exchange> removeAbove(int lastId) {
    List<Exchange> removed = slots.select(each -> each.streamId > lastId);
    removed.forEach(this::remove);
    return removed;
  }

  private void remove(Exchange exchange) {
    forget(exchange.streamId);
    slots.remove(exchange);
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
    close(kind, why, List.of());
  }

  /** {@code late} is a request of which the socket has been given nothing. */
  private void close(Kind kind, String why, List<Exchange> late) {
    if (closed) {
      return;
    }
    closed = true;
    draining = true;
    alarm.cancel();
    List<Exchange> open = removeAbove(0);
    if (open.isEmpty() && !liveness.awaitsProof()) {
      channel.close();
    } else {
      Transport.abort(channel);
    }
    if (!open.isEmpty()) {
      pool.onUnanswered(this);
    } else if (wasAwaited) {
      pool.onAwaitedInVain(this);
    }
    pool.onClosed(this, why);
    for (Exchange exchange : open) {
      if (late.contains(exchange)) {
        exchange.endLate();
      } else {
        exchange.endInterrupted(kind, why);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    idle.restart();
    readBytes += ((ByteBuf) bytes).readableBytes();
    super.channelRead(context, bytes);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    liveness.onRead();
    reviewBeat();
    readBytes = 0;
    super.channelReadComplete(context);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(Kind.BROKEN, "the server closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(Kind.BROKEN, HttpFailure.describe(cause));
  }
}
