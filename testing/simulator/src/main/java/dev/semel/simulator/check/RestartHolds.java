package dev.semel.simulator.check;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Once all nodes have been down together, any of their disks could be a snapshot. So no
 * at-most-once effect of an earlier command is sent until an operator has released its group, or
 * repeated it.
 */
public final class RestartHolds implements Checker {
  private final Cluster cluster;
  private final Set<Integer> committed = new HashSet<>();
  private final Set<Integer> earlier = new HashSet<>();
  private final Set<Integer> releasedGroups = new HashSet<>();
  private final Set<Integer> repeated = new HashSet<>();
  private final Map<Integer, Integer> roots = new HashMap<>();

  public RestartHolds(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Committed(Decision decision) -> {
        committed.add(decision.number());
        decision.intents().forEach(intent -> roots.put(intent.number(), intent.root()));
      }
      case Event.Ended _ when cluster.machines().stream().allMatch(it -> it.process() == null) -> {
        earlier.addAll(committed);
        releasedGroups.clear();
      }
      case Event.Asked(Attempt attempt) when attempt.request() instanceof GroupRequest.Release ->
          releasedGroups.add(attempt.group());
      case Event.Deciding(int intent, GroupRequest.RepeatEffect _) -> repeated.add(intent);
      case Event.Sent(ObservedCall call)
          when call.provider() == Provider.SMS
              && earlier.contains(roots.get(call.intent()))
              && !releasedGroups.contains(call.id().group())
              && !repeated.contains(call.intent()) ->
          throw new Violation("a full restart holds at-most-once effects", call.toString());
      default -> {}
    }
  }
}
