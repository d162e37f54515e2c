package dev.semel.format.entry;

import dev.semel.format.RowKey;
import dev.semel.rows.Change;
import dev.semel.rows.Row;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The last change to each permanent row that entries put or delete. */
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

  /** What has become of the stored rows whose keys start with a prefix, in key order. */
  List<Row> over(List<Row> stored, byte[] prefix) {
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    stored.forEach(row -> rows.put(new RowKey(row.key()), row));
    changes.forEach(
        (key, change) -> {
          byte[] value = change.value();
          if (value == null) {
            rows.remove(key);
          } else if (key.startsWith(prefix)) {
            rows.put(key, new Row(change.key(), value, Row.PERMANENT));
          }
        });
    return List.copyOf(rows.values());
  }

  long heapBytes() {
    return heapBytes;
  }

  private static long bytesOf(Change change) {
    byte[] value = change.value();
    return OBJECT_BYTES + change.key().length + (value == null ? 0L : value.length);
  }
}
