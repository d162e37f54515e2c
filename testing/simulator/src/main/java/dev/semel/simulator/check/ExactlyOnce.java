package dev.semel.simulator.check;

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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * P3: a service acts on each effect at most once, whatever its ID and whatever the operator does.
 * In the end it acts on every one that committed, unless it refuses or an operator closes it.
 */
public final class ExactlyOnce implements Checker {
  private final Map<Integer, EmittedEffect> owed = new LinkedHashMap<>();
  private final Map<Integer, ObservedCall> acted = new HashMap<>();

  private final Set<Integer> rejected = new HashSet<>();
  private final CancelledIntents cancelled;
  private final int members;

  private final OperatorChanges resolved = new OperatorChanges(GroupRequest.ResolveEffect.class);
  private final Set<Integer> wrongClocks = new HashSet<>();

  public ExactlyOnce(int members, LongPredicate hasPassed) {
    this.members = members;
    cancelled = new CancelledIntents(hasPassed);
  }

  @Override
  public void observe(Event event) {
    cancelled.observe(event);
    resolved.observe(event);
    switch (event) {
      case Event.Committed(Decision decision) -> {
        decision.intents().forEach(intent -> owed.put(intent.number(), intent));
        if (decision.cause() instanceof Decision.Outcome outcome && !outcome.succeeded()) {
          excuse(outcome.intent().number());
        }
      }

      case Event.Acted(ObservedCall call, int _, boolean _) -> onActed(call);
      case Event.Deciding(int intent, GroupRequest.DiscardEffect _) -> excuse(intent);
      case Event.Rejected(ObservedCall call, int _) -> rejected.add(call.intent());
      case Event.Restored restored -> restored.lost().forEach(call -> acted.remove(call.intent()));
      case Event.ClockJumped(int node, long _) -> wrongClocks.add(node);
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

  /** An effect that ends with no action stays owed, unless the world gave a reason for that. */
  private void excuse(int intent) {
    if (rejected.contains(intent) || cancelled.mayBeWithdrawn(intent)) {
      owed.remove(intent);
    }
  }

  private void onActed(ObservedCall call) {
    owed.remove(call.intent());
    ObservedCall first = acted.putIfAbsent(call.intent(), call);
    if (first != null && !mayHaveMisjudgedKey(call)) {
      throw new Violation("P3 an effect happens at most once", call + " repeats " + first);
    }
  }

  /** An idempotency key's age is measured by most of its group's clocks. */
  private boolean mayHaveMisjudgedKey(ObservedCall repeat) {
    return repeat.provider() == Provider.CARDS && 2 * wrongClocks.size() >= members;
  }
}
