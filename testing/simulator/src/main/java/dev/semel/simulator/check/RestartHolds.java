package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Once all nodes have been down together, any of their disks could be a snapshot. So no
 * at-most-once effect of an earlier command is sent until an operator has released its group, or
 * repeated it. Only a request that reached a node since then counts, and only if it is not refused.
 */
public final class RestartHolds implements Checker {
  private final Cluster cluster;
  private final Set<Integer> committed = new HashSet<>();
  private final Set<Integer> earlier = new HashSet<>();
  private final Map<GroupRequest, Integer> repeatedIntents = new HashMap<>();
  private final Set<Attempt> permits = new HashSet<>();
  private final Map<Integer, Integer> roots = new HashMap<>();

  /** A call may leave before the operator has the answer, so a later refusal still condemns it. */
  private final Map<ObservedCall, Set<Attempt>> permitted = new LinkedHashMap<>();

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
        permits.clear();
      }
      case Event.Deciding(int intent, GroupRequest.RepeatEffect repeat) ->
          repeatedIntents.put(repeat, intent);
      case Event.Asked(Attempt attempt)
          when attempt.request() instanceof GroupRequest.Release
              || attempt.request() instanceof GroupRequest.RepeatEffect ->
          permits.add(attempt);
      case Event.Answered(Attempt attempt, GroupReply reply, _) when isRefusal(reply) -> {
        if (permits.remove(attempt)) {
          permitted.values().forEach(each -> each.remove(attempt));
          permitted.forEach(RestartHolds::check);
        }
      }
      case Event.Sent(ObservedCall call)
          when call.provider() == Provider.SMS && earlier.contains(roots.get(call.intent())) -> {
        Set<Attempt> own = new HashSet<>(permits);
        own.removeIf(permit -> !covers(permit, call));
        permitted.put(call, own);
        check(call, own);
      }
      default -> {}
    }
  }

  private boolean covers(Attempt permit, ObservedCall call) {
    if (permit.request() instanceof GroupRequest.Release(String destination)) {
      return permit.group() == call.id().group()
          && (destination == null || Provider.named(destination) == call.provider());
    }
    return repeatedIntents.getOrDefault(permit.request(), -1) == call.intent();
  }

  private static boolean isRefusal(GroupReply reply) {
    return reply instanceof GroupReply.NotPrimary
        || (reply instanceof GroupReply.Failure failure && !failure.maybeApplied());
  }

  private static void check(ObservedCall call, Set<Attempt> permits) {
    if (permits.isEmpty()) {
      throw new Violation("a full restart holds at-most-once effects", call.toString());
    }
  }
}
