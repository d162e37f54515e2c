package dev.semel.vsr.recovery;

import dev.semel.base.Interval;
import dev.semel.vsr.log.Divergence;
import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.CommitPoint;
import dev.semel.vsr.message.Message.Prepare;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import dev.semel.vsr.state.ReplicaTimeouts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares commit points with other replicas. All committed entries lie on one log, whatever their
 * views and epochs, so two points that cannot both lie on one prove that a commit was lost.
 */
public final class DivergenceDetector {
  private final ReplicaState state;
  private final ReplicaLog log;
  private final Interval offers = new Interval(ReplicaTimeouts.COMPARE_NANOS);

  public DivergenceDetector(ReplicaState state) {
    this.state = state;
    log = state.log;
  }

  /** Shows this replica's commit point to the members, unless it has just done so. */
  public void offer() {
    if (log.commit() > 0 && offers.take(state.now())) {
      state.broadcast(ownPoint());
    }
  }

  /**
   * Shows this replica's commit point to a member that is about to be asked for entries. Its answer
   * may be a snapshot, which would hide a lost commit, so the point goes with every such request.
   */
  public void offerTo(Member source) {
    if (log.commit() > 0) {
      state.host.send(source, ownPoint());
    }
  }

  /** Returns the proof, if the point gives one. */
  public @Nullable Divergence onCommitPoint(Member from, CommitPoint point) {
    int self = state.self.node();
    long op = Math.min(point.op(), log.commit());

    int epoch = Members.epochOf(point.view());

    if (point.entryView() < log.lowestCommittedViewAt(point.op())) {
      return new Divergence(op, from.node(), self);
    }
    if (log.wasReplacedBy(point.op(), point.entryView(), point.hash(), epoch)) {
      return new Divergence(op, self, from.node());
    }
    if (point.op() > log.commit() && log.commit() > 0) {
      // Only the longer log holds both commit points, so let its holder compare them.
      state.host.send(from, ownPoint());
    }
    return null;
  }

  /**
   * Whether the prepare would replace an entry that is committed here. That is no proof yet, since
   * the prepare's own entries need not be committed.
   */
  public boolean contradictsCommitted(Prepare prepare) {
    return contradicts(prepare.previousOp(), prepare.previousView())
        || forksCommitted(prepare.previousOp(), prepare.previousView(), prepare.previousHash())
        || contradictsCommitted(prepare.entries());
  }

  public boolean contradictsCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      if (contradicts(entry.op() - 1, entry.previousView())
          || contradicts(entry.op(), entry.view())
          || forksCommitted(entry.op(), entry.view(), entry.hash())) {
        return true;
      }
    }
    return false;
  }

  private boolean contradicts(long op, long entryView) {
    return op <= log.commit()
        && (entryView < log.lowestCommittedViewAt(op)
            || entryView > log.highestCommittedViewAt(op));
  }

  private boolean forksCommitted(long op, long entryView, long hash) {
    return op <= log.commit() && log.forksAt(op, entryView, hash);
  }

  private CommitPoint ownPoint() {
    return new CommitPoint(state.view(), log.commit(), log.commitView(), log.hashAt(log.commit()));
  }
}
