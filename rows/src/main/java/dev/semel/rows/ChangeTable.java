package dev.semel.rows;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The net change to each of many keys.
 *
 * <p>A node holds a million rows for a few seconds at a time. As objects they cost the collector
 * more than all other work together, so they are packed into large arrays, and a {@link Change} is
 * made only on the way out. Space is never freed: a table is dropped whole.
 */
public final class ChangeTable {
  private static final byte[] NO_VALUE = new byte[0];

  private final long salt;
  private final Pages pages = new Pages();

  /** Open addressing, at most half full: a key's hash and its change's address, or 0 if free. */
  private long[] cells;

  private int size;

  /** The salt keeps clients from choosing keys that collide. It has no effect on any result. */
  public ChangeTable(long salt, int expectedKeys) {
    this.salt = salt;
    cells = new long[HashCommon.arraySize(expectedKeys, 0.5f)];
  }

  /**
   * Records a change. If the key already has one, the result keeps the earlier change's {@link
   * Change#replaces}, since the store has seen neither.
   */
  public void put(Change change) {
    byte[] value = change.value();
    if (value == null) {
      put(change.key(), NO_VALUE, 0, Pages.DELETED, change.bucket(), change.replaces());
    } else {
      put(change.key(), value, 0, value.length, change.bucket(), change.replaces());
    }
  }

  /** Like {@link #put(Change)}, for a value that lies inside a larger array. */
  public void put(byte[] key, byte[] source, int offset, int length, long bucket, long replaces) {
    int hash = hash(key);
    int cell = cellOf(key, hash);
    long address = addressIn(cells[cell]);
    if (cells[cell] == 0) {
      address = pages.append(key, source, offset, length, bucket, replaces);
      size++;
    } else if (pages.valueLength(address) == length) {
      pages.overwrite(address, source, offset, bucket);
    } else {
      address = pages.append(key, source, offset, length, bucket, pages.replaces(address));
    }
    cells[cell] = (long) hash << Integer.SIZE | address;
    if (2 * size > cells.length) {
      grow();
    }
  }

  public @Nullable Change find(byte[] key) {
    long cell = cells[cellOf(key, hash(key))];
    return cell == 0 ? null : pages.read(addressIn(cell), key);
  }

  /** How many keys it holds. */
  public int size() {
    return size;
  }

  public long heapBytes() {
    return pages.bytes() + (long) Long.BYTES * cells.length;
  }

  /**
   * The changes in key order, without the rows that were both created and deleted here. Nothing may
   * be put afterwards.
   */
  public SortedChanges sorted() {
    long[] live = new long[size];
    int count = 0;
    for (long cell : cells) {
      long address = addressIn(cell);
      if (cell != 0 && (!pages.isDelete(address) || pages.replaces(address) != Change.NOTHING)) {
        live[count++] = address;
      }
    }
    return new SortedChanges(this, pages, Arrays.copyOf(live, count));
  }

  /** The cell that holds the key, or the free one where it belongs. */
  private int cellOf(byte[] key, int hash) {
    int mask = cells.length - 1;
    for (int at = hash & mask; ; at = (at + 1) & mask) {
      long cell = cells[at];
      if (cell == 0 || (cell >> Integer.SIZE == hash && pages.hasKey(addressIn(cell), key))) {
        return at;
      }
    }
  }

  private static long addressIn(long cell) {
    return cell & Integer.MAX_VALUE;
  }

  private void grow() {
    long[] old = cells;
    cells = new long[4 * old.length];
    int mask = cells.length - 1;
    for (long cell : old) {
      if (cell != 0) {
        int at = (int) (cell >> Integer.SIZE) & mask;
        while (cells[at] != 0) {
          at = (at + 1) & mask;
        }
        cells[at] = cell;
      }
    }
  }

  /** The hash is never 0, because a cell of 0 means that it is free. */
  private int hash(byte[] key) {
    return (int) KeyHash.of(key, 0, key.length, salt) | Integer.MIN_VALUE;
  }
}
