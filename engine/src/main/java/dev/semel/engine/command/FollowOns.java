package dev.semel.engine.command;

import dev.semel.base.ByteWriter;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.rows.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the effects of an outcome handler begin, when a history that a restore left behind
 * may have run that handler too.
 *
 * @param parent the effect whose outcome is being handled
 * @param ledger its command's row of {@link LedgerCall}s
 */
record FollowOns(
    RestoreDoubts doubts, GroupClock clock, PendingState pending, EffectRow parent, RowRef ledger) {
  private static final EffectProgress HELD =
      new EffectProgress.Unknown(
          "its command ran before a restore, and the lost history may have sent it under another ID");

  /** The row to emit in place of a plain one. */
  EffectRow begin(String destination, EffectRow plain) {
    EffectProgress fate = takeFate(destination, plain);
    if (fate != null) {
      return plain.with(fate);
    } else if (doubts.isCleared(parent)) {
      return doubts.cleared(plain);
    } else if (!plain.hasRecurringKey()) {
      return plain.with(HELD);
    }
    // Its key is the same in every history, so this call is a retry of any other.
    long commandId = plain.commandId();
    return plain.with(
        new EffectProgress.Marked(
            doubts.sinceMillis(commandId), clock.millis(), doubts.origin(commandId, destination)));
  }

  /** Removes the first call like this one from the ledger, so that each answers only one effect. */
  private @Nullable EffectProgress takeFate(String destination, EffectRow row) {
    byte[] stored = pending.read(ledger);
    List<LedgerCall> calls = LedgerCall.decodeRow(stored == null ? new byte[0] : stored);
    for (int i = 0; i < calls.size(); i++) {
      if (calls.get(i).isSameCall(destination, row.intent())) {
        EffectProgress fate = calls.remove(i).fate();
        ByteWriter rest = new ByteWriter();
        calls.forEach(call -> call.writeTo(rest));
        pending.write(ledger, calls.isEmpty() ? null : rest.toArray(), Row.PERMANENT);
        return fate;
      }
    }
    return null;
  }
}
