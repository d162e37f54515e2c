package dev.semel.outbox.effect;

import dev.semel.calls.CallState;
import dev.semel.calls.CallStep.Park;
import dev.semel.format.destination.DestinationRecord.Stuck;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import java.util.concurrent.TimeUnit;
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
  private final GroupClock clock;
  private final DestinationState destinationState;
  private final long inheritedThrough;
  private final Count unknown = new Count();
  private final Count refusals = new Count();
  private final Count pendingOutcomes = new Count();

  /** The part of those that this view has emitted. */
  private long ownPendingOutcomes;

  public ProgressLog(
      DecisionLog log, GroupClock clock, DestinationState destinationState, long inheritedThrough) {
    this.inheritedThrough = inheritedThrough;
    this.log = log;
    this.clock = clock;
    this.destinationState = destinationState;
    unknown.unloaded = destinationState.record().stuck().unknown();
    pendingOutcomes.unloaded = destinationState.record().stuck().pendingOutcomes();
    refusals.unloaded = destinationState.record().stuck().refusals();
  }

  public long refusals() {
    return refusals.total();
  }

  public long unknown() {
    return unknown.total();
  }

  public long pendingOutcomes() {
    return pendingOutcomes.total();
  }

  public long inheritedPendingOutcomes() {
    return pendingOutcomes() - ownPendingOutcomes;
  }

  public void amend(OpenEffect effect, EffectProgress progress) {
    amend(effect, effect.row().with(progress));
  }

  public void amend(OpenEffect effect, EffectRow row) {
    log.sealIfFull();
    amendWithinDecision(effect, row);
  }

  /** Logs why the rules have made an effect unknown, and returns that in words. */
  public String logUnknown(OpenEffect effect, String detail) {
    EffectProgress.Unknown coded =
        ((CallState.Unknown) effect.state().phase()).reason().stored(detail);
    amend(effect, coded);
    return Park.words(coded);
  }

  /** Logs an effect's answer. That takes a tenth of the bytes that its row would. */
  public void answer(OpenEffect effect, ServiceAnswer answer) {
    EffectRow row = effect.row().with(new EffectProgress.Answered(answer));
    count(effect, effect.row(), -1);
    count(effect, row, 1);
    log.entry()
        .answer(effect.destination(), effect.sequence, answer, (int) effect.row().heapBytes());
    effect.amend(row, log.tipOp());
  }

  /** Never ends the open entry, so the change commits with what has just been decided. */
  public void amendWithinDecision(OpenEffect effect, EffectRow row) {
    write(effect, row);
    effect.amend(row, log.tipOp());
  }

  private void write(OpenEffect effect, EffectRow row) {
    count(effect, effect.row(), -1);
    count(effect, row, 1);
    log.entry().amend(effect.destination(), effect.sequence, row);
  }

  /**
   * Logs what its attempts have shown of an effect that has no call under way, so that a spill or a
   * later primary loses none of it. The mark is lifted if every attempt certainly did nothing.
   */
  public void betweenAttempts(OpenEffect effect, long retryAfterMillis) {
    long noWaitMillis = effect.keepsFailing() ? EffectProgress.DUE_AT_ONCE : 0;
    EffectProgress logged = effect.row().progress();
    EffectProgress next =
        effect
            .state()
            .progress(retryAfterMillis > 0 ? clock.millis() + retryAfterMillis : noWaitMillis);
    if (next.equals(logged)) {
      return;
    }
    if (retryAfterMillis > 0 || !effect.state().progress(0).equals(logged)) {
      amend(effect, next);
    } else if (log.hasRoom()) {
      // All that is new is that it keeps failing. Its next failure would say so again, so neither a
      // call nor a spill waits for this entry.
      log.sealIfFull();
      EffectRow row = effect.row().with(next);
      write(effect, row);
      effect.amend(row, effect.op());
    }
  }

  /** Takes back a mark whose call has not been made, in the entry that is being decided. */
  public void unmarkWithinDecision(OpenEffect effect) {
    amendWithinDecision(effect, effect.row().with(effect.state().progress(0)));
  }

  /**
   * Logs an effect's state unless its row says that already, and returns whether it did. A wait
   * that its service has asked for stays.
   */
  public boolean logState(OpenEffect effect) {
    EffectProgress logged = effect.row().progress();
    EffectProgress next = effect.state().progress(EffectProgress.dueMillisOf(logged));
    if (next.equals(logged)) {
      return false;
    }
    amend(effect, next);
    return true;
  }

  /** What is left of the wait that the effect's service has asked for. */
  public long waitNanos(OpenEffect effect) {
    long dueMillis = EffectProgress.dueMillisOf(effect.row().progress());
    return dueMillis == 0
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(Math.max(0, dueMillis - clock.millis()));
  }

  /** Takes that wait out of the row, so that neither a later primary nor a spill renews it. */
  public void endWait(OpenEffect effect) {
    if (waitNanos(effect) > 0) {
      long dueMillis = EffectProgress.DUE_AT_ONCE;
      amend(
          effect,
          effect.row().progress() instanceof EffectProgress.Marked mark
              ? mark.dueAt(dueMillis)
              : new EffectProgress.Plain(dueMillis));
    }
  }

  public void onClosed(OpenEffect effect) {
    // The row is out of the cache. It can be unknown only if an operator has given a doubt up.
    if (effect.isAnswered() || effect.state().isInDoubt()) {
      count(effect, effect.row(), -1);
    }
  }

  /** Counts an inherited row when it is first loaded. */
  public void onInherited(EffectRow row) {
    Count count = countOf(row);
    if (count != null) {
      count.unloaded = Math.max(0, count.unloaded - 1);
      count(row, 1);
    }
  }

  private void count(OpenEffect effect, EffectRow row, int change) {
    if (effect.sequence > inheritedThrough && pendingOutcomes.equals(countOf(row))) {
      ownPendingOutcomes += change;
    }
    count(row, change);
  }

  private void count(EffectRow row, int change) {
    Count count = countOf(row);
    if (count != null) {
      count.seen += change;
      destinationState.updateStuck(new Stuck(unknown(), pendingOutcomes(), refusals()));
    }
  }

  private @Nullable Count countOf(EffectRow row) {
    return switch (row.progress()) {
      case EffectProgress.Unknown _ -> unknown;
      case EffectProgress.Answered _ -> row.isKeptRefusal() ? refusals : pendingOutcomes;
      case EffectProgress.Plain _, EffectProgress.Marked _ -> null;
    };
  }
}
