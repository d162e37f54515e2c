package dev.semel.simulator.check;

import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Decision.Note;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;

/**
 * A record is kept for its lifetime, and for as long as an open effect needs it. A record that has
 * expired or been deleted never returns.
 */
public final class Expiry implements Checker {
  private final World world;

  public Expiry(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Committed(Decision decision)) {
      check(decision);
    } else if (event instanceof Event.Answered answered && answered.decision() != null) {
      check(answered.decision());
    }
  }

  private void check(Decision decision) {
    if (decision.cause() instanceof Decision.Outcome outcome && !outcome.foundShortLived()) {
      throw new Violation("nothing expires that an open effect needs", decision.toString());
    }
    Decision parent = decision.parent();
    Note written = parent == null ? Note.ABSENT : parent.note();
    if (decision.noteSeen() == written.writer()) {
      return;
    }
    if (decision.noteSeen() != Decision.NONE) {
      throw new Violation(
          "a record that is replaced or gone stays so",
          decision + " found the note of " + decision.noteSeen() + ", not " + written);
    }
    if (decision.nanos() < written.keptUntilNanos()) {
      throw new Violation("nothing expires early", decision + " missed " + written);
    }
    world.reached(Rare.RECORD_EXPIRED);
  }
}
