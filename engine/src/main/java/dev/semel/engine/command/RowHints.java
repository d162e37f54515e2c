package dev.semel.engine.command;

import dev.semel.app.Decision.Touched;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import java.util.List;

/**
 * Guesses which rows an outcome handler will read, so that they can be in the processor's cache by
 * then. An effect carries the hashes of the first few records that the run before it used. Most
 * handlers read only one or two of those, and this learns which. It changes no result.
 */
final class RowHints {
  private static final int MOST_HINTS = 4;

  /** Destinations share a habit if there are more. */
  private static final int HABITS = 16;

  /** A habit has a byte for each hint, with a bit for each of the last eight runs. */
  private static final int NEWEST_BITS = 0x01010101;

  /** A row that is read ahead in vain costs about a third of one that is missed. */
  private static final int LEAST_USES = 3;

  private static final int[] NONE = {};

  private final PendingState pending;

  /** By destination, whose outcomes mostly go to one handler. */
  private final int[] habits = new int[HABITS];

  RowHints(PendingState pending) {
    this.pending = pending;
  }

  /** The hints for the effects of a run that has used these records. */
  static int[] of(List<Touched<RowRef>> records, boolean hasHandlers, PendingState pending) {
    int[] hints = hasHandlers ? new int[Math.min(records.size(), MOST_HINTS)] : NONE;
    for (int i = 0; i < hints.length; i++) {
      hints[i] = pending.expect(records.get(i).row());
    }
    return hints;
  }

  /** Notes which records the handler of an effect with these hints has used. */
  void onRun(int destination, int[] hints, List<Touched<RowRef>> records) {
    int used = 0;
    for (int i = 0; i < Math.min(records.size(), MOST_HINTS); i++) {
      int hash = records.get(i).row().hint();
      for (int place = 0; place < hints.length; place++) {
        used |= (hints[place] == hash ? 1 : 0) << (Byte.SIZE * place);
      }
    }
    int habit = destination % HABITS;
    habits[habit] = ((habits[habit] << 1) & ~NEWEST_BITS) | used;
  }

  /** Reads the cells of the likely rows, or the rows themselves. The result means nothing. */
  long touch(int destination, int[] hints, boolean wholeRows) {
    int habit = habits[destination % HABITS];
    long sum = 0;
    for (int place = 0; place < hints.length; place++) {
      if (Integer.bitCount((habit >>> (Byte.SIZE * place)) & 0xFF) >= LEAST_USES) {
        sum += pending.touch(hints[place], wholeRows);
      }
    }
    return sum;
  }
}
