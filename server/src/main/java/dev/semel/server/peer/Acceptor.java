package dev.semel.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.base.ByteReader;
import dev.semel.host.port.Network;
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

  private final int self;
  private final Supplier<String> cluster;
  private final PeerChannels channels;
  private final @Nullable PeerTls tls;
  private final Inbox inbox;

  /** Says why a caller of this cluster is refused, or else notes that it is up. */
  private final Function<Hello, Optional<String>> screening;

  private final ConnectionWarnings warnings;

  /** The latest connection for each sender and channel ID. Its key has no address. */
  private final Map<Hello, Channel> admitted = new ConcurrentHashMap<>();

  /** The connections not yet admitted, oldest first. Only the listener's loop uses it. */
  private final SequencedSet<Channel> unidentified = new LinkedHashSet<>();

  /** The cluster's name is empty until this node has a map. */
  Acceptor(
      int self,
      Supplier<String> cluster,
      PeerChannels channels,
      @Nullable PeerTls tls,
      Inbox inbox,
      Function<Hello, Optional<String>> screening,
      ConnectionWarnings warnings) {
    this.self = self;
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
    if (tls != null) {
      channel.pipeline().addLast(tls.accepting().newHandler(channel.alloc()));
    }
    Frames frames = new Frames();
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(Hello.HANDSHAKE_SECONDS), frames, new Reader(channel, frames));
  }

  /** Whether the node has an admitted connection open. */
  boolean isConnected(int node) {
    return admitted.keySet().stream().anyMatch(caller -> caller.from() == node);
  }

  /** Closes the connections of the callers that match. */
  void close(Predicate<Hello> callers) {
    admitted.forEach(
        (hello, channel) -> {
          if (callers.test(hello)) {
            channel.close();
          }
        });
  }

  private final class Reader extends SimpleChannelInboundHandler<Frames.Payload> {
    private final Channel channel;
    private final Frames frames;
    private final String summary;
    private @Nullable Hello sender;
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
      if (sender != null) {
        inbox.receive(sender.channelId(), frame.array, frame.length);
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
      answer(reason).addListener(ChannelFutureListener.CLOSE);
    }

    private void admit(Hello hello) {
      sender = new Hello(hello.cluster(), hello.from(), hello.to(), hello.channelId(), null);
      unidentified.remove(channel);
      frames.allow(Network.MAX_FRAME_BYTES);
      channel.pipeline().remove(ReadTimeoutHandler.class);
      Channel superseded = admitted.put(sender, channel);
      if (superseded != null) {
        superseded.close();
      }
      // The caller is silent until it has the answer, so no frame is in flight during the move.
      channel
          .deregister()
          .addListener(
              _ ->
                  channels
                      .loopOf(hello.channelId())
                      .register(channel)
                      .addListener(_ -> answer("")));
    }

    private ChannelFuture answer(String refusal) {
      return channel.writeAndFlush(Frames.encode(channel.alloc(), refusal.getBytes(UTF_8)));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (sender == null) {
        unidentified.remove(channel);
      } else if (admitted.remove(sender, channel)
          && sender.channelId() == Network.HEARTBEAT_CHANNEL) {
        inbox.onDisconnected(sender.from());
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
