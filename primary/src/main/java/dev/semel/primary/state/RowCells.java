package dev.semel.primary.state;

import java.util.function.LongConsumer;

/**
 * A hash table from a row's hash to its place, in one array: linear probing, at most half full. A
 * cell holds the hash, the page's ID and the offset, or 0 if it is free. Rows may share a hash, so
 * the caller walks the slots from {@link #home} and compares keys.
 */
final class RowCells {
  static final int MOST_PAGES = 1 << (Integer.SIZE - RowPage.OFFSET_BITS);

  private static final int LEAST_CELLS = 4;

  private final LongConsumer onResized;
  private long[] cells = new long[LEAST_CELLS];

  /** A hash's top bits are its home slot, so a resize reads and writes the arrays in order. */
  private int shift = Integer.numberOfLeadingZeros(LEAST_CELLS - 1);

  private int size;

  /** {@code onResized} is told each change in the bytes that it takes. */
  RowCells(LongConsumer onResized) {
    this.onResized = onResized;
    onResized.accept((long) Long.BYTES * cells.length);
  }

  /** Page IDs start at 1, so that no cell in use is 0. */
  static long cell(int hash, int pageId, int offset) {
    return (long) hash << Integer.SIZE
        | (long) pageId << RowPage.OFFSET_BITS
        | offset / RowPage.UNIT;
  }

  static int hash(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }

  static int pageId(long cell) {
    return (int) cell >>> RowPage.OFFSET_BITS;
  }

  static int offset(long cell) {
    return ((int) cell & (1 << RowPage.OFFSET_BITS) - 1) * RowPage.UNIT;
  }

  int home(int hash) {
    return hash >>> shift;
  }

  int next(int slot) {
    return slot + 1 & cells.length - 1;
  }

  long get(int slot) {
    return cells[slot];
  }

  /** Sets a slot that a walk has reached. Slots may move afterwards. */
  void set(int slot, long cell) {
    boolean added = cells[slot] == 0;
    cells[slot] = cell;
    if (added && 2 * ++size > cells.length) {
      resize(2 * cells.length);
    }
  }

  void shrinkIfSparse() {
    if (cells.length > LEAST_CELLS && size < cells.length / 16) {
      resize(Math.max(LEAST_CELLS, 8 * Integer.highestOneBit(size)));
    }
  }

  /** Removes a cell with this hash that points into a page, if there is one. */
  void remove(int hash, int pageId) {
    for (int slot = home(hash); cells[slot] != 0; slot = next(slot)) {
      if (hash(cells[slot]) == hash && pageId(cells[slot]) == pageId) {
        closeGap(slot);
        size--;
        return;
      }
    }
  }

  /** Frees a slot, and moves back each later cell that a walk would no longer reach. */
  private void closeGap(int freed) {
    int mask = cells.length - 1;
    int gap = freed;
    for (int slot = next(gap); cells[slot] != 0; slot = next(slot)) {
      if ((slot - home(hash(cells[slot])) & mask) >= (slot - gap & mask)) {
        cells[gap] = cells[slot];
        gap = slot;
      }
    }
    cells[gap] = 0;
  }

  private void resize(int length) {
    long[] old = cells;
    cells = new long[length];
    onResized.accept((long) Long.BYTES * (length - old.length));
    shift = Integer.numberOfLeadingZeros(length - 1);
    for (long cell : old) {
      if (cell != 0) {
        int slot = home(hash(cell));
        while (cells[slot] != 0) {
          slot = next(slot);
        }
        cells[slot] = cell;
      }
    }
  }
}
