package dev.semel.host.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.HostSettings;

/**
 * How fast checkpoints may write: as fast as they must to keep up, less while the log's syncs are
 * late, and more as their backlog comes near to refusing commands. See
 * journal/decisions/storage/even-checkpoints.md.
 */
final class WriteRate {
  /**
   * They may write this many times their backlog in the time of a round. The backlog of even rounds
   * is half a round's log, and the store takes about 0.7 of that. If it takes more, the backlog
   * grows until the rate is enough.
   */
  private static final double BACKLOGS_A_ROUND = 1.5;

  /** For work that no backlog stands for, such as cleaning a file. */
  private static final double LEAST_BYTES_PER_SECOND = 8 << 20;

  /** Their share of that rate halves with this much lateness of the log. */
  private static final double HALVING_NANOS = MILLISECONDS.toNanos(40);

  /**
   * It doubles in this time, and sooner as the backlog grows. So they put up with a log that is
   * late for 5% of the time at first, and for 80% in the end. Its lateness may not be their doing.
   */
  private static final double DOUBLING_NANOS = MILLISECONDS.toNanos(800);

  private static final double LEAST_SHARE = 1.0 / 8;

  /** Their tolerance, and then their rate, rise by this factor as the backlog grows. */
  private static final double MOST_URGENCY = 16;

  // Each does so while the backlog grows by its usual limit. At three of those, commands stop.
  private static final double TOLERANT_FROM_LIMITS = 1.25;
  private static final double URGENT_FROM_LIMITS = 2;

  private final HostSettings settings;
  private double share = 1;
  private double urgency = 1;
  private long reviewedNanos;
  private long seenLateNanos;

  WriteRate(HostSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns bytes a second.
   *
   * @param lateNanos how late the log's syncs have been in all
   * @param unstoredBytes the log that checkpoints have yet to write
   * @param backlogBytes what counts towards refusing commands
   */
  long review(long nowNanos, long lateNanos, long unstoredBytes, long backlogBytes) {
    double tolerance = riseFrom(TOLERANT_FROM_LIMITS, backlogBytes);
    double doublings =
        tolerance * (nowNanos - reviewedNanos) / DOUBLING_NANOS
            - (lateNanos - seenLateNanos) / HALVING_NANOS;
    share = Math.clamp(share * Math.pow(2, doublings), LEAST_SHARE, 1);
    reviewedNanos = nowNanos;
    seenLateNanos = lateNanos;
    double needed =
        BACKLOGS_A_ROUND * unstoredBytes * SECONDS.toNanos(1) / settings.checkpointNanos();
    urgency = riseFrom(URGENT_FROM_LIMITS, backlogBytes);
    return (long) (Math.max(needed, LEAST_BYTES_PER_SECOND) * share * urgency);
  }

  /** As of the last review, how much of their full speed flushes and compactions may have. */
  double backgroundShare() {
    return Math.min(1, share * urgency);
  }

  private double riseFrom(double limits, long backlogBytes) {
    double excess = (double) backlogBytes / settings.checkpointBytes() - limits;
    return Math.pow(MOST_URGENCY, Math.clamp(excess, 0, 1));
  }
}
