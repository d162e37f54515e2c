package dev.semel.primary.port;

/**
 * The wall time by the clocks of a group's members, of which fewer than half may be wrong.
 *
 * @param reachedMillis a time that a majority's clocks have passed, so that what is due by then is
 *     not early; or {@link #UNKNOWN}. It lags by the age of their last heartbeats.
 * @param presentMillis the time from which to count a delay; or {@link #UNKNOWN}
 * @param vouchedMillis if the present is unknown, a time that those clocks have passed for which
 *     the absent members vouch; or {@link #UNKNOWN}
 * @param spreadMillis how far apart the clocks are, if a majority is heard and disagrees; else 0
 */
public record AgreedTime(
    long reachedMillis, long presentMillis, long vouchedMillis, long spreadMillis) {
  public static final long UNKNOWN = 0;

  public AgreedTime(long reachedMillis, long presentMillis) {
    this(reachedMillis, presentMillis, UNKNOWN, 0);
  }

  /** The time before which every deadline has passed, or {@link #UNKNOWN}. */
  public long deadlinesMillis() {
    return Math.max(reachedMillis, vouchedMillis);
  }

  /** The later of the two, for uses in which a time that lags would do harm. */
  public long latestMillis() {
    return Math.max(reachedMillis, presentMillis);
  }
}
