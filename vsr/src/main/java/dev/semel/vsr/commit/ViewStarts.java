package dev.semel.vsr.commit;

import dev.semel.vsr.log.Entry;
import dev.semel.vsr.log.EntryId;
import dev.semel.vsr.state.ReplicaLog;
import dev.semel.vsr.state.ReplicaState;

/** Makes the first entry of a view, which says what the log before it may lack. */
final class ViewStarts {
  private ViewStarts() {}

  static Entry next(ReplicaState state, boolean restoring, boolean afterRestarts) {
    ReplicaLog log = state.log;
    long op = log.lastOp() + 1;
    if (restoring) {
      return Entry.viewStartAfterRestore(op, state.view(), log.lastView(), commonState(state));
    }
    return afterRestarts
        ? Entry.viewStartAfterRestarts(op, state.view(), log.lastView())
        : Entry.viewStart(op, state.view(), log.lastView());
  }

  /** An op would not do, since a backup may checkpoint past it before it gets this entry. */
  private static byte[] commonState(ReplicaState state) {
    ReplicaLog log = state.log;
    long common = commonOp(state);
    return common == log.lastOp()
        ? new byte[0]
        : state.host.summarize(common, log.between(log.checkpoint().op(), log.lastOp()));
  }

  /**
   * The operator's command may not have reached this replica, or have named another log, or have
   * been carried out already. An earlier restore's entry has dealt with all that lies before it.
   */
  private static long commonOp(ReplicaState state) {
    ReplicaLog log = state.log;
    EntryId named = state.provenance().commonEntry();
    if (state.pendingRestoreView() == 0 || !log.holds(named.op(), named.view())) {
      return log.commit();
    }
    return named.equals(EntryId.NONE)
        ? named.op()
        : log.between(log.commit(), log.lastOp()).stream()
            .filter(Entry::followsRestore)
            .mapToLong(Entry::op)
            .reduce(named.op(), Math::max);
  }
}
