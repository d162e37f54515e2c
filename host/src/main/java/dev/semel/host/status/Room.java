package dev.semel.host.status;

import dev.semel.engine.Engine;
import dev.semel.vsr.log.Entry;
import java.util.List;

/**
 * What a node has room to take from others. With less than enough, a backup leaves its group to the
 * other members. If too many of them are short as well, the group refuses commands. The backup then
 * takes what it can of the few entries that still come, since those let the group answer reads,
 * close effects and free space.
 *
 * @param lacksMemory whether too much log awaits a checkpoint
 * @param checkpointsAreBehind whether that is so even without the uncommitted entries that the last
 *     checkpoint left. Only commits free those, so they must not stop a backup that is needed.
 * @param logLimit the log's plain position at which the disk is full. Unlike a flag, it holds
 *     however much arrives between two measurements.
 */
public record Room(
    boolean lacksMemory, boolean checkpointsAreBehind, boolean hasLittleDisk, long logLimit) {
  public static final Room ENOUGH = new Room(false, false, false, Long.MAX_VALUE);

  /**
   * An entry that starts a view, or only carries the clock and the expiry watermark, is smaller.
   */
  private static final int TINY_BYTES = 64;

  /** What an entry adds to the log's plain position. */
  public static long plainBytesOf(Entry entry) {
    return entry.bodyLength() + Engine.growthInStore(entry);
  }

  public boolean allowsSnapshot() {
    return !hasLittleDisk;
  }

  boolean isEnough() {
    return !lacksMemory && !hasLittleDisk;
  }

  boolean allowsWhenNeeded(List<Entry> entries, long logPosition) {
    long bytes = entries.stream().mapToLong(Room::plainBytesOf).sum();
    return (!checkpointsAreBehind && logPosition + bytes <= logLimit)
        || entries.stream().allMatch(it -> it.bodyLength() <= TINY_BYTES);
  }
}
