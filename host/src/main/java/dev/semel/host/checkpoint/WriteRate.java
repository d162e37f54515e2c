package dev.semel.host.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.HostSettings;

/**
 * How fast checkpoints may write: as fast as they must to keep up, and less while the log's syncs
 * are late. That lateness may not be their doing, and may never end. So they yield less as their
 * backlog nears a <i>ceiling</i>, which sinks for as long as they are behind. See
 * journal/decisions/storage/a-sinking-ceiling.md.
 */
final class WriteRate {
  /**
   * They may write this many times their backlog in the time of a round. The backlog of even rounds
   * is half a round's log, and the store takes 0.7 to 0.8 of that. If it takes more, the backlog
   * grows until the rate is enough.
   */
  private static final double BACKLOGS_A_ROUND = 1.6;

  /** For work that no backlog stands for, such as cleaning a file. */
  private static final double LEAST_BYTES_PER_SECOND = 8 << 20;

  /** Their share of that rate halves with this much lateness of the log. */
  private static final double HALVING_NANOS = MILLISECONDS.toNanos(40);

  /** It doubles in this time, so they put up with a log that is late for 5% of the time. */
  private static final double DOUBLING_NANOS = MILLISECONDS.toNanos(800);

  /** That tolerance rises by this factor from the usual backlog to the ceiling, so past 100%. */
  private static final double MOST_TOLERANCE = 24;

  private static final double LEAST_SHARE = 1.0 / 8;

  /** Above the ceiling. Starved writers oversleep, and reach only a part of their rate. */
  private static final double MOST_SHARE = 16;

  // Backlogs, as multiples of the one that makes a round due. At three, commands stop.
  private static final double USUAL = 0.75;
  private static final double LOWEST_CEILING = 1;
  private static final double HIGHEST_CEILING = 1.9;

  /**
   * The ceiling sinks, or rises, by one such backlog in this time. Following it down takes a fifth
   * more of the disk than keeping up does.
   */
  private static final double SINKING_NANOS = SECONDS.toNanos(16);

  /**
   * A log that is this far behind has too little of the disk even for itself. Checkpoints then
   * <i>stand aside</i>: they all but stop, and the ceiling rises ahead of their backlog.
   */
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(100);

  private static final double ASIDE_BYTES_PER_SECOND = 1 << 20;

  /** At the peak they reach it in 6 s. */
  private static final double MOST_ASIDE_BACKLOG = 2.5;

  /**
   * They go on for another 4 s if they can <i>borrow</i> this much: half, at most, of the memory
   * that lagging members leave unused. The ceiling sinks twice as fast while they owe any.
   */
  private static final double MOST_BORROWED = 1.5;

  /** They do so for this long in all, and earn it back while their backlog is small. */
  private static final double MOST_ASIDE_NANOS = SECONDS.toNanos(12);

  private static final double EARNED_SHARE = 0.25;
  private static final double SMALL_BACKLOG = 1.25;

  private final HostSettings settings;
  private double asideNanosLeft = MOST_ASIDE_NANOS;
  private double share = 1;
  private double grantedShare = 1;
  private double ceiling = HIGHEST_CEILING;
  private long reviewedNanos;
  private long seenLateNanos;

  WriteRate(HostSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns bytes a second.
   *
   * @param lateNanos how late the log's syncs have been in all
   * @param behindNanos how long its oldest chunk has waited for a sync
   * @param unstoredBytes the log that checkpoints have yet to write
   * @param spareBytes the unused memory for entries that lagging members need
   */
  long review(
      long nowNanos, long lateNanos, long behindNanos, long unstoredBytes, long spareBytes) {
    double nanos = nowNanos - reviewedNanos;
    double backlog = (double) unstoredBytes / settings.checkpointBytes();
    double most =
        MOST_ASIDE_BACKLOG
            + Math.clamp(spareBytes / 2.0 / settings.checkpointBytes(), 0, MOST_BORROWED);
    boolean isAside = mayStandAside(nanos, behindNanos, backlog) && backlog < most;
    ceiling = Math.min(most, nextCeiling(nanos, backlog, isAside));
    double urgency = Math.clamp((backlog - USUAL) / (ceiling - USUAL), 0, 1);
    double doublings =
        Math.pow(MOST_TOLERANCE, urgency) * nanos / DOUBLING_NANOS
            - (lateNanos - seenLateNanos) / HALVING_NANOS;
    double mostShare = urgency < 1 ? 1 : MOST_SHARE;
    share =
        isAside ? LEAST_SHARE : Math.clamp(share * Math.pow(2, doublings), LEAST_SHARE, mostShare);
    reviewedNanos = nowNanos;
    seenLateNanos = lateNanos;
    // A larger backlog is worked off no faster, so a disk that has just recovered stays punctual.
    grantedShare = share * USUAL / Math.max(USUAL, backlog);
    double needed =
        BACKLOGS_A_ROUND * unstoredBytes * SECONDS.toNanos(1) / settings.checkpointNanos();
    return (long)
        (isAside
            ? ASIDE_BYTES_PER_SECOND
            : Math.max(needed, LEAST_BYTES_PER_SECOND) * grantedShare);
  }

  private boolean mayStandAside(double nanos, long behindNanos, double backlog) {
    if (behindNanos < BEHIND_NANOS) {
      double earned = backlog < SMALL_BACKLOG ? EARNED_SHARE * nanos : 0;
      asideNanosLeft = Math.min(MOST_ASIDE_NANOS, asideNanosLeft + earned);
      return false;
    }
    asideNanosLeft = Math.max(0, asideNanosLeft - nanos);
    return asideNanosLeft > 0;
  }

  private double nextCeiling(double nanos, double backlog, boolean isAside) {
    double step = nanos / SINKING_NANOS * (ceiling > MOST_ASIDE_BACKLOG ? 2 : 1);
    if (isAside) {
      return Math.max(ceiling, backlog + LOWEST_CEILING - USUAL);
    }
    return backlog > USUAL
        ? Math.max(LOWEST_CEILING, ceiling - step)
        : Math.min(HIGHEST_CEILING, ceiling + step);
  }

  /** As of the last review, how much of their backlog does not count towards its limits. */
  long borrowedBytes() {
    return (long) (Math.max(0, ceiling - MOST_ASIDE_BACKLOG) * settings.checkpointBytes());
  }

  /** As of the last review, how much of their full speed flushes and compactions may have. */
  double backgroundShare() {
    return Math.min(1, grantedShare);
  }
}
