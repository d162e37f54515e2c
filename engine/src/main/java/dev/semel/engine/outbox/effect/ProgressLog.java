package dev.semel.engine.outbox.effect;

import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.state.DecisionLog;

/** Writes each change to an open effect's row into the log, and counts the rows by progress. */
public final class ProgressLog {
  private final DecisionLog log;
  private int unknown;
  private int pendingOutcomes;

  public ProgressLog(DecisionLog log) {
    this.log = log;
  }

  public int unknown() {
    return unknown;
  }

  public int pendingOutcomes() {
    return pendingOutcomes;
  }

  public void amend(OpenEffect effect, EffectProgress progress) {
    amend(effect, effect.row.with(progress));
  }

  public void amend(OpenEffect effect, EffectRow row) {
    log.sealIfFull();
    amendWithinDecision(effect, row);
  }

  /** Never ends the open entry, so the change commits with what has just been decided. */
  public void amendWithinDecision(OpenEffect effect, EffectRow row) {
    count(effect.row, -1);
    count(row, 1);
    effect.row = row;
    log.entry().amend(effect.destination(), effect.sequence, row);
    effect.op = log.tipOp();
  }

  /** Counts a row that has been loaded (1) or closed (-1). */
  public void count(EffectRow row, int change) {
    if (row.progress() instanceof EffectProgress.Unknown) {
      unknown += change;
    } else if (row.progress() instanceof EffectProgress.Answered) {
      pendingOutcomes += change;
    }
  }
}
