package dev.semel.host.health;

import dev.semel.base.MovingAverage;
import dev.semel.host.disk.LogRecord.PeerPositions;
import dev.semel.host.disk.NodeLog;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.runtime.Ticker;
import dev.semel.host.runtime.TimedTasks;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.wire.NodeHealth;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times the three things that a request waits for at this node, whatever its load: a processor for
 * its loop, the disk, and the links to a majority. It runs on the control loop.
 */
public final class DelayProbe {
  final OutlierDetector processor = new OutlierDetector(Health.LAGGING_NANOS, NodeHealth::lagNanos);
  final OutlierDetector disk = new OutlierDetector(Health.SLOW_NANOS, NodeHealth::diskNanos);
  final OutlierDetector links = new OutlierDetector(Health.SLOW_NANOS, NodeHealth::roundTripNanos);

  /** Whether this node refuses commands for want of a checkpoint, while most peers have room. */
  boolean checkpointsAreBehind;

  private final NodeLog log;
  private final TimedTasks reads;
  private final Ticker clock;
  private final LongSupplier nanoTime;
  private final LongSupplier cpuNanos;
  private final MovingAverage cores = new MovingAverage(Health.MEMORY_NANOS / 2);

  private long sampledNanos;
  private long sampledRealNanos;
  private long sampledCpuNanos;
  private long syncNanos;
  private long readNanos;
  private boolean readsAreStuck;

  /** How long the present late sync had run when a peer's was last late too, or 0. */
  private long sharedNanos;

  /** The reads' oldest progress as of the last sample. */
  private @Nullable Long oldestRead;

  /** When reads and checkpoints were last both seen to get on. */
  private long progressNanos;

  public DelayProbe(
      NodeLog log, TimedTasks reads, Ticker clock, LongSupplier nanoTime, LongSupplier cpuNanos) {
    this.log = log;
    this.reads = reads;
    this.clock = clock;
    this.nanoTime = nanoTime;
    this.cpuNanos = cpuNanos;
    sampledRealNanos = nanoTime.getAsLong();
    sampledCpuNanos = cpuNanos.getAsLong();
  }

  /**
   * To be called at each tick.
   *
   * @param loopWaitNanos how long the loops have lately waited for a processor each time
   * @param roundTripNanos to the nearest majority
   */
  public void sample(ClusterHealth health, long loopWaitNanos, long roundTripNanos) {
    long periodNanos = clock.nanos() - sampledNanos;
    long realNanos = Math.max(1, nanoTime.getAsLong() - sampledRealNanos);
    long usedNanos = cpuNanos.getAsLong() - sampledCpuNanos;
    sampledNanos = clock.nanos();
    sampledRealNanos += realNanos;
    sampledCpuNanos += usedNanos;
    cores.add((double) usedNanos / realNanos, realNanos);
    processor.sample(Math.max(clock.lateNanos(), loopWaitNanos), periodNanos);
    links.sample(roundTripNanos, periodNanos);
    sampleDisk(health, periodNanos);
  }

  private void sampleDisk(ClusterHealth health, long periodNanos) {
    syncNanos = log.shared().oldestUnsyncedNanos();
    readNanos = reads.oldestNanos();
    // Under overload reads wait in a queue, but the oldest keeps changing.
    Long oldest = reads.oldestProgressNanos();
    if ((oldest == null || !oldest.equals(oldestRead)) && !checkpointsAreBehind) {
      progressNanos = clock.nanos();
    }
    oldestRead = oldest;
    long hungNanos = clock.nanos() - progressNanos - Health.HUNG_NANOS;
    disk.sample(Math.max(syncNanos, hungNanos), periodNanos);
    if (readNanos > Health.LATE_SYNC_NANOS && syncNanos == 0 && health.hasRoom()) {
      // Requests that wait for a read write nothing, so an empty record has to test the disk.
      log.append(List.of(new PeerPositions(List.of())));
    }
    // Disks that share a hiccup recover one by one, and the last of them is no worse for that.
    if (!syncIsLate()) {
      sharedNanos = 0;
    } else if (!health.noOtherSyncIsLate()) {
      sharedNanos = Math.max(sharedNanos, syncNanos);
    }
    // Without processor time every task is late, so a late read says little about the disk.
    readsAreStuck =
        !processor.isLong()
            && Math.min(syncNanos, readNanos) > Health.STUCK_NANOS
            && syncNanos > Health.TIMES_THE_PEERS * sharedNanos;
    if (readsAreStuck) {
      disk.raise();
    }
  }

  /** Whether syncs, reads or ticks are starting to be late, so that samples must be close. */
  public boolean needsPromptTicks() {
    return Math.max(syncNanos, readNanos) > Ticker.TICK_NANOS
        || processor.nanos() > Health.LAGGING_NANOS / 4;
  }

  /** Whether clients are waiting for this node's disk at this moment. */
  public boolean readsAreStuck() {
    return readsAreStuck;
  }

  public boolean syncIsLate() {
    return syncNanos > Health.LATE_SYNC_NANOS;
  }

  /**
   * What is far slower here than at most peers, if anything is.
   *
   * @param compiling whether the node's own compilers explain a wait for processors
   */
  @Nullable Exit finding(Peers peers, boolean compiling) {
    // A node that fills its machine by itself would pass its load on to one that did the same.
    if (processor.standsOutFrom(peers) && cores.value() < Health.LEAST_CORES && !compiling) {
      return Exit.STARVED;
    }
    if (disk.standsOutFrom(peers)) {
      return Exit.SLOW_DISK;
    }
    return links.standsOutFrom(peers) ? Exit.FAR : null;
  }
}
