package dev.semel.simulator.check;

import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** P2: a running node that is cut off from every other refuses a request within a second. */
public final class PromptRefusal implements Checker {
  private static final long LIMIT_NANOS = World.SECOND;

  private final World world;
  private final Map<Integer, Long> isolatedUntilNanos = new HashMap<>();
  private final Map<Integer, Long> pausedUntilNanos = new HashMap<>();

  /** The attempts that must be refused, and by when, the earliest first. */
  private final LinkedHashMap<Attempt, Long> deadlines = new LinkedHashMap<>();

  public PromptRefusal(World world) {
    this.world = world;
  }

  @Override
  public void observe(Event event) {
    Map.Entry<Attempt, Long> first = deadlines.firstEntry();
    if (first != null && world.now() > first.getValue()) {
      throw new Violation("P2 a node without a majority refuses promptly", first.getKey() + "");
    }
    switch (event) {
      case Event.Isolated(int node, long untilNanos) ->
          isolatedUntilNanos.merge(node, untilNanos, Math::max);
      case Event.Paused(int node, long untilNanos) -> {
        pausedUntilNanos.put(node, untilNanos);
        excuse(node);
      }
      case Event.Ended(int node) -> excuse(node);
      case Event.Asked(Attempt attempt) -> {
        long deadline = world.now() + LIMIT_NANOS;
        if (isolatedUntilNanos.getOrDefault(attempt.node(), 0L) > deadline
            && pausedUntilNanos.getOrDefault(attempt.node(), 0L) <= world.now()) {
          deadlines.put(attempt, deadline);
        }
      }
      case Event.Answered answered when !deadlines.isEmpty() -> {
        if (deadlines.remove(answered.attempt()) != null) {
          world.reached(Rare.REFUSED_WHILE_CUT_OFF);
        }
      }
      default -> {}
    }
  }

  private void excuse(int node) {
    deadlines.keySet().removeIf(attempt -> attempt.node() == node);
  }
}
