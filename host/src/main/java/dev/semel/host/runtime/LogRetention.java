package dev.semel.host.runtime;

import dev.semel.host.port.HostSettings;
import dev.semel.host.status.ClusterHealth;
import dev.semel.vsr.Replica;
import dev.semel.vsr.commit.Primary;
import dev.semel.vsr.port.ReplicaHost.Health;
import dev.semel.vsr.state.ReplicaLog;

/**
 * Divides among the groups a node's memory for entries that are already checkpointed. A lagging
 * member needs them to avoid a snapshot, or to continue from the one that it is fetching. It needs
 * all that it lacks, so a group keeps either all of those entries or none. Thread-safe.
 */
public final class LogRetention {
  public static final long NO_READERS = Long.MAX_VALUE;

  /** A reader may stall for about this many rounds of checkpoints, and need not copy afresh. */
  private static final int ROUNDS_FOR_READERS = 3;

  private final long budgetBytes;
  private final long checkpointBytes;
  private final long[] bytesByGroup;
  private long usedBytes;

  public LogRetention(HostSettings settings, int groups) {
    budgetBytes = settings.spareBytes();
    checkpointBytes = settings.checkpointBytes();
    bytesByGroup = new long[groups];
  }

  /**
   * Makes a replica that has just checkpointed drop the entries that no member needs, or that do
   * not fit in the budget.
   *
   * @param snapshotOp the op of the oldest snapshot that the replica is sending
   * @param archiveOp the op after which the archive may need entries
   * @param feedOp the checkpoint before this one, where a reader that copies the group may be. What
   *     is kept for readers never depends on how far they really are.
   */
  public void trim(
      int group,
      Replica replica,
      long snapshotOp,
      long archiveOp,
      long feedOp,
      ClusterHealth clusterHealth) {
    ReplicaLog log = replica.log();
    Primary primary = replica.primaryRole();
    long awaitedOp = snapshotOp;
    long wantedOp = snapshotOp;
    if (primary != null) {
      awaitedOp = Math.min(snapshotOp, primary.oldestNeededOp(/* silentToo= */ false));
      wantedOp = Math.min(snapshotOp, primary.oldestNeededOp(/* silentToo= */ true));
    }
    long op = log.checkpoint().op();
    // A backup may have to take over, and cannot tell how much a member that is unwell lacks.
    boolean mayBeNeeded =
        primary == null
            && replica.members().slots().stream()
                .anyMatch(m -> clusterHealth.healthOf(m) != Health.HEALTHY);
    // Backups get only half of the budget, so they are the first to let go as it fills.
    // Entries for silent members, which may never return, get only three quarters of the budget.
    // The rest is kept for members that are catching up.
    if (mayBeNeeded && tryHold(group, log.spareBytesAfter(log.baseOp()), budgetBytes / 2)) {
      op = log.baseOp();
    } else if (archiveOp < wantedOp
        && tryHold(group, log.spareBytesAfter(archiveOp), budgetBytes / 2)) {
      op = archiveOp;
    } else if (tryHold(group, log.spareBytesAfter(wantedOp), budgetBytes / 4 * 3)) {
      op = wantedOp;
    } else if (tryHold(group, log.spareBytesAfter(awaitedOp), budgetBytes)) {
      op = awaitedOp;
    } else {
      release(group);
    }
    if (feedOp != NO_READERS) {
      op = keepForReaders(group, log, primary != null, feedOp, op);
    }
    // Beside the budget, the last few entries are kept.
    if (mayBeNeeded || feedOp != NO_READERS) {
      op = Math.min(op, oldestOpWithin(log, budgetBytes / 4 / clusterHealth.heldGroups()));
    }
    log.forgetThrough(op);
  }

  /**
   * Lowers {@code op} for the readers of a feed, as far as there is room. They read from the
   * primary, so backups leave it room, although they hold four fifths of a node's log.
   */
  long keepForReaders(int group, ReplicaLog log, boolean isPrimary, long feedOp, long op) {
    long roundBytes = log.spareBytesAfter(feedOp);
    for (int rounds = isPrimary ? ROUNDS_FOR_READERS : 1; rounds > 0; rounds--) {
      long keptOp = oldestOpWithin(log, rounds * roundBytes);
      if (keptOp < op
          && tryHold(group, log.spareBytesAfter(keptOp), budgetBytes / (isPrimary ? 2 : 4))) {
        return keptOp;
      }
    }
    return op;
  }

  /**
   * How much of a group's committed log a checkpoint may leave out. It is logged again, and must
   * not make the next round due.
   */
  public long mostCarriedBytes(ClusterHealth clusterHealth) {
    return checkpointBytes / 2 / clusterHealth.heldGroups();
  }

  /** What no group holds of the budget. */
  public synchronized long unusedBytes() {
    return budgetBytes - usedBytes;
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
