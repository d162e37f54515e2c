package dev.semel.engine.expiry;

import dev.semel.engine.entry.AppKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Counts open effects by their app keys, in bounded memory. Keys may share a count, so an idle key
 * may pass for a busy one, but a busy key never passes for an idle one.
 */
final class BusyKeys {
  private static final int COUNTS = 1 << 16;

  private final Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
  private final long salt;

  /** Another {@code salt} makes other keys share their counts. */
  BusyKeys(long salt) {
    this.salt = salt;
  }

  void add(AppKey appKey) {
    counts.addTo(placeOf(appKey), 1);
  }

  void remove(AppKey appKey) {
    int place = placeOf(appKey);
    if (counts.addTo(place, -1) <= 1) {
      counts.remove(place);
    }
  }

  boolean mayContain(AppKey appKey) {
    return counts.containsKey(placeOf(appKey));
  }

  private int placeOf(AppKey appKey) {
    long hash = 31L * appKey.app().hashCode() + appKey.key().hashCode();
    return Math.floorMod(HashCommon.murmurHash3(hash + salt), COUNTS);
  }
}
