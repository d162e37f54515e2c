package dev.semel.primary.due;

import java.util.Arrays;
import java.util.Comparator;

/**
 * One row of a {@link DueQueue}. Rows sort by due time and then by ID. The arrays are never
 * modified.
 *
 * @param due milliseconds by the queue's clock, and not negative
 */
public record DueRow(long due, byte[] id, byte[] value) {
  static final Comparator<DueRow> ORDER =
      (a, b) -> a.due == b.due ? Arrays.compareUnsigned(a.id, b.id) : Long.compare(a.due, b.due);

  /** What a row takes in a sorted set, besides its arrays' contents. */
  static final int OBJECT_BYTES = 96;

  static final byte[] NOTHING = new byte[0];

  /** No row that is due at this time or later sorts before the result. */
  static DueRow firstAt(long due) {
    return new DueRow(due, NOTHING, NOTHING);
  }

  int heapBytes() {
    return OBJECT_BYTES + id.length + value.length;
  }
}
