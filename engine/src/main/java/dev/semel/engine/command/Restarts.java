package dev.semel.engine.command;

import dev.semel.engine.state.RowRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings one request's or outcome's runs to an end. Each starts afresh when the row that the last
 * one lacked has been fetched, which gets nowhere if the handler draws new names each time.
 */
final class Restarts {
  /** One fetch may be wasted by any handler, if another command changes its records meanwhile. */
  private static final int WASTED_BEFORE_READING_IN_PLACE = 2;

  private static final int MOST_WASTED = 16;

  /** Reads in place hold up the loop, for some tens of milliseconds at this number. */
  private static final int MOST_ROWS_IN_PLACE = 256;

  /** Few handlers need more fetches than this, unless they go through a long chain of records. */
  private static final int FETCHES_BEFORE_READING_AT_ONCE = 16;

  private @Nullable RowRef awaited;
  private int fetches;

  /** How many runs did not use the row that was fetched for them. */
  private int wasted;

  /** Whether this many rows may be read on the loop, so that the run need not start afresh. */
  boolean mayReadInPlace(int rows) {
    return wasted >= WASTED_BEFORE_READING_IN_PLACE && rows <= MOST_ROWS_IN_PLACE;
  }

  /**
   * Whether a run may read this many rows from the disk as its handler asks for them. Otherwise a
   * chain of n records takes n runs, and n * n / 2 reads.
   */
  boolean mayReadAtOnce(int rows) {
    return fetches - wasted >= FETCHES_BEFORE_READING_AT_ONCE && rows <= MOST_ROWS_IN_PLACE;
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
