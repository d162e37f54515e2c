package dev.semel.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map from keys to values, in the order of unsigned bytes: RocksDB on a real node. A crash keeps
 * a prefix of the batches, which includes all that were written before the last {@link #sync}.
 *
 * <p>Any thread may call. Damage is thrown as {@link CorruptStore}, any other failure of the disk
 * as {@link java.io.UncheckedIOException}, and a call after {@link #close} as {@link
 * IllegalStateException}.
 */
public interface OrderedStore extends AutoCloseable {
  /** What {@link #peek} returns when it would have to read the disk. Compare it by identity. */
  @SuppressWarnings("MutablePublicArray") // It has no elements.
  byte[] NOT_IN_MEMORY = new byte[0];

  byte @Nullable [] get(byte[] key);

  /** Like {@link #get}, but never waits for a disk. */
  byte @Nullable [] peek(byte[] key);

  /** The pairs with {@code from <= key < until} as they are now, whatever is written later. */
  Cursor openCursor(byte[] from, byte[] until);

  Batch newBatch();

  void sync();

  /** See {@link StateStore#slowTo}. A store with no threads has nothing to do. */
  default void slowTo(double share) {}

  /**
   * Rids the files of the deleted and replaced values in a range. It returns false if it was cut
   * short, as for want of room. A store that keeps no such values has nothing to do.
   */
  default boolean compact(byte[] from, byte[] until) {
    return true;
  }

  /** Checks that together cover every stored byte. */
  List<FileCheck> checks();

  long bytesOnDisk();

  /** About how much of the files the keys in a range take. A store without files has none. */
  default long bytesIn(byte[] from, byte[] until) {
    return 0;
  }

  /** The free space that its background work may yet take. It throws if that work has failed. */
  long reservedBytes();

  /** Also closes the open cursors. It does not sync. */
  @Override
  void close();

  /** Use it from one thread at a time. */
  interface Cursor extends AutoCloseable {
    /** Moves to the next pair, and returns false at the end. It starts before the first. */
    boolean next();

    /** Only after {@link #next} has returned true, as for {@link #value}. */
    byte[] key();

    byte[] value();

    @Override
    void close();
  }

  /** Changes that take effect in order, and all at once. Use it from one thread. */
  interface Batch {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** No key in the range may be put again until the store is reopened. */
    void deleteRange(byte[] from, byte[] until);

    void commit();
  }
}
