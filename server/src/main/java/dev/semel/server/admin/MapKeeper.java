package dev.semel.server.admin;

import dev.semel.base.LogLimiter;
import dev.semel.host.port.Loop;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.server.map.ClusterMap;
import dev.semel.server.map.MapChanges;
import dev.semel.server.map.MapCodec;
import dev.semel.server.map.NodeEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's copy of the map up to date. Once a second it asks one other node, at random,
 * whether it has a newer map. So every map reaches every node, whichever nodes fail, and the work
 * of each node does not grow with the cluster.
 */
public final class MapKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(MapKeeper.class);
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_WITHOUT_MAP_NANOS = POLL_NANOS / 4;

  /** What the keeper needs from the node that runs it. */
  public interface Owner {
    /** Makes the map durable. Called on the maintenance loop. */
    void store(ClusterMap map);

    /** Acts on a stored map. Called on the maintenance loop. */
    void follow(ClusterMap map);

    /** Gives a request to this node's replica of a group, even one that clients may not make. */
    void submitOwn(int group, GroupRequest request, Consumer<GroupReply> then);
  }

  private final NodeEntry self;
  private final List<NodeEntry> seeds;
  private final OperatorClient client;
  private final Loop loop;
  private final RandomGenerator random;
  private final Owner owner;
  private volatile @Nullable ClusterMap map;

  // These belong to the loop.
  private int fetches;
  private final LogLimiter logLimiter = LogLimiter.onChange();

  /**
   * Starts nothing yet.
   *
   * @param seeds the nodes of the cluster file
   * @param loop a loop that may block on disk writes
   * @param random thread-safe
   */
  public MapKeeper(
      NodeEntry self,
      List<NodeEntry> seeds,
      OperatorClient client,
      Loop loop,
      RandomGenerator random,
      Owner owner) {
    this.self = self;
    this.seeds = seeds;
    this.client = client;
    this.loop = loop;
    this.random = random;
    this.owner = owner;
  }

  /** Begins with the map from the node's own disk, if there is one. Call it on the loop. */
  public void start(@Nullable ClusterMap stored) {
    if (stored != null) {
      follow(stored);
    }
    poll();
  }

  public @Nullable ClusterMap map() {
    return map;
  }

  /** Asks a node that is reported to have a newer map, without waiting for the random poll. */
  public void fetchFrom(int node) {
    loop.execute(
        () -> {
          // Skipping a hint is safe: every heartbeat repeats it, and polling finds the map too.
          if (fetches < 2) {
            others().filter(it -> it.id() == node).findFirst().ifPresent(this::fetch);
          }
        });
  }

  /** Takes a committed map if it is newer. Its holder may be a node that this one does not know. */
  void offer(ClusterMap committed) {
    loop.execute(() -> consider(committed));
  }

  /** Takes a first map unless this node has one, and completes with the map that it then has. */
  CompletableFuture<Optional<ClusterMap>> found(ClusterMap first) {
    CompletableFuture<Optional<ClusterMap>> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (map == null) {
            LOG.warn(
                "an operator founds cluster {} with {} nodes and {} groups",
                first.cluster(),
                first.nodes().size(),
                first.groups());
          }
          consider(first);
          done.complete(Optional.ofNullable(map));
        });
    return done;
  }

  /**
   * Submits the next map to the authority, which this node must lead, and takes it if it commits.
   */
  void propose(String proposer, ClusterMap next, Consumer<GroupReply> then) {
    LOG.warn(
        "{} proposed version {} of the map: {}",
        proposer,
        next.version(),
        MapChanges.describe(Objects.requireNonNull(map), next));
    owner.submitOwn(
        MapAuthority.groupIn(next),
        MapAuthority.proposal(next, random.nextLong()),
        reply ->
            loop.execute(
                () -> {
                  if (reply instanceof GroupReply.Done done && done.status() == 200) {
                    consider(next);
                  }
                  then.accept(reply);
                }));
  }

  private void poll() {
    List<NodeEntry> others = others().toList();
    if (!others.isEmpty()) {
      fetch(others.get(random.nextInt(others.size())));
    }
    ClusterMap current = map;
    if (current != null) {
      askAuthority(current);
    }
    loop.schedule(current == null ? POLL_WITHOUT_MAP_NANOS : POLL_NANOS, this::poll);
  }

  /** Finds a change whose proposer died before it heard of the commit. Only the primary answers. */
  private void askAuthority(ClusterMap current) {
    owner.submitOwn(
        MapAuthority.groupIn(current),
        MapAuthority.newerThan(current.version()),
        reply -> {
          if (reply instanceof GroupReply.Done done && done.status() == 200) {
            loop.execute(() -> consider(MapCodec.decode(done.body())));
          }
        });
  }

  private void fetch(NodeEntry from) {
    ClusterMap current = map;
    fetches++;
    client
        .mapAfter(from, current == null ? 0 : current.version())
        // A node that is down is not logged here, since the cluster status shows it.
        .exceptionally(_ -> Optional.empty())
        .thenAccept(newer -> loop.execute(() -> onFetched(newer)));
  }

  private void onFetched(Optional<ClusterMap> newer) {
    if (--fetches == 0) {
      // Random polling would otherwise leave this node with a connection to every other.
      client.closeConnections();
    }
    newer.ifPresent(this::consider);
  }

  private void consider(ClusterMap offered) {
    ClusterMap current = map;
    if (current == null) {
      // The address keeps a blank node out of a cluster that merely has a node of its number.
      if (offered.node(self.id()).filter(it -> it.peer().equals(self.peer())).isPresent()) {
        take(offered);
      } else {
        warn(
            "cluster %s has no node %d at %s; waiting for `semel nodes add %d`"
                .formatted(offered.cluster(), self.id(), self.peer(), self.id()));
      }
    } else if (!current.canBecome(offered)) {
      warn("ignoring the map of another cluster, " + offered.cluster());
    } else if (offered.version() > current.version()) {
      take(offered);
    }
  }

  private void take(ClusterMap next) {
    owner.store(next);
    follow(next);
  }

  private void follow(ClusterMap next) {
    LOG.info(
        "following version {} of the map of cluster {}, with {} nodes",
        next.version(),
        next.cluster(),
        next.nodes().size());
    map = next;
    owner.follow(next);
  }

  /** The other nodes of the map and of the cluster file. */
  public Stream<NodeEntry> others() {
    ClusterMap current = map;
    return Stream.concat(
            current == null ? Stream.empty() : current.seenFrom(self, seeds).nodes().stream(),
            seeds.stream())
        .filter(node -> node.id() != self.id())
        .distinct();
  }

  private void warn(String line) {
    if (logLimiter.allows(line, System.nanoTime())) {
      LOG.warn("{}", line);
    }
  }
}
