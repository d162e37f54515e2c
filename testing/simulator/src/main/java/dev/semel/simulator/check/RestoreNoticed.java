package dev.semel.simulator.check;

import dev.semel.format.EffectId;
import dev.semel.format.FeatureLevel;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Each effect that a restored receiver has lost is either done again or followed by an alarm in its
 * group. The alarm comes first if the effect was reserved after the backup, and its primary has
 * heard a position since. There is no alarm without a restore. A receiver is restored once in a run
 * at most.
 */
public final class RestoreNoticed implements Checker {
  private record GroupDestination(Provider provider, int group) {}

  private record Primary(Provider provider, int group, long view) {}

  private final World world;
  private final IntUnaryOperator featureLevelOfGroup;
  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);
  private final List<ObservedCall> lost = new ArrayList<>();
  private final Set<GroupDestination> alarmed = new HashSet<>();
  private final Set<EffectId> resolved = new HashSet<>();

  /** Those that may have been resolved at a feature level that excuses all effects before them. */
  private final List<EffectId> resolvedAtFirstLevel = new ArrayList<>();

  private final Set<Provider> backedUp = EnumSet.noneOf(Provider.class);
  private final Set<Integer> reservedAfterBackup = new HashSet<>();

  /** When each intent first acted, if that was under a reservation that the backup lacks. */
  private final Map<Integer, Long> actedNanos = new HashMap<>();

  /** When each primary asked for the last position that it heard before the restore. */
  private final Map<Primary, Long> askedNanos = new HashMap<>();

  public RestoreNoticed(World world, IntUnaryOperator featureLevelOfGroup) {
    this.world = world;
    this.featureLevelOfGroup = featureLevelOfGroup;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Restored(Provider provider, List<ObservedCall> calls) -> {
        restored.add(provider);
        lost.addAll(calls);
      }
      case Event.PositionHeard(Provider provider, int group, long view, long nanos)
          when !restored.contains(provider) ->
          askedNanos.merge(new Primary(provider, group, view), nanos, Math::max);
      case Event.BackedUp(Provider provider) -> backedUp.add(provider);
      case Event.Reserved(ObservedCall call) when backedUp.contains(call.provider()) ->
          reservedAfterBackup.add(call.number());
      case Event.Acted acted -> onActed(acted.call());
      case Event.Deciding(int _, GroupRequest.ResolveEffect resolve) -> {
        resolved.add(resolve.id());
        if (featureLevelOfGroup.applyAsInt(resolve.id().group()) < FeatureLevel.EFFECT_PAGES) {
          resolvedAtFirstLevel.add(resolve.id());
        }
      }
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
        .filter(call -> !isForgiven(call.id()))
        .findFirst()
        .map(call -> "no alarm follows the loss of " + call)
        .orElse(null);
  }

  private void onActed(ObservedCall call) {
    Long firstNanos =
        reservedAfterBackup.contains(call.number())
            ? actedNanos.putIfAbsent(call.intent(), world.now())
            : null;
    Primary primary = new Primary(call.provider(), call.id().group(), call.view());
    if (lost.removeIf(each -> each.intent() == call.intent())
        && firstNanos != null
        && firstNanos < askedNanos.getOrDefault(primary, 0L)
        && !isAlarmed(call)) {
      throw new Violation(
          "a lost reservation raises an alarm before it is made again", call.toString());
    }
  }

  private boolean isAlarmed(ObservedCall call) {
    return alarmed.contains(new GroupDestination(call.provider(), call.id().group()));
  }

  private boolean isForgiven(EffectId id) {
    return resolved.contains(id)
        || resolvedAtFirstLevel.stream()
            .anyMatch(
                other ->
                    other.group() == id.group()
                        && other.destination() == id.destination()
                        && other.sequence() >= id.sequence());
  }
}
