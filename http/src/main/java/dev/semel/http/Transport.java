package dev.semel.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Event loops and the socket types that go with them: epoll on Linux, NIO elsewhere. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private static final Duration USUAL_INTERVAL = Duration.ofNanos(750_000);

  private Transport() {}

  /** Starts daemon event loops. Every client and server here needs loops made this way. */
  public static EventLoopGroup loops(String name, int threads) {
    return loops(name, threads, USUAL_INTERVAL);
  }

  /**
   * Starts {@link PacedLoop}s that, when they are busy, begin a turn only every {@code interval}.
   */
  public static EventLoopGroup loops(String name, int threads, Duration interval) {
    return loops(name, threads, interval, false);
  }

  /**
   * Starts one loop more, the first, which is dealt no channel unless one is registered with it.
   */
  public static EventLoopGroup loopsBesideOne(String name, int threads) {
    return loops(name, 1 + threads, USUAL_INTERVAL, true);
  }

  private static EventLoopGroup loops(
      String name, int threads, Duration interval, boolean sparesFirst) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true) {
          @Override
          protected Thread newThread(Runnable body, String threadName) {
            return PacedLoop.newThread(body, threadName);
          }
        },
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlers, Object... unused) {
        return new PacedLoop(this, executor, handlers, new Beat(), interval.toNanos());
      }

      @Override
      public IoEventLoop next() {
        IoEventLoop next = super.next();
        return sparesFirst && next.equals(iterator().next()) ? next() : next;
      }
    };
  }

  public static Class<? extends SocketChannel> socketChannel() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** The most file descriptors that this process may have open. */
  public static int maxOpenFiles() {
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : -1;
    return files > 0 ? (int) Math.min(files, Integer.MAX_VALUE) : Integer.MAX_VALUE;
  }

  /** Sets {@code TCP_USER_TIMEOUT} where there is such an option. Zero is the system's default. */
  public static void limitDelivery(Bootstrap bootstrap, Duration limit) {
    if (EPOLL && !limit.isZero()) {
      int millis = (int) Math.min(limit.toMillis(), Integer.MAX_VALUE);
      bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, millis);
    }
  }

  /** Closes with a reset, so that what Netty or the kernel has not sent is never delivered. */
  public static void abort(Channel channel) {
    if (channel.isActive()) {
      try {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
      } catch (ChannelException alreadyReset) {
        // Some systems refuse options once the peer has reset the socket, which then holds nothing.
      }
      // This passes over the TLS handler, which would first go on writing for some seconds.
      channel.pipeline().firstContext().close();
    } else {
      channel.close();
    }
  }

  public static Class<? extends ServerSocketChannel> serverChannel() {
    return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
