package dev.semel.storage.hot;

import static dev.semel.storage.hot.RowBytes.OFFSET_LIMIT;

import dev.semel.rows.KeyHash;
import dev.semel.rows.KeyShape;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash table with the last row of a {@link RowLog} for each <i>tag</i>, which is 37 bits of a
 * key's hash. A cell holds the tag, whether the row is a marker, and its offset plus one. One
 * thread writes and any may read.
 */
final class RowLogIndex {

  static final long WHOLE_TAGS = -2L * OFFSET_LIMIT;

  private static final long MARKER = OFFSET_LIMIT;
  private static final VarHandle CELLS = MethodHandles.arrayElementVarHandle(long[].class);

  /** The cells of this many rows are loaded together, so that their cache misses overlap. */
  static final int BATCH = 64;

  /** The offsets of the live rows among the log's first {@code length} bytes, in key order. */
  record Sorted(IntArrayList rows, int length) {}

  /** Empty until the log is first scanned. Any thread may replace it. */
  volatile Sorted sorted = new Sorted(new IntArrayList(), 0);

  /** Keeps clients from choosing keys that collide. It has no effect on any result. */
  private final long salt = ThreadLocalRandom.current().nextLong();

  private final long tagMask;
  private volatile long[] cells;

  /** The {@link KeyShape} of every row. */
  private volatile long shapes;

  private int tags;
  private int markers;
  private int rows;

  @SuppressWarnings("UnusedVariable")
  private long prefetched;

  /** Only tests mask more than {@link #WHOLE_TAGS} does. */
  RowLogIndex(int expectedKeys, long tagMask) {
    this.tagMask = tagMask;
    cells = new long[expectedKeys / 2 * 3 + 8];
  }

  RowLogIndex emptyCopy(int expectedKeys) {
    return new RowLogIndex(expectedKeys, tagMask);
  }

  /** It is -1 for an empty cell. */
  static int offsetOf(long cell) {
    return (int) (cell & (OFFSET_LIMIT - 1)) - 1;
  }

  /** The offset of the last row that has this key's tag, or -1. */
  int lastOf(byte[] key) {
    return (shapes & KeyShape.bitOf(key)) == 0 ? -1 : lastOf(tagOf(key));
  }

  int lastOf(long tag) {
    return offsetOf(cellOf(tag));
  }

  /** Whether some row has this key's tag, and the last such row is no marker. */
  boolean hasValue(byte[] key) {
    long cell = cellOf(tagOf(key));
    return cell != 0 && (cell & MARKER) == 0;
  }

  private long cellOf(long tag) {
    long[] table = cells;
    for (int at = homeOf(tag, table); ; at = next(at, table)) {
      long cell = (long) CELLS.getAcquire(table, at);
      if (cell == 0 || (cell & WHOLE_TAGS) == tag) {
        return cell;
      }
    }
  }

  private long tagOf(byte[] key) {
    return KeyHash.of(key, 0, key.length, salt) & tagMask;
  }

  long tagOf(RowBytes bytes, int row) {
    return KeyHash.of(bytes.array(), row + RowBytes.HEAD_BYTES, bytes.keyLength(row), salt)
        & tagMask;
  }

  /** Adds the rows in the first {@code length} bytes, which the file has from {@code start} on. */
  void add(RowBytes bytes, int length, int start) {
    long[] batch = new long[BATCH];
    for (int row = 0; row < length; ) {
      int count = 0;
      long allShapes = shapes;
      for (; count < BATCH && row < length; row = bytes.end(row)) {
        allShapes |= KeyShape.bitOf(bytes.array(), row + RowBytes.HEAD_BYTES, bytes.keyLength(row));
        batch[count++] = tagOf(bytes, row) | (bytes.isMarker(row) ? MARKER : 0) | (start + row + 1);
      }
      shapes = allShapes;
      long[] table = tableFor(tags + count);
      prefetch(batch, count);
      for (int i = 0; i < count; i++) {
        int at = slotOf(batch[i], table);
        tags += table[at] == 0 ? 1 : 0;
        markers += Long.bitCount(batch[i] & MARKER) - Long.bitCount(table[at] & MARKER);
        CELLS.setRelease(table, at, batch[i]);
      }
      rows += count;
    }
  }

  void prefetch(long[] wanted, int count) {
    long[] table = cells;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table[homeOf(wanted[i], table)];
    }
    prefetched = sum;
  }

  int rows() {
    return rows;
  }

  /** Keys that share a tag count once. */
  int liveRows() {
    return tags - markers;
  }

  long heapBytes() {
    return (long) cells.length * Long.BYTES + (long) sorted.rows.size() * Integer.BYTES;
  }

  private long[] tableFor(int count) {
    long[] old = cells;
    if (count < old.length / 5 * 4) {
      return old;
    }
    long[] table = new long[2 * count];
    for (long cell : old) {
      if (cell != 0) {
        table[slotOf(cell, table)] = cell;
      }
    }
    cells = table;
    return table;
  }

  private static int slotOf(long cell, long[] table) {
    int at = homeOf(cell, table);
    while (table[at] != 0 && ((table[at] ^ cell) & WHOLE_TAGS) != 0) {
      at = next(at, table);
    }
    return at;
  }

  private static int homeOf(long cell, long[] table) {
    return (int) (((cell >>> Integer.SIZE) * table.length) >>> Integer.SIZE);
  }

  private static int next(int at, long[] table) {
    return at + 1 == table.length ? 0 : at + 1;
  }
}
