package dev.semel.http.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts a server's connections as its listener accepts them, because a connection takes its file
 * descriptor long before a busy loop sees it.
 *
 * <p>A few spare connections are accepted over the limit, so that a newcomer can be refused in
 * words, or have its health check answered. With all the spares taken, the listener pauses.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  /** At the limit, a turn of the loops gets through about this many newcomers at most. */
  private static final int MOST_SPARES = 512;

  private final int limit;
  private final int spares;
  private final AtomicInteger open = new AtomicInteger();

  ConnectionLimit(int limit) {
    this.limit = limit;
    this.spares = Math.min(MOST_SPARES, limit / 3 + 2);
  }

  boolean isExceeded() {
    return open.get() > limit;
  }

  /** Whether so many spares are taken that each newcomer must displace one. */
  boolean isShortOfSpares() {
    return open.get() - limit > spares / 2;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    open.incrementAndGet();
    pauseOrResume(context.channel());
    context.fireChannelRead(accepted);
  }

  /** Called on the connection's loop, once for each connection that was accepted. */
  void onClosed(Channel listener) {
    if (open.decrementAndGet() - limit == spares - 1 && listener.isOpen()) {
      listener.eventLoop().execute(() -> pauseOrResume(listener));
    }
  }

  private void pauseOrResume(Channel listener) {
    listener.config().setAutoRead(open.get() - limit < spares);
  }
}
