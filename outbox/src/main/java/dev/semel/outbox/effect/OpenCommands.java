package dev.semel.outbox.effect;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the effects in memory by their command, for clients that wait for all that a command led
 * to. Counting costs each effect two cache misses, so it goes on only while somebody asks.
 */
public final class OpenCommands {
  private static final long UNASKED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Consumer<LongConsumer> forEachEffect;
  private @Nullable Long2IntOpenHashMap counts;
  private long askedNanos;

  /** {@code forEachEffect} gives the command ID of every effect in memory. */
  public OpenCommands(Consumer<LongConsumer> forEachEffect) {
    this.forEachEffect = forEachEffect;
  }

  public boolean contains(long commandId, long nowNanos) {
    askedNanos = nowNanos;
    if (counts == null) {
      counts = new Long2IntOpenHashMap();
      forEachEffect.accept(this::add);
    }
    return counts.containsKey(commandId);
  }

  public void tick(long nowNanos) {
    if (nowNanos - askedNanos > UNASKED_NANOS) {
      counts = null;
    }
  }

  void add(long commandId) {
    if (counts != null) {
      counts.addTo(commandId, 1);
    }
  }

  /** Returns whether effects are being counted, and that was its command's last. */
  boolean remove(long commandId) {
    if (counts == null || counts.addTo(commandId, -1) > 1) {
      return false;
    }
    counts.remove(commandId);
    return true;
  }
}
