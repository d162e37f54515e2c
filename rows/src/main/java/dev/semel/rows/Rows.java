package dev.semel.rows;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group's stored rows, from any thread. While a checkpoint is being written, each row
 * reads as it was before or after it, and the permanent rows that are no application's change all
 * at once. A row whose bucket is at or below that checkpoint's expiry watermark is never returned.
 */
public interface Rows {
  /** What {@link #peek} returns when it would have to read the disk. Compare it by identity. */
  Row NOT_IN_MEMORY = new Row(new byte[0], new byte[0], Row.PERMANENT);

  /** About the most that one scan, or one page of keys, holds. */
  int PAGE_BYTES = 1 << 20;

  /** Like {@link #get}, but never waits for a disk, so an event loop may call it. */
  @Nullable Row peek(byte[] key);

  /** The row with this key, or null. */
  @Nullable Row get(byte[] key);

  /**
   * False only if no row with a lifetime that release 1.0.0 wrote is left. Those are the rows that
   * are hashed with {@link RowHash#UNKEYED}. It never waits for a disk.
   */
  default boolean mayHoldVersion1Rows() {
    return true;
  }

  /**
   * The first {@code limit} permanent rows with {@code from <= key < until}, in key order. It may
   * end early, with the row that brings them to {@link #PAGE_BYTES}. The range must not hold the
   * transient row. It may hold applications' rows only if it starts among them.
   */
  List<Row> scan(byte[] from, byte[] until, int limit);

  /**
   * About {@code limit} keys of one {@linkplain RowHash family}'s rows that expire at or before a
   * time, in no order, or fewer if they come to {@link #PAGE_BYTES}. The pages together hold every
   * such row that was stored throughout. A key may come twice, and keys of rows that have been
   * replaced or deleted may be among them.
   *
   * @param family what the family's keys start with
   * @param cursor null for the first page
   */
  KeyPage expiringKeys(byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit);

  /**
   * The next rows with a lifetime, from the latest bucket down. The pages together hold every
   * wanted row that was stored throughout, each as it was when its page was read. A page may be
   * empty.
   *
   * @param position from the page that named this bucket, or empty to start at the bucket
   */
  BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted);
}
