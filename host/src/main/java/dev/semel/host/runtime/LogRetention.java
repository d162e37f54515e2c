package dev.semel.host.runtime;

import dev.semel.host.status.ClusterHealth;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;

/**
 * Shares out a node's memory for checkpointed entries, which spare a lagging member a snapshot, or
 * follow on from the one that it is taking. A part of what a member lacks is of no use to it, so a
 * group keeps all of that or none. Thread-safe.
 */
public final class LogRetention {
  private final long budgetBytes;
  private final long[] bytesByGroup;
  private long usedBytes;

  LogRetention(long budgetBytes, int groups) {
    this.budgetBytes = budgetBytes;
    bytesByGroup = new long[groups];
  }

  /**
   * Has a replica that has just checkpointed forget what is not worth keeping.
   *
   * @param snapshotOp the oldest of the snapshots that it is giving
   */
  public void trim(int group, Replica replica, long snapshotOp, ClusterHealth clusterHealth) {
    ReplicaLog log = replica.log();
    Primary primary = replica.primaryRole();
    long awaitedOp = snapshotOp;
    long wantedOp = snapshotOp;
    if (primary != null) {
      awaitedOp = Math.min(snapshotOp, primary.oldestNeededOp(/* silentToo= */ false));
      wantedOp = Math.min(snapshotOp, primary.oldestNeededOp(/* silentToo= */ true));
    }
    long op = log.checkpoint().op();
    // Members that are away, perhaps for good, make room for those that are catching up.
    if (tryHold(group, log.spareBytesAfter(wantedOp), budgetBytes / 4 * 3)) {
      op = wantedOp;
    } else if (tryHold(group, log.spareBytesAfter(awaitedOp), budgetBytes)) {
      op = awaitedOp;
    } else {
      release(group);
    }
    // A backup keeps a little while any member is unwell, in case it has to take over.
    if (primary == null
        && replica.members().slots().stream()
            .anyMatch(m -> clusterHealth.healthOf(m) != Health.HEALTHY)) {
      op = Math.min(op, oldestOpWithin(log, budgetBytes / 4 / clusterHealth.heldGroups()));
    }
    log.forgetThrough(op);
  }

  public void release(int group) {
    tryHold(group, 0, Long.MAX_VALUE);
  }

  private synchronized boolean tryHold(int group, long bytes, long limitBytes) {
    long total = usedBytes - bytesByGroup[group] + bytes;
    if (total > limitBytes) {
      return false;
    }
    usedBytes = total;
    bytesByGroup[group] = bytes;
    return true;
  }

  private static long oldestOpWithin(ReplicaLog log, long bytes) {
    long op = log.baseOp();
    while (log.spareBytesAfter(op) > bytes) {
      op++;
    }
    return op;
  }
}
