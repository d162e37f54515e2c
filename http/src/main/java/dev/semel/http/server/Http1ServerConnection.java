package dev.semel.http.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.http.Body;
import dev.semel.http.FieldWriter;
import dev.semel.http.HttpResponse;
import dev.semel.http.h1.Http1;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's end of an HTTP/1.1 connection. Pipelined requests run one after another. */
final class Http1ServerConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_PIPELINED = 16;
  private static final int LINGER_SECONDS = 5;

  /** About what the objects of one header field take, beside its text. */
  private static final int FIELD_BYTES = 64;

  /** Stands for the request when input is refused that has no head. */
  private static final HttpRequest NO_REQUEST =
      new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");

  private static final Pattern UP_TO_THE_PATH = Pattern.compile("(?i)^https?://[^/?]*/?");

  private final ChannelHandlerContext context;
  private final ServerOptions options;
  private final HttpHandler handler;
  private final ConnectionBudget budget;

  /** Requests not yet answered, in order. Only the first has been started. */
  private final ArrayDeque<Exchange> pipeline = new ArrayDeque<>();

  /** The request being read; null between requests and while one is skipped. */
  private @Nullable Exchange arriving;

  private boolean draining;

  /** The pipeline ends with a response that closes the connection, so further input is dropped. */
  private boolean ending;

  Http1ServerConnection(
      ChannelHandlerContext context,
      ServerOptions options,
      HttpHandler handler,
      ConnectionBudget budget) {
    this.budget = budget;
    this.context = context;
    this.options = options;
    this.handler = handler;
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext unused, HttpObject part) {
    if (ending) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      onMalformed(part.decoderResult().cause());
    } else if (part instanceof HttpRequest request) {
      onHead(request);
    } else if (arriving != null && part instanceof HttpContent content) {
      onContent(arriving, content);
    }
  }

  private void onHead(HttpRequest request) {
    Exchange exchange = new Exchange(request);
    arriving = exchange;
    boolean asksFirst = exchange.asksFirst() && exchange.version.equals(HttpVersion.HTTP_1_1);
    HttpResponse refusal = exchange.admit(options);
    if (refusal != null) {
      // A body already on its way is read and dropped: closing now could destroy the response.
      refuse(refusal, !asksFirst);
    } else if (asksFirst && pipeline.isEmpty()) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private static int memoryOf(HttpRequest request) {
    int bytes = request.uri().length();
    for (var fields = request.headers().iteratorCharSequence(); fields.hasNext(); ) {
      var field = fields.next();
      bytes += FIELD_BYTES + field.getKey().length() + field.getValue().length();
    }
    return bytes;
  }

  private void onContent(Exchange exchange, HttpContent content) {
    HttpResponse refusal = exchange.receive(content.content(), options);
    if (refusal != null) {
      refuse(refusal, true);
    } else if (content instanceof LastHttpContent) {
      enqueue(exchange);
    }
  }

  /** A server must accept a whole URL as the target (RFC 9112, section 3.2.2). */
  private static String originForm(String target) {
    return target.startsWith("/") ? target : UP_TO_THE_PATH.matcher(target).replaceFirst("/");
  }

  private void onMalformed(Throwable cause) {
    int tooLong = cause instanceof TooLongHttpLineException ? 414 : 431;
    int status = cause instanceof TooLongFrameException ? tooLong : 400;
    refuse(handler.error(status, "not a valid HTTP request: " + cause.getMessage()), false);
  }

  /** Refusals are not counted in the budget, so only a few may queue before one closes. */
  private void refuse(HttpResponse refusal, boolean mayKeepAlive) {
    Exchange exchange = arriving == null ? new Exchange(NO_REQUEST) : arriving;
    exchange.release();
    exchange.refusal = refusal;
    exchange.keepAlive &= mayKeepAlive && pipeline.size() < MAX_PIPELINED;
    enqueue(exchange);
  }

  private void enqueue(Exchange exchange) {
    arriving = null;
    ending = !exchange.keepAlive;
    pipeline.add(exchange);
    if (pipeline.size() == 1) {
      exchange.start();
    } else {
      throttle();
    }
  }

  private void writeResponse(Exchange exchange, HttpResponse response) {
    ByteBuf content = Unpooled.wrappedBuffer(exchange.isHead() ? Body.EMPTY : response.body());
    FullHttpResponse out =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), content);
    FieldWriter fields = out.headers()::add;
    fields.fields(response.headers());
    out.headers().set(HttpHeaderNames.DATE, Date.from(Instant.now()));
    HttpUtil.setContentLength(out, response.body().length);
    boolean keepAlive = exchange.keepAlive && !draining;
    HttpUtil.setKeepAlive(out.headers(), exchange.version, keepAlive);
    if (!keepAlive) {
      // The exchange stays first in the pipeline, so that nothing behind it starts.
      context
          .writeAndFlush(out)
          .addListener(exchange.refusal == null ? ChannelFutureListener.CLOSE : sent -> linger());
      return;
    }
    context.writeAndFlush(out, context.voidPromise());
    pipeline.remove();
    Exchange next = pipeline.peek();
    if (next != null) {
      context.executor().execute(next::start);
      throttle();
    }
  }

  /**
   * A socket that is closed with input unread sends a reset, which may destroy the refusal before
   * it (RFC 9112, section 9.6). So input is dropped until the client closes, for a bounded time.
   */
  private void linger() {
    ending = true;
    DuplexChannel channel = (DuplexChannel) context.channel();
    if (channel.isInputShutdown()) {
      context.close();
    } else {
      channel.shutdownOutput();
      closeSoon();
    }
  }

  /**
   * A client may close its half after its last request, and still read. One that has gone looks the
   * same, so its connection is kept only for a bounded time.
   */
  private void onEndOfInput() {
    if (pipeline.isEmpty() || ((DuplexChannel) context.channel()).isOutputShutdown()) {
      context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else {
      pipeline.getLast().keepAlive = false;
    }
    closeSoon();
  }

  private void closeSoon() {
    Future<?> closing = context.executor().schedule(() -> context.close(), LINGER_SECONDS, SECONDS);
    context.channel().closeFuture().addListener(closed -> closing.cancel(false));
  }

  private void throttle() {
    boolean room = pipeline.size() < MAX_PIPELINED && context.channel().isWritable();
    budget.setReading(room);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext unused) {
    throttle();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext unused, Object event) {
    if (event == ConnectionEvent.DROP_STALLED) {
      // While this end does not read, the delay is not the client's.
      if (arriving != null && pipeline.isEmpty() && arriving.hasStalled()) {
        refuse(budget.refusals().stalledRequest(), false);
      }
    } else if (event == ConnectionEvent.EVICT) {
      // A client that has just sent a request takes this for the answer, which is then true.
      refuse(budget.refusals().tooManyConnections(), false);
    } else if (event instanceof ChannelInputShutdownEvent) {
      onEndOfInput();
    } else if (event == ConnectionEvent.DRAIN) {
      draining = true;
      if (pipeline.isEmpty()) {
        context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    if (arriving != null) {
      arriving.end();
    }
    while (pipeline.size() > 1) {
      pipeline.removeLast().end();
    }
  }

  /** A request for the handler, or one whose refusal only waits for its turn. */
  private final class Exchange extends ServerExchange {
    final HttpVersion version;
    boolean keepAlive;
    @Nullable HttpResponse refusal;

    Exchange(HttpRequest head) {
      super(
          handler,
          budget,
          head.method().name(),
          originForm(head.uri()),
          Http1.read(head.headers()),
          memoryOf(head));
      version = head.protocolVersion();
      keepAlive = HttpUtil.isKeepAlive(head);
    }

    void start() {
      if (refusal == null) {
        dispatch();
      } else {
        refuse(refusal);
      }
    }

    @Override
    void write(HttpResponse response) {
      writeResponse(this, response);
    }
  }
}
