package dev.semel.format;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last change to each of applications' permanent rows. */
final class PermanentChanges {
  private static final int OBJECT_BYTES = 96;

  private final Map<RowKey, Change> changes = new HashMap<>();
  private long heapBytes;

  /** A null value deletes the row. */
  void put(byte[] key, byte @Nullable [] value) {
    Change change = new Change(key, value, Row.PERMANENT);
    Change before = changes.put(new RowKey(key), change);
    heapBytes += bytesOf(change) - (before == null ? 0 : bytesOf(before));
  }

  @Nullable Change find(byte[] key) {
    return changes.get(new RowKey(key));
  }

  List<Change> sorted() {
    Change[] all = changes.values().toArray(Change[]::new);
    Arrays.sort(all, (a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    return Arrays.asList(all);
  }

  long heapBytes() {
    return heapBytes;
  }

  private static long bytesOf(Change change) {
    byte[] value = change.value();
    return OBJECT_BYTES + change.key().length + (value == null ? 0L : value.length);
  }
}
