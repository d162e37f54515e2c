package dev.semel.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group's stored rows, from any thread. A checkpoint becomes visible all at once. A row
 * whose bucket has passed may still be returned.
 */
public interface Rows {
  /** What {@link #peek} returns when it would have to read the disk. Compare it by identity. */
  Row NOT_IN_MEMORY = new Row(new byte[0], new byte[0], Row.PERMANENT);

  /** Like {@link #get}, but never waits for a disk, so an event loop may call it. */
  @Nullable Row peek(byte[] key);

  /** The row with this key, or null. */
  @Nullable Row get(byte[] key);

  /** The first {@code limit} permanent rows with {@code from <= key < until}, in key order. */
  List<Row> scan(byte[] from, byte[] until, int limit);

  /**
   * The first {@code limit} keys with {@code from <= key < until} of the rows that expire at or
   * before a time, in order. Keys of rows that have been replaced or deleted may be among them.
   */
  List<byte[]> expiringKeys(byte[] from, byte[] until, long throughSeconds, int limit);
}
