package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P6: within its retention an idempotency key runs once, and every repeat gets that answer. */
public final class Idempotency implements Checker {
  private final World world;
  private final long retentionNanos;
  private final Map<String, List<Decision>> runs = new HashMap<>();
  private final Map<Decision, GroupReply.Done> firstAnswers = new HashMap<>();

  public Idempotency(World world, long retentionNanos) {
    this.world = world;
    this.retentionNanos = retentionNanos;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Committed(Decision decision)) {
      tookEffect(decision);
    } else if (event instanceof Event.Answered(var attempt, GroupReply.Done done, Decision decision)
        && decision != null
        && attempt.clientCommand() != null
        && !attempt.clientCommand().isEvent()) {
      if (!(decision.cause() instanceof Decision.Command ran
          && ran.clientCommand().equals(attempt.clientCommand()))) {
        throw new Violation("P6 a key reused with another body is refused", event.toString());
      }
      tookEffect(decision);
      compare(decision, done);
    }
  }

  /** A refusal changes no record, so it is known to have committed only from being answered. */
  private void tookEffect(Decision decision) {
    if (!(decision.cause() instanceof Decision.Command command)) {
      return;
    }
    List<Decision> earlier =
        runs.computeIfAbsent(command.clientCommand().idempotencyKey(), _ -> new ArrayList<>());
    if (earlier.contains(decision)) {
      return;
    }
    for (Decision other : earlier) {
      if (Math.abs(decision.nanos() - other.nanos()) < retentionNanos) {
        throw new Violation("P6 a command runs once", decision + " repeats " + other);
      }
      world.reached(Rare.IDEMPOTENCY_RECORD_EXPIRED);
    }
    earlier.add(decision);
    if (command.refused()) {
      world.reached(Rare.COMMAND_REFUSED_BY_APPLICATION);
    }
  }

  private void compare(Decision decision, GroupReply.Done done) {
    GroupReply.Done first = firstAnswers.putIfAbsent(decision, done);
    if (first == null) {
      return;
    }
    world.reached(Rare.COMMAND_REPEATED);
    if (first.status() != done.status()
        || !Arrays.equals(first.body(), done.body())
        || !first.effects().equals(done.effects())) {
      throw new Violation("P6 a repeat gets the first answer", done + " differs from " + first);
    }
  }
}
