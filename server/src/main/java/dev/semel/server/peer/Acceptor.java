package dev.semel.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.host.port.Network;
import dev.semel.http.ThreadBuffer;
import dev.semel.http.TlsHandler;
import dev.semel.http.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits connections from this cluster's nodes, and passes their frames to the inbox. */
final class Acceptor extends ChannelInitializer<SocketChannel> {
  /**
   * The most connections that may be open without having been admitted. Each takes a file
   * descriptor, and a real node says who it is at once, so the oldest makes way for a newcomer.
   */
  static final int MAX_UNIDENTIFIED = 64;

  private record Route(int node, int channelId) {}

  /** An admitted connection. Later ones have higher serial numbers. */
  private record Connection(Hello hello, Channel channel, long serial) {
    Route route() {
      return new Route(hello.from(), hello.channelId());
    }
  }

  private final int self;
  private final long process;
  private final Supplier<String> cluster;
  private final PeerChannels channels;
  private final @Nullable PeerTls tls;
  private final Inbox inbox;

  /** Says why a caller of this cluster is refused, or else notes that it is up. */
  private final Function<Hello, Optional<String>> screening;

  private final ConnectionWarnings warnings;

  /** The latest connection for each sender and channel ID. */
  private final Map<Route, Connection> admitted = new ConcurrentHashMap<>();

  /** How many connections have been admitted. Only the listener's loop uses it. */
  private long admissions;

  /** The connections not yet admitted, oldest first. Only the listener's loop uses it. */
  private final SequencedSet<Channel> unidentified = new LinkedHashSet<>();

  /** The cluster's name is empty until this node has a map. */
  Acceptor(
      int self,
      long process,
      Supplier<String> cluster,
      PeerChannels channels,
      @Nullable PeerTls tls,
      Inbox inbox,
      Function<Hello, Optional<String>> screening,
      ConnectionWarnings warnings) {
    this.self = self;
    this.process = process;
    this.cluster = cluster;
    this.channels = channels;
    this.tls = tls;
    this.inbox = inbox;
    this.screening = screening;
    this.warnings = warnings;
  }

  @Override
  protected void initChannel(SocketChannel channel) {
    if (unidentified.size() >= MAX_UNIDENTIFIED) {
      warnings.warn(
          "dropped a connection to the port for nodes",
          "more than " + MAX_UNIDENTIFIED + " callers have not said who they are");
      Transport.abort(unidentified.removeFirst());
    }
    unidentified.add(channel);
    channel.config().setRecvByteBufAllocator(ThreadBuffer.reads());
    if (tls != null) {
      channel
          .pipeline()
          .addLast(new TlsHandler(tls.accepting().get().newEngine(channel.alloc()), null));
    }
    Frames frames = new Frames();
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(Hello.HANDSHAKE_SECONDS), frames, new Reader(channel, frames));
  }

  /** Whether the node has an admitted connection open. */
  boolean isConnected(int node) {
    return admitted.keySet().stream().anyMatch(route -> route.node() == node);
  }

  /** Closes the connections of the callers that match. */
  void close(Predicate<Hello> callers) {
    admitted.forEach(
        (_, connection) -> {
          if (callers.test(connection.hello())) {
            end(connection, /* byPeer= */ false);
            connection.channel().close();
          }
        });
  }

  /** Forgets a connection. Only the first cause of its end is reported, and only for heartbeats. */
  private void end(Connection connection, boolean byPeer) {
    if (admitted.remove(connection.route(), connection)
        && connection.hello().channelId() == Network.HEARTBEAT_CHANNEL) {
      if (byPeer) {
        inbox.onDisconnected(connection.hello().from());
      } else {
        inbox.onConnectionLost(connection.hello().from(), Network.HEARTBEAT_CHANNEL);
      }
    }
  }

  /**
   * A caller dials again only after a break, in which its machine may have been put back. The inbox
   * hears of that before any frame, unless a later connection for heartbeats has already told it.
   */
  private void supersede(Connection old) {
    old.channel().close();
    int node = old.hello().from();
    Connection heartbeats = admitted.get(new Route(node, Network.HEARTBEAT_CHANNEL));
    if (old.hello().channelId() == Network.HEARTBEAT_CHANNEL
        || (heartbeats != null && heartbeats.serial() < old.serial())) {
      inbox.onConnectionLost(node, old.hello().channelId());
    }
  }

  private final class Reader extends SimpleChannelInboundHandler<Frames.Payload> {
    private final Channel channel;
    private final Frames frames;
    private final String summary;
    private @Nullable Connection connection;
    private boolean ended;

    Reader(SocketChannel channel, Frames frames) {
      this.channel = channel;
      this.frames = frames;
      this.summary = "dropped a connection from " + channel.remoteAddress().getHostString();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frames.Payload frame) {
      if (ended) {
        return;
      }
      if (connection != null) {
        inbox.receive(connection.hello().channelId(), frame.array, frame.length);
        return;
      }
      try {
        greet(Hello.decode(frame.copy()));
      } catch (ByteReader.Malformed e) {
        refuse(String.valueOf(e.getMessage()));
      }
    }

    private void greet(Hello hello) {
      String ours = cluster.get();
      if (ours.isEmpty()) {
        // This node is about to learn the map, and the caller will dial again.
        ended = true;
        channel.close();
      } else if (!hello.cluster().equals(ours)) {
        refuse("the caller is of cluster " + hello.cluster() + ", and this node of " + ours);
      } else if (hello.to() != self) {
        refuse("the caller wants node " + hello.to() + ", and this is node " + self);
      } else {
        screening.apply(hello).ifPresentOrElse(this::refuse, () -> admit(hello));
      }
    }

    private void refuse(String reason) {
      ended = true;
      warnings.warn(summary, reason);
      answer(reason.getBytes(UTF_8)).addListener(ChannelFutureListener.CLOSE);
    }

    private void admit(Hello hello) {
      connection = new Connection(hello, channel, admissions++);
      unidentified.remove(channel);
      frames.allow(Network.MAX_FRAME_BYTES);
      channel.pipeline().remove(ReadTimeoutHandler.class);
      Connection superseded = admitted.put(connection.route(), connection);
      if (superseded != null) {
        supersede(superseded);
      }
      // The caller is silent until it has the answer, so no frame is in flight during the move.
      channel
          .deregister()
          .addListener(
              _ ->
                  channels
                      .loopOf(hello.channelId())
                      .register(channel)
                      .addListener(_ -> answer(Hello.welcome(process))));
    }

    private ChannelFuture answer(byte[] payload) {
      return channel.writeAndFlush(Frames.encode(channel.alloc(), payload));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (connection == null) {
        unidentified.remove(channel);
      } else {
        end(connection, /* byPeer= */ !ended);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ended = true;
      warnings.warn(summary, cause);
      context.close();
    }
  }
}
