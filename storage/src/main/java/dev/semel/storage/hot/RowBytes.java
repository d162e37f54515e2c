package dev.semel.storage.hot;

import dev.semel.base.ByteReader;
import dev.semel.base.ByteWriter;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.storage.ChecksummedFile;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows as a {@link RowLog}'s file holds them, each known by its offset: the key's length, the
 * value's length plus one, the key, the value and a checksum. A row with no value is a
 * <i>marker</i>, which says that the log no longer has that key.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RowBytes(byte[] array) {
  static final int HEAD_BYTES = 2;
  static final int OFFSET_LIMIT = 1 << 26;

  /** Larger rows gain more from the ordered store's compression than from this log. */
  static final int MOST_BYTES = 256;

  static int lengthOf(byte[] key, byte[] value) {
    return HEAD_BYTES + key.length + value.length + Integer.BYTES;
  }

  static void write(byte[] key, byte @Nullable [] value, ByteWriter out) {
    int start = out.size();
    out.int8(key.length).int8(value == null ? 0 : value.length + 1).raw(key, 0, key.length);
    if (value != null) {
      out.raw(value, 0, value.length);
    }
    out.int32(ChecksummedFile.checksum(out.array(), start, out.size() - start));
  }

  boolean isSound(int row) {
    if (row + HEAD_BYTES > array.length || end(row) > array.length) {
      return false;
    }
    int sum = end(row) - Integer.BYTES;
    return ChecksummedFile.checksum(array, row, sum - row)
        == new ByteReader(array, sum, Integer.BYTES).int32();
  }

  int keyLength(int row) {
    return array[row] & 0xFF;
  }

  boolean isMarker(int row) {
    return array[row + 1] == 0;
  }

  int end(int row) {
    return keyEnd(row) + Math.max(0, (array[row + 1] & 0xFF) - 1) + Integer.BYTES;
  }

  boolean hasKey(int row, byte[] key) {
    return Arrays.equals(array, row + HEAD_BYTES, keyEnd(row), key, 0, key.length);
  }

  int compareKey(int row, byte[] key) {
    return Arrays.compareUnsigned(array, row + HEAD_BYTES, keyEnd(row), key, 0, key.length);
  }

  int compareKeys(int row, int other) {
    return Arrays.compareUnsigned(
        array, row + HEAD_BYTES, keyEnd(row), array, other + HEAD_BYTES, keyEnd(other));
  }

  /**
   * Sorts rows with different keys. It sorts the first four bytes in which they differ as numbers,
   * which spares most cache misses, and then each run of ties.
   */
  void sort(int[] rows, int from, int until) {
    if (until - from <= 16) {
      IntArrays.quickSort(rows, from, until, this::compareKeys);
      return;
    }
    int shared = MOST_BYTES;
    for (int i = from + 1; i < until; i++) {
      shared =
          Math.min(
              shared,
              Arrays.mismatch(
                  array,
                  rows[from] + HEAD_BYTES,
                  keyEnd(rows[from]),
                  array,
                  rows[i] + HEAD_BYTES,
                  keyEnd(rows[i])));
    }
    long[] order = new long[until - from];
    for (int i = 0; i < order.length; i++) {
      int row = rows[from + i];
      for (int at = shared; at < shared + 4; at++) {
        order[i] =
            order[i] << 9 | (at < keyLength(row) ? 1 + (array[row + HEAD_BYTES + at] & 0xFF) : 0);
      }
      order[i] = order[i] * OFFSET_LIMIT + row;
    }
    Arrays.sort(order);
    for (int i = 0, first = 0; i < order.length; i++) {
      rows[from + i] = (int) (order[i] % OFFSET_LIMIT);
      if (i + 1 == order.length || order[i + 1] / OFFSET_LIMIT != order[i] / OFFSET_LIMIT) {
        sort(rows, from + first, from + i + 1);
        first = i + 1;
      }
    }
  }

  byte @Nullable [] value(int row) {
    return isMarker(row) ? null : Arrays.copyOfRange(array, keyEnd(row), end(row) - Integer.BYTES);
  }

  Change change(int row) {
    return new Change(
        Arrays.copyOfRange(array, row + HEAD_BYTES, keyEnd(row)), value(row), Row.PERMANENT);
  }

  private int keyEnd(int row) {
    return row + HEAD_BYTES + keyLength(row);
  }
}
