package dev.semel.simulator.check;

import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.EmittedEffect;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What still holds after a restore that loses commits. No effect happens twice, and no destination
 * halts over what the cluster has lost. Every fenced effect happens that is in the copy, or that a
 * later command emits, with no operator's help unless the copies did not show it to be committed.
 */
public final class RestoredCluster implements Checker {
  private enum Phase {
    BEFORE_BACKUP,
    TO_BE_LOST,
    RESTORED
  }

  private record Source(Provider provider, int group) {}

  private final World world;
  private final ExactlyOnce atMostOnce = new ExactlyOnce();
  private final DroppedEffects dropped;
  private final Set<Integer> owed = new LinkedHashSet<>();

  /** The intents that have acted, or whose resolve by an operator counts. */
  private final Set<Integer> ended = new HashSet<>();

  private final Map<Integer, Provider> providers = new HashMap<>();

  /** The sources of which an operator has given up an effect. */
  private final Set<Source> gaveUp = new HashSet<>();

  /**
   * Those whose receiver was restored afterwards, and which had raised no alarm by the backup. The
   * receiver may have forgotten that the effect is closed. No action was lost, so the run does not
   * wait for that alarm, and an idle group's next report may follow the cluster's restore.
   */
  private final Set<Source> mayAlarm = new HashSet<>();

  /** The intents of the entries that the restore kept, and that no copy showed to be committed. */
  private final Set<Integer> unproved = new HashSet<>();

  private Phase phase = Phase.BEFORE_BACKUP;

  public RestoredCluster(World world) {
    this.world = world;
    dropped = new DroppedEffects(world);
  }

  @Override
  public void observe(Event event) {
    atMostOnce.observe(event);
    if (phase == Phase.RESTORED) {
      dropped.afterRestore(event);
    } else {
      dropped.beforeRestore(event);
    }
    switch (event) {
      case Event.ClusterBackedUp _ -> phase = Phase.TO_BE_LOST;
      case Event.ClusterRestored _ -> phase = Phase.RESTORED;
      case Event.Committed(Decision decision) when phase == Phase.BEFORE_BACKUP -> owe(decision);
      case Event.Kept(Decision decision, boolean proved) -> {
        owe(decision);
        if (!proved) {
          decision.intents().forEach(intent -> unproved.add(intent.number()));
        }
      }
      case Event.Answered(var _, GroupReply.Done _, Decision decision)
          when phase == Phase.RESTORED
              && decision != null
              && decision.cause() instanceof Decision.Command ->
          owe(decision);
      case Event.Acted acted -> {
        ended.add(acted.call().intent());
        if (phase == Phase.TO_BE_LOST
            && acted.call().provider().isFenced()
            && !owed.contains(acted.call().intent())) {
          world.reached(Rare.RESTORE_LOST_FENCED_EFFECTS);
        }
      }
      case Event.Deciding(int intent, GroupRequest.ResolveEffect resolve)
          when phase != Phase.RESTORED -> {
        ended.add(intent);
        Provider provider = providers.get(intent);
        if (provider != null) {
          gaveUp.add(new Source(provider, resolve.id().group()));
        }
      }
      case Event.Deciding(int intent, GroupRequest.ResolveEffect _)
          when unproved.contains(intent) ->
          ended.add(intent);
      case Event.Deciding(int intent, GroupRequest.RepeatEffect _)
          when phase == Phase.RESTORED && isOutstanding(intent) && !unproved.contains(intent) ->
          throw new Violation("a restored cluster sends what had committed", event.toString());
      case Event.Restored(Provider provider, var _) ->
          gaveUp.stream().filter(source -> source.provider() == provider).forEach(mayAlarm::add);
      case Event.Alarmed(Provider provider, int group, String _)
          when phase == Phase.BEFORE_BACKUP ->
          mayAlarm.remove(new Source(provider, group));
      case Event.Alarmed(Provider provider, int group, String _)
          when phase == Phase.RESTORED && !mayAlarm.contains(new Source(provider, group)) ->
          throw new Violation("a restored cluster halts no destination", event.toString());
      default -> {}
    }
  }

  @Override
  public @Nullable String unfinished() {
    return owed.stream()
        .filter(intent -> phase == Phase.RESTORED && isOutstanding(intent))
        .findFirst()
        .map(intent -> "nothing has acted on intent " + intent)
        .orElse(null);
  }

  private boolean isOutstanding(int intent) {
    return owed.contains(intent) && !ended.contains(intent);
  }

  private void owe(Decision decision) {
    for (EmittedEffect intent : decision.intents()) {
      if (intent.provider().isFenced()) {
        owed.add(intent.number());
        providers.put(intent.number(), intent.provider());
      }
    }
  }
}
