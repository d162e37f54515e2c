package dev.semel.simulator.check;

import dev.semel.primary.report.EffectReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3: a service acts on each effect at most once, whatever its ID and whatever the operator does.
 * In the end it acts on every one that committed, unless it refuses or an operator closes it.
 */
public final class ExactlyOnce implements Checker {
  private final Map<Integer, EmittedEffect> owed = new LinkedHashMap<>();
  private final Map<Integer, ObservedCall> acted = new HashMap<>();

  /**
   * The intents that a third party has rejected as invalid, or that were listed as cancelled. No
   * other can be discarded without having acted or been resolved.
   */
  private final Set<Integer> discardable = new HashSet<>();

  private final OperatorChanges resolved = new OperatorChanges(GroupRequest.ResolveEffect.class);
  private final Set<Integer> wrongClocks = new HashSet<>();

  @Override
  public void observe(Event event) {
    resolved.observe(event);
    switch (event) {
      case Event.Committed(Decision decision) -> {
        decision.intents().forEach(intent -> owed.put(intent.number(), intent));
        if (decision.cause() instanceof Decision.Outcome outcome && !outcome.succeeded()) {
          owed.remove(outcome.intent().number());
        }
      }
      case Event.Answered(var _, GroupReply.Effects reply, var _) ->
          reply.effects().stream()
              .filter(EffectReport::cancelled)
              .forEach(effect -> discardable.add(EmittedEffect.numberIn(effect.path())));
      case Event.Acted(ObservedCall call, int _, boolean _) -> onActed(call);
      case Event.Deciding(int intent, GroupRequest.DiscardEffect _)
          when discardable.contains(intent) ->
          owed.remove(intent);
      case Event.Rejected(ObservedCall call, int _) -> discardable.add(call.intent());
      case Event.Restored restored -> restored.lost().forEach(call -> acted.remove(call.intent()));
      case Event.ClockJumped(int node) -> wrongClocks.add(node);
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return owed.values().stream()
        .filter(intent -> !resolved.mayHaveChanged(intent.number()))
        .findFirst()
        .map(intent -> "P3 nothing has acted on " + intent)
        .orElse(null);
  }

  private void onActed(ObservedCall call) {
    owed.remove(call.intent());
    ObservedCall first = acted.putIfAbsent(call.intent(), call);
    // An idempotency key's age is measured by most of its group's clocks, so two wrong ones may
    // repeat a call.
    if (first != null && (call.provider() != Provider.CARDS || wrongClocks.size() < 2)) {
      throw new Violation("P3 an effect happens at most once", call + " repeats " + first);
    }
  }
}
