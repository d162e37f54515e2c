package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.Interval;
import dev.semel.engine.Engine;
import dev.semel.host.disk.LogRecord.PeerPositions;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.policy.Policy.Capacity;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.port.HostSettings;
import dev.semel.host.runtime.Ticker;
import dev.semel.host.runtime.TimedTasks;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.status.KnownCluster;
import dev.semel.host.status.Room;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeLoad;
import dev.semel.host.wire.TransferTarget;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DiskRoom;
import dev.semel.primary.port.QuotaGrant;
import dev.semel.storage.StateStore;
import dev.semel.storage.wal.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Judges this node's health from its disk's latency, its wait for a processor, its free space and
 * the destinations that it can reach. It runs on the control loop.
 */
public final class HealthMonitor {
  private final KnownCluster cluster;
  private final NodeLog log;
  private final Engine engine;
  private final HostSettings settings;
  private final TimedTasks primariesReads;
  private final Executor readers;
  private final StateStore store;
  private final SharedLog.Ports logPorts;
  private final Ticker clock;
  private final Interval slowSamples = new Interval(MILLISECONDS.toNanos(200));
  private final boolean founding;

  private volatile DiskSpace space = new DiskSpace(Long.MAX_VALUE, 0, 0, 0);
  private volatile boolean stopping;
  private final OutlierDetector syncs = new OutlierDetector(Health.SLOW_SYNC_NANOS);
  private final OutlierDetector lag = new OutlierDetector(Health.LAGGING_NANOS);
  private boolean full;
  private double cores;
  private long sampledNanos;
  private boolean booted;
  private boolean warm;
  private long warmByNanos;
  private long syncNanos;
  private long readNanos;
  private boolean readsAreStuck;

  /** The reads' oldest progress as of the last tick, and since when by the loop's clock. */
  private @Nullable Long oldestRead;

  private long oldestReadSinceNanos;
  private long reachedAsWellNanos;
  private long hadMemoryNanos;
  private long stableFromNanos;
  private long noCapacityUntilNanos;

  /** How often this node's entries have failed to arrive, and until when it leads nothing. */
  private int undeliveredTimes;

  private long restUntilNanos;

  public HealthMonitor(
      KnownCluster cluster,
      NodeLog log,
      Engine engine,
      HostSettings settings,
      TimedTasks primariesReads,
      Executor readers,
      StateStore store,
      SharedLog.Ports logPorts,
      Ticker clock,
      boolean founding) {
    this.cluster = cluster;
    this.log = log;
    this.engine = engine;
    this.settings = settings;
    this.primariesReads = primariesReads;
    this.readers = readers;
    this.store = store;
    this.logPorts = logPorts;
    this.clock = clock;
    this.founding = founding;
  }

  public void stop() {
    stopping = true;
  }

  /** Takes the node's latest load. Peers spread none to a full node for a while. */
  public void onLoad(boolean isFull, double coresUsed) {
    full = isFull;
    cores = coresUsed;
  }

  /** Whether syncs, reads or ticks are starting to be late, so that samples must be close. */
  public boolean needsPromptTicks() {
    return Math.max(syncNanos, readNanos) > Ticker.TICK_NANOS
        || lag.nanos() > Health.LAGGING_NANOS / 4;
  }

  public boolean readsAreStuck() {
    return readsAreStuck;
  }

  /**
   * Samples the delays, and at intervals the free space.
   *
   * @param lateNanos how late this tick is
   */
  public void tick(long lateNanos) {
    long periodNanos = clock.nanos() - sampledNanos;
    sampledNanos = clock.nanos();
    syncNanos = log.shared().oldestUnsyncedNanos();
    syncs.sample(syncNanos, periodNanos);
    lag.sample(lateNanos, periodNanos);
    readNanos = primariesReads.oldestNanos();
    Long oldest = primariesReads.oldestProgressNanos();
    if (oldest == null || !oldest.equals(oldestRead)) {
      oldestRead = oldest;
      oldestReadSinceNanos = clock.nanos();
    }
    if (readNanos > Health.LATE_SYNC_NANOS && syncNanos == 0 && cluster.health().hasRoom()) {
      // Requests that wait for a read write nothing, so an empty record has to test the disk.
      log.append(List.of(new PeerPositions(List.of())));
    }
    // Without processor time every task is late, so a late read says little about the disk.
    readsAreStuck =
        !lag.isLong()
            && syncNanos > Health.STUCK_NANOS
            && readNanos > Health.STUCK_NANOS
            && cluster.health().noOtherSyncIsLate();
    if (readsAreStuck) {
      syncs.raise();
    }
    if (slowSamples.take(clock.nanos())) {
      readers.execute(this::measureSpace);
    }
  }

