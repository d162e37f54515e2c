package dev.semel.engine.outbox.effect;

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
  private @Nullable Multiset counts;
  private long askedNanos;

  /** {@code forEachEffect} gives the command ID of every effect in memory. */
  public OpenCommands(Consumer<LongConsumer> forEachEffect) {
    this.forEachEffect = forEachEffect;
  }

  public boolean contains(long commandId, long nowNanos) {
    askedNanos = nowNanos;
    if (counts == null) {
      counts = new Multiset();
      forEachEffect.accept(counts::add);
    }
    return counts.contains(commandId);
  }

  public void tick(long nowNanos) {
    if (nowNanos - askedNanos > UNASKED_NANOS) {
      counts = null;
    }
  }

  void add(long commandId) {
    if (counts != null) {
      counts.add(commandId);
    }
  }

  /** Returns whether effects are being counted, and that was its command's last. */
  boolean remove(long commandId) {
    return counts != null && counts.remove(commandId);
  }
}
