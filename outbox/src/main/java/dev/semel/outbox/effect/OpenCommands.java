package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectRow;
import dev.semel.primary.state.SharedEffects;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the effects in memory by their command, for clients that wait for all that a command led
 * to. Counting costs each effect two cache misses, so it goes on only while somebody asks. The same
 * holds for the counts by {@linkplain SharedEffects#idOf shared ID}, for which fewer ask.
 */
public final class OpenCommands {
  private static final long UNASKED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Consumer<Consumer<EffectRow>> forEachEffect;
  private @Nullable Long2IntOpenHashMap byCommand;
  private @Nullable Long2IntOpenHashMap bySharedId;
  private long askedNanos;
  private long sharedAskedNanos;

  /** {@code forEachEffect} gives the row of every effect in memory. */
  public OpenCommands(Consumer<Consumer<EffectRow>> forEachEffect) {
    this.forEachEffect = forEachEffect;
  }

  public boolean contains(long id, long nowNanos) {
    if (SharedEffects.isShared(id)) {
      sharedAskedNanos = nowNanos;
      if (bySharedId == null) {
        bySharedId = new Long2IntOpenHashMap();
        forEachEffect.accept(row -> countShared(row, 1));
      }
      return bySharedId.containsKey(id);
    }
    askedNanos = nowNanos;
    if (byCommand == null) {
      byCommand = new Long2IntOpenHashMap();
      forEachEffect.accept(row -> count(byCommand, row.commandId(), 1));
    }
    return byCommand.containsKey(id);
  }

  public void tick(long nowNanos) {
    if (nowNanos - askedNanos > UNASKED_NANOS) {
      byCommand = null;
    }
    if (nowNanos - sharedAskedNanos > UNASKED_NANOS) {
      bySharedId = null;
    }
  }

  /** The row may be out of the cache, so its command is given beside it. */
  void add(long commandId, EffectRow row) {
    countShared(row, 1);
    count(byCommand, commandId, 1);
  }

  /** Returns whether effects are being counted, and that was its command's last. */
  boolean remove(long commandId, EffectRow row) {
    countShared(row, -1);
    return count(byCommand, commandId, -1);
  }

  private void countShared(EffectRow row, int change) {
    if (bySharedId != null && SharedEffects.include(row)) {
      count(bySharedId, SharedEffects.idOf(row.appKey()), change);
    }
  }

  /** Returns whether none is left. */
  private static boolean count(@Nullable Long2IntOpenHashMap counts, long id, int change) {
    if (counts == null || counts.addTo(id, change) + change > 0) {
      return false;
    }
    counts.remove(id);
    return true;
  }
}
