package dev.semel.simulator.restore;

import dev.semel.engine.restore.Finding;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Each action, named by the workload's own number, acted at most once, and the account that the
 * operator has of it is true by the services' records. That account is the last history's outcomes
 * and the restores' findings. Only {@link Losses} excuses anything.
 */
final class AcrossHistories implements Checker {
  private final Losses losses;
  private final Map<Integer, Event.Acted> actions = new HashMap<>();
  private final Set<Integer> failedAfterActing = new HashSet<>();

  /** The effects that some restore has listed as done, or as perhaps done. */
  private final Set<EffectId> listed = new HashSet<>();

  /** Their intents. A call inside a gap is listed with none. */
  private final Set<Integer> listedIntents = new HashSet<>();

  /** The effects that an operator has asked a later history than their own to repeat. */
  private final Set<EffectId> repeatedLater = new HashSet<>();

  AcrossHistories(Losses losses) {
    this.losses = losses;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Acted acted) {
      Event.Acted earlier = actions.put(acted.call().intent(), acted);
      if (earlier != null && !losses.isUnprotected(acted.call().intent())) {
        throw new Violation("no action twice across histories", earlier + ", and then " + acted);
      }
    }
  }

  /** Takes all that the nodes of one restore have listed. */
  void onRestored(List<Finding> findings) {
    Map<Integer, EffectId> successes = new HashMap<>();
    for (Finding finding : findings) {
      if (finding.kind() == Finding.Kind.IN_A_GAP) {
        listed.add(finding.id());
        repeatedLater.stream()
            .filter(it -> standInFor(it).equals(finding.id()))
            .forEach(listed::add);
        continue;
      }
      int intent = EmittedEffect.numberIn(finding.row().intent().path());
      if (finding.fate() instanceof EffectProgress.Answered(ServiceAnswer answer)) {
        if (!answer.succeeded()) {
          continue;
        }
        EffectId first = successes.computeIfAbsent(intent, _ -> finding.id());
        if ((successOf(intent) == null || !first.equals(finding.id()))
            && !losses.isUnprotected(intent)) {
          throw new Violation(
              "a restore lists a success once, and only if it acted",
              "intent " + intent + " as " + finding.id());
        }
      }
      listed.add(finding.id());
      listedIntents.add(intent);
    }
  }

  void onRepeated(EffectId id, long history) {
    if (history != id.cluster()) {
      repeatedLater.add(id);
    }
  }

  void onFailureHeard(int intent) {
    if (actions.containsKey(intent)) {
      failedAfterActing.add(intent);
    }
  }

  /** Compares what the last history says of each order with what the services did. */
  void compare(List<Order> orders) {
    for (Order order : orders) {
      for (int step = 0; step < order.calls.size(); step++) {
        int intent = order.calls.get(step).number();
        String rule = losses.isUnprotected(intent) ? null : brokenRule(order, step);
        if (rule != null) {
          throw new Violation(
              rule,
              "order %d is %s %s, and its call %d did %s"
                  .formatted(order.number, order.state, order.outcomes, step, actions.get(intent)));
        }
      }
    }
  }

  private @Nullable String brokenRule(Order order, int step) {
    int intent = order.calls.get(step).number();
    EffectId success = successOf(intent);
    boolean isAccounted =
        success == null || listed.contains(success) || losses.isUnrecorded(success);
    if (order.state != Order.State.SETTLED) {
      return isAccounted || listedIntents.contains(intent)
          ? null
          : "the actions of a dropped or lost command are listed";
    }
    // A restore may return to a history that had heard a failure before another one made the call.
    // No handler runs again then, so the restore can only list that action.
    boolean isTrue =
        Objects.requireNonNull(order.outcomes).charAt(step) == 'Y'
            ? success != null
            : success == null || (isAccounted && !failedAfterActing.contains(intent));
    return isTrue ? null : "true outcomes across histories";
  }

  /** The ID under which a restore lists an inherited effect that was repeated inside a gap. */
  private static EffectId standInFor(EffectId id) {
    return new EffectId(id.cluster(), id.group(), id.destination(), 0);
  }

  private @Nullable EffectId successOf(int intent) {
    Event.Acted acted = actions.get(intent);
    return acted != null && acted.succeeded() ? acted.call().id() : null;
  }
}
