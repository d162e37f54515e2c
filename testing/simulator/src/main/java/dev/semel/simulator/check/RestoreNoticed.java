package dev.semel.simulator.check;

import dev.semel.engine.port.EffectId;
import dev.semel.engine.request.GroupRequest;
import dev.semel.simulator.history.Checker;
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
 * group. There is no alarm without a restore. A receiver is restored once in a run at most.
 */
public final class RestoreNoticed implements Checker {
  private record GroupDestination(Provider provider, int group) {}

  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);
  private final List<ObservedCall> lost = new ArrayList<>();
  private final Set<GroupDestination> alarmed = new HashSet<>();
  private final List<EffectId> resolved = new ArrayList<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Restored(Provider provider, List<ObservedCall> calls) -> {
        restored.add(provider);
        lost.addAll(calls);
      }
      case Event.Acted acted -> lost.removeIf(call -> call.intent() == acted.call().intent());
      case Event.Deciding(int _, GroupRequest.ResolveEffect resolve) -> resolved.add(resolve.id());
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
        .filter(call -> !alarmed.contains(new GroupDestination(call.provider(), call.id().group())))
        .filter(call -> !isForgiven(call.id()))
        .findFirst()
        .map(call -> "no alarm follows the loss of " + call)
        .orElse(null);
  }

  /**
   * A receiver's loss is detected only for sequences above the highest that an operator gave up.
   */
  private boolean isForgiven(EffectId id) {
    return resolved.stream()
        .anyMatch(
            other ->
                other.group() == id.group()
                    && other.destination() == id.destination()
                    && other.sequence() >= id.sequence());
  }
}
