package dev.semel.outbox.send;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;

/**
 * The calls that ended without the service's word, and on which it may still be working. Each
 * counts until the destination's timeout has passed since it began. They are kept by sequence,
 * because their effects may be spilled meanwhile.
 */
public final class UnansweredCalls {
  private final Long2LongLinkedOpenHashMap endNanosBySequence = new Long2LongLinkedOpenHashMap();
  private final long timeoutNanos;

  public UnansweredCalls(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  /** The call reached the service, if it did, by {@code beganNanos}. */
  void add(long sequence, long beganNanos) {
    endNanosBySequence.putAndMoveToLast(sequence, beganNanos + timeoutNanos);
  }

  void forgetEnded(long nowNanos) {
    while (!endNanosBySequence.isEmpty()
        && !mayBeRunning(endNanosBySequence.firstLongKey(), nowNanos)) {
      endNanosBySequence.removeFirstLong();
    }
  }

  /** Whether the service may still be working on a call for this effect. */
  public boolean mayBeRunning(long sequence, long nowNanos) {
    return nowNanos - endNanosBySequence.getOrDefault(sequence, nowNanos) < 0;
  }

  /** The sequences for which {@link #mayBeRunning} holds, as a copy that any thread may read. */
  public LongSet running(long nowNanos) {
    LongSet running = new LongOpenHashSet(endNanosBySequence.keySet());
    running.removeIf((long sequence) -> !mayBeRunning(sequence, nowNanos));
    return running;
  }
}
