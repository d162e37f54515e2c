package dev.semel.vsr;

import dev.semel.vsr.Message.CommitPoint;
import dev.semel.vsr.Message.Prepare;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares commit points with other replicas. All committed entries lie on one log, whatever their
 * views and epochs, so two points that cannot both lie on one prove that a commit was lost.
 */
final class DivergenceDetector {
  private final Seat seat;
  private final ReplicaLog log;
  private final Cadence offers = new Cadence(Timeouts.COMPARE_NANOS);

  DivergenceDetector(Seat seat) {
    this.seat = seat;
    log = seat.log;
  }

  /** Shows this replica's commit point to the members, unless it has just done so. */
  void offer() {
    if (log.commit() > 0 && offers.take(seat.now())) {
      seat.broadcast(ownPoint());
    }
  }

  /** Returns the proof, if the point gives one. */
  @Nullable Divergence onCommitPoint(Member from, CommitPoint point) {
    int self = seat.self.node();
    long op = Math.min(point.op(), log.commit());
    if (point.stamp() < log.lowestCommittedStampAt(point.op())) {
      return new Divergence(op, from.node(), self);
    }
    if (point.stamp() > log.highestCommittedStampAt(point.op())) {
      return new Divergence(op, self, from.node());
    }
    if (point.op() > log.commit() && log.commit() > 0) {
      seat.host.send(from, ownPoint()); // The longer log can tell more.
    }
    return null;
  }

  /**
   * Whether the prepare would replace an entry that is committed here. That is no proof yet, since
   * the prepare's own entries need not be committed.
   */
  boolean contradictsCommitted(Prepare prepare) {
    return contradicts(prepare.previousOp(), prepare.previousStamp())
        || contradictsCommitted(prepare.entries());
  }

  boolean contradictsCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      if (contradicts(entry.op() - 1, entry.previousStamp())
          || contradicts(entry.op(), entry.stamp())) {
        return true;
      }
    }
    return false;
  }

  private boolean contradicts(long op, long stamp) {
    return op <= log.commit()
        && (stamp < log.lowestCommittedStampAt(op) || stamp > log.highestCommittedStampAt(op));
  }

  private CommitPoint ownPoint() {
    return new CommitPoint(seat.view(), log.commit(), log.commitStamp());
  }
}
