package dev.semel.engine.outbox.effect;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Numbers, each held any number of times. */
final class Multiset {
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  void add(long value) {
    counts.addTo(value, 1);
  }

  /** Returns whether that was the last of its value. */
  boolean remove(long value) {
    if (counts.addTo(value, -1) > 1) {
      return false;
    }
    counts.remove(value);
    return true;
  }

  boolean contains(long value) {
    return counts.containsKey(value);
  }

  /** The smallest value, or {@link Long#MAX_VALUE} if the set is empty. */
  long least() {
    return counts.isEmpty() ? Long.MAX_VALUE : counts.keySet().longStream().min().orElseThrow();
  }
}
