package dev.semel.rows;

import org.jspecify.annotations.Nullable;

/**
 * A row's new state.
 *
 * @param value null to delete the row
 * @param bucket see {@link Row#bucket}
 */
public record Change(byte[] key, byte @Nullable [] value, long bucket) {
  /** In place of a bucket, for a row that does not exist. */
  public static final long NOTHING = -1;
}
