package dev.semel.primary.port;

/**
 * The range in which the wall time lies, by the clocks of a group's members, of which fewer than
 * half may be wrong. Either end may be {@link #UNKNOWN}.
 *
 * @param earliestMillis a time that a majority's clocks have really shown, so that what is due by
 *     then is not early. It lags by the age of their last heartbeats.
 * @param latestMillis a time that a majority's clocks have not passed, by their echoes of the last
 *     confirmation round and this node's monotonic clock since. It is early if this machine has
 *     stood still since that round, which only {@link Confirmations} can rule out.
 */
public record AgreedTime(long earliestMillis, long latestMillis) {
  public static final long UNKNOWN = 0;

  /** Clocks that are this close count as agreeing. */
  public static final long TOLERANCE_MILLIS = 5_000;

  public boolean isKnown() {
    return earliestMillis != UNKNOWN && latestMillis != UNKNOWN;
  }

  /** Whether the true time may be past this one. Only a known range says that it is not. */
  public boolean mayHavePassed(long millis) {
    return latestMillis == UNKNOWN || latestMillis > millis;
  }

  /** The time in the range that is nearest to a clock's reading. An unknown end bounds nothing. */
  public long nearest(long ownMillis) {
    long millis = Math.max(ownMillis, earliestMillis);
    return latestMillis == UNKNOWN ? millis : Math.min(millis, latestMillis);
  }

  /** The same, if the range is narrow enough to count a delay from; or {@link #UNKNOWN}. */
  public long presentMillis(long ownMillis) {
    return isKnown() && latestMillis - earliestMillis <= TOLERANCE_MILLIS
        ? nearest(ownMillis)
        : UNKNOWN;
  }
}
