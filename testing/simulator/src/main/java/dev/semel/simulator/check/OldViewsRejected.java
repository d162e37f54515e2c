package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.ObservedCall;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * P4: once a client, a status or an effect call has shown a view, no receiver takes an effect of a
 * lower one. Any receiver's fence only rises, until it is restored.
 */
public final class OldViewsRejected implements Checker {

  private record FenceKey(Provider provider, int group) {}

  private final World world;
  private final CommittedLogs logs;

  /** For each service and group, when each view was first answered. */
  private final Map<FenceKey, NavigableMap<Long, Long>> answered = new HashMap<>();

  private final Set<ObservedCall> staleOnArrival = new HashSet<>();

  /** For each group, the views that have shown. */
  private final Map<Integer, NavigableSet<Long>> shown = new HashMap<>();

  public OldViewsRejected(World world, CommittedLogs logs) {
    this.world = world;
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Admitted admitted -> onAdmitted(admitted);
      case Event.Arrived(ObservedCall call) when isStale(call) -> staleOnArrival.add(call);
      case Event.Acted(ObservedCall call, int _, boolean _) when staleOnArrival.contains(call) ->
          throw new Violation("P4 an old view's effect is rejected", call.toString());
      case Event.Restored(Provider provider, var _) ->
          answered.keySet().removeIf(gate -> gate.provider() == provider);
      case Event.Shown(int group, long view) -> onShown(group, view);
      case Event.Sent(ObservedCall call) -> onShown(call.id().group(), call.view());
      case Event.Answered(var _, GroupReply.Done done, var _) -> onShown(done.group(), done.view());
      case Event.Answered(var _, GroupReply.Effects list, var _) ->
          onShown(list.group(), list.view());
      default -> {}
    }
  }

  private boolean isStale(ObservedCall call) {
    int group = call.id().group();
    if (views(call.provider(), group).higherKey(call.view()) != null) {
      return true;
    } else if (shown(group).higher(call.view()) == null) {
      return false;
    }
    world.reached(Rare.OLD_CALL_AT_UNFENCED_RECEIVER);
    return true;
  }

  private void onAdmitted(Event.Admitted admitted) {
    NavigableMap<Long, Long> views = views(admitted.provider(), admitted.group());
    for (long nanos : views.tailMap(admitted.view(), false).values()) {
      if (nanos < admitted.arrivedNanos()) {
        throw new Violation("P4 the fence only rises", admitted + " after " + views.keySet());
      }
    }
    views.putIfAbsent(admitted.view(), world.now());
  }

  private void onShown(int group, long view) {
    if (!shown(group).add(view)) {
      return;
    }
    if (logs.of(group).stream().noneMatch(point -> point.op() > 0 && point.entryView() == view)) {
      throw new Violation(
          "P4 a view shows only once it has started", "group " + group + " view " + view);
    }
    for (Provider provider : Provider.values()) {
      NavigableMap<Long, Long> views = views(provider, group);
      if (!views.isEmpty() && views.lastKey() < view) {
        world.reached(Rare.VIEW_OPENED_WITHOUT_FENCE);
      }
    }
  }

  private NavigableSet<Long> shown(int group) {
    return shown.computeIfAbsent(group, _ -> new TreeSet<>());
  }

  private NavigableMap<Long, Long> views(Provider provider, int group) {
    return answered.computeIfAbsent(new FenceKey(provider, group), _ -> new TreeMap<>());
  }
}
