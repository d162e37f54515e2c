package dev.semel.primary.expiry;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;

/**
 * The chains that have left work behind another's open effect, which keeps their records from then
 * on. That effect's command may be the later one, so its time alone would let those records go.
 * Which effect it is, is not known, but its command ran no later than the hand-over.
 */
final class HandOvers {
  /** By the second of a chain's command, that of the last hand-over by such a chain. */
  private final Long2LongSortedMap lastByCommand = new Long2LongAVLTreeMap();

  void add(long commandSeconds, long nowSeconds) {
    lastByCommand.mergeLong(commandSeconds, nowSeconds, Math::max);
  }

  /** How far the watermark may go while the oldest chain that waits is of this second. */
  long limit(long oldestSeconds, long watermarkSeconds) {
    lastByCommand.values().removeIf(last -> last < oldestSeconds);
    // All that the watermark has passed hold it alike, so one entry stands for them.
    while (!lastByCommand.isEmpty() && lastByCommand.firstLongKey() < watermarkSeconds) {
      add(watermarkSeconds, lastByCommand.remove(lastByCommand.firstLongKey()));
    }
    return lastByCommand.isEmpty()
        ? oldestSeconds
        : Math.min(oldestSeconds, lastByCommand.firstLongKey());
  }
}
