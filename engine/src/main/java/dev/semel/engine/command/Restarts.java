package dev.semel.engine.command;

import dev.semel.primary.state.RowRef;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings one request's or outcome's runs to an end. Each starts afresh when the row that the last
 * one lacked has been fetched, which gets nowhere if the handler draws new names each time, or
 * takes them from a record that other commands change meanwhile.
 */
final class Restarts {
  /** One fetch may be wasted by any handler, if another command changes its records meanwhile. */
  private static final int WASTED_BEFORE_READING_IN_PLACE = 2;

  private static final int WASTED_BEFORE_LAST_RESORT = 12;
  private static final int MOST_WASTED = 16;

  /** Reads in place hold up the loop, for some tens of milliseconds at this number. */
  private static final int MOST_ROWS_IN_PLACE = 256;

  /** Few handlers need more fetches than this, unless they go through a long chain of records. */
  private static final int FETCHES_OF_A_LONG_CHAIN = 16;

  /** A run that has worked for less than this is cheap to repeat. */
  private static final long COSTLY_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** With a handler's second, this is as long as a loop waits for a run that is stuck. */
  private static final long MOST_WAITED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private @Nullable RowRef awaited;
  private int fetches;

  /** How many runs did not use the row that was fetched for them. */
  private int wasted;

  private WorkerRuns.@Nullable Visit visit;

  private long wholeKeyBucket;
  private boolean hasAwaitedClocks;
  private int twinsOfWaits;

  /** Whether a run that lacks the time may wait for the members' clocks. One may, once. */
  boolean takeWaitForClocks() {
    boolean may = !hasAwaitedClocks;
    hasAwaitedClocks = true;
    return may;
  }

  /** See {@link Timing#twinsOfEndedWaits}. */
  int twinsOfWaits() {
    return twinsOfWaits;
  }

  /**
   * Returns whether any of them is new. The run must then start afresh, and a worker be asked anew,
   * since the origins that it has given out lack that doubt.
   */
  boolean addTwinsOfWaits(int twins) {
    if ((twins & ~twinsOfWaits) == 0) {
      return false;
    }
    twinsOfWaits |= twins;
    visit = null;
    return true;
  }

  /** The bucket until which every record of the key has been pinned for these runs, or 0. */
  long wholeKeyBucket() {
    return wholeKeyBucket;
  }

  void onWholeKeyPinned(long bucket) {
    wholeKeyBucket = bucket;
  }

  /** What these runs have asked of a worker so far. */
  WorkerRuns.Visit visit() {
    if (visit == null) {
      visit = new WorkerRuns.Visit();
    }
    return visit;
  }

  /**
   * Whether a run should read this many rows in place, as far as the loop has time. That keeps it
   * from being overtaken, and a chain of n records from taking n runs and n * n / 2 reads.
   */
  boolean shouldReadInPlace(int rows) {
    return (wasted >= WASTED_BEFORE_READING_IN_PLACE || fetches - wasted >= FETCHES_OF_A_LONG_CHAIN)
        && rows <= MOST_ROWS_IN_PLACE;
  }

  /**
   * Whether a run should wait for the disk, since repeating its work would hold up the loop for
   * longer. A first run never does, because nothing has shown it that the disk answers.
   */
  boolean isCheaperToWait(long workedNanos, long waitedNanos) {
    return fetches > 0
        && workedNanos >= COSTLY_RUN_NANOS
        && waitedNanos < Math.min(workedNanos, MOST_WAITED_NANOS);
  }

  boolean hasFetched() {
    return fetches > 0;
  }

  /** Whether it can end only by reading them all, however long that holds up the loop. */
  boolean isLastResort() {
    return wasted >= WASTED_BEFORE_LAST_RESORT;
  }

  /** Notes a run that used these rows and lacked one. Returns whether another may follow. */
  boolean tryAnother(RowRef missing, List<RowRef> used) {
    if (awaited != null && !used.contains(awaited)) {
      wasted++;
    }
    awaited = missing;
    fetches++;
    return wasted < MOST_WASTED;
  }
}
