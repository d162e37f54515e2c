package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Once a client has heard that a handler failed on a key because it stuck, no later request makes
 * any node run that handler on that key, until an operator asks for the bar to be lifted.
 */
public final class BarsHold implements Checker {
  private record Told(int node, int lastAttempt) {}

  private final World world;
  private final Map<Event.LeftBehind, Told> told = new HashMap<>();
  private final Map<String, Event.LeftBehind> listed = new HashMap<>();
  private final Set<Event.LeftBehind> lifted = new HashSet<>();
  private int lastAttempt;

  public BarsHold(World world) {
    this.world = world;
  }

  /** The event that would report a stuck run for this request, or null if it runs no handler. */
  static Event.@Nullable LeftBehind runFor(GroupRequest request) {
    return switch (request) {
      case GroupRequest.Command it ->
          new Event.LeftBehind("command " + it.name() + " of " + it.app(), it.key());
      case GroupRequest.Query it ->
          new Event.LeftBehind("query " + it.name() + " of " + it.app(), it.key());
      default -> null;
    };
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Asked(Attempt attempt) -> {
        lastAttempt = Math.max(lastAttempt, attempt.number());
        if (attempt.request() instanceof GroupRequest.LiftBar(String id)) {
          lifted.add(listed.get(id));
        }
      }
      case Event.Answered(_, GroupReply.BarList(var bars), _) ->
          bars.forEach(bar -> listed.put(bar.id(), new Event.LeftBehind(bar.handler(), bar.key())));
      case Event.Answered(Attempt attempt, GroupReply reply, _) -> onAnswered(attempt, reply);
      default -> {}
    }
  }

  private void onAnswered(Attempt attempt, GroupReply reply) {
    Event.LeftBehind run = runFor(attempt.request());
    if (run == null || lifted.contains(run)) {
      return;
    }
    Told first = told.get(run);
    if (reply instanceof GroupReply.Failure failure
        && failure.problem() == GroupReply.Problem.HANDLER_FAILED) {
      if (first == null) {
        told.put(run, new Told(attempt.node(), lastAttempt));
      } else if (first.node != attempt.node()) {
        world.reached(Rare.BAR_HELD_AT_ANOTHER_NODE);
      }
    } else if (first != null
        && attempt.number() > first.lastAttempt
        && reply instanceof GroupReply.Done done
        && !done.repeated()) {
      throw new Violation("a bar holds until it is lifted", attempt + " was run");
    }
  }
}
