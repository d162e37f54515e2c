package dev.semel.engine.outbox;

import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Progress;
import dev.semel.engine.view.DecisionLog;

/** Writes each change to an open effect's row into the log, and counts the rows by progress. */
final class ProgressLog {
  private final DecisionLog log;
  private int unknown;
  private int pendingOutcomes;

  ProgressLog(DecisionLog log) {
    this.log = log;
  }

  int unknown() {
    return unknown;
  }

  int pendingOutcomes() {
    return pendingOutcomes;
  }

  void amend(OpenEffect effect, Progress progress) {
    amend(effect, effect.row.with(progress));
  }

  void amend(OpenEffect effect, EffectRow row) {
    log.sealIfFull();
    amendWithinDecision(effect, row);
  }

  /** Never ends the open entry, so the change commits with what has just been decided. */
  void amendWithinDecision(OpenEffect effect, EffectRow row) {
    count(effect.row, -1);
    count(row, 1);
    effect.row = row;
    log.entry().amend(effect.destination(), effect.sequence, row);
    effect.op = log.tipOp();
  }

  /** Counts a row that has been loaded (1) or closed (-1). */
  void count(EffectRow row, int change) {
    if (row.progress() instanceof Progress.Unknown) {
      unknown += change;
    } else if (row.progress() instanceof Progress.Answered) {
      pendingOutcomes += change;
    }
  }
}
