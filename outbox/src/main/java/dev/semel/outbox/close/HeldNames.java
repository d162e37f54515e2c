package dev.semel.outbox.close;

import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.OnceName;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends an effect's hold on its {@link OnceName}, in the entry that closes it.
 *
 * @param retention for how long the name then stays taken. A provider must have forgotten the
 *     name's key by its end, or a later action would get this one's answer.
 */
public record HeldNames(PendingState pending, GroupClock clock, Duration retention) {
  /** The name that closing this effect frees, or null. A withdrawal is always in the row. */
  public static @Nullable OnceName freedBy(EffectRow row) {
    return row.progress() instanceof EffectProgress.Answered(ServiceAnswer answer)
            && answer.isWithdrawn()
        ? row.onceName()
        : null;
  }

  public void onClosing(EffectRow row) {
    OnceName name = row.onceName();
    if (name == null) {
      return;
    } else if (freedBy(row) == null) {
      pending.overwrite(name.takenRow(), OnceName.value(), clock.bucketFor(retention));
    } else {
      pending.overwrite(name.takenRow(), null);
      pending.overwrite(name.keptRow(), null);
    }
  }
}
