package dev.semel.simulator.check;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** A new primary settles what a fenced service took from its predecessors without sending it. */
public final class NothingSentAgain implements Checker {
  private final Map<Integer, ObservedCall> taken = new HashMap<>();

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Acted(ObservedCall call, int _, boolean _)
        && call.provider().isFenced()) {
      taken.put(call.intent(), call);
    } else if (event instanceof Event.Restored restored) {
      restored.lost().forEach(call -> taken.remove(call.intent()));
    } else if (event instanceof Event.Arrived(ObservedCall call)) {
      ObservedCall first = taken.getOrDefault(call.intent(), call);
      if (first.view() < call.view()) {
        throw new Violation("no effect in doubt is sent again", call + " follows " + first);
      }
    }
  }
}
