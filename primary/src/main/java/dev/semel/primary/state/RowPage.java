package dev.semel.primary.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows packed end to end in one array, which gives the collector nothing to trace.
 *
 * <pre>keyLength:4 valueLength:4 bucket:8 key value</pre>
 */
final class RowPage {
  /** Rows start at multiples of this, so that an offset takes few bits. */
  static final int UNIT = 8;

  static final int OFFSET_BITS = 15;

  /** The most that offsets can reach. A larger row gets a page of its own. */
  static final int FULL_BYTES = UNIT << OFFSET_BITS;

  /** The value length of a row that is known to be absent. */
  static final int ABSENT = -1;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int VALUE_LENGTH = 4;
  private static final int BUCKET = 8;
  private static final int KEY = 16;

  /** The keys that a page had at one moment. They never change while it is pinned. */
  record Keys(byte[] page, int length) {
    void forEach(byte[] prefix, Consumer<byte[]> action) {
      for (int row = 0; row < length; ) {
        int start = row + KEY;
        int end = start + (int) INT.get(page, row);
        if (Arrays.equals(
            page, start, Math.min(end, start + prefix.length), prefix, 0, prefix.length)) {
          action.accept(Arrays.copyOfRange(page, start, end));
        }
        row = (end + Math.max(0, valueLength(page, row)) + UNIT - 1) & -UNIT;
      }
    }
  }

  /** What the index's cells call it. An ID is used again once its page has been dropped. */
  final int id;

  final byte[] bytes;

  /** How many bytes of pages its queue had been given before it, which orders the pages. */
  final long position;

  /** When its queue began the next page. */
  long endedNanos;

  /** The hash of each row that was added, to find the rows' cells when the page is dropped. */
  final IntArrayList hashes = new IntArrayList();

  /** The last op that wrote to it. It may be dropped only when the store has that op. */
  long lastOp;

  /** How many waiting handlers need this page to stay. */
  int pins;

  private int used;

  RowPage(int id, byte[] bytes, long position) {
    this.id = id;
    this.bytes = bytes;
    this.position = position;
  }

  static int rowBytes(byte[] key, int valueLength) {
    return (KEY + key.length + valueLength + UNIT - 1) & -UNIT;
  }

  // These take the array, so that a look-up need not wait for the page object to reach the cache.

  static boolean hasKey(byte[] page, int row, byte[] key) {
    return (int) INT.get(page, row) == key.length
        && Arrays.equals(page, row + KEY, row + KEY + key.length, key, 0, key.length);
  }

  static int valueStart(int row, byte[] key) {
    return row + KEY + key.length;
  }

  static int valueLength(byte[] page, int row) {
    return (int) INT.get(page, row + VALUE_LENGTH);
  }

  static long bucket(byte[] page, int row) {
    return (long) LONG.get(page, row + BUCKET);
  }

  Keys keys() {
    return new Keys(bytes, used);
  }

  boolean isEmpty() {
    return used == 0;
  }

  boolean hasRoomFor(int rowBytes) {
    return rowBytes <= bytes.length - used;
  }

  /** Adds a row, and returns its offset. A null array says that the row is absent. */
  int add(byte[] key, int hash, byte @Nullable [] values, int start, int length, long bucket) {
    int row = used;
    used += rowBytes(key, length);
    hashes.add(hash);
    INT.set(bytes, row, key.length);
    INT.set(bytes, row + VALUE_LENGTH, values == null ? ABSENT : length);
    LONG.set(bytes, row + BUCKET, bucket);
    System.arraycopy(key, 0, bytes, row + KEY, key.length);
    if (values != null) {
      System.arraycopy(values, start, bytes, valueStart(row, key), length);
    }
    return row;
  }
}
