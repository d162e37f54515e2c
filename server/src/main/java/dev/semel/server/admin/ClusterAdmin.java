package dev.semel.server.admin;

import dev.semel.http.Transport;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import dev.semel.server.security.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Looks at a cluster and changes it, from outside. Every method blocks. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  /** How many times to try before a group without a primary counts as down. */
  private static final int MAX_ATTEMPTS = 5;

  private final ClusterFile file;
  private final EventLoopGroup loops = Transport.loops("operator", 1);
  private final OperatorClient client;

  public ClusterAdmin(ClusterFile file) throws IOException {
    this.file = file;
    Credentials credentials = file.credentials();
    String token = credentials == null ? null : credentials.tokenOfUser();
    this.client = new OperatorClient(loops.next(), credentials, () -> token);
  }

  /**
   * Founds the cluster, unless it has been, and says whether this call did. It founds only once
   * every node in the file has answered that it is blank, so no mix of outages and emptied disks
   * can make it found a second time.
   */
  public boolean found(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      NodeStatuses responses = askStatus(file.nodes());
      if (responses.newestMap().isPresent()) {
        return false;
      }
      if (responses.unreachable().isEmpty()) {
        foundOn(responses.answers());
        return true;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new TimeoutException(
            "founding needs every node, and " + responses.firstUnreachable());
      }
      Thread.sleep(POLL);
    }
  }

  /** Asks every node in the map. The map is first fetched from the nodes of the cluster file. */
  public ClusterStatus clusterStatus() throws IOException {
    NodeStatuses seeds = askStatus(file.nodes());
    NodeStatus source =
        seeds
            .newestMap()
            .orElseThrow(
                () ->
                    new IOException(
                        seeds.unreachable().isEmpty()
                            ? "the cluster has not been founded; run `semel init`"
                            : "found no cluster map: " + seeds.firstUnreachable()));
    ClusterMap map = result(client.mapAfter(file.node(source.node()), 0)).orElseThrow();
    List<NodeEntry> unasked = new ArrayList<>(map.nodes());
    unasked.removeIf(node -> file.nodes().stream().anyMatch(it -> it.id() == node.id()));
    return seeds.with(askStatus(unasked)).statusOf(map);
  }

  /** Polls the cluster's status until the condition holds. A poll that fails is tried again. */
  public ClusterStatus await(Predicate<ClusterStatus> condition, Duration timeout)
      throws InterruptedException, TimeoutException {
    long start = System.nanoTime();
    while (true) {
      long roundStart = System.nanoTime();
      String seen;
      try {
        ClusterStatus clusterStatus = clusterStatus();
        if (condition.test(clusterStatus)) {
          return clusterStatus;
        }
        seen = (clusterStatus.summary() + "\n" + String.join("\n", clusterStatus.advice())).strip();
      } catch (IOException e) {
        seen = e.getMessage();
      }
      if (System.nanoTime() - start > timeout.toNanos()) {
        throw new TimeoutException("gave up after " + timeout.toSeconds() + " s: " + seen);
      }
      // A large cluster is asked less often.
      Thread.sleep(POLL.plusNanos(System.nanoTime() - roundStart));
    }
  }

  /** The cluster's status, read again if it looks as it does for a moment during a hand-over. */
  public ClusterStatus settledStatus() throws IOException, InterruptedException {
    ClusterStatus clusterStatus = clusterStatus();
    for (int attempt = 1; attempt < MAX_ATTEMPTS && looksUnsettled(clusterStatus); attempt++) {
      Thread.sleep(POLL);
      clusterStatus = clusterStatus();
    }
    return clusterStatus;
  }

  /**
   * Commits a change to the map, if it is safe, and returns the map as it then is. The change must
   * leave alone a map that has it already, because an attempt in doubt is repeated.
   */
  public ClusterMap change(UnaryOperator<ClusterMap> change)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return attempt(change);
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(POLL.multipliedBy(attempt));
      }
    }
  }

  private static boolean looksUnsettled(ClusterStatus status) {
    return !status.serving() || (status.healthy() && !status.ready());
  }

  private ClusterMap attempt(UnaryOperator<ClusterMap> change) throws IOException {
    ClusterStatus clusterStatus = clusterStatus();
    ClusterMap next = change.apply(clusterStatus.map());
    if (next.version() == clusterStatus.map().version()) {
      return next;
    }
    clusterStatus.checkSafe(next);
    ClusterStatus.Group authority = clusterStatus.groups().get(MapAuthority.groupIn(next));
    Integer primary = authority.primary();
    if (primary == null) {
      throw new IOException(
          "the map cannot change now: group %d holds it, and %s"
              .formatted(authority.group(), authority.trouble()));
    }
    result(client.propose(addressOf(primary, clusterStatus.map()), next));
    spread(next, clusterStatus);
    return next;
  }

  /** Failures do not matter, since nodes also pass maps on by themselves. */
  private void spread(ClusterMap map, ClusterStatus status) {
    status.answers().values().stream()
        .filter(node -> node.mapVersion() < map.version() && map.node(node.node()).isPresent())
        .map(node -> client.refresh(addressOf(node.node(), map), map).exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /**
   * Where to reach a node. The cluster file's address comes first, because after a move or a
   * restore the map's may lead to another machine.
   */
  public NodeEntry addressOf(int node, ClusterMap map) {
    return file.nodes().stream()
        .filter(it -> it.id() == node)
        .findAny()
        .or(() -> map.node(node))
        .orElseThrow();
  }

  /** The client, for requests that this class has no method for. {@link #close} closes it. */
  public OperatorClient client() {
    return client;
  }

  @Override
  public void close() {
    client.closeConnections();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void foundOn(Map<Integer, NodeStatus> nodes) throws IOException {
    for (NodeStatus node : nodes.values()) {
      if (node.state() != NodeStatus.State.BLANK) {
        throw new IOException(
            "node " + node.node() + " has data but no cluster map, so it cannot found a cluster");
      }
    }
    Placement.checkRoom(file.nodes(), Math.min(Placement.REPLICAS, file.nodes().size()));
    ClusterMap map =
        ClusterMap.found(
            file.nodes(),
            file.groups(),
            nodes.values().stream().collect(Collectors.toMap(NodeStatus::node, NodeStatus::disk)));
    // If this process dies half-way, the other nodes fetch the map from those that have it.
    for (var sent : file.nodes().stream().map(node -> client.propose(node, map)).toList()) {
      result(sent);
    }
  }

  private NodeStatuses askStatus(List<NodeEntry> nodes) {
    return NodeStatuses.of(nodes, client::status);
  }

  private static <T> T result(CompletableFuture<T> call) throws IOException {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw new IOException(OperatorClient.reason(e), e);
    }
  }
}
