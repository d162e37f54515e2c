package dev.semel.lab.audit;

import java.util.List;

/**
 * All that an audit learned.
 *
 * @param viewChanges each view after a group's first, when a client or a service first saw it
 * @param staleRejected calls that services turned away for their view
 * @param leaseRejected calls that services turned away because their lease had run out
 * @param clockSlackMicros the most by which an old view's call was allowed to follow a client's
 *     sight of a higher view, for the error in comparing two processes' clocks
 */
public record Findings(
    Violations violations,
    Timeline timeline,
    List<ViewChange> viewChanges,
    Doubt doubt,
    long staleRejected,
    long leaseRejected,
    long clockSlackMicros,
    RestoreLoss restoreLoss) {

  /**
   * What a restore lost. The times are those of answers from the old history.
   *
   * @param retried the commands that clients sent again afterwards; 0 if there was no restore
   * @param lost those of them that had been acknowledged, and that the restored cluster lacked
   */
  public record RestoreLoss(long retried, long lost, long firstLostMicros, long lastAnswerMicros) {
    static final RestoreLoss NONE = new RestoreLoss(0, 0, Long.MAX_VALUE, 0);

    /** How long before the old history's last answer the loss begins. */
    public long spanMicros() {
      return lost == 0 ? 0 : lastAnswerMicros - firstLostMicros;
    }

    RestoreLoss plus(RestoreLoss other) {
      return new RestoreLoss(
          retried + other.retried,
          lost + other.lost,
          Math.min(firstLostMicros, other.firstLostMicros),
          Math.max(lastAnswerMicros, other.lastAnswerMicros));
    }
  }

  /** A group was seen in a new view. */
  public record ViewChange(int group, long view, long micros) {}

  /**
   * Effects that services had accepted, and not seen closed, when a new primary fenced them.
   *
   * @param longestMicros the longest time from an old primary's last accepted call until the
   *     service was told that all of them were closed
   * @param sentAgain those that a new primary sent instead of asking about them
   * @param unsettled the (ledger, group) pairs whose doubt had not ended
   */
  public record Doubt(long count, long longestMicros, long sentAgain, long unsettled) {
    static final Doubt NONE = new Doubt(0, 0, 0, 0);

    Doubt plus(Doubt other) {
      return new Doubt(
          count + other.count,
          Math.max(longestMicros, other.longestMicros),
          sentAgain + other.sentAgain,
          unsettled + other.unsettled);
    }
  }
}
