package dev.semel.outbox.withdraw;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.calls.CallEvent;
import dev.semel.format.CommandId;
import dev.semel.format.GroupField;
import dev.semel.format.effect.EffectName;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.effect.Terms;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.primary.due.DueQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * Logs the cancellations and withdrawals of one destination's effects. Until an effect is cancelled
 * or closed, its name has a row by which it is found, and its deadline has one in the due index. A
 * deadline that passes cancels it.
 */
public record Withdrawals(
    PrimaryPorts ports,
    Counters counters,
    DecisionLog log,
    int destination,
    DueQueue deadlines,
    ProgressLog progress,
    LongConsumer onWithdrawn) {
  /** Adds the rows of an effect with terms to the entry that emits it. */
  public void onEmitted(long sequence, EffectRow row) {
    EffectName name = EffectName.of(row);
    if (name != null) {
      log.entry().insert(name.keyOf(destination, sequence), new byte[0]);
    }
    if (termsOf(row).hasDeadline()) {
      deadlines.add(termsOf(row).notAfterMillis(), idOf(sequence), new byte[0]);
    }
  }

  /**
   * Removes them, in the entry that closes or cancels it. A purge may have cancelled an effect that
   * closes only after the stores have erased its key, so they must then erase again.
   */
  public void removeRows(long sequence, EffectRow row) {
    if (row.isCancelled()) {
      if (CommandId.seconds(row.commandId()) < log.groupFields().number(GroupField.LAST_ERASURE)) {
        log.requestErasure(Erasure.noFamily());
      }
      return;
    }
    EffectName name = EffectName.of(row);
    if (name != null) {
      log.entry().delete(name.keyOf(destination, sequence), Row.PERMANENT);
    }
    if (termsOf(row).hasDeadline()) {
      deadlines.remove(termsOf(row).notAfterMillis(), idOf(sequence));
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
    removeRows(effect.sequence, effect.row());
    progress.amendWithinDecision(effect, effect.row().cancelled());
    log.sealIfFull();
  }

  /** Takes the step {@code WITHDRAW}. */
  public void withdraw(OpenEffect effect) {
    effect.tell(CallEvent.Fact.WITHDRAWN);
    onWithdrawn.accept(effect.sequence);
    progress.answer(effect, ServiceAnswer.WITHDRAWN);
    log.sealIfFull();
    counters.count(Counters.Event.EFFECT_WITHDRAWN);
  }

  private static Terms termsOf(EffectRow row) {
    return Objects.requireNonNullElseGet(row.intent().terms(), () -> new Terms("", 0));
  }

  private static byte[] idOf(long sequence) {
    return new ByteWriter(10).varint(sequence).toArray();
  }
}
