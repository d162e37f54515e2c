package dev.semel.rows;

import org.jspecify.annotations.Nullable;

/**
 * A row's new state. It names the bucket of the row that it replaces, so a store keeps at most one
 * copy of a key without ever reading, and dropping a bucket never uncovers an older value.
 *
 * @param value null to delete the row
 * @param bucket see {@link Row#bucket}; unused for a delete
 * @param replaces the bucket that holds the key now (it may have been dropped), or {@link #NOTHING}
 */
public record Change(byte[] key, byte @Nullable [] value, long bucket, long replaces) {
  public static final long NOTHING = -1;
}
