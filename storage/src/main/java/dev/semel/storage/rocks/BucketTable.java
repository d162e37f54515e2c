package dev.semel.storage.rocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One group's flushed rows in one bucket: the keys of that bucket's column family that start with
 * the group's generation. A filter of those keys spares most look-ups a call into RocksDB.
 */
final class BucketTable {
  static final int PREFIX_BYTES = Integer.BYTES;

  private static final int FIRST_FILTER_KEYS = 1 << 12;
  private static final int MOST_GUESSED_KEYS = 1 << 20;
  private static final long MIN_DELETES_TO_REBUILD = 1 << 18;

  /** A table that no primary has used for this many flushes is idle. */
  static final int IDLE_FLUSHES = 8;

  private final int generation;
  private final long bucket;

  /** Holds every flushed key. Null if there is none yet, or it was given up to save memory. */
  private volatile @Nullable KeyFilter filter;

  private volatile int flushesUnused = IDLE_FLUSHES;

  // Guarded by this.
  private @Nullable KeyFilter rebuilt;

  /** The size of the filter that was given up; 0 if none was. */
  private long givenUpBytes;

  private long deletes;

  private BucketTable(int generation, long bucket) {
    this.generation = generation;
    this.bucket = bucket;
  }

  /** A filter of the right size has one layer, and so is quickest to ask. */
  static BucketTable empty(int generation, long bucket, long expectedKeys) {
    BucketTable table = new BucketTable(generation, bucket);
    table.filter = new KeyFilter(Math.clamp(expectedKeys, FIRST_FILTER_KEYS, MOST_GUESSED_KEYS));
    return table;
  }

  /** A table of an earlier process, whose keys are not known until it is scanned. */
  static BucketTable found(int generation, long bucket) {
    return new BucketTable(generation, bucket);
  }

  static byte[] prefix(int generation) {
    return ByteBuffer.allocate(PREFIX_BYTES).putInt(generation).array();
  }

  static byte[] rowKey(byte[] storedKey) {
    return Arrays.copyOfRange(storedKey, PREFIX_BYTES, storedKey.length);
  }

  byte[] storedKey(byte[] key) {
    return ByteBuffer.allocate(PREFIX_BYTES + key.length).putInt(generation).put(key).array();
  }

  int generation() {
    return generation;
  }

  long bucket() {
    return bucket;
  }

  void noteUse() {
    if (flushesUnused > 0) {
      flushesUnused = 0;
    }
  }

  boolean mayContain(long hash) {
    KeyFilter known = filter;
    return known == null || known.mayContain(hash);
  }

  /** Notes what a flush is about to add and delete. */
  synchronized void note(long[] addedHashes, int added, int deleted) {
    if (filter != null) {
      filter.add(addedHashes, added);
    }
    if (rebuilt != null) {
      rebuilt.add(addedHashes, added);
    }
    deletes += deleted;
  }

  /**
   * Counts a flush, and returns whether the table is idle. This may overwrite a concurrent {@link
   * #noteUse}, which is harmless because a table in use is soon looked up again.
   */
  boolean countIdleFlush() {
    int flushes = Math.min(flushesUnused + 1, IDLE_FLUSHES);
    flushesUnused = flushes;
    return flushes == IDLE_FLUSHES;
  }

  /** Whether it has no filter, or deleted keys take up much of it. */
  synchronized boolean wantsNewFilter() {
    return filter == null || deletes > Math.max(MIN_DELETES_TO_REBUILD, filterBytes() / 4);
  }

  /** A filter that gets every key noted from now on. The caller adds the earlier ones. */
  synchronized KeyFilter beginNewFilter() {
    rebuilt = new KeyFilter(Math.max(FIRST_FILTER_KEYS, KeyFilter.keysIn(givenUpBytes)));
    givenUpBytes = 0;
    deletes = 0;
    return rebuilt;
  }

  /** Takes the filter into use, unless it was given up meanwhile. */
  synchronized void finishNewFilter() {
    filter = rebuilt;
    rebuilt = null;
  }

  synchronized void giveUpFilter() {
    givenUpBytes = filterBytes();
    filter = null;
    rebuilt = null;
  }

  synchronized boolean hasGivenUpFilter() {
    return givenUpBytes > 0;
  }

  /** About how many keys it has had; 0 if that is not known. */
  long keys() {
    KeyFilter known = filter;
    return known == null ? 0 : known.keys();
  }

  /** The memory that its filter takes, or took when it was given up. */
  synchronized long filterBytes() {
    KeyFilter known = filter == null ? rebuilt : filter;
    return known == null ? givenUpBytes : known.bytes();
  }
}
