package dev.semel.server.peer;

import dev.semel.http.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;

/** The socket options of connections between nodes. */
final class Sockets {
  /** The first TLS handshake of a busy JVM can take seconds. */
  static final int HANDSHAKE_SECONDS = 10;

  private static final int CONNECT_MILLIS = 1_000;

  /**
   * A connection whose bytes go unacknowledged for this long is dropped. Otherwise TCP would back
   * off during a partition, and stay silent for up to minutes after it has healed.
   */
  private static final int UNACKNOWLEDGED_MILLIS = 2_000;

  private Sockets() {}

  static Bootstrap dialler(EventLoop loop) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Transport.socketChannel())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS);
    return Epoll.isAvailable()
        ? bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS)
        : bootstrap;
  }

  static ServerBootstrap acceptor(EventLoop loop) {
    return new ServerBootstrap()
        .group(loop)
        .channel(Transport.serverChannel())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(512, 4096, 1 << 19));
  }
}
