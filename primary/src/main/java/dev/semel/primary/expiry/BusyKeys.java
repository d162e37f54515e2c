package dev.semel.primary.expiry;

import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Counts open effects by their app keys, in bounded memory. Keys may share a count, so an idle key
 * may pass for a busy one, but a busy key never passes for an idle one.
 */
final class BusyKeys {
  private static final int COUNTS = 1 << 16;

  private static final int COUNT_BITS = 28;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  /** The bits above each count hold the second in which it rose from zero. */
  private final Int2LongOpenHashMap counts = new Int2LongOpenHashMap();

  private final long salt;

  /** Another {@code salt} makes other keys share their counts. */
  BusyKeys(long salt) {
    this.salt = salt;
  }

  void add(EffectRow effect) {
    int place = placeOf(effect.appKey());
    if (counts.addTo(place, 1) == 0) {
      counts.addTo(place, CommandId.seconds(effect.commandId()) << COUNT_BITS);
    }
  }

  /** Returns true only if the key has no counted effect left. */
  boolean remove(AppKey appKey) {
    int place = placeOf(appKey);
    boolean wasLast = (counts.addTo(place, -1) & COUNT_MASK) <= 1;
    if (wasLast) {
      counts.remove(place);
    }
    return wasLast;
  }

  /** The second since which the key has been busy, or {@link Long#MAX_VALUE} if it is idle. */
  long sinceSeconds(AppKey appKey) {
    long count = counts.get(placeOf(appKey));
    return count == 0 ? Long.MAX_VALUE : count >>> COUNT_BITS;
  }

  boolean mayContain(AppKey appKey) {
    return counts.containsKey(placeOf(appKey));
  }

  private int placeOf(AppKey appKey) {
    long hash = 31L * appKey.app().hashCode() + appKey.key().hashCode();
    return Math.floorMod(HashCommon.murmurHash3(hash + salt), COUNTS);
  }
}
