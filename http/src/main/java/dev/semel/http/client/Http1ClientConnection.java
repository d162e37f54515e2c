package dev.semel.http.client;

import dev.semel.http.Transport;
import dev.semel.http.client.HttpFailure.Kind;
import dev.semel.http.h1.Http1;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's end of an HTTP/1.1 connection: one request at a time, kept alive between them. */
final class Http1ClientConnection extends SimpleChannelInboundHandler<HttpObject>
    implements ClientConnection {
  /** A socket that has input is read again within this time, unless the loop stands still. */
  private static final long NEXT_READ_NANOS = 100_000_000;

  /** The client closes an idle connection after this long. See also {@link IdleLimit}. */
  static final int IDLE_SECONDS = 3;

  /** An idle socket's buffer takes a request with a body of this size in one write. */
  private static final int SURE_TO_FIT_BYTES = 4096;

  /** A response's values may hold any byte but these three (RFC 9110, 5.5). */
  private static final HttpHeadersFactory RESPONSE_HEADERS =
      DefaultHttpHeadersFactory.headersFactory()
          .withValueValidator(
              value -> {
                for (int i = 0; i < value.length(); i++) {
                  if ("\r\n\0".indexOf(value.charAt(i)) >= 0) {
                    throw new IllegalArgumentException("a header has a forbidden character");
                  }
                }
              });

  /** Netty's decoder, which also tells whether it holds bytes that belong to no response. */
  final class Decoder extends HttpResponseDecoder {
    private Decoder() {
      super(Http1.limits().setHeadersFactory(RESPONSE_HEADERS));
    }

    private boolean hasInputLeft() {
      return actualReadableBytes() > 0;
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage head) {
      return (current != null && current.method.equals("HEAD")) || super.isContentAlwaysEmpty(head);
    }
  }

  final Decoder decoder = new Decoder();

  private final Channel channel;
  private final Origin origin;
  private final ClientOptions options;
  private final Pool pool;
  private final IdleLimit idleLimit;
  private final IdleTime idle;
  private final TimeoutAlarm alarm;

  /** Whether {@link ResponseReads} may have left input unread since the alarm last rang. */
  private boolean heldBack;

  private boolean ready;
  private long openedNanos;
  private boolean retired;

  /** Whether a request has waited beside it since it was last used. */
  private boolean wasHeld;

  private boolean closed;

  /**
   * Some of the latest request has not gone to the socket. After a failed write, reading ends the
   * request.
   */
  private boolean writing;

  private @Nullable Exchange current;

  /** The current request's response has ended, but the read that brought it has not. */
  private boolean answered;

  private boolean reusable;

  Http1ClientConnection(
      Channel channel, Origin origin, ClientOptions options, Pool pool, IdleLimit idleLimit) {
    this.idleLimit = idleLimit;
    this.idle = new IdleTime(channel);
    this.alarm = new TimeoutAlarm(channel.eventLoop(), this::expire);
    this.channel = channel;
    this.origin = origin;
    this.options = options;
    this.pool = pool;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!origin.secure()) {
      becomeReady();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        becomeReady();
      } else {
        close(Kind.UNREACHABLE, HttpFailure.describe(handshake.cause()));
      }
    } else if (event instanceof IdleStateEvent && hasRoom()) {
      close(Kind.CLOSED, "idle");
    }
  }

  private void becomeReady() {
    if (closed) {
      return;
    }
    ready = true;
    openedNanos = System.nanoTime();
    idle.restart();
    pool.onRoom(this);
  }

  @Override
  public boolean isConnected() {
    return channel.isActive();
  }

  @Override
  public long openedNanos() {
    return openedNanos;
  }

  @Override
  public boolean hasRoom() {
    return ready && !closed && current == null;
  }

  @Override
  public boolean isStale() {
    return idle.isStale(Math.max(idleLimit.millis(), wasHeld ? IdleLimit.HELD_MILLIS : 0));
  }

  @Override
  public void onHeld() {
    wasHeld = true;
  }

  @Override
  public boolean isRetired() {
    return retired;
  }

  @Override
  public void retire() {
    retired = true;
    if (current == null) {
      close(Kind.CLOSED, "the connection was retired");
    }
  }

  @Override
  public void send(Queue<Exchange> queue) {
    Exchange exchange = queue.remove();
    DefaultHttpRequest start;
    try {
      start = encode(exchange);
    } catch (IllegalArgumentException e) {
      // Netty's message could quote a header's value, which may be a secret.
      exchange.endUnwritten(Kind.INVALID, "the target or a header has a forbidden character");
      return;
    }
    if (exchange.endIfCalledOff()) {
      return;
    } else if (exchange.isLate()) {
      exchange.endLate();
      return;
    }
    current = exchange;
    wasHeld = false;
    alarm.cover(exchange.timeoutAtNanos());
    writing = true;
    channel.write(start); // If this fails, so does the write that follows it.
    byte[] bytes = exchange.requestBody();
    if (!exchange.hasDeadline() || bytes.length <= SURE_TO_FIT_BYTES) {
      finishWriting(bytes, 0);
      return;
    }
    // Netty would write the rest whenever the socket has room, however late. A server cannot act
    // without the last byte, so that byte waits for one more look at the clocks.
    int last = bytes.length - 1;
    channel
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, 0, last)))
        .addListener(
            written -> {
              if (written.isSuccess() && !closed && exchange.mayContinue()) {
                finishWriting(bytes, last);
              }
            });
  }

  private void finishWriting(byte[] bytes, int from) {
    ByteBuf rest = Unpooled.wrappedBuffer(bytes, from, bytes.length - from);
    channel
        .writeAndFlush(new DefaultLastHttpContent(rest))
        .addListener(written -> writing = !written.isSuccess());
  }

  private DefaultHttpRequest encode(Exchange exchange) {
    HttpMethod method = HttpMethod.valueOf(exchange.method);
    DefaultHttpRequest out =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, exchange.target());
    out.headers().add(HttpHeaderNames.HOST, origin.authority());
    // Some servers take a head that was cut short for a whole one. If the length has come, they
    // then miss the body, and do not act on an empty one.
    if (exchange.announcesLength()) {
      HttpUtil.setContentLength(out, exchange.requestLength);
    }
    exchange.writeFields(out.headers()::add);
    return out;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (current == null || answered) {
      close(Kind.INVALID, "the server spoke unasked");
      return;
    }
    Exchange exchange = current;
    if (part.decoderResult().isFailure()) {
      onUndecodable(part.decoderResult().cause());
    } else if (part instanceof HttpResponse head) {
      exchange.onHead(head.status().code(), Http1.read(head.headers()));
      idleLimit.onAnnounced(head.headers().get("keep-alive"));
      reusable = HttpUtil.isKeepAlive(head);
    } else if (exchange.status() != 0 && part instanceof HttpContent content) {
      if (!exchange.onContent(content.content(), options.maxBodyBytes)) {
        close("the response was too large", open -> open.endResponse(options));
      } else if (content instanceof LastHttpContent) {
        answered = true;
        if (hasEndedWithoutCloseNotify()) {
          exchange.onCut();
        }
        pool.onStatus(this, exchange.status());
        idle.restart();
        // After an early response, the next request would wait behind the rest of this one.
        reusable &= !writing;
      }
    }
  }

  /** Only that shows that a body which ends with the connection is whole (RFC 9112, 9.8). */
  private boolean hasEndedWithoutCloseNotify() {
    SslHandler tls = channel.isActive() ? null : channel.pipeline().get(SslHandler.class);
    return tls != null && !tls.sslCloseFuture().isSuccess();
  }

  /** Netty's message could quote the response, in which a service may echo a secret. */
  private void onUndecodable(Throwable cause) {
    if (cause instanceof PrematureChannelClosureException) {
      close(Kind.BROKEN, "the server closed the connection within its response");
    } else if (cause instanceof TooLongFrameException) {
      close(Kind.INVALID, "the response's head is too long");
    } else {
      close(Kind.INVALID, "the response is not HTTP/1.1");
    }
  }

  /**
   * The connection is used again only after all that has arrived is read. Otherwise a server that
   * answers one request twice would have its second answer taken for the next request's.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    heldBack |= ResponseReads.holdBack(channel);
    Exchange exchange = current;
    if (exchange == null || !answered) {
      return;
    }
    if (reusable && !decoder.hasInputLeft() && !retired && channel.isActive()) {
      current = null;
      answered = false;
      pool.onRoom(this);
      exchange.endResponse(options);
    } else {
      close(Kind.CLOSED, "the connection cannot be used again");
    }
  }

  /** Closing the connection is the only way to withdraw a request in HTTP/1.1. */
  private void expire(long nowNanos) {
    if (heldBack && !writing) {
      // A response that only waits for this loop to read it is not late.
      heldBack = false;
      alarm.cover(nowNanos + NEXT_READ_NANOS);
    } else if (current != null && nowNanos - current.timeoutAtNanos() >= 0) {
      close(Kind.TIMEOUT, HttpFailure.noResponse(origin, current.timeoutMillis));
    } else if (current != null) {
      alarm.cover(current.timeoutAtNanos());
    }
  }

  @Override
  public void close(Kind kind, String why) {
    close(why, open -> open.endInterrupted(kind, why));
  }

  /** {@code end} ends the current request, unless its whole response has come. */
  private void close(String why, Consumer<Exchange> end) {
    if (closed) {
      return;
    }
    closed = true;
    alarm.cancel();
    Exchange open = current;
    current = null;
    if ((open == null || answered) && !writing) {
      channel.close();
    } else {
      Transport.abort(channel);
    }
    if (open != null && !answered) {
      pool.onUnanswered(this);
    } else if (wasHeld) {
      pool.onAwaitedInVain(this);
    }
    pool.onClosed(this, why);
    if (open != null && answered) {
      open.endResponse(options);
    } else if (open != null) {
      end.accept(open);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (hasRoom()) {
      idleLimit.onServerTimeout(idle.millis());
    }
    close(Kind.BROKEN, "the server closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String why = HttpFailure.describe(cause);
    if (CertificateVerdict.isRejection(context, cause)) {
      close(why, open -> open.endRefused(Kind.UNREACHABLE, why));
    } else {
      close(Kind.BROKEN, why);
    }
  }
}
