package dev.semel.receiver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Follows a database's wall clock on this process's monotonic clock, from a first reading on, and
 * notices if the two part in either direction. Thread-safe.
 */
final class ClockWatch {
  /**
   * How far the clocks may part. The process that gives a reading and the one that checks its lease
   * may each be off by this, and a sender allows 111 ms for the shortest lease.
   */
  private static final long TOLERANCE_MILLIS = 40;

  /** The database read its clock between the two times, which are {@link System#nanoTime}'s. */
  record Reading(ClockTime time, long askedNanos, long answeredNanos) {}

  // The bounds that the readings put on the database's time less this process's.
  private long leastOffsetMillis = Long.MIN_VALUE;
  private long greatestOffsetMillis = Long.MAX_VALUE;

  ClockWatch(Reading first) {
    keepsPace(first);
  }

  /** Takes a reading, and says whether one offset between the clocks explains all so far. */
  synchronized boolean keepsPace(Reading reading) {
    long millis = reading.time().millis();
    leastOffsetMillis =
        Math.max(leastOffsetMillis, millis - NANOSECONDS.toMillis(reading.answeredNanos()));
    greatestOffsetMillis =
        Math.min(greatestOffsetMillis, millis - NANOSECONDS.toMillis(reading.askedNanos()));
    return leastOffsetMillis - greatestOffsetMillis <= TOLERANCE_MILLIS;
  }

  /** The least that the database's clock shows now, unless it has been set back. */
  synchronized long leastMillis() {
    return NANOSECONDS.toMillis(System.nanoTime()) + leastOffsetMillis;
  }
}
