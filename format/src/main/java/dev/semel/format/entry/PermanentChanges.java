package dev.semel.format.entry;

import static java.util.Objects.requireNonNull;

import dev.semel.format.RowKey;
import dev.semel.format.SystemTable;
import dev.semel.rows.Change;
import dev.semel.rows.Erasure;
import dev.semel.rows.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last change to each permanent row that entries put or delete. */
final class PermanentChanges {
  private static final int OBJECT_BYTES = 96;

  private final Map<RowKey, Change> changes = new LinkedHashMap<>();

  /** The rows that their first change found absent. */
  private final Set<RowKey> wereAbsent = new HashSet<>();

  /** The keys in tables that are loaded whole, so that a new primary need not search for them. */
  private final Set<RowKey> ofSmallTables = new HashSet<>();

  private long heapBytes;
  private boolean hasErasure;

  /** A null value deletes the row. */
  void put(byte[] key, byte @Nullable [] value) {
    set(key, value, false);
  }

  /** Puts a row that is absent. */
  void insert(byte[] key, byte[] value) {
    set(key, value, true);
  }

  private void set(byte[] key, byte @Nullable [] value, boolean isAbsent) {
    Change change = new Change(key, value, Row.PERMANENT);
    RowKey rowKey = new RowKey(key);
    Change before = changes.put(rowKey, change);
    heapBytes += bytesOf(change) - (before == null ? 0 : bytesOf(before));
    if (before == null && isAbsent) {
      wereAbsent.add(rowKey);
    }
    if (SystemTable.isLoadedWhole(key)) {
      ofSmallTables.add(rowKey);
    }
    hasErasure |= Erasure.isRowKey(key);
  }

  /** Whether the entries ask for an {@link Erasure}. */
  boolean hasErasure() {
    return hasErasure;
  }

  @Nullable Change find(byte[] key) {
    return changes.get(new RowKey(key));
  }

  /**
   * For a store that reflects none of these entries. A row that they both inserted and deleted is
   * left out, and so costs the store neither a write nor a tombstone.
   */
  List<Change> forStore() {
    List<Change> needed = new ArrayList<>(changes.size());
    changes.forEach(
        (key, change) -> {
          if (change.value() != null || !wereAbsent.contains(key)) {
            needed.add(change);
          }
        });
    return needed;
  }

  /** Shows the changes to the rows whose keys start with a prefix, in no order. */
  void forEach(byte[] prefix, Consumer<Change> action) {
    changes.forEach(
        (key, change) -> {
          if (key.startsWith(prefix)) {
            action.accept(change);
          }
        });
  }

  /** What has become of the stored rows of a table that is loaded whole, in key order. */
  List<Row> over(List<Row> stored, byte[] prefix) {
    SortedMap<RowKey, Row> rows = new TreeMap<>();
    stored.forEach(row -> rows.put(new RowKey(row.key()), row));
    for (RowKey key : ofSmallTables) {
      byte[] value = requireNonNull(changes.get(key)).value();
      if (value == null) {
        rows.remove(key);
      } else if (key.startsWith(prefix)) {
        rows.put(key, new Row(key.bytes(), value, Row.PERMANENT));
      }
    }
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
