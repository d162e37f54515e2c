package dev.semel.simulator.check;

import dev.semel.format.effect.EffectId;
import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** P5: only committed effects are sent, each to its own destination and under one ID for ever. */
public final class NothingInvented implements Checker {
  private final Map<Integer, EmittedEffect> committed = new HashMap<>();
  private final Map<Integer, EffectId> ids = new HashMap<>();
  private final Map<EffectId, Integer> intents = new HashMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Committed(Decision decision) ->
          decision.intents().forEach(intent -> committed.put(intent.number(), intent));
      case Event.Sent(ObservedCall call) -> {
        EmittedEffect intent = committed.get(call.intent());
        if (intent == null || intent.provider() != call.provider()) {
          throw new Violation("P5 only committed effects are sent", call.toString());
        }
        pair(call.intent(), call.id());
      }
      case Event.Answered(var _, GroupReply.Done done, Decision decision) when decision != null -> {
        if (done.effects().size() != decision.intents().size()) {
          throw new Violation("P5 a reply names its command's effects", event.toString());
        }
        for (int i = 0; i < done.effects().size(); i++) {
          pair(decision.intents().get(i).number(), done.effects().get(i));
        }
      }
      default -> {}
    }
  }

  private void pair(int intent, EffectId id) {
    EffectId firstId = ids.computeIfAbsent(intent, _ -> id);
    int firstIntent = intents.computeIfAbsent(id, _ -> intent);
    if (!firstId.equals(id) || firstIntent != intent) {
      throw new Violation(
          "P5 an effect and its ID belong together",
          "intent %d is %s, but it was %s and that was intent %d"
              .formatted(intent, id, firstId, firstIntent));
    }
  }
}
