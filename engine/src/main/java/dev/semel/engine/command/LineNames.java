package dev.semel.engine.command;

import dev.semel.api.ReservedNames;
import dev.semel.app.Decision.Touched;
import dev.semel.format.AppKey;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;

/**
 * Names the lines of keys' histories by their places in the log. So a new one sorts last, and needs
 * no look-up, since no row can have its name.
 */
final class LineNames {
  private final DecisionLog log;
  private final PendingState pending;

  /** A line's entry has at least the op in its name, so every later primary uses higher ones. */
  private long op;

  private String prefix = "";
  private long linesOfOp;

  LineNames(DecisionLog log, PendingState pending) {
    this.log = log;
    this.pending = pending;
  }

  /** No handler reads a line, so no waiting chain keeps one. */
  static boolean include(Touched<RowRef> record) {
    return record.name().equals(ReservedNames.NEW_LINE);
  }

  RowRef next(AppKey key) {
    if (op != log.unsealedOp()) {
      op = log.unsealedOp();
      prefix = ReservedNames.HISTORY + sortable(op);
      linesOfOp = 0;
    }
    return pending.refOf(key.record(prefix + sortable(linesOfOp++)));
  }

  private static String sortable(long number) {
    String digits = Long.toString(number, Character.MAX_RADIX);
    return Character.forDigit(digits.length(), Character.MAX_RADIX) + digits;
  }
}
