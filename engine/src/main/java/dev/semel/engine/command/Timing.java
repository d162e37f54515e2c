package dev.semel.engine.command;

import dev.semel.api.ReservedNames;
import dev.semel.app.Decision;
import dev.semel.app.Decision.Emitted;
import dev.semel.app.RunOrigin;
import dev.semel.engine.timer.TimerTable;
import dev.semel.format.effect.ChosenByTiming;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;

/**
 * Finds where timing may have given a run other keys than its {@linkplain Twins twin} drew. See
 * journal/decisions/restore/keys-that-timing-chose.md.
 */
final class Timing {
  private Timing() {}

  /**
   * A signal, a saga or a workflow goes on in whichever chain comes last, and the clock decides for
   * which times a schedule runs.
   */
  static boolean mayHaveChosen(Decision<RowRef> decision) {
    return decision.records().stream().anyMatch(it -> ReservedNames.dependsOnTiming(it.name()));
  }

  /**
   * A stored call has its generated name from the run that stored it, whose twin may have been of
   * another chain, or named by an effect's ID. A restore holds every such call anyway.
   */
  static ChosenByTiming ofStored(Emitted effect, RunOrigin origin) {
    return origin.restartMillis() != 0 && origin.name().equals(effect.onceName())
        ? ChosenByTiming.NAME
        : ChosenByTiming.NOTHING;
  }

  /**
   * The {@link TimerTable#twinsOfWait} of the waits that the run ends. Its value may have come
   * before the wait in a lost history, which then went on in the waiting chain.
   */
  static int twinsOfEndedWaits(Decision<RowRef> decision, PendingState pending) {
    int twins = 0;
    for (int i = 0; i < decision.timers().size(); i++) {
      Decision.TimerChange<RowRef> timer = decision.timers().get(i);
      if (ReservedNames.isWait(timer.name())) {
        twins |= TimerTable.twinsOfWait(pending.read(timer.row()));
      }
    }
    return twins;
  }
}
