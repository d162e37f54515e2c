package dev.semel.engine.timer;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;

/**
 * Bounds how soon a timer's pins can end, whatever the wall clocks have done since it was set. A
 * timer is due by the wall clock and its pins end by the group's. The <i>offset</i> is the wall
 * time less the group's, and pins last until their timer's due time less the offset at which it was
 * set.
 *
 * @param recentMillis at least the offset of each timer that was set since the clocks last fell
 * @param olderMillis the same for the timers from before that
 * @param olderEndMillis a wall time by which all of those are due
 */
record PinOffsets(long recentMillis, long olderMillis, long olderEndMillis) {
  static final PinOffsets NONE = new PinOffsets(0, 0, 0);

  /** Smaller changes of the offset are not logged. Twice this is within the pins' margin. */
  private static final long SLACK_MILLIS = 3_000;

  static PinOffsets decode(byte[] field) {
    ByteReader in = new ByteReader(field);
    return in.hasMore() ? new PinOffsets(in.int64(), in.int64(), in.int64()) : NONE;
  }

  byte[] encode() {
    return new ByteWriter().int64(recentMillis).int64(olderMillis).int64(olderEndMillis).toArray();
  }

  /**
   * The bounds once a timer has been set at this offset.
   *
   * @param firstDueMillis no timer that was set before it is due sooner
   * @param latestPinSeconds the group time by which all pins end
   */
  PinOffsets with(long offsetMillis, long firstDueMillis, long latestPinSeconds) {
    if (offsetMillis > recentMillis) {
      return new PinOffsets(offsetMillis + SLACK_MILLIS, olderMillis, olderEndMillis);
    } else if (offsetMillis >= recentMillis - 2 * SLACK_MILLIS) {
      return this;
    }
    long endMillis = Math.max(olderEndMillis, 1000 * latestPinSeconds + recentMillis);
    return firstDueMillis <= endMillis
        ? new PinOffsets(offsetMillis + SLACK_MILLIS, greatest(firstDueMillis), endMillis)
        : new PinOffsets(offsetMillis + SLACK_MILLIS, 0, 0);
  }

  /** Every timer that is due after the result has pins that outlast this group time. */
  long unpinnedThrough(long groupMillis, long firstDueMillis) {
    return groupMillis + greatest(firstDueMillis) - 2 * SLACK_MILLIS;
  }

  private long greatest(long firstDueMillis) {
    return firstDueMillis <= olderEndMillis ? Math.max(recentMillis, olderMillis) : recentMillis;
  }
}
