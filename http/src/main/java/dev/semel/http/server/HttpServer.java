package dev.semel.http.server;

import dev.semel.http.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/** Serves HTTP/1.1 and HTTP/2 on one port. */
public final class HttpServer implements AutoCloseable {
  /**
   * Left to guess whether more are waiting, Netty's epoll transport accepts one connection a turn.
   * A busy loop would then leave a health check behind a long queue of newcomers.
   */
  private static final int ACCEPTS_PER_TURN = 512;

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

  /**
   * Binds, blocking until it has. Connections are spread over the loops, unless an HTTP/2 client
   * names the one that it wants.
   */
  public static HttpServer start(
      EventLoopGroup loops, InetSocketAddress address, ServerOptions options, HttpHandler handler)
      throws IOException {
    ChannelGroup connections = new DefaultChannelGroup(loops.next(), true);
    ConnectionLimit limit = new ConnectionLimit(options.maxConnections);
    Map<EventLoop, LoopConnections> byLoop = new LinkedHashMap<>();
    long loopBytes = options.memoryBytes / StreamSupport.stream(loops.spliterator(), false).count();
    for (EventExecutor executor : loops) {
      EventLoop loop = (EventLoop) executor;
      byLoop.put(loop, new LoopConnections(new LoopBudget(loopBytes), new ReadTurns(loop), limit));
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(ACCEPTS_PER_TURN))
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .handler(limit)
            .childHandler(new ConnectionSetup(connections, limit, byLoop, options, handler))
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
    connections.newCloseFuture().awaitUninterruptibly(ConnectionSetup.DRAIN_MILLIS);
    connections.close().awaitUninterruptibly();
  }
}
