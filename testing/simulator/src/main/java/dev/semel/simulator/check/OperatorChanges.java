package dev.semel.simulator.check;

import dev.semel.format.effect.EffectId;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest.EffectChange;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks which effects an operator's requests of one kind may have changed. A request that never
 * reached a node, or that was refused for certain, changed nothing and so excuses nothing.
 */
final class OperatorChanges {
  private final Class<? extends EffectChange> kind;
  private final Map<EffectId, Integer> intentsById = new HashMap<>();

  /** For each intent, the attempts that reached a node minus those refused for certain. */
  private final Map<Integer, Integer> liveAttempts = new HashMap<>();

  OperatorChanges(Class<? extends EffectChange> kind) {
    this.kind = kind;
  }

  void observe(Event event) {
    switch (event) {
      case Event.Deciding(int intent, EffectChange change) -> intentsById.put(change.id(), intent);
      case Event.Asked(Attempt attempt) -> count(attempt, 1);
      case Event.Answered(Attempt attempt, GroupReply.NotPrimary _, var _) -> count(attempt, -1);
      case Event.Answered(Attempt attempt, GroupReply.Failure failure, var _)
          when !failure.maybeApplied() ->
          count(attempt, -1);
      default -> {}
    }
  }

  boolean mayHaveChanged(int intent) {
    return liveAttempts.getOrDefault(intent, 0) > 0;
  }

  private void count(Attempt attempt, int difference) {
    if (attempt.request() instanceof EffectChange change && kind.isInstance(change)) {
      Integer intent = intentsById.get(change.id());
      if (intent != null) {
        liveAttempts.merge(intent, difference, Integer::sum);
      }
    }
  }
}
