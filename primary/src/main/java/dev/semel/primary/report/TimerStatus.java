package dev.semel.primary.report;

import dev.semel.format.timer.TimerPause;

/**
 * A group's timers at one moment.
 *
 * @param pending how many there are, the stuck ones included
 * @param lateMillis for how long the first that is not stuck has been due
 * @param clocksDisagree whether the members that are up cannot agree on the time
 * @param clockErrorMillis about how far the primary's own clock is ahead of the agreed time
 */
public record TimerStatus(
    long pending,
    long stuck,
    long lateMillis,
    TimerPause pause,
    boolean clocksDisagree,
    long clockErrorMillis) {
  public static final TimerStatus NONE = new TimerStatus(0, 0, 0, TimerPause.NONE, false, 0);
}
