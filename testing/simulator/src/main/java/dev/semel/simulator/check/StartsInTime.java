package dev.semel.simulator.check;

import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * While fewer than half of a group's clocks have ever been wrong, a third party's call does not
 * start after its deadline. One that may have been made before goes on, so this judges only the
 * first attempt in the view that emitted it.
 */
public final class StartsInTime implements Checker {
  /** A slow process's monotonic clock runs ahead of the world's within one task. */
  private static final long SLACK_MILLIS = 500;

  /** A group's highest view that has committed an entry, and when it first did. */
  private record View(long number, long sinceNanos) {}

  private final int members;
  private final LongSupplier now;
  private final Set<Integer> wrongClocks = new HashSet<>();
  private final Map<Integer, View> views = new HashMap<>();
  private final Map<Integer, Long> emittedNanos = new HashMap<>();

  /** Those of the intents that have had no attempt. */
  private final Map<Integer, Long> deadlines = new HashMap<>();

  public StartsInTime(int members, LongSupplier now) {
    this.members = members;
    this.now = now;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.ClockJumped(int node, long _) -> wrongClocks.add(node);
      case Event.DeadlineSet(int intent, long wallMillis) -> deadlines.put(intent, wallMillis);
      case Event.Learnt learnt ->
          views.merge(
              learnt.group(),
              new View(learnt.entry().view(), now.getAsLong()),
              (last, next) -> next.number > last.number ? next : last);
      case Event.Committed(Decision decision) ->
          decision.intents().forEach(intent -> emittedNanos.put(intent.number(), decision.nanos()));
      case Event.Begun(ObservedCall call) when !call.provider().isFenced() -> onBegun(call);
      default -> {}
    }
  }

  private void onBegun(ObservedCall call) {
    Long deadline = deadlines.remove(call.intent());
    View view = views.get(call.id().group());
    if (deadline == null
        || view == null
        || view.number != call.view()
        || view.sinceNanos >= emittedNanos.getOrDefault(call.intent(), 0L)) {
      return;
    }
    long lateMillis = Machine.WALL_ORIGIN_MILLIS + now.getAsLong() / World.MILLI - deadline;
    if (lateMillis > SLACK_MILLIS && 2 * wrongClocks.size() < members) {
      throw new Violation(
          "no call starts after its deadline", call + " was late by " + lateMillis + " ms");
    }
  }
}
