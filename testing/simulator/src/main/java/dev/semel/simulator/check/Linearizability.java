package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * P2: an answer rests only on what has committed, and a read sees all that had committed when it
 * arrived. Since a key's committed decisions form one chain, that makes its history linearizable.
 */
public final class Linearizability implements Checker {
  private final Map<String, Integer> depths = new HashMap<>();
  private final Set<Decision> committed = new HashSet<>();

  /** For each attempt, the depth of its key's chain when it arrived. */
  private final Map<Integer, Integer> floors = new HashMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Committed(Decision decision) -> {
        committed.add(decision);
        depths.put(decision.key(), decision.depth());
      }
      case Event.Asked(Attempt attempt) -> floors.put(attempt.number(), depthOf(attempt.request()));
      case Event.Answered answered -> check(answered);
      default -> {}
    }
  }

  private void check(Event.Answered answered) {
    int floor = floors.getOrDefault(answered.attempt().number(), 0);
    Decision decision = answered.decision();
    if (decision == null) {
      return;
    }
    if (decision.parent() != null && !committed.contains(decision.parent())) {
      throw new Violation("P2 an answer rests only on committed state", answered.toString());
    }
    boolean repeated = answered.reply() instanceof GroupReply.Done done && done.repeated();
    if (!repeated && decision.depth() < floor) {
      throw new Violation(
          "P2 no answer is stale",
          answered + " saw " + decision.depth() + " decisions, but " + floor + " had committed");
    }
  }

  private int depthOf(GroupRequest request) {
    return switch (request) {
      case GroupRequest.Command command -> depths.getOrDefault(command.key(), 0);
      case GroupRequest.Query query -> depths.getOrDefault(query.key(), 0);
      case GroupRequest.Operation _, GroupRequest.Claim _ -> 0;
    };
  }
}
