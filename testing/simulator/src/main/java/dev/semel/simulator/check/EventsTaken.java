package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;

/**
 * P14: an event is known by its ID alone, and no refusal answers a later delivery. {@link
 * Idempotency} checks that it commits once.
 */
public final class EventsTaken implements Checker {
  @Override
  public void observe(Event event) {
    if (!(event instanceof Event.Answered(var attempt, GroupReply reply, Decision decision))
        || attempt.clientCommand() == null
        || !attempt.clientCommand().isEvent()) {
      return;
    }
    if (reply instanceof GroupReply.Done done && done.repeated() && done.status() != 200) {
      throw new Violation("P14 an event's refusal is not remembered", event.toString());
    }
    boolean isMistaken =
        decision != null
            && !(decision.cause() instanceof Decision.Command ran
                && ran.clientCommand()
                    .idempotencyKey()
                    .equals(attempt.clientCommand().idempotencyKey()));
    if (isMistaken
        || (reply instanceof GroupReply.Failure failure
            && failure.problem() == GroupReply.Problem.KEY_REUSED)) {
      throw new Violation("P14 an event is known by its ID alone", event.toString());
    }
  }
}
