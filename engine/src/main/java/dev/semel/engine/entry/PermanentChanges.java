package dev.semel.engine.entry;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last change to each of applications' permanent rows, in key order. */
final class PermanentChanges {
  private static final int OBJECT_BYTES = 96;

  private final TreeMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
  private long heapBytes;

  /** A null value deletes the row. */
  void put(byte[] key, byte @Nullable [] value) {
    Change change = new Change(key, value, Row.PERMANENT);
    Change before = changes.put(key, change);
    heapBytes += bytesOf(change) - (before == null ? 0 : bytesOf(before));
  }

  @Nullable Change find(byte[] key) {
    return changes.get(key);
  }

  Collection<Change> sorted() {
    return changes.values();
  }

  long heapBytes() {
    return heapBytes;
  }

  private static long bytesOf(Change change) {
    byte[] value = change.value();
    return OBJECT_BYTES + change.key().length + (value == null ? 0L : value.length);
  }
}
