package dev.semel.vsr.viewchange;

import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import dev.semel.vsr.message.Message.DoViewChange;
import java.util.Map;

/**
 * Finds reported logs that hold different entries with the same op and view. Only a primary that
 * was put back with its memory writes those, and the longer of its branches need not be the one
 * that committed.
 *
 * @param reports of the members that are on their own files
 */
record Forks(Members members, Map<Member, DoViewChange> reports) {

  /** The first op at which both logs name a hash and those differ, or 0 if there is none. */
  static long between(DoViewChange one, DoViewChange other) {
    if (one.lastNormalView() != other.lastNormalView()) {
      return 0;
    }
    long last = Math.min(one.op(), other.op());
    for (long op = Math.max(one.firstHashedOp(), other.firstHashedOp()); op <= last; op++) {
      if (one.hashAt(op) != other.hashAt(op)) {
        return op;
      }
    }
    return 0;
  }

  /** Whether choosing {@code log} would drop an entry of {@code rival} that may have committed. */
  boolean wouldLose(DoViewChange log, DoViewChange rival) {
    long op = between(log, rival);
    if (op == 0) {
      return false;
    }
    // The author has forgotten one branch, so it counts as a holder of both.
    Member author = members.primaryOf(rival.lastNormalView());
    long lacking =
        reports.entrySet().stream()
            .filter(report -> !report.getKey().equals(author))
            .map(Map.Entry::getValue)
            .filter(report -> lacks(report, rival, op) || agreeThrough(report, log, op))
            .count();
    return members.size() - lacking >= members.majority();
  }

  /** A log that has committed beyond the op shows its side only by a later hash. */
  private static boolean agreeThrough(DoViewChange one, DoViewChange other, long op) {
    long last = Math.min(one.op(), other.op());
    return last >= Math.max(op, Math.max(one.firstHashedOp(), other.firstHashedOp()))
        && one.hashAt(last) == other.hashAt(last);
  }

  private static boolean lacks(DoViewChange log, DoViewChange holder, long op) {
    long fork = between(log, holder);
    return log.lastNormalView() < holder.lastNormalView()
        || log.op() < op
        || (fork != 0 && fork <= op);
  }
}
