package dev.semel.http.server;

import dev.semel.http.HttpRequest;
import dev.semel.http.HttpResponse;
import dev.semel.http.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP/1.1 and HTTP/2 on one port. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  private static final long DRAIN_MILLIS = 1000;

  /** With Netty's 16, a busy loop would leave a health check behind a long queue of newcomers. */
  private static final int ACCEPTS_PER_TURN = 64;

  /** The unit in which connections count as idle, and messages as stalled. */
  private static final long TICK_MILLIS = 1000;

  /** A connection is not read from while more than this waits to be written to it. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(2 << 20, 4 << 20);

  private final Channel listener;
  private final ChannelGroup connections;

  private HttpServer(Channel listener, ChannelGroup connections) {
    this.listener = listener;
    this.connections = connections;
  }

  /** Binds, blocking until it has. Connections are spread over the loops. */
  public static HttpServer start(
      EventLoopGroup loops, InetSocketAddress address, ServerOptions options, HttpHandler handler)
      throws IOException {
    ChannelGroup connections = new DefaultChannelGroup(loops.next(), true);
    ConnectionLimit limit = new ConnectionLimit(options.maxConnections);
    Map<EventExecutor, LoopConnections> byLoop = new HashMap<>();
    long loopBytes = options.memoryBytes / StreamSupport.stream(loops.spliterator(), false).count();
    loops.forEach(loop -> byLoop.put(loop, new LoopConnections(new LoopBudget(loopBytes), limit)));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN))
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .handler(limit)
            .childHandler(new Acceptor(connections, limit, byLoop, options, handler))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      Throwable cause = bound.cause();
      throw new IOException("cannot listen on " + where + ": " + cause.getMessage(), cause);
    }
    byLoop.forEach(
        (loop, own) -> {
          Future<?> ticks =
              loop.scheduleWithFixedDelay(
                  own::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
          bound.channel().closeFuture().addListener(closed -> ticks.cancel(false));
        });
    return new HttpServer(bound.channel(), connections);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Stops listening, gives the requests in hand a second to finish, and closes every connection.
   * Blocks, so it must not be called on one of the server's loops.
   */
  @Override
  public void close() {
    if (!listener.isOpen()) {
      return;
    }
    listener.close().awaitUninterruptibly();
    connections.forEach(
        connection -> connection.pipeline().fireUserEventTriggered(ConnectionEvent.DRAIN));
    connections.newCloseFuture().awaitUninterruptibly(DRAIN_MILLIS);
    connections.close().awaitUninterruptibly();
  }

  static void dispatch(HttpHandler handler, HttpRequest request, Responder responder) {
    try {
      handler.handle(request, responder);
    } catch (RuntimeException e) {
      LOG.error("A request's handler failed", e);
      responder.respond(handler.error(500, "the server failed; its log says why"));
    }
  }

  /** The loop's task queue batches these: it is woken only if it sleeps, and writes once a turn. */
  static void respondOnLoop(Responder responder, HttpResponse response) {
    try {
      responder.loop().execute(() -> responder.respond(response));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a response, since its connection's loop has shut down");
    }
  }

  private static final class Acceptor extends ChannelInitializer<Channel> {
    private final ChannelGroup connections;
    private final ServerOptions options;
    private final HttpHandler handler;
    private final @Nullable SslContext tls;
    private final ConnectionLimit limit;
    private final Map<EventExecutor, LoopConnections> byLoop;
    private final Refusals refusals;

    Acceptor(
        ChannelGroup connections,
        ConnectionLimit limit,
        Map<EventExecutor, LoopConnections> byLoop,
        ServerOptions options,
        HttpHandler handler) {
      this.limit = limit;
      this.byLoop = byLoop;
      this.refusals = Refusals.of(handler, options);
      this.connections = connections;
      this.options = options;
      this.handler = handler;
      this.tls = options.tls == null ? null : options.tls.serverContext();
    }

    @Override
    protected void initChannel(Channel channel) {
      LoopConnections own = Objects.requireNonNull(byLoop.get(channel.eventLoop()));
      ConnectionBudget budget =
          new ConnectionBudget(channel, own.budget(), limit, refusals, options.healthPath);
      own.add(budget);
      channel
          .closeFuture()
          .addListener(
              done -> {
                own.remove(budget);
                limit.onClosed(channel.parent());
              });
      connections.add(channel);
      ChannelPipeline pipeline = channel.pipeline();
      if (tls != null) {
        pipeline.addLast(tls.newHandler(channel.alloc()));
      }
      pipeline.addLast(budget, new IdleCloser(options.idleTimeout.toMillis()), new Tail());
      ChannelHandlerContext tail = pipeline.lastContext();
      pipeline.addBefore(tail.name(), null, new ProtocolDetector(tail, options, handler, budget));
    }
  }

  /** Drains first, so that an HTTP/2 client learns that a request on its way was not taken. */
  private static final class IdleCloser extends IdleStateHandler {
    IdleCloser(long idleMillis) {
      super(0, 0, idleMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      context.fireUserEventTriggered(ConnectionEvent.DRAIN);
      context.executor().schedule(() -> context.close(), DRAIN_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Gets what no protocol handled. */
  private static final class Tail extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == ConnectionEvent.DRAIN) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
      context.close();
    }
  }
}
