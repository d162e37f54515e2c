package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;

/**
 * Follows each key's busy spell: the time for which it has had open effects with handlers without a
 * break. It counts only the effects of this view's commands, since inherited ones may be on disk.
 */
final class BusySpells {
  private final long lastInheritedCommandId;
  private final BusyKeys busy;

  BusySpells(long lastInheritedCommandId) {
    this.lastInheritedCommandId = lastInheritedCommandId;
    this.busy = new BusyKeys(lastInheritedCommandId);
  }

  boolean isInherited(long commandId) {
    return commandId <= lastInheritedCommandId;
  }

  void onEmitted(EffectRow effect) {
    if (!isInherited(effect.commandId())) {
      busy.add(effect);
    }
  }

  /** Returns true only if no effect of its key is left open, other than inherited ones. */
  boolean onClosed(EffectRow effect) {
    return !isInherited(effect.commandId()) && busy.remove(effect.appKey());
  }

  /** The second in which the key's spell began, or {@link Long#MAX_VALUE} if none is known. */
  long sinceSeconds(AppKey appKey) {
    return busy.sinceSeconds(appKey);
  }

  /** The second in which the spell began that a command's open effect belongs to. */
  long sinceSeconds(AppKey appKey, long commandId) {
    return Math.min(CommandId.seconds(commandId), sinceSeconds(appKey));
  }
}
