package dev.semel.http.server;

import dev.semel.http.TlsHandler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each new connection's pipeline, on the loop that its client asks for if it does. */
final class ConnectionSetup extends ChannelInitializer<Channel> {
  /** How long the requests in hand have to finish when their connection is to be closed. */
  static final long DRAIN_MILLIS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionSetup.class);

  private final ChannelGroup connections;
  private final ServerOptions options;
  private final HttpHandler handler;
  private final @Nullable Supplier<SslContext> tls;
  private final ConnectionLimit limit;
  private final Map<EventLoop, LoopConnections> byLoop;
  private final List<EventLoop> loops;
  private final Refusals refusals;
  private final HandshakeQueue handshakes = new HandshakeQueue();

  /** A client names a loop by its place in the order of {@code byLoop}. */
  ConnectionSetup(
      ChannelGroup connections,
      ConnectionLimit limit,
      Map<EventLoop, LoopConnections> byLoop,
      ServerOptions options,
      HttpHandler handler) {
    this.limit = limit;
    this.byLoop = byLoop;
    this.loops = List.copyOf(byLoop.keySet());
    this.refusals = Refusals.of(handler, options);
    this.connections = connections;
    this.options = options;
    this.handler = handler;
    this.tls = options.tls;
  }

  @Override
  protected void initChannel(Channel channel) {
    connections.add(channel);
    ChannelPipeline pipeline = channel.pipeline();
    if (tls != null) {
      pipeline.addLast(
          new TlsHandler(
              tls.get().newEngine(channel.alloc()),
              ApplicationProtocolNames.HTTP_2,
              handshakes.of(channel)));
    }
    Newcomer newcomer = new Newcomer(channel);
    channel.closeFuture().addListener(done -> newcomer.onClosed());
    pipeline.addFirst(newcomer.gate).addLast(newcomer.detector, newcomer.tail);
    newcomer.joinLoop();
  }

  /** One connection, until its protocol and its loop are settled. */
  private final class Newcomer implements ProtocolDetector.Listener {
    final ProtocolDetector detector = new ProtocolDetector(this);
    final Tail tail = new Tail();
    final ReadGate gate;
    private final Channel channel;

    /** Null while the connection is between two loops. */
    private @Nullable ConnectionBudget budget;

    Newcomer(Channel channel) {
      this.channel = channel;
      this.gate = new ReadGate(channel);
    }

    @Override
    public void onHttp1() {
      ChannelHandlerContext output = channel.pipeline().context(tail);
      channel
          .pipeline()
          .addBefore(output.name(), null, new RequestDecoder(budget()))
          .addBefore(output.name(), null, new HttpResponseEncoder())
          .addBefore(
              output.name(), null, new Http1ServerConnection(output, options, handler, budget()))
          .remove(detector);
    }

    @Override
    public void onHttp2(long wantedLoop) {
      EventLoop loop =
          wantedLoop < 0 ? channel.eventLoop() : loops.get((int) (wantedLoop % loops.size()));
      if (loop.inEventLoop()) {
        speakHttp2();
        return;
      }
      // Nothing has been written or held yet, so the connection can start afresh on the other loop.
      channel.pipeline().remove(budget()).remove(IdleCloser.class);
      leaveLoop();
      channel.deregister().addListener(left -> loop.register(channel).addListener(this::onMoved));
    }

    private void onMoved(Future<?> registered) {
      if (registered.isSuccess() && channel.isOpen()) {
        joinLoop();
        speakHttp2();
      } else if (channel.isOpen()) {
        channel.unsafe().closeForcibly();
      }
    }

    private void speakHttp2() {
      TlsHandler secured = channel.pipeline().get(TlsHandler.class);
      gate.setHandlersCopy(() -> secured == null || secured.isEstablished());
      ChannelHandlerContext output = channel.pipeline().context(tail);
      channel
          .pipeline()
          .addBefore(
              output.name(), null, new Http2ServerConnection(output, options, handler, budget()))
          .remove(detector);
    }

    void joinLoop() {
      LoopConnections own = Objects.requireNonNull(byLoop.get(channel.eventLoop()));
      gate.join(own.turns);
      gate.setWanted(true);
      ConnectionBudget joined =
          new ConnectionBudget(channel, gate, own.budget, limit, refusals, options.healthPaths);
      budget = joined;
      own.add(joined);
      String before = channel.pipeline().context(detector).name();
      channel
          .pipeline()
          .addBefore(before, null, joined)
          .addBefore(before, null, new IdleCloser(options.idleTimeout.toMillis()));
    }

    private void leaveLoop() {
      if (budget != null) {
        Objects.requireNonNull(byLoop.get(channel.eventLoop())).remove(budget);
        budget = null;
        gate.leave();
      }
    }

    void onClosed() {
      leaveLoop();
      limit.onClosed(channel.parent());
    }

    private ConnectionBudget budget() {
      return Objects.requireNonNull(budget);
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

  /** Gets what no protocol handled. Connections write through it, since it stays behind them. */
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
