package dev.semel.simulator.check;

import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Attempt;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Resolution;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What an operator is told is true. An effect that "has not acted" has not, and never does once it
 * is resolved. No call to a third party is written after its effect was resolved.
 */
public final class OperatorInformed implements Checker {
  private final Actions actions = new Actions();

  /** For each intent that has acted, the last attempt that had reached a node by then. */
  private final Map<Integer, Integer> actedAfter = new HashMap<>();

  private final Set<Integer> resolved = new HashSet<>();
  private int lastAttempt;

  @Override
  public void observe(Event event) {
    actions.observe(event);
    switch (event) {
      case Event.Asked(Attempt attempt) -> lastAttempt = Math.max(lastAttempt, attempt.number());
      case Event.Acted acted -> actedAfter.putIfAbsent(acted.call().intent(), lastAttempt);

      case Event.Written(ObservedCall call, String _) when resolved.contains(call.intent()) ->
          throw new Violation("no call is written after an operator's word", call.toString());
      case Event.Answered(Attempt attempt, GroupReply.Effects reply, var _) ->
          reply.effects().forEach(effect -> onReport(attempt, effect));
      default -> {}
    }
  }

  private void onReport(Attempt attempt, EffectReport effect) {
    int intent = EmittedEffect.numberIn(effect.path());
    if (attempt.request() instanceof GroupRequest.ResolveEffect resolve) {
      resolved.add(intent);
      if (!effect.mayHaveActed()
          || Resolution.of(resolve.answer().status()) == Resolution.REFUSED) {
        actions.claimNeverSucceeds(
            intent, "an effect that was resolved as refused does not happen unannounced", effect);
      }
    } else if (!effect.mayHaveActed()
        && actions.hasSucceeded(intent)
        && attempt.number() > actedAfter.getOrDefault(intent, Integer.MAX_VALUE)) {
      throw new Violation(
          "an operator is told if an effect may have acted",
          actions.of(intent) + ", yet " + effect);
    }
  }
}
