package dev.semel.primary.state;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a group with no work appends an entry all the same, for its clock and its expiry.
 */
final class IdleEntries {
  /**
   * A group that has appended nothing for a whole period appends an empty entry, to log its clock.
   * A view change therefore loses at most two periods of its running time. A node's groups have the
   * same periods, so their entries share a sync.
   */
  private static final long IDLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /**
   * After this long with no work, it appends one only when a bucket may expire. Buckets that have
   * lasted so long are wide, so that is ever more seldom.
   */
  private static final long LONG_IDLE_SECONDS = 20;

  /**
   * It appends one about this often all the same, and a view change may then lose that much time.
   */
  private static final long LONGEST_UNLOGGED_SECONDS = 64;

  private final GroupClock clock;
  private long loggedSeconds;
  private long period;
  private long periodStartOp = -1;

  IdleEntries(GroupClock clock) {
    this.clock = clock;
  }

  void onSealed(long clockMillis) {
    loggedSeconds = clockMillis / 1000;
  }

  /** To be asked at each tick. */
  boolean isDue(long idleNanos, long nowNanos, long tipOp) {
    long idleSeconds = TimeUnit.NANOSECONDS.toSeconds(idleNanos);
    return idleSeconds < LONG_IDLE_SECONDS
        ? endsIdlePeriod(nowNanos, tipOp)
        : mayHaveExpired(idleSeconds);
  }

  private boolean endsIdlePeriod(long nowNanos, long tipOp) {
    long current = Math.floorDiv(nowNanos, IDLE_PERIOD_NANOS);
    if (current == period) {
      return false;
    }
    boolean idle = tipOp == periodStartOp;
    period = current;
    periodStartOp = tipOp;
    return idle;
  }

  private boolean mayHaveExpired(long idleSeconds) {
    long unloggedSeconds = clock.seconds() - loggedSeconds;
    long width =
        Math.clamp(
            GroupClock.leastWidthAfter(idleSeconds - unloggedSeconds), 1, LONGEST_UNLOGGED_SECONDS);
    return clock.nextWatermarkSeconds() / width > clock.watermarkSeconds() / width
        || unloggedSeconds > 2 * width;
  }
}
