package dev.semel.peers.app;

import dev.semel.http.Transport;
import dev.semel.http.server.HttpServer;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.Sender;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.api.Api;
import dev.semel.server.api.ClusterAccess;
import dev.semel.server.api.Router;
import dev.semel.server.api.Tokens;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.destinations.Destinations;
import dev.semel.server.destinations.Spool;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Semel's HTTP API and sender in one process of a peer, so that the same load can drive it. */
public final class Front implements ClusterAccess {
  private final int self;
  private final ClusterMap map;
  private final Destinations destinations;
  private final Spool spool;
  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** {@code leaders} has, for each group, the number of the node that serves it. */
  public Front(ClusterFile file, int self, List<Integer> leaders) {
    this.self = self;
    String cluster = HexFormat.of().toHexDigits(PeerStateMachine.CLUSTER, 12);
    List<List<Integer>> placement = leaders.stream().map(List::of).toList();
    map = new ClusterMap(ClusterMap.FORMAT, cluster, 2, file.nodes(), placement, Map.of());
    spool = new Spool(file.folder());
    destinations = new Destinations(file.destinations(), file.folder(), Map.of());
  }

  /** Makes an empty state machine for a group. */
  public PeerStateMachine machine(int group, RecordStore store) {
    return new PeerStateMachine(
        group, destinations.declared().stream().map(Destination::name).toList(), store);
  }

  /** Connects this node's groups, fences the services, and only then listens at the addresses. */
  public void serve(int loopCount, Partition.Connector connector, List<NodeEntry> addresses)
      throws Exception {
    EventLoopGroup loops = Transport.loops("loop", loopCount);
    Map<EventLoop, Sender> senders = new HashMap<>();
    for (int group = 0; group < map.groups(); group++) {
      if (primary(group) == self) {
        EventLoop loop = loops.next();
        Sender sender = senders.computeIfAbsent(loop, it -> destinations.sender(it, spool));
        Partition partition =
            new Partition(group, map.groups(), loop, sender, destinations.declared(), connector);
        partition.fence();
        partitions.put(group, partition);
      }
    }
    Router router = new Router(Tokens.NONE);
    new Api(this, null).addTo(router);
    for (NodeEntry node : addresses) {
      HttpServer.start(loops, node.http().resolve(), Api.serverOptions(), router);
    }
  }

  /** Halts the process, since a measurement is invalid once any of its threads has failed. */
  public static void haltOn(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  @Override
  public int self() {
    return self;
  }

  @Override
  public @Nullable ClusterMap map() {
    return map;
  }

  @Override
  public int primary(int group) {
    return map.placement().get(group).getFirst();
  }

  @Override
  public void submit(int group, GroupRequest request, Consumer<GroupReply> onReply) {
    Partition partition = partitions.get(group);
    if (partition == null) {
      onReply.accept(new GroupReply.NotPrimary(primary(group)));
    } else {
      partition.submit(request, onReply);
    }
  }
}
