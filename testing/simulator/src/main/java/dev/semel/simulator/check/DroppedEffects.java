package dev.semel.simulator.check;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A backup may hold an effect that its cluster dropped afterwards, and whose command then ran
 * again. After a restore only an operator may have it sent, unless its handler chose its key.
 */
final class DroppedEffects {
  private final World world;
  private final Set<Integer> committed = new HashSet<>();
  private final Set<Integer> repeated = new HashSet<>();

  /** By group. An intent with a lower number that has not committed never will. */
  private final Map<Integer, Integer> highestSent = new HashMap<>();

  DroppedEffects(World world) {
    this.world = world;
  }

  void beforeRestore(Event event) {
    switch (event) {
      case Event.Committed(Decision decision) ->
          decision.intents().forEach(intent -> committed.add(intent.number()));
      case Event.Sent(ObservedCall call) ->
          highestSent.merge(call.id().group(), call.intent(), Math::max);
      default -> {}
    }
  }

  void afterRestore(Event event) {
    switch (event) {
      case Event.Deciding(int intent, GroupRequest.RepeatEffect _) -> repeated.add(intent);
      case Event.Sent(ObservedCall call) when wasDropped(call) -> {
        if (!repeated.contains(call.intent())
            && EmittedEffect.chosenKey(call.provider(), call.intent()) == null) {
          throw new Violation("P3 a restore sends no effect that was dropped", call.toString());
        }
        world.reached(Rare.RESTORE_ADOPTED_DROPPED_EFFECT);
      }
      default -> {}
    }
  }

  private boolean wasDropped(ObservedCall call) {
    return call.intent() < highestSent.getOrDefault(call.id().group(), 0)
        && !committed.contains(call.intent());
  }
}
