package dev.semel.engine.outbox.effect;

import dev.semel.engine.entry.DestinationRecord;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.state.DecisionLog;
import org.jspecify.annotations.Nullable;

/**
 * Writes each change to an open effect's row into the log, and counts the rows by progress. The
 * counts are logged too, so they include inherited effects that are not loaded yet.
 */
public final class ProgressLog {
  /** One count. Data of format 1 logged none, so loading the rows corrects it. */
  private static final class Count {
    long seen;
    long unloaded;

    long total() {
      return seen + unloaded;
    }
  }

  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Count unknown = new Count();
  private final Count pendingOutcomes = new Count();

  public ProgressLog(DecisionLog log, DestinationState destinationState) {
    this.log = log;
    this.destinationState = destinationState;
    unknown.unloaded = destinationState.record().stuck().unknown();
    pendingOutcomes.unloaded = destinationState.record().stuck().pendingOutcomes();
  }

  public long unknown() {
    return unknown.total();
  }

  public long pendingOutcomes() {
    return pendingOutcomes.total();
  }

  /** Whether some inherited effect that is not loaded yet is unknown or has a pending outcome. */
  public boolean anyUnloaded() {
    return unknown.unloaded + pendingOutcomes.unloaded > 0;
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

  public void onClosed(EffectRow row) {
    count(row, -1);
  }

  /** Counts an inherited row when it is first loaded. */
  public void onInherited(EffectRow row) {
    Count count = countOf(row);
    if (count != null) {
      count.unloaded = Math.max(0, count.unloaded - 1);
      count(row, 1);
    }
  }

  private void count(EffectRow row, int change) {
    Count count = countOf(row);
    if (count != null) {
      count.seen += change;
      destinationState.updateStuck(new DestinationRecord.Stuck(unknown(), pendingOutcomes()));
    }
  }

  private @Nullable Count countOf(EffectRow row) {
    return switch (row.progress()) {
      case EffectProgress.Unknown _ -> unknown;
      case EffectProgress.Answered _ -> pendingOutcomes;
      case EffectProgress.Plain _, EffectProgress.Marked _ -> null;
    };
  }
}
