package dev.semel.calls;

/**
 * What is known of the time. Only {@code earliestMillis} shows that a time has passed, and only
 * {@code latestMillis} shows that it has not.
 *
 * @param earliestMillis a wall time that a majority of the group's clocks has shown, or 0
 * @param latestMillis a wall time that a majority has yet to pass, or the greatest number
 * @param markAgeMillis for how long the group has run since the call's mark was made, or 0. It is a
 *     second witness, in case most clocks have been set back.
 */
public record CallTime(long earliestMillis, long latestMillis, long markAgeMillis) {
  public static final CallTime UNKNOWN = new CallTime(0, Long.MAX_VALUE, 0);
}
