package dev.semel.primary.port;

/**
 * The wall time by the clocks of a group's members, of which fewer than half may be wrong.
 *
 * @param reachedMillis a time that a majority's clocks have passed, so that what is due by then is
 *     not early; or {@link #UNKNOWN}
 * @param presentMillis the time from which to count a delay; or {@link #UNKNOWN}
 */
public record AgreedTime(long reachedMillis, long presentMillis) {
  public static final long UNKNOWN = 0;
}
