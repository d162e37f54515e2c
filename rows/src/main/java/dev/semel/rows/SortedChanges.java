package dev.semel.rows;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A finished {@link ChangeTable} in key order. Beside being a list, it gives each change's parts by
 * index, so that a store can write them out without making objects. Immutable.
 */
public final class SortedChanges extends AbstractList<Change> implements RandomAccess {
  private static final int FEW_KEYS = 8;
  private static final int DEEPEST_DIGIT = 256;

  private final ChangeTable table;
  private final Pages pages;
  private final long[] addresses;

  SortedChanges(ChangeTable table, Pages pages, long[] addresses) {
    this.table = table;
    this.pages = pages;
    this.addresses = addresses;
    sort(0, addresses.length, new long[addresses.length], 0);
  }

  /** The net effect of some changes, given oldest first. */
  public static SortedChanges of(List<Change> changes, long salt) {
    if (changes instanceof SortedChanges sorted) {
      return sorted;
    }
    ChangeTable table = new ChangeTable(salt, changes.size());
    changes.forEach(table::put);
    return table.sorted();
  }

  /** The change to a key. A row that was both created and deleted shows here as a delete. */
  public @Nullable Change find(byte[] key) {
    return table.find(key);
  }

  @Override
  public Change get(int index) {
    return pages.read(addresses[index]);
  }

  @Override
  public int size() {
    return addresses.length;
  }

  public long heapBytes() {
    return table.heapBytes();
  }

  public byte[] key(int index) {
    return pages.key(addresses[index]);
  }

  public boolean isDelete(int index) {
    return pages.isDelete(addresses[index]);
  }

  public long bucket(int index) {
    return pages.bucket(addresses[index]);
  }

  public long replaces(int index) {
    return pages.replaces(addresses[index]);
  }

  /** The length of the key and the value together. */
  public int length(int index) {
    return pages.keyLength(addresses[index]) + Math.max(0, pages.valueLength(addresses[index]));
  }

  /** The key's {@link KeyHash}. */
  public long hashKey(int index, long salt) {
    return pages.hashKey(addresses[index], salt);
  }

  public void copyKey(int index, ByteBuffer to) {
    pages.copyKey(addresses[index], to);
  }

  public void copyValue(int index, ByteBuffer to) {
    pages.copyValue(addresses[index], to);
  }

  /**
   * Sorts keys that agree in their first {@code depth} bytes, eight bytes at a time. Keys share
   * long prefixes, so comparing them whole would read the same scattered bytes again and again.
   */
  private void sort(int from, int to, long[] digits, int depth) {
    if (to - from <= FEW_KEYS || depth >= DEEPEST_DIGIT) {
      LongArrays.quickSort(addresses, from, to, pages::compareKeys);
      return;
    }
    boolean differ = false;
    for (int i = from; i < to; i++) {
      // With its top bit flipped, a signed sort puts a digit in unsigned order.
      digits[i] = pages.digit(addresses[i], depth) ^ Long.MIN_VALUE;
      differ |= digits[i] != digits[from];
    }
    if (differ) {
      LongArrays.quickSort(digits, addresses, from, to);
    }
    for (int start = from, end; start < to; start = end) {
      end = start + 1;
      while (end < to && digits[end] == digits[start]) {
        end++;
      }
      if (end - start > 1) {
        sort(start, end, digits, depth + Long.BYTES);
      }
    }
  }
}