  /**
   * Judges this node, and combines the result with the reports of its peers.
   *
   * @param up the peers that are up; this node is added
   * @param backlogBytes the log that no checkpoint covers yet
   * @param carriedOverBytes the part of that which checkpoints logged again, as it had not
   *     committed
   * @param owedOutcomes how many outcome handlers this node's groups may have to run
   */
  public ClusterHealth judge(
      Map<Integer, ClusterHealth.Node> up,
      List<GroupStatus> groups,
      long backlogBytes,
      long carriedOverBytes,
      long owedOutcomes,
      NodeLoad load,
      List<TransferTarget> transferTargets) {
    long now = clock.nanos();

    Map<Destination, List<String>> failing = engine.unreachable();
    List<String> unreachable = failing.values().stream().flatMap(List::stream).toList();
    long probeNanos =
        failing.keySet().stream()
            .mapToLong(it -> it.probeGap(true).plus(Destination.PROBE_TIMEOUT).toNanos())
            .max()
            .orElse(0);
    Reach reach =
        new Reach(unreachable, up.values().stream().map(ClusterHealth.Node::nodeHealth).toList());
    if (!reach.isLessThanAPeers()) {
      reachedAsWellNanos = now;
    }
    // A founder counts as caught up at first. All founders start out recovering, and otherwise the
    // first to finish would get the first primaries.
    boolean caughtUp = couldLeadAll(groups) || (founding && now < Health.FOUNDING_NANOS);
    DiskRoom disk = space.divide(backlogBytes, owedOutcomes);
    Peers peers = new Peers(up.values());
    boolean starved = isStarved(load, peers);
    // Once a starved node leads nothing it looks idle, and would otherwise draw groups again.
    noCapacityUntilNanos = starved ? now + Health.COOL_DOWN_NANOS : noCapacityUntilNanos;
    boolean reachesLess = now - reachedAsWellNanos > probeNanos + Health.WORSE_REACH_NANOS;
    if (cluster.entriesUndelivered.getAndSet(false) && now >= restUntilNanos) {
      restUntilNanos = now + Health.UNDELIVERED_REST.nanos(++undeliveredTimes);
    }
    boolean lacksMemory = backlogBytes > 3 * settings.checkpointBytes();
    hadMemoryNanos = lacksMemory ? hadMemoryNanos : now;
    Exit exit = exit(disk.isShort(), starved, reachesLess, peers);
    stableFromNanos = exit == null && !full ? stableFromNanos : now + Health.COOL_DOWN_NANOS;
    NodeHealth own =
        new NodeHealth(
            syncs.nanos(),
            lag.nanos(),
            syncNanos > Health.LATE_SYNC_NANOS,
            exit == null && caughtUp,
            now >= stableFromNanos,
            isWarm(load, up.values()),
            lacksMemory || disk.isShort(),
            settings.featureLevel(),
            now < noCapacityUntilNanos ? load.withCapacityAtMost(0) : load,
            transferTargets,
            reach.report(engine.destinations()),
            exchangeQuotaGrants(up),
            disk);
    up.put(cluster.self.node(), new ClusterHealth.Node(cluster.self, own));
    Room room = room(backlogBytes, carriedOverBytes);
    return new ClusterHealth(cluster.self, up, Math.max(1, groups.size()), room, exit);
  }

  private Room room(long backlogBytes, long carriedOverBytes) {
    long mostBytes = 4 * settings.checkpointBytes();
    return new Room(
        backlogBytes >= mostBytes,
        backlogBytes - carriedOverBytes >= mostBytes,
        space.isLittle(backlogBytes),
        space.logLimit(backlogBytes));
  }

