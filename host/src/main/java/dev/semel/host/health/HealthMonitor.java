package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.Interval;
import dev.semel.engine.port.QuotaGrant;
import dev.semel.host.port.HostSettings;
import dev.semel.host.runtime.HostContext;
import dev.semel.host.runtime.RunClock;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.NodeHealth;
import dev.semel.host.wire.NodeHealth.Syncs;
import dev.semel.host.wire.NodeLoad;
import dev.semel.host.wire.TransferTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges this node's health from its disk's latency, its free space and the destinations that it
 * can reach. It runs on the control loop.
 */
public final class HealthMonitor {
  private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The score at which the disk counts as slow. A tick that finds a slow sync adds five, and any
   * other tick subtracts one. So it takes a second or two of slow syncs, and a single one moves no
   * primary.
   */
  private static final int SLOW_SCORE = 750;

  private static final int DOUBTFUL_SCORE = 100;

  /**
   * If a sync and a primary's read have both been running this long, the disk counts as slow at
   * once, because clients are waiting for the read.
   */
  private static final long STUCK_NANOS = MILLISECONDS.toNanos(80);

  /**
   * A sync that has run this long is reported to peers. It is shorter than {@link #STUCK_NANOS}, so
   * that a stuck node already knows whether its peers' disks are late too.
   */
  private static final long LATE_SYNC_NANOS = MILLISECONDS.toNanos(25);

  /**
   * How long this node must reach fewer destinations than a peer before it hands over. Connections
   * return one by one after an outage, so a brief difference means nothing.
   */
  private static final long WORSE_REACH_NANOS = SECONDS.toNanos(3);

  private static final long COOL_DOWN_NANOS = SECONDS.toNanos(30);
  private static final long WARM_UP_NANOS = SECONDS.toNanos(5);

  private final HostContext context;
  private final RunClock clock;
  private final Interval spaceChecks = new Interval(MILLISECONDS.toNanos(200));
  private final boolean founding;

  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile boolean stopping;
  private int slowScore;
  private boolean slow;
  private boolean booted;
  private long syncNanos;
  private boolean readsAreStuck;
  private long reachedAsWellNanos;
  private long stableFromNanos = WARM_UP_NANOS;

  public HealthMonitor(HostContext context, RunClock clock, boolean founding) {
    this.context = context;
    this.clock = clock;
    this.founding = founding;
  }

  public void stop() {
    stopping = true;
  }

  /**
   * Keeps peers from handing groups to this node for a while. An overloaded loop completes few
   * commands, so its load would otherwise look light.
   */
  public void onOverloaded() {
    stableFromNanos = Math.max(stableFromNanos, clock.nanos() + WARM_UP_NANOS);
  }

  public boolean readsAreStuck() {
    return readsAreStuck;
  }

  /**
   * Samples the latency of the disk, and at intervals its free space.
   *
   * @param lagging whether this node is short of processor time. Every task is late then, so a late
   *     read says little about the disk, and handing over would only overload the peers.
   */
  public void tick(boolean lagging) {
    syncNanos = context.log.oldestUnsyncedNanos();
    readsAreStuck =
        !lagging
            && syncNanos > STUCK_NANOS
            && context.primariesReads.oldestNanos() > STUCK_NANOS
            && context.clusterHealth.noOtherSyncIsLate();
    long change = readsAreStuck ? SLOW_SCORE : syncNanos > SLOW_SYNC_NANOS ? 5 : -1;
    slowScore = Math.clamp(slowScore + change, 0, SLOW_SCORE);
    slow = slowScore == SLOW_SCORE || (slow && slowScore > 0);
    if (spaceChecks.take(clock.nanos())) {
      context.readers.execute(this::measureSpace);
    }
  }

