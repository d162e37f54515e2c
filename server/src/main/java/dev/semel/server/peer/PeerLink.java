package dev.semel.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.http.TlsHandler;
import dev.semel.http.Transport;
import dev.semel.server.map.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The connection that carries one channel to one peer. It is dialled when there is a frame for it.
 */
final class PeerLink {
  /**
   * A frame is accepted while fewer bytes than this are queued, so even the largest frame fits an
   * idle link. Entries and snapshots are held back long before that.
   */
  static final int MAX_QUEUED_BYTES = 48 << 20;

  /** The wait is short and does not grow, so that a peer that returns is reached at once. */
  private static final long REDIAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final int CONNECT_MILLIS = 1_000;

  /**
   * A connection whose bytes go unacknowledged for this long is dropped. Otherwise TCP would back
   * off during a partition, and stay silent for up to minutes after it has healed.
   */
  private static final Duration UNACKNOWLEDGED = Duration.ofSeconds(2);

  /**
   * A link that is unused for this long is closed, so that a node keeps no socket to a former peer.
   */
  private static final int IDLE_SECONDS = 60;

  private final Hello hello;
  private final Address address;
  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final @Nullable PeerTls tls;
  private final ConnectionWarnings warnings;

  /** Is told which process has answered at the address, each time that the link opens. */
  private final LongConsumer onOpen;

  /** Bytes taken by {@link #send} and not yet given to the kernel or dropped. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile long noDialBeforeNanos = System.nanoTime();

  private volatile long calleeProcess = Hello.UNKNOWN_PROCESS;
  private volatile long usedNanos;

  // The rest belongs to the loop.
  private final ArrayDeque<ByteBuf> waiting = new ArrayDeque<>();
  private State state = State.DOWN;
  private volatile @Nullable Channel channel;

  private enum State {
    DOWN,
    DIALLING,
    OPEN,
    CLOSED
  }

  PeerLink(
      Hello hello,
      Address address,
      EventLoop loop,
      @Nullable PeerTls tls,
      ConnectionWarnings warnings,
      LongConsumer onOpen) {
    this.hello = hello;
    this.address = address;
    this.loop = loop;
    this.tls = tls;
    this.warnings = warnings;
    this.onOpen = onOpen;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Transport.socketChannel())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(new Setup());
    Transport.limitDelivery(bootstrap, UNACKNOWLEDGED);
  }

  /** Queues a frame, from any thread, and says whether there was room. */
  boolean send(byte[] payload, int length) {
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      return false;
    }
    ByteBuf frame = Frames.encode(ByteBufAllocator.DEFAULT, payload, length);
    queuedBytes.addAndGet(frame.readableBytes());
    if (loop.inEventLoop()) {
      enqueue(frame);
    } else {
      loop.execute(() -> enqueue(frame));
    }
    return true;
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  /** Ends the wait after a failed dial, because the peer has just connected to this node. */
  void onPeerSeen() {
    noDialBeforeNanos = System.nanoTime();
  }

  /**
   * The process that listens at the address, or {@link Hello#UNKNOWN_PROCESS}. Only a link that is
   * in use knows, because an idle one outlasts a machine that has lost power.
   */
  long calleeProcess() {
    boolean inUse = System.nanoTime() - usedNanos < UNACKNOWLEDGED.toNanos();
    return inUse ? calleeProcess : Hello.UNKNOWN_PROCESS;
  }

  /** How many segments the kernel has sent again, or 0 where it does not tell. */
  long retransmissions() {
    try {
      return channel instanceof EpollSocketChannel socket && socket.isActive()
          ? socket.tcpInfo().totalRetrans()
          : 0;
    } catch (ChannelException closed) {
      return 0;
    }
  }

  void close() {
    loop.execute(
        () -> {
          state = State.CLOSED;
          if (channel != null) {
            channel.close();
          }
        });
  }

  private void enqueue(ByteBuf frame) {
    waiting.add(frame);
    if (state == State.DOWN && System.nanoTime() - noDialBeforeNanos >= 0) {
      dial();
    } else if (state == State.DOWN || state == State.CLOSED) {
      dropWaiting();
    } else {
      flush();
    }
  }

  /** A host sends a peer one frame a turn, so there is nothing to gain by waiting for another. */
  private void flush() {
    Channel open = channel;
    if (state != State.OPEN || open == null) {
      return;
    }
    while (!waiting.isEmpty()) {
      int length = waiting.element().readableBytes();
      open.write(waiting.remove()).addListener(_ -> queuedBytes.addAndGet(-length));
    }
    open.flush();
    usedNanos = System.nanoTime();
  }

  private void dropWaiting() {
    while (!waiting.isEmpty()) {
      queuedBytes.addAndGet(-waiting.element().readableBytes());
      waiting.remove().release();
    }
  }

  private void dial() {
    state = State.DIALLING;
    // A name lookup can block, and its answer can change while the peer is down.
    CompletableFuture.supplyAsync(address::resolve, Thread::startVirtualThread)
        .thenAcceptAsync(this::connect, loop);
  }

  private void connect(InetSocketAddress resolved) {
    if (state == State.CLOSED) {
      return;
    }
    if (resolved.isUnresolved()) {
      warnings.warn(summary(), "no such host");
      onDown();
      return;
    }
    ChannelFuture attempt = bootstrap.connect(resolved);
    channel = attempt.channel();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            attempt.channel().closeFuture().addListener(_ -> onDown());
          } else {
            warnings.warn(summary(), attempt.cause());
            loop.execute(this::onDown);
          }
        });
  }

  private void onDown() {
    if (state == State.DIALLING) {
      noDialBeforeNanos = System.nanoTime() + REDIAL_NANOS;
    }
    if (state != State.CLOSED) {
      state = State.DOWN;
    }
    channel = null;
    calleeProcess = Hello.UNKNOWN_PROCESS;
    dropWaiting();
  }

  private String summary() {
    return "no connection to node " + hello.to() + " at " + address;
  }

  private final class Setup extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel fresh) {
      if (tls != null) {
        fresh
            .pipeline()
            .addLast(
                new TlsHandler(
                    tls.dialling()
                        .get()
                        .newEngine(fresh.alloc(), address.bareHost(), address.port()),
                    null));
      }
      fresh
          .pipeline()
          .addLast(new ReadTimeoutHandler(Hello.HANDSHAKE_SECONDS), new Frames(), new Greeter());
    }
  }

  /** Says hello and reads the answer, the only frame that ever comes back. */
  private final class Greeter extends SimpleChannelInboundHandler<Frames.Payload> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Frames.encode(context.alloc(), hello.encode()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frames.Payload answer) {
      OptionalLong callee = Hello.welcomedBy(answer.copy());
      if (callee.isEmpty()) {
        warnings.warn(summary(), "it refuses: " + new String(answer.copy(), UTF_8));
        context.close();
      } else if (state == State.DIALLING) {
        context
            .pipeline()
            .replace(ReadTimeoutHandler.class, "idle", new IdleStateHandler(0, IDLE_SECONDS, 0));
        state = State.OPEN;
        calleeProcess = callee.getAsLong();
        flush();
        onOpen.accept(calleeProcess);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      warnings.warn(summary(), cause);
      context.close();
    }
  }
}
