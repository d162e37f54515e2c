package dev.semel.http.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/** How long a connection has gone without a sign of life from its server. */
final class IdleTime {
  /** Linux's number for the state of a connection that neither end has closed. */
  private static final int TCP_ESTABLISHED = 1;

  private final Channel channel;
  private long sinceNanos;

  /** The monotonic clock stands still while a machine is suspended, and the wall clock may not. */
  private long sinceWallMillis;

  IdleTime(Channel channel) {
    this.channel = channel;
    restart();
  }

  void restart() {
    sinceNanos = System.nanoTime();
    sinceWallMillis = System.currentTimeMillis();
  }

  long millis() {
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos),
        System.currentTimeMillis() - sinceWallMillis);
  }

  /**
   * Whether the server may be about to close the connection, or has closed it. After a pause or a
   * long turn, the kernel can know of a close that the loop has not read yet.
   */
  boolean isStale(long limitMillis) {
    try {
      return millis() >= limitMillis
          || (channel instanceof EpollSocketChannel socket
              && socket.tcpInfo().state() != TCP_ESTABLISHED);
    } catch (ChannelException closed) {
      return true;
    }
  }
}
