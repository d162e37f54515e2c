package dev.semel.vsr.recovery;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.log.LogTimeline;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Enough about a replica's log to compare it with others, which a restore must do before any of
 * them votes.
 *
 * @param votes whether the replica is a member of its epoch
 * @param copy whether it runs on copied files that no operator has accepted
 * @param restoring whether an operator has accepted it, and its group has yet to jump
 * @param commonEntry the {@linkplain RestorePoint#commonEntry common entry} that it was told then
 * @param leastEpoch for either kind, the least epoch that the restore must jump to; else 0
 * @param inLaterView whether it has left the view of its last entry
 * @param base the last entry that has left memory
 * @param viewStarts the first entry of each view after {@code base}, and of the earlier views that
 *     may have dropped a committed entry
 */
public record LogOutline(
    LogTimeline timeline,
    int epoch,
    boolean votes,
    boolean copy,
    boolean restoring,
    EntryId commonEntry,
    int leastEpoch,
    boolean inLaterView,
    EntryId base,
    EntryId commit,
    EntryId last,
    List<EntryId> viewStarts) {
  public LogOutline {
    // The status of an earlier release names no timeline and no common entry.
    timeline = Objects.requireNonNullElse(timeline, LogTimeline.FIRST);
    commonEntry = Objects.requireNonNullElse(commonEntry, EntryId.NONE);
  }

  public static LogOutline of(ReplicaState state) {
    ReplicaLog log = state.log;
    List<EntryId> starts = new ArrayList<>();
    state.provenance().riskyViewStarts().stream()
        .filter(start -> start.op() <= log.baseOp())
        .forEach(start -> starts.add(new EntryId(start.view(), start.op())));
    for (long op = nextViewStart(log, log.baseOp());
        op <= log.lastOp();
        op = nextViewStart(log, op)) {
      starts.add(entryAt(log, op));
    }
    return new LogOutline(
        state.members().timeline(),
        state.members().epoch(),
        state.votes(),
        state.isCopy(),
        state.pendingRestoreView() != 0,
        state.provenance().commonEntry(),
        leastEpoch(state),
        state.view() > log.lastView(),
        entryAt(log, log.baseOp()),
        entryAt(log, log.commit()),
        entryAt(log, log.lastOp()),
        starts);
  }

  /**
   * A copy that was taken during a restore may end in that one's jump. A jump to the same epoch
   * would count as made, and the two histories would share a timeline.
   */
  private static int leastEpoch(ReplicaState state) {
    if (!state.isCopy()) {
      return Members.epochOf(state.pendingRestoreView());
    }
    Members members = state.log.members();
    for (Entry entry : state.log.between(state.log.commit(), state.log.lastOp())) {
      members = members.after(entry);
    }
    return RestoreViews.leastEpochAfter(members.epoch());
  }

  /** Whether this log is sure to hold the entry, or to have held it. */
  boolean holds(EntryId entry) {
    return entry.op() <= last.op() && entry.view() == viewAt(Math.max(entry.op(), base.op()));
  }

  /** Whether the two replicas are sure to have committed different logs. */
  boolean conflictsWith(LogOutline other) {
    return contradicts(other) || other.contradicts(this);
  }

  private boolean contradicts(LogOutline other) {
    EntryId entry = other.commit;
    return timeline.gaveUp(other.timeline, other.epoch)
        || (entry.op() <= commit.op() && other.epoch > epoch)
        || entry.view() < viewAt(Math.min(entry.op(), commit.op()))
        || (entry.op() <= commit.op() && entry.view() > highestViewAt(entry.op()));
  }

  private long highestViewAt(long op) {
    return viewStarts.stream()
        .filter(start -> start.op() >= op)
        .mapToLong(EntryId::view)
        .reduce(viewAt(Math.max(op, base.op())), Math::min);
  }

  /** The view of the entry at {@code op}; before {@code base}, the lowest that it can have. */
  private long viewAt(long op) {
    return viewStarts.stream()
        .filter(start -> start.op() <= op)
        .mapToLong(EntryId::view)
        .reduce(op >= base.op() ? base.view() : 0, Math::max);
  }

  /** The first op whose view is above that of {@code op}, or the one after the log's end. */
  private static long nextViewStart(ReplicaLog log, long op) {
    long view = log.viewAt(op);
    long same = op;
    long higher = log.lastOp() + 1;
    while (higher - same > 1) {
      long middle = (same + higher) >>> 1;
      if (log.viewAt(middle) == view) {
        same = middle;
      } else {
        higher = middle;
      }
    }
    return higher;
  }

  private static EntryId entryAt(ReplicaLog log, long op) {
    return new EntryId(log.viewAt(op), op);
  }
}
