package dev.semel.outbox.effect;

import dev.semel.format.effect.EffectProgress;

/**
 * Tells which marks were made while the group's clocks were as far apart as they are now. Such
 * clocks disagree on the time, and yet agree on the mark's age.
 */
public final class SteadySpread {
  private final OutsideTime time;
  private long spreadMillis;
  private long lastMarkMillis;

  /** Every mark after this group time was made at that spread. */
  private long afterMillis;

  public SteadySpread(OutsideTime time, long clockMillis) {
    this.time = time;
    lastMarkMillis = clockMillis;
  }

  /** Notes a mark that is made at this group time. */
  public void onMark(long clockMillis) {
    if (hasChanged()) {
      spreadMillis = time.spreadMillis();
      afterMillis = lastMarkMillis;
    }
    lastMarkMillis = clockMillis;
  }

  /** The spread, if it is as it was at the mark, and otherwise 0. */
  public long millisFor(EffectProgress.Marked mark) {
    return spreadMillis == 0 || mark.clockMillis() <= afterMillis || hasChanged()
        ? 0
        : spreadMillis;
  }

  private boolean hasChanged() {
    return Math.abs(time.spreadMillis() - spreadMillis) > OutsideTime.TOLERANCE_MILLIS;
  }
}
