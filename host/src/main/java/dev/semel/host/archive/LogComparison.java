package dev.semel.host.archive;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.Mark;
import dev.semel.host.wire.ArchiveNews.Reached;
import dev.semel.vsr.state.ReplicaLog;

/**
 * What a primary's log says of the archive's ends. Entries are chained, so an equal hash proves all
 * that precedes it.
 *
 * @param differs whether the archive names an op beyond the log, or another hash
 * @param unmatchedOp the archive's highest op, or 0 if its hash is that of the log
 * @param checkpointOp that of the latest checkpoint. Marks before it are passed over: a restore to
 *     the end needs none, and those of an earlier release may be of a fork that it had accepted.
 */
record LogComparison(boolean differs, long unmatchedOp, long checkpointOp) {
  static LogComparison of(ArchiveReader.Ends ends, ReplicaLog log) {
    ArchivedCheckpoint checkpoint = ends.checkpoint();
    long checkpointOp = checkpoint == null ? 0 : checkpoint.op();
    long hash = checkpoint == null ? 0 : checkpoint.checkpoint().hash();
    boolean differs = differsAt(checkpointOp, hash, log);
    long highestOp = checkpointOp;
    long comparedOp = isComparable(checkpointOp, hash, log) ? checkpointOp : 0;
    for (Mark mark : ends.marks()) {
      long op = mark.archivedOp();
      highestOp = Math.max(highestOp, mark.commit());
      if (op >= checkpointOp && isComparable(op, mark.archivedHash(), log)) {
        differs |= differsAt(op, mark.archivedHash(), log);
        comparedOp = Math.max(comparedOp, op);
      }
    }
    return new LogComparison(
        differs || highestOp > log.lastOp(), comparedOp >= highestOp ? 0 : highestOp, checkpointOp);
  }

  /** A member that was cut off with a lost entry may upload it later, and then tells its peers. */
  boolean differsWith(Reached news, ReplicaLog log) {
    return differs || (news.op() >= checkpointOp && differsAt(news.op(), news.hash(), log));
  }

  private static boolean differsAt(long op, long hash, ReplicaLog log) {
    return op > log.lastOp() || (isComparable(op, hash, log) && log.hashAt(op) != hash);
  }

  /** A restored group's first checkpoint has no hash, and nor have the oldest releases' entries. */
  private static boolean isComparable(long op, long hash, ReplicaLog log) {
    return hash != 0 && log.canServeAfter(op) && log.hashAt(op) != 0;
  }
}
