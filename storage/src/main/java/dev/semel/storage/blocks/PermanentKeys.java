package dev.semel.storage.blocks;

import dev.semel.rows.Change;
import dev.semel.rows.KeyShape;
import dev.semel.rows.Row;
import dev.semel.storage.OrderedStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one group's {@link KeyFilter}. A filter is made in two steps, a count of the keys and then
 * the build, so that the budget sees its size before any memory is taken. Both scan the group while
 * it is written to. One thread at a time takes those steps.
 */
final class PermanentKeys {
  private static final int HASHES_A_BATCH = 4_096;

  /** Changes that may pass before even a small group is counted again. */
  private static final int LEAST_CHANGES = 8;

  /**
   * A filter that has filled counts up to this many keys that have gone since. A few rows that come
   * and go quickly, as timers do, would otherwise have their tombstones scanned every few seconds.
   */
  private static final int MOST_PASSING_KEYS = 32_768;

  private static final long UNCOUNTED = -1;

  private final PermanentRows rows;

  /**
   * Has every {@linkplain #isFiltered filtered} key of the group's present generation, if it is not
   * null.
   */
  private volatile @Nullable KeyFilter filter;

  // Guarded by this.
  private @Nullable KeyFilter building;
  private long counted = UNCOUNTED;
  private long changesSinceCount;

  /** The {@link KeyShape} of every key that any of its filters has had. */
  private volatile long shapes;

  PermanentKeys(PermanentRows rows) {
    this.rows = rows;
  }

  /** Read the group's state first, and check afterwards that it is still the same. */
  boolean mayContain(byte[] key) {
    KeyFilter present = filter;
    return present == null
        || !isFiltered(key)
        || ((shapes & KeyShape.bitOf(key)) != 0 && present.mayContain(KeyFilter.hash(key)));
  }

  /**
   * The rows that sort before applications' hold the group's effects. Few are read by key, and they
   * come and go all the time, which would keep a small filter nearly full.
   */
  private static boolean isFiltered(byte[] key) {
    return key.length > 0 && Byte.toUnsignedInt(key[0]) >= Row.APPLICATION;
  }

  /** The heap that the filter takes, and that the next one would if its keys have been counted. */
  synchronized long bytes() {
    KeyFilter present = filter;
    return (present == null ? 0 : present.bytes())
        + (needsCount() ? 0 : KeyFilter.bytesFor(counted));
  }

  boolean needsFilter() {
    KeyFilter present = filter;
    return present == null || present.isFull();
  }

  /** A count is too old once the group may have doubled, or been emptied, since. */
  synchronized boolean needsCount() {
    return counted == UNCOUNTED || changesSinceCount > Math.max(counted, LEAST_CHANGES);
  }

  /** Takes the keys of changes that are about to be written. */
  synchronized void add(List<Change> changes) {
    changesSinceCount += changes.size();
    long[] hashes = new long[changes.size()];
    int count = 0;
    long newShapes = 0;
    for (Change change : changes) {
      newShapes |= isFiltered(change.key()) ? KeyShape.bitOf(change.key()) : 0;
      hashes[count] = KeyFilter.hash(change.key());
      count += change.value() != null && isFiltered(change.key()) ? 1 : 0;
    }
    addShapes(newShapes);
    addTo(filter, hashes, count);
    addTo(building, hashes, count);
  }

  /** Frees the filter, and keeps the count that shows whether another would fit. */
  synchronized void dropFilter() {
    filter = null;
  }

  /** Forgets everything, since the group's rows are about to be replaced. */
  synchronized void reset() {
    filter = null;
    building = null;
    counted = UNCOUNTED;
  }

  void count(int generation) {
    long count = 0;
    try (OrderedStore.Cursor cursor = rows.openCursor(generation)) {
      while (cursor.next()) {
        count++;
      }
    }
    synchronized (this) {
      KeyFilter full = filter;
      counted = Math.max(count, full == null ? 0 : Math.min(full.keys(), MOST_PASSING_KEYS));
      changesSinceCount = 0;
    }
  }

  /**
   * Begins a filter, and returns the scan that finishes it. No write may be under way during this
   * call, so that each key is either stored by now or will be added.
   */
  synchronized Runnable beginFilter(int generation) {
    KeyFilter next = new KeyFilter(Math.max(0, counted));
    building = next;
    return () -> fill(next, generation);
  }

  private void fill(KeyFilter next, int generation) {
    long[] hashes = new long[HASHES_A_BATCH];
    int count = 0;
    long newShapes = 0;
    try (OrderedStore.Cursor cursor = rows.openCursor(generation)) {
      while (cursor.next()) {
        byte[] key = PermanentRows.rowKey(cursor);
        newShapes |= KeyShape.bitOf(key);
        hashes[count++] = KeyFilter.hash(key);
        if (count == hashes.length) {
          addTo(next, hashes, count);
          count = 0;
        }
      }
    }
    synchronized (this) {
      addShapes(newShapes);
      addTo(next, hashes, count);
      if (next.equals(building)) {
        filter = next;
        building = null;
        counted = UNCOUNTED;
      }
    }
  }

  private synchronized void addShapes(long more) {
    shapes |= more;
  }

  private synchronized void addTo(@Nullable KeyFilter target, long[] hashes, int count) {
    if (target != null) {
      target.add(hashes, count);
    }
  }
}
