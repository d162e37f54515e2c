package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.ClientCommand;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A live node answers each request once, and "certainly not applied" is true when it says so. */
public final class AnsweredOnce implements Checker {
  private final World world;
  private final Map<Integer, Attempt> open = new LinkedHashMap<>();

  /**
   * For each command, the attempts that may have been applied minus the times that it ran. It must
   * never be negative.
   */
  private final Map<ClientCommand, Integer> slack = new HashMap<>();

  private final Set<Event.LeftBehind> stuck = new HashSet<>();

  public AnsweredOnce(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Asked(Attempt attempt) -> {
        open.put(attempt.number(), attempt);
        adjust(attempt.clientCommand(), 1);
      }
      case Event.Answered answered -> onAnswered(answered.attempt(), answered.reply());
      case Event.LeftBehind run -> stuck.add(run);
      case Event.Ended(int node) -> open.values().removeIf(attempt -> attempt.node() == node);
      case Event.Committed(Decision decision)
          when decision.cause() instanceof Decision.Command command -> {
        world.reached(Rare.COMMAND_COMMITTED);
        adjust(command.clientCommand(), -1);
      }
      default -> {}
    }
  }

  /** The operator never stops asking, so only clients' requests must all have ended. */
  @Override
  public @Nullable String unfinished() {
    return open.values().stream()
        .filter(attempt -> !(attempt.request() instanceof GroupRequest.Operation))
        .findFirst()
        .map(attempt -> attempt + " has no answer")
        .orElse(null);
  }

  private void onAnswered(Attempt attempt, GroupReply reply) {
    if (open.remove(attempt.number()) == null) {
      throw new Violation("a request is answered once", attempt + " got " + reply);
    }
    switch (reply) {
      case GroupReply.NotPrimary _ -> adjust(attempt.clientCommand(), -1);
      case GroupReply.Failure failure -> onFailure(attempt, failure);
      case GroupReply.Done _ when attempt.clientCommand() == null ->
          world.reached(Rare.READ_ANSWERED);
      default -> {}
    }
  }

  private void onFailure(Attempt attempt, GroupReply.Failure failure) {
    switch (failure.problem()) {
      case OVERLOADED -> world.reached(Rare.OVERLOAD_REFUSED);
      case KEY_REUSED -> world.reached(Rare.KEY_REUSE_REFUSED);
      case NO_MAJORITY -> {}
      default -> {
        boolean isBarred =
            failure.problem() == GroupReply.Problem.HANDLER_FAILED
                && stuck.contains(BarsHold.runFor(attempt.request()));
        if (!isBarred && !(attempt.request() instanceof GroupRequest.Operation)) {
          throw new Violation("a valid request does not fail", attempt + " got " + failure);
        }
      }
    }
    if (failure.maybeApplied()) {
      world.reached(Rare.COMMAND_IN_DOUBT);
    } else {
      adjust(attempt.clientCommand(), -1);
    }
  }

  private void adjust(@Nullable ClientCommand clientCommand, int change) {
    if (clientCommand != null && slack.merge(clientCommand, change, Integer::sum) < 0) {
      throw new Violation("a refused attempt is not applied", clientCommand + " ran all the same");
    }
  }
}
