package dev.semel.receiver;

import org.jspecify.annotations.Nullable;

/**
 * Notices that a database's wall clock has been set back, by comparing its readings with this
 * process's monotonic clock. Thread-safe.
 */
final class ClockWatch {
  /** The protocol allows a receiver's clock to run a tenth slow. */
  private static final double SLOWEST_MILLIS_A_NANO = 0.9e-6;

  /** Readings are rounded down to this. */
  private static final long PRECISION_MILLIS = 1;

  /** The reading that says most about how far the clock must be by now, and when it had come. */
  private @Nullable ClockTime known;

  private long knownNanos;

  /** The reading was made between the two times, which are {@link System#nanoTime}'s. */
  synchronized boolean wasSetBack(ClockTime reading, long askedNanos, long answeredNanos) {
    if (known != null && known.clock().equals(reading.clock())) {
      // A reading that was asked for before the known one came may have been made before it.
      if (askedNanos - knownNanos >= 0
          && reading.millis() + PRECISION_MILLIS < leastMillisAt(known, askedNanos)) {
        return true;
      } else if (reading.millis() <= leastMillisAt(known, answeredNanos)) {
        return false;
      }
    }
    known = reading;
    knownNanos = answeredNanos;
    return false;
  }

  private long leastMillisAt(ClockTime since, long nanos) {
    return since.millis() + (long) ((nanos - knownNanos) * SLOWEST_MILLIS_A_NANO);
  }
}
