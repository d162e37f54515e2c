package dev.semel.primary.port;

/**
 * The wall time by the clocks of a group's members, of which fewer than half may be wrong.
 *
 * @param reachedMillis a time that a majority's clocks have passed, so that what is due by then is
 *     not early; or {@link #UNKNOWN}. It lags by the age of their last heartbeats.
 * @param presentMillis the time from which to count a delay; or {@link #UNKNOWN}
 */
public record AgreedTime(long reachedMillis, long presentMillis) {
  public static final long UNKNOWN = 0;

  /** The later of the two, for uses in which a time that lags would do harm. */
  public long latestMillis() {
    return Math.max(reachedMillis, presentMillis);
  }
}
