package dev.semel.simulator.check;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** P8: no idempotency key serves two actions, at any address. */
public final class KeyUses implements Checker {
  private final Map<String, Integer> intentsByKey = new HashMap<>();

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Written written) {
      String key = written.key().substring(written.key().lastIndexOf(' ') + 1);
      Integer former = intentsByKey.put(key, written.call().intent());
      if (former != null && former != written.call().intent()) {
        throw new Violation("P8 a key serves one action", written + " after intent " + former);
      }
    }
  }
}
