package dev.semel.receiver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Follows a database's wall clock on this process's monotonic clock, from a first reading on, and
 * notices if the two part in either direction. Thread-safe.
 *
 * <p>The database's clock may run up to a tenth fast or slow. Only frequent readings can tell such
 * <i>drift</i> from a step, and a process that was idle cannot see a drift that a step has undone.
 * So a process that sees drift announces it in the database, and any that was idle then distrusts
 * the clock.
 */
final class ClockWatch {
  /** What a reading shows. */
  enum Pace {
    STEADY,
    /** The drift must be announced before the reading is used. */
    DRIFTED,
    /** The clock may have been stepped, and this watch is of no more use. */
    LOST
  }

  /** How far the clocks may part before that counts as drift or as a step. */
  private static final long TOLERANCE_MILLIS = 40;

  private static final double SLOWEST_RATE = 0.9;
  private static final double FASTEST_RATE = 1.1;

  /** A process that has not read the clock for longer than this was idle. */
  private static final long IDLE_MILLIS = 250;

  /**
   * Leases end this much early, since another process may have shown a time that was ahead of what
   * this one saw. It covers a fifth of {@link #IDLE_MILLIS} and the tolerance of both processes,
   * with room to spare. A sender shows a renewal about 330 ms before the last lease ends.
   */
  private static final long MARGIN_MILLIS = 200;

  /**
   * The database read its clock between the two times, which are on this process's clock.
   *
   * @param drifts how often any process had announced drift
   */
  record Reading(ClockTime time, long drifts, long askedNanos, long answeredNanos) {
    private long askedMillis() {
      return NANOSECONDS.toMillis(askedNanos);
    }

    private long answeredMillis() {
      return NANOSECONDS.toMillis(answeredNanos);
    }

    /** The least that the clock shows at that time, if it is never stepped. */
    private double leastAt(long ownMillis) {
      return time.millis() + SLOWEST_RATE * (ownMillis - answeredMillis());
    }

    private double mostAt(long ownMillis) {
      return time.millis() + FASTEST_RATE * (ownMillis - askedMillis());
    }
  }

  // The bounds that the readings since the last drift put on the database's time less ours.
  private long leastOffsetMillis;
  private long greatestOffsetMillis;

  // Of all readings, those that bound the clock most tightly from below and from above.
  private Reading floor;
  private Reading ceiling;

  private long lastAskedMillis;
  private long drifts;
  private boolean lost;
  private boolean sawStep;

  ClockWatch(Reading first) {
    floor = first;
    ceiling = first;
    lastAskedMillis = first.askedMillis();
    drifts = first.drifts();
    restartFrom(first);
  }

  /** Takes a reading, and compares it with all earlier ones. */
  synchronized Pace follow(Reading reading) {
    long millis = reading.time().millis();
    long asked = reading.askedMillis();
    long answered = reading.answeredMillis();
    leastOffsetMillis = Math.max(leastOffsetMillis, millis - answered);
    greatestOffsetMillis = Math.min(greatestOffsetMillis, millis - asked);
    boolean parted = leastOffsetMillis - greatestOffsetMillis > TOLERANCE_MILLIS;
    boolean stepped =
        millis < floor.leastAt(asked) - TOLERANCE_MILLIS
            || millis > ceiling.mostAt(answered) + TOLERANCE_MILLIS;
    boolean wasIdle = answered - lastAskedMillis > IDLE_MILLIS;
    sawStep |= parted && stepped;
    lost |= sawStep || (wasIdle && (parted || reading.drifts() != drifts));

    floor = reading.leastAt(answered) > floor.leastAt(answered) ? reading : floor;
    ceiling = reading.mostAt(answered) < ceiling.mostAt(answered) ? reading : ceiling;
    lastAskedMillis = Math.max(lastAskedMillis, asked);
    drifts = reading.drifts();
    if (lost) {
      return Pace.LOST;
    }
    return parted ? Pace.DRIFTED : Pace.STEADY;
  }

  /** False if drift could explain all the readings. */
  synchronized boolean sawStep() {
    return sawStep;
  }

  /** Measures drift anew, once that which the reading showed has been announced. */
  synchronized void restartFrom(Reading reading) {
    leastOffsetMillis = reading.time().millis() - reading.answeredMillis();
    greatestOffsetMillis = reading.time().millis() - reading.askedMillis();
  }

  /**
   * The time by which a call's lease is judged. It grows at least at the slowest rate whatever the
   * clock does, and at the fastest while the call waits and cannot look.
   *
   * @param checked the call's reading, which {@link #follow} has found steady
   * @param shownMillis what the database's clock has shown since
   */
  synchronized long leaseTimeMillis(Reading checked, long shownMillis, long nowNanos) {
    long now = NANOSECONDS.toMillis(nowNanos);
    long expectedMillis = (long) Math.max(floor.leastAt(now), checked.mostAt(now));
    return Math.max(shownMillis, expectedMillis) + MARGIN_MILLIS;
  }
}
