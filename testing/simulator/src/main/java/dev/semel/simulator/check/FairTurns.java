package dev.semel.simulator.check;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** In a cluster with no faults, a key whose effects wait is passed by only so many calls. */
public final class FairTurns implements Checker {
  private final int mostPassing;
  private final Map<Integer, String> keysOfUnsent = new HashMap<>();
  private final Map<String, Integer> unsentByKey = new HashMap<>();

  /** The count of calls when each key that waits last had a turn, the earliest first. */
  private final SequencedMap<String, Integer> lastTurns = new LinkedHashMap<>();

  private int calls;

  public FairTurns(int mostPassing) {
    this.mostPassing = mostPassing;
  }

  public void onEmitted(int intent, String key) {
    keysOfUnsent.put(intent, key);
    unsentByKey.merge(key, 1, Integer::sum);
    lastTurns.putIfAbsent(key, calls);
  }

  public boolean allAreSent() {
    return lastTurns.isEmpty();
  }

  @Override
  public void observe(Event event) {
    String key = event instanceof Event.Sent(var call) ? keysOfUnsent.remove(call.intent()) : null;
    if (key == null) {
      return;
    }
    Map.Entry<String, Integer> longest = lastTurns.firstEntry();
    if (++calls - longest.getValue() > mostPassing) {
      throw new Violation(
          "keys and groups take turns", mostPassing + " calls have passed " + longest.getKey());
    }
    lastTurns.remove(key);
    if (unsentByKey.merge(key, -1, Integer::sum) > 0) {
      lastTurns.put(key, calls);
    }
  }
}