  private List<QuotaGrant> exchangeQuotaGrants(Map<Integer, ClusterHealth.Node> peers) {
    Map<Integer, List<QuotaGrant>> notes = new TreeMap<>();
    peers.forEach((node, peer) -> notes.put(node, peer.nodeHealth().rates()));
    return engine.exchangeQuotaGrants(cluster.self.node(), notes, logPorts.nanoTime().getAsLong());
  }

  /** Whether every replica could lead. */
  private boolean couldLeadAll(List<GroupStatus> groups) {
    boolean ready = true;
    for (GroupStatus group : groups) {
      ready &=
          switch (group.state()) {
            case PRIMARY, BACKUP, VIEW_CHANGE, WAITING, NON_VOTER, DIVERGED -> true;
            case CATCHING_UP -> !group.members().contains(cluster.self);
            // After the boot, a replica recovers only when a learner becomes a member, which says
            // nothing about the node's health.
            case RECOVERING -> booted;
            case NO_MAJORITY, COPY -> false;
          };
    }
    booted |= ready && !groups.isEmpty();
    return ready;
  }

  /** Once a node that has booted is warm, it stays so. */
  private boolean isWarm(NodeLoad load, Collection<ClusterHealth.Node> peers) {
    if (warm) {
      return true;
    }
    warmByNanos = booted ? warmByNanos : clock.nanos() + Health.LONGEST_WARM_UP_NANOS;
    long busier =
        peers.stream().filter(peer -> peer.nodeHealth().load().offered() > load.warmFor()).count();
    boolean warmNow = busier <= peers.size() / 2 || clock.nanos() >= warmByNanos;
    warm = warmNow && booted;
    return warmNow;
  }

  private @Nullable Exit exit(
      boolean diskIsShort, boolean starved, boolean reachesLess, Peers peers) {
    if (stopping) {
      return new Exit("this node is stopping", true);
    }
    if (cluster.assignment().draining().contains(cluster.self.node())) {
      return new Exit("this node is being drained", false);
    }
    if (engine.lacksJars()) {
      return new Exit("this node has yet to load the deployed jars", false);
    }
    if (clock.nanos() < restUntilNanos) {
      return new Exit("this node's entries do not reach others; check its network's MTU", false);
    }
    if (syncs.isLong() && syncs.standsOutFrom(peers, NodeHealth::syncNanos)) {
      return new Exit("this node's disk is slow", false);
    }
    if (clock.nanos() - oldestReadSinceNanos > Health.HUNG_READ_NANOS) {
      return new Exit("a read of this node's disk hangs", false);
    }
    if (starved) {
      return new Exit("this node is short of processor time", false);
    }
    if (clock.nanos() - hadMemoryNanos > Health.CHECKPOINT_STUCK_NANOS
        && peers.median(it -> it.shortOfRoom() ? 1 : 0, 1) == 0) {
      return new Exit("this node's checkpoints are far behind", false);
    }
    // Replicas' disks mostly fill together, and a hand-over would then only interrupt the drain.
    if (diskIsShort && peers.median(it -> it.disk().forCommands(), 0) > settings.reserveBytes()) {
      return new Exit("this node's disk is nearly full", false);
    }
    return reachesLess
        ? new Exit("this node cannot reach a destination that others can", false)
        : null;
  }

  /**
   * A scheduler favours a thread that mostly sleeps, so it waits about 2 ms whenever no core is
   * idle. Other processes are the cause only if this one uses little. Busy peers lag as much, but
   * get far more done in their time.
   */
  private boolean isStarved(NodeLoad load, Peers peers) {
    long served = peers.median(it -> Math.min(it.load().offered(), it.load().capacity()), 0);
    long capacity = Math.max(load.capacity(), Capacity.COLD_PER_SECOND);
    boolean farSlower = lag.isLong() && capacity < served / Health.TIMES_THE_PEERS;
    return cores < Health.LEAST_CORES
        && lag.isSteady()
        && (farSlower || lag.standsOutFrom(peers, NodeHealth::lagNanos));
  }

  /** This also ends the host promptly if the store's background work has failed. */
  private void measureSpace() {
    try {
      long logPosition = log.shared().plainPosition();
      space =
          new DiskSpace(
              logPorts.disk().freeBytes(),
              store.reservedBytes(),
              settings.reserveBytes(),
              logPosition);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
