package dev.semel.lab.record;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The time in every record: the wall clock as of this process's start, never stepped since. */
public final class WallClock {
  private static final long OFFSET_MICROS = measureOffset();

  private WallClock() {}

  /** Microseconds since 1970. */
  public static long micros() {
    return System.nanoTime() / 1000 + OFFSET_MICROS;
  }

  /**
   * A delay between the two readings only lowers their difference, so the highest difference is the
   * most accurate.
   */
  private static long measureOffset() {
    long best = Long.MIN_VALUE;
    for (int i = 0; i < 100; i++) {
      long wall = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      best = Math.max(best, wall - System.nanoTime() / 1000);
    }
    return best;
  }
}
