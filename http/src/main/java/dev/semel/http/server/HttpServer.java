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
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP/1.1 and HTTP/2 on one port. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
  private static final long DRAIN_MILLIS = 1000;

  /** A connection is not read from while more than this waits to be written to it. */
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(2 << 20, 4 << 20);

  /** Passed down a connection's pipeline. */
  enum Event {
    /** Finish the requests in hand, take no more, and close. */
    DRAIN
  }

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
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .childHandler(new Acceptor(connections, options, handler))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      Throwable cause = bound.cause();
      throw new IOException("cannot listen on " + where + ": " + cause.getMessage(), cause);
    }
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
    connections.forEach(connection -> connection.pipeline().fireUserEventTriggered(Event.DRAIN));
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

  static HttpResponse tooLarge(HttpHandler handler, ServerOptions options) {
    return handler.error(413, "the body is over the limit of " + options.maxBodyBytes + " bytes");
  }

  private static final class Acceptor extends ChannelInitializer<Channel> {
    private final ChannelGroup connections;
    private final ServerOptions options;
    private final HttpHandler handler;
    private final @Nullable SslContext tls;

    Acceptor(ChannelGroup connections, ServerOptions options, HttpHandler handler) {
      this.connections = connections;
      this.options = options;
      this.handler = handler;
      this.tls = options.tls == null ? null : options.tls.serverContext();
    }

    @Override
    protected void initChannel(Channel channel) {
      if (connections.size() >= options.maxConnections) {
        LOG.debug("Refused a connection: {} are open", options.maxConnections);
        channel.close();
        return;
      }
      connections.add(channel);
      ChannelPipeline pipeline = channel.pipeline();
      if (tls != null) {
        pipeline.addLast(tls.newHandler(channel.alloc()));
      }
      pipeline.addLast(new IdleCloser(options.idleTimeout.toMillis()), new Tail());
      ChannelHandlerContext tail = pipeline.lastContext();
      pipeline.addBefore(tail.name(), null, new ProtocolDetector(tail, options, handler));
    }
  }

  /** Drains first, so that an HTTP/2 client learns that a request on its way was not taken. */
  private static final class IdleCloser extends IdleStateHandler {
    IdleCloser(long idleMillis) {
      super(0, 0, idleMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      context.fireUserEventTriggered(Event.DRAIN);
      context.executor().schedule(() -> context.close(), DRAIN_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Gets what no protocol handled. */
  private static final class Tail extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == Event.DRAIN) {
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
