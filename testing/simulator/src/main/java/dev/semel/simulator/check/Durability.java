package dev.semel.simulator.check;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * P1: a command is answered only once it has committed, and each later decision on its key sees it.
 */
public final class Durability implements Checker {
  private final Map<String, Decision> heads = new HashMap<>();
  private final Set<Decision> committed = new HashSet<>();

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Committed(Decision decision)) {
      committed.add(decision);
      Decision head = heads.put(decision.key(), decision);
      if (Decision.numberOf(head) != Decision.numberOf(decision.parent())) {
        throw new Violation("P1 a committed command is never lost", decision + " ignores " + head);
      }
    } else if (event instanceof Event.Answered answered) {
      Decision decision = answered.decision();
      if (decision != null && decision.writes() && !committed.contains(decision)) {
        throw new Violation("P1 an acknowledged command is committed", answered.toString());
      }
    }
  }
}
