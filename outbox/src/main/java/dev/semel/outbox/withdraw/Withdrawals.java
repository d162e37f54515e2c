package dev.semel.outbox.withdraw;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.format.CommandId;
import dev.semel.format.GroupField;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RestartCheck;
import dev.semel.outbox.effect.StoppedCalls;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Decides which of one destination's effects are withdrawn. Until an effect is cancelled or closed,
 * its name has a row by which it is found, and its deadline has one in the due index. A deadline
 * that passes cancels it.
 */
public record Withdrawals(
    PrimaryPorts ports,
    Counters counters,
    DecisionLog log,
    DueQueue deadlines,
    Cancellations cancellations,
    RestoreDoubts doubts,
    DestinationState destinationState,
    Sequences sequences,
    long inheritedThrough,
    RestartCheck restartCheck,
    ProgressLog progress,
    LongSupplier reservedThrough,
    LongConsumer onWithdrawn) {
  private static final String CLOCKS_DISAGREE =
      "the clocks of the group's nodes do not show whether its deadline has passed;"
          + " set them, or start the absent nodes";

  /** Adds an effect's rows to the entry that emits it. */
  public void onEmitted(OpenEffect effect) {
    EffectName name = EffectName.of(effect.row());
    if (name != null) {
      log.entry().insert(name.keyOf(effect.destination(), effect.sequence), new byte[0]);
    }
    if (termsOf(effect).hasDeadline()) {
      deadlines.add(termsOf(effect).notAfterMillis(), idOf(effect), new byte[0]);
    }
  }

  /**
   * Removes them, in the entry that closes or cancels it. A purge may have cancelled an effect that
   * closes only after the stores have erased its key, so they must then erase again.
   */
  public void removeRows(OpenEffect effect) {
    if (effect.row().isCancelled()) {
      if (CommandId.seconds(effect.row().commandId())
          < log.groupFields().number(GroupField.LAST_ERASURE)) {
        log.requestErasure(Erasure.noFamily());
      }
      return;
    }
    EffectName name = EffectName.of(effect.row());
    if (name != null) {
      log.entry().delete(name.keyOf(effect.destination(), effect.sequence), Row.PERMANENT);
    }
    if (termsOf(effect).hasDeadline()) {
      deadlines.remove(termsOf(effect).notAfterMillis(), idOf(effect));
    }
  }

  /**
   * The sequence of an effect whose deadline a majority's clocks have passed, or 0. The caller must
   * {@link #cancel} it.
   */
  public long takeOverdue() {
    long nowMillis =
        deadlines.size() == 0 || !log.hasRoom()
            ? AgreedTime.UNKNOWN
            : ports.agreedTime().earliestMillis();
    DueRow row = nowMillis == AgreedTime.UNKNOWN ? null : deadlines.take(nowMillis - 1);
    return row == null ? 0 : new ByteReader(row.id()).varint();
  }

  /** Logs that the effect is cancelled. */
  public void cancel(OpenEffect effect) {
    removeRows(effect);
    progress.amendWithinDecision(effect, effect.row().cancelled());
    log.sealIfFull();
  }

  /**
   * Whether no call may start for the effect. One that may have acted goes on until its verdict.
   */
  public boolean stops(OpenEffect effect) {
    if (!effect.hasTerms && cancellations.isEmpty()) {
      return false;
    }
    return effect.row().isCancelled()
        ? isUndone(effect) || effect.isRecalled()
        : (isUndone(effect) || effect.isBeingRepeated())
            && (ports.isOverdue(termsOf(effect)) || cancellations.covers(effect));
  }

  /** Tells operators if an effect can neither be sent nor withdrawn for want of a known time. */
  public void explainWait(OpenEffect effect) {
    if (effect.hasTerms
        && !effect.row().isCancelled()
        && ports.isOverdue(termsOf(effect))
        && stops(effect)) {
      effect.explain(CLOCKS_DISAGREE);
    }
  }

  /** What {@link #stops} becomes for a sender, which may be on another thread. */
  public CallStop stopOf(OpenEffect effect) {
    StoppedCalls stopped = destinationState.stoppedCalls();
    return effect.hasTerms && isUndone(effect) && termsOf(effect).hasDeadline()
        ? stopped.orOverdue(ports, termsOf(effect))
        : stopped;
  }

  /**
   * Notes that a fenced receiver lacks an inherited effect. That is no proof if it may have lost or
   * forgotten the effect, as a restored service may forget what it did under a reservation.
   */
  public void onUntaken(OpenEffect effect) {
    if (effect.hasTerms
        && effect.row().repeats() == 0
        && !doubts.covers(effect.row())
        && effect.sequence > reservedThrough.getAsLong()) {
      effect.onFoundUntaken();
    }
  }

  /** Whether a cancelled effect that has no call under way has nothing left to wait for. */
  private boolean isDue(OpenEffect effect) {
    return effect.awaitsWithdrawal()
        && log.hasRoom()
        && isUndone(effect)
        && !destinationState.mayLogBeBehind()
        && !restartCheck.holdsWithdrawal(effect);
  }

  /** Logs the outcome of a cancelled effect that has no call under way, if it is withdrawn. */
  public boolean tryWithdraw(OpenEffect effect) {
    if (!isDue(effect)) {
      return false;
    }
    onWithdrawn.accept(effect.sequence);
    progress.answer(effect, ServiceAnswer.WITHDRAWN);
    log.sealIfFull();
    counters.count(Counters.Event.EFFECT_WITHDRAWN);
    return true;
  }

  /** A receiver that may have lost an inherited effect cannot show that it was never sent. */
  private boolean isUndone(OpenEffect effect) {
    return effect.isCertainlyUndone()
        && (effect.sequence > inheritedThrough || !sequences.excused().contains(effect.sequence));
  }

  private static Terms termsOf(OpenEffect effect) {
    return Objects.requireNonNullElseGet(effect.row().intent().terms(), () -> new Terms("", 0));
  }

  private static byte[] idOf(OpenEffect effect) {
    return new ByteWriter(10).varint(effect.sequence).toArray();
  }
}
