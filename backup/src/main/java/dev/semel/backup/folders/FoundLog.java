package dev.semel.backup.folders;

import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Provenance;
import dev.semel.vsr.port.StoredReplica;
import dev.semel.vsr.state.ReplicaLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's log in one data folder.
 *
 * @param view the highest that the replica had entered
 * @param log its entries lack their decisions, so that every folder's logs fit in memory at once
 * @param restoredMillis when the folder last went through an earlier release's recovery, or 0
 */
public record FoundLog(
    String folder,
    Member member,
    long view,
    ReplicaLog log,
    @Nullable Divergence divergence,
    long restoredMillis) {

  public static FoundLog of(
      String folder,
      Member member,
      StoredReplica stored,
      Provenance provenance,
      long restoredMillis) {
    List<Entry> outline = stored.entries().stream().map(FoundLog::withoutDecisions).toList();
    ReplicaLog log =
        ReplicaLog.forReading(
            new StoredReplica(stored.checkpoint(), outline, stored.commit(), stored.view()),
            provenance.riskyViewStarts());
    return new FoundLog(
        folder, member, stored.view(), log, provenance.divergence(), restoredMillis);
  }

  /** Whether this log has the other's entry at {@code op}, or has checkpointed beyond it. */
  boolean holdsEntryOf(FoundLog other, long op) {
    return log.holds(op, other.log.viewAt(op), other.log.hashAt(op));
  }

  /** Whether the two logs are sure to be of different histories. */
  boolean conflictsWith(FoundLog other) {
    return restoredMillis != other.restoredMillis || contradicts(other) || other.contradicts(this);
  }

  private boolean contradicts(FoundLog other) {
    ReplicaLog theirs = other.log;
    long end = theirs.lastOp();
    boolean stoppedOverIt =
        divergence != null
            && other.divergence != null
            && divergence.olderNode() == member.node()
            && divergence.newerNode() == other.member.node();
    return stoppedOverIt
        || theirs.commitView() < log.lowestCommittedViewAt(theirs.commit())
        || log.wasReplacedBy(
            theirs.commit(),
            theirs.commitView(),
            theirs.hashAt(theirs.commit()),
            theirs.members().epoch())
        || (log.lastView() == theirs.lastView()
            && log.forksAt(end, theirs.lastView(), theirs.hashAt(end)));
  }

  private static Entry withoutDecisions(Entry entry) {
    return entry.kind() == Entry.Kind.DECISIONS
        ? new Entry(
            entry.op(), entry.view(), entry.previousView(), entry.hash(), entry.kind(), new byte[0])
        : entry;
  }
}
