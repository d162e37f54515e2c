package dev.semel.engine.outbox.effect;

import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.ViewContext;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * What the queues of one outbox share.
 *
 * @param restoredCommandId the commands up to this one ran before the log was last restored
 * @param maySend whether the view is opened and its majority is in contact
 * @param recovering whether outcomes that a take-over has found wait for their handlers
 * @param onOutcome takes an effect's answer, and sees to it that the effect is closed or postponed
 */
public record OutboxContext(
    ViewContext view,
    DecisionLog log,
    GroupClock clock,
    long restoredCommandId,
    OpenCommands commands,
    EffectCounts counts,
    BooleanSupplier maySend,
    BooleanSupplier recovering,
    BiConsumer<OpenEffect, ServiceAnswer> onOutcome,
    ClosedListener onClosed) {
  /** Hears of each effect once its acknowledgement is in the open entry. */
  public interface ClosedListener {
    /** {@code lastOfCommand} is true if a client may be waiting for just this effect. */
    void accept(EffectRow row, boolean lastOfCommand);
  }
}
