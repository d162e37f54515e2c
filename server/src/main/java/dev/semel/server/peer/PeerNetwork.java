package dev.semel.server.peer;

import dev.semel.host.port.Network;
import dev.semel.http.Transport;
import dev.semel.server.map.Address;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Network}. Each direction of each channel has its own connection, made on first
 * use, so a node is connected only to the nodes that it has something to say to.
 *
 * <p>A node is known at one address at a time, and a caller that listens elsewhere is refused: it
 * is a stray copy, or a machine that the node has moved from. That address is the map's. The
 * cluster file's stands in while the node has no connection from the map's, because the map can
 * change only through a group that serves.
 *
 * <p>Two processes may claim one address. The node is the one that answers a call there, so while
 * that one takes this node's heartbeats the other is refused.
 */
public final class PeerNetwork implements Network, AutoCloseable {
  private final NodeEntry self;
  private final List<NodeEntry> listed;
  private final PeerChannels channels;
  private final @Nullable PeerTls tls;
  private final ConnectionWarnings warnings = new ConnectionWarnings();
  private final long process = new SecureRandom().nextLong() | 1;
  private final Acceptor acceptor;
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder droppedFrames = new LongAdder();

  private volatile String cluster = "";
  private volatile Map<Integer, Peer> peers = Map.of();
  private @Nullable Channel listener;

  /**
   * Another node.
   *
   * @param mapped its address in the map
   * @param address the address at which it is known
   * @param links by channel ID
   */
  private record Peer(Address mapped, Address address, Map<Integer, PeerLink> links) {}

  /** {@code listed} are the nodes of the cluster file. */
  public PeerNetwork(
      NodeEntry self,
      List<NodeEntry> listed,
      PeerChannels channels,
      @Nullable PeerTls tls,
      Inbox inbox) {
    this.self = self;
    this.listed = listed;
    this.channels = channels;
    this.tls = tls;
    acceptor =
        new Acceptor(
            self.id(), process, () -> cluster, channels, tls, inbox, this::screen, warnings);
  }

  /** Binds the address. No connection is admitted before the first call of {@link #follow}. */
  public void listen(InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(channels.control())
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 4096, 1 << 19))
            .childHandler(acceptor)
            .bind(address);
    if (!bound.awaitUninterruptibly().isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    listener = bound.channel();
  }

  /** Takes the cluster's name and its nodes' addresses from a map. */
  public synchronized void follow(ClusterMap map) {
    Map<Integer, Peer> next = new HashMap<>();
    ClusterMap local = map.seenFrom(self, listed);
    for (NodeEntry node : map.nodes()) {
      Peer known = peers.get(node.id());
      Address address = local.node(node.id()).orElseThrow().peer();
      next.put(
          node.id(),
          known != null && known.mapped().equals(node.peer())
              ? known
              : new Peer(node.peer(), address, linksTo(address, known)));
    }
    cluster = map.cluster();
    replacePeers(next);
  }

  @Override
  public void send(int node, int channelId, byte[] frame, int length) {
    Peer peer = peers.get(node);
    if (peer != null && linkTo(peer, node, channelId).send(frame, length)) {
      sentBytes.add(length);
    } else {
      droppedFrames.increment();
    }
  }

  @Override
  public long queuedBytes(int node) {
    Peer peer = peers.get(node);
    PeerLink link = peer == null ? null : peer.links().get(GROUPS_CHANNEL);
    return link == null ? 0 : link.queuedBytes();
  }

  @Override
  public long retransmissions(int node) {
    Peer peer = peers.get(node);
    PeerLink link = peer == null ? null : peer.links().get(HEARTBEAT_CHANNEL);
    return link == null ? 0 : link.retransmissions();
  }

  /** The bytes of all frames that were queued for other nodes. */
  public long sentBytes() {
    return sentBytes.sum();
  }

  /** Frames that found a full queue, or were meant for a node that is not in the map. */
  public long droppedFrames() {
    return droppedFrames.sum();
  }

  @Override
  public void close() {
    if (listener != null) {
      listener.close().awaitUninterruptibly();
    }
    replacePeers(Map.of());
  }

  private PeerLink linkTo(Peer peer, int node, int channelId) {
    PeerLink link = peer.links().get(channelId);
    if (link != null) {
      return link;
    }
    Hello hello = new Hello(cluster, self.id(), node, channelId, self.peer(), process);
    LongConsumer onOpen =
        callee -> acceptor.close(caller -> caller.from() == node && differ(caller, callee));
    return peer.links()
        .computeIfAbsent(
            channelId,
            _ ->
                new PeerLink(
                    hello, peer.address(), channels.loopOf(channelId), tls, warnings, onOpen));
  }

  private synchronized Optional<String> screen(Hello caller) {
    int node = caller.from();
    Peer peer = peers.get(node);
    if (peer == null) {
      return Optional.of("node " + node + " is not in the cluster map");
    }
    Address address = caller.address();
    boolean mapped = address.equals(peer.mapped());
    boolean inFile = listed.stream().anyMatch(it -> it.id() == node && it.peer().equals(address));
    boolean stillThere = peer.address().equals(peer.mapped()) && acceptor.isConnected(node);
    if (!mapped && (stillThere || !inFile)) {
      return Optional.of(
          "node %d is at %s, and the caller at %s; if it has moved, run `semel nodes add %d`"
              .formatted(node, peer.mapped(), address, node));
    }
    PeerLink heartbeats = peer.links().get(HEARTBEAT_CHANNEL);
    if (address.equals(peer.address())
        && heartbeats != null
        && differ(caller, heartbeats.calleeProcess())) {
      return Optional.of(
          "another process answers as node %d at %s; a copy needs addresses of its own"
              .formatted(node, address));
    }
    Map<Integer, Peer> next = new HashMap<>(peers);
    next.put(node, new Peer(peer.mapped(), address, linksTo(address, peer)));
    replacePeers(next);
    peer.links().values().forEach(PeerLink::onPeerSeen);
    return Optional.empty();
  }

  /** Whether a caller is known not to be the process that answers at its address. */
  private static boolean differ(Hello caller, long calleeProcess) {
    return calleeProcess != Hello.UNKNOWN_PROCESS && caller.process() != calleeProcess;
  }

  private static Map<Integer, PeerLink> linksTo(Address address, @Nullable Peer known) {
    return known != null && known.address().equals(address)
        ? known.links()
        : new ConcurrentHashMap<>();
  }

  /** Closes the connections, in both directions, of nodes that have left or moved. */
  private synchronized void replacePeers(Map<Integer, Peer> next) {
    Map<Integer, Peer> before = peers;
    peers = next;
    before.forEach(
        (node, was) -> {
          Peer now = next.get(node);
          if (now == null || !now.address().equals(was.address())) {
            closeLinks(was);
            acceptor.close(caller -> caller.from() == node);
          }
        });
  }

  private static void closeLinks(Peer peer) {
    peer.links().values().forEach(PeerLink::close);
  }
}