  /**
   * Judges this node, and combines the result with the reports of its peers.
   *
   * @param up the peers that are up; this node is added
   * @param backlogBytes the log that no checkpoint covers yet
   */
  public ClusterHealth judge(
      Map<Integer, ClusterHealth.Node> up,
      List<GroupStatus> groups,
      long backlogBytes,
      NodeLoad load,
      List<TransferTarget> transferTargets) {
    long now = clock.nanos();
    HostSettings settings = context.settings;
    List<String> unreachable = context.ports.unreachable().get().stream().sorted().toList();
    if (!reachesLessThanOneOf(up.values(), unreachable)) {
      reachedAsWellNanos = now;
    }
    // A founder counts as ready while it warms up. All founders start out recovering, and otherwise
    // the first to finish would get the first primaries.
    boolean ready = couldLeadAll(groups) || (founding && now < WARM_UP_NANOS);
    Exit exit = exit(now);
    if (exit != null || !ready) {
      stableFromNanos =
          Math.max(stableFromNanos, now + (exit != null ? COOL_DOWN_NANOS : WARM_UP_NANOS));
    }
    NodeHealth own =
        new NodeHealth(
            syncs(),
            syncNanos > LATE_SYNC_NANOS,
            exit == null && ready,
            now >= stableFromNanos,
            backlogBytes > 3 * settings.checkpointBytes() || freeBytes < settings.reserveBytes(),
            load,
            transferTargets,
            unreachable,
            exchangeQuotaGrants(up));
    up.put(context.self.node(), new ClusterHealth.Node(context.self, own));
    boolean hasRoom =
        backlogBytes < 4 * settings.checkpointBytes() && freeBytes > settings.reserveBytes() / 4;
    return new ClusterHealth(context.self, up, Math.max(1, groups.size()), hasRoom, exit);
  }

  private List<QuotaGrant> exchangeQuotaGrants(Map<Integer, ClusterHealth.Node> peers) {
    Map<Integer, List<QuotaGrant>> notes = new TreeMap<>();
    peers.forEach((node, peer) -> notes.put(node, peer.nodeHealth().rates()));
    return context.engine.exchangeQuotaGrants(context.self.node(), notes, context.nanoTime());
  }

  /** Whether every replica could lead. */
  private boolean couldLeadAll(List<GroupStatus> groups) {
    boolean ready = true;
    for (GroupStatus group : groups) {
      ready &=
          switch (group.state()) {
            case PRIMARY, BACKUP, VIEW_CHANGE, WAITING, NON_VOTER, DIVERGED -> true;
            case CATCHING_UP -> !group.members().contains(context.self);
            // After the boot, a replica recovers only when a learner becomes a member, which says
            // nothing about the node's health.
            case RECOVERING -> booted;
            case NO_MAJORITY, COPY -> false;
          };
    }
    booted |= ready && !groups.isEmpty();
    return ready;
  }

  private Syncs syncs() {
    if (slow) {
      return Syncs.SLOW;
    }
    return slowScore > DOUBTFUL_SCORE ? Syncs.DOUBTFUL : Syncs.QUICK;
  }

  private @Nullable Exit exit(long now) {
    if (stopping) {
      return new Exit("this node is stopping", true);
    }
    if (context.assignment.draining().contains(context.self.node())) {
      return new Exit("this node is being drained", false);
    }
    // Hand over only while the score stays near its top. If all disks were slow and are recovering,
    // the groups must not all move to the first one that does.
    if (slow && slowScore > SLOW_SCORE - DOUBTFUL_SCORE) {
      return new Exit("this node's disk is slow", false);
    }
    if (freeBytes < context.settings.reserveBytes()) {
      return new Exit("this node's disk is nearly full", false);
    }
    return now - reachedAsWellNanos > WORSE_REACH_NANOS
        ? new Exit("this node cannot reach a destination that others can", false)
        : null;
  }

  private static boolean reachesLessThanOneOf(
      Collection<ClusterHealth.Node> others, List<String> own) {
    return others.stream()
        .map(other -> other.nodeHealth().unreachable())
        .anyMatch(theirs -> theirs.size() < own.size() && own.containsAll(theirs));
  }

  private void measureSpace() {
    try {
      freeBytes = context.ports.log().disk().freeBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
