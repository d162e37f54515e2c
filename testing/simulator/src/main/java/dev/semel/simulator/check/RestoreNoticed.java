package dev.semel.simulator.check;

import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Each effect that a restored receiver has lost is either done again or followed by an alarm in its
 * group. The alarm comes first if the effect was reserved after the backup. There is no alarm
 * without a restore. A receiver is restored once in a run at most.
 */
public final class RestoreNoticed implements Checker {
  private record GroupDestination(Provider provider, int group) {}

  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);
  private final List<ObservedCall> lost = new ArrayList<>();
  private final Set<GroupDestination> alarmed = new HashSet<>();
  private final OperatorChanges resolved = new OperatorChanges(GroupRequest.ResolveEffect.class);

  private final Set<Provider> backedUp = EnumSet.noneOf(Provider.class);
  private final Set<Integer> reserved = new HashSet<>();
  private final Set<Integer> reservedAfterBackup = new HashSet<>();

  /** The intents that have acted under a reservation that the backup lacks. */
  private final Set<Integer> actedAfterBackup = new HashSet<>();

  @Override
  public void observe(Event event) {
    resolved.observe(event);
    switch (event) {
      case Event.Restored(Provider provider, List<ObservedCall> calls) -> {
        restored.add(provider);
        lost.addAll(calls);
      }
      case Event.BackedUp(Provider provider) -> backedUp.add(provider);
      case Event.Reserved(ObservedCall call) -> {
        reserved.add(call.intent());
        if (backedUp.contains(call.provider())) {
          reservedAfterBackup.add(call.intent());
        }
      }
      // An action with no reservation lay in the store, so the restore has undone it.
      case Event.Committed(Decision decision)
          when decision.cause() instanceof Decision.Outcome outcome
              && outcome.withdrawn()
              && !reserved.contains(outcome.intent().number()) ->
          lost.removeIf(call -> call.intent() == outcome.intent().number());
      case Event.Acted acted -> onActed(acted.call());
      case Event.Alarmed(Provider provider, int group, String _) -> {
        if (!restored.contains(provider)) {
          throw new Violation("there is no alarm without a restore", event.toString());
        }
        alarmed.add(new GroupDestination(provider, group));
      }
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return lost.stream()
        .filter(call -> !isAlarmed(call))
        .filter(call -> !resolved.mayHaveChanged(call.intent()))
        .findFirst()
        .map(call -> "no alarm follows the loss of " + call)
        .orElse(null);
  }

  private void onActed(ObservedCall call) {
    if (lost.removeIf(each -> each.intent() == call.intent())
        && actedAfterBackup.contains(call.intent())
        && !isAlarmed(call)) {
      throw new Violation(
          "a lost reservation raises an alarm before it is made again", call.toString());
    } else if (reservedAfterBackup.contains(call.intent())) {
      actedAfterBackup.add(call.intent());
    }
  }

  private boolean isAlarmed(ObservedCall call) {
    return alarmed.contains(new GroupDestination(call.provider(), call.id().group()));
  }
}
