package dev.semel.receiver;

import java.util.regex.Pattern;

/**
 * A time on a receiver's clock: a reading that the receiver gave, or the end of a lease. Times on
 * different clocks cannot be compared.
 *
 * @param clock the clock's identity, 1 to 32 of {@code A-Z a-z 0-9 _ -}
 */
public record ClockTime(String clock, long millis) {
  private static final Pattern IDENTITY = Pattern.compile("[A-Za-z0-9_-]{1,32}");

  public ClockTime {
    if (!IDENTITY.matcher(clock).matches() || millis < 0) {
      throw new IllegalArgumentException(
          "a time needs a clock of 1 to 32 of A-Z a-z 0-9 _ -, and 0 or more milliseconds");
    }
  }

  /** The form that the time has in a header. */
  @Override
  public String toString() {
    return clock + '.' + millis;
  }
}
