package dev.semel.vsr.recovery;

import dev.semel.vsr.log.Members;
import java.time.Instant;

/**
 * Chooses the view that follows a restore. Fenced receivers may know any view or epoch that the
 * group reached after its copy was taken, even through an earlier restore of the same copy. Only
 * the time of day is sure to have moved on since, so the view is made from it.
 */
public final class RestoreViews {
  private static final long ORIGIN_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /**
   * There are 4,096 views a millisecond and an epoch every 17 minutes. Views stay below 2^53, which
   * JavaScript's numbers hold exactly, until the year 2094.
   */
  private static final int VIEW_BITS_PER_MILLI = 12;

  /** The least jump, for a group whose epoch is already about as high as the time gives. */
  private static final int MIN_EPOCHS = 64;

  private RestoreViews() {}

  /** The least epoch to jump to from a log that leads to this one. */
  static int leastEpochAfter(int epoch) {
    return epoch + MIN_EPOCHS;
  }

  /** The view to jump to, at this time, from a copy that is in {@code view}. */
  public static long after(long view, long wallMillis) {
    return from(leastEpochAfter(Members.epochOf(view)), wallMillis);
  }

  /** The view to jump to, at this time, from the log that an operator has named. */
  public static long after(RestorePoint point, long wallMillis) {
    long view = (long) point.epoch() << Integer.SIZE;
    return Math.max(after(view, wallMillis), from(point.leastEpoch(), wallMillis));
  }

  private static long from(int leastEpoch, long wallMillis) {
    long byTime = Math.max(0, wallMillis - ORIGIN_MILLIS) << VIEW_BITS_PER_MILLI;
    long epoch = Math.max(Members.epochOf(byTime), leastEpoch);
    // Half of the epoch's views are left for ordinary view changes.
    return epoch << Integer.SIZE | Integer.toUnsignedLong((int) byTime) >>> 1;
  }
}
