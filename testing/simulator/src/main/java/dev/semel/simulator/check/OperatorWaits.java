package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * No effect is resolved or repeated while its service works on a call. So a call that began before
 * such a decision acts after it only if it has taken longer than the destination's timeout.
 */
public final class OperatorWaits implements Checker {
  private final World world;
  private final long timeoutNanos;
  private final Map<Integer, Long> beganNanosByCall = new HashMap<>();
  private final Map<Integer, Long> askedNanosByAttempt = new HashMap<>();

  /** For each intent, when the latest decision that took effect was asked for. */
  private final Map<Integer, Long> decidedNanos = new HashMap<>();

  public OperatorWaits(World world, long timeoutNanos) {
    this.world = world;
    this.timeoutNanos = timeoutNanos;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(ObservedCall call) -> beganNanosByCall.put(call.number(), world.now());
      case Event.Written(ObservedCall call, String _) ->
          beganNanosByCall.put(call.number(), world.now());
      case Event.Asked(Attempt attempt) when isDecision(attempt) ->
          askedNanosByAttempt.put(attempt.number(), world.now());
      case Event.Answered(Attempt attempt, GroupReply.Effects reply, var _)
          when isDecision(attempt) ->
          decidedNanos.put(
              EmittedEffect.numberIn(reply.effects().getFirst().path()),
              askedNanosByAttempt.getOrDefault(attempt.number(), 0L));
      case Event.Acted acted -> {
        long beganNanos = beganNanosByCall.getOrDefault(acted.call().number(), 0L);
        if (beganNanos < decidedNanos.getOrDefault(acted.call().intent(), 0L)
            && world.now() - beganNanos < timeoutNanos) {
          throw new Violation("an operator decides nothing while a call may run", event.toString());
        }
      }
      default -> {}
    }
  }

  private static boolean isDecision(Attempt attempt) {
    return attempt.request() instanceof GroupRequest.ResolveEffect
        || attempt.request() instanceof GroupRequest.RepeatEffect;
  }
}
