package dev.semel.peers.postgres;

import dev.semel.peers.app.RecordStore;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a partition has lately used, and those that the open batch has changed. A partition
 * is the only writer of its tables, so what it has cached stays true, and an order in progress is
 * never read back.
 */
final class PostgresRowCache implements RecordStore {
  /** No record of Larkfield's is empty. */
  private static final byte[] ABSENT = {};

  final Map<String, byte[]> inserts = new HashMap<>();
  final Map<String, byte[]> updates = new HashMap<>();
  private final Map<String, byte[]> rows = new LinkedHashMap<>(16, 0.75f, true);
  private final int capacity;

  PostgresRowCache(int capacity) {
    this.capacity = capacity;
  }

  /** Whether the row is new to the cache. It then counts as absent unless it is {@link #found}. */
  boolean admit(String row) {
    return rows.putIfAbsent(row, ABSENT) == null;
  }

  void found(String row, byte[] value) {
    rows.put(row, value);
  }

  @Override
  public byte @Nullable [] get(String row) {
    byte[] value = rows.get(row);
    if (value == null) {
      throw new IllegalStateException("the row " + row + " was not fetched");
    }
    return value.length == 0 ? null : value;
  }

  @Override
  public void put(String row, byte[] value) {
    boolean isNew = get(row) == null || inserts.containsKey(row);
    (isNew ? inserts : updates).put(row, value);
    rows.put(row, value);
  }

  /** Between batches: forgets the changes, and the rows that were used longest ago. */
  void onWritten() {
    inserts.clear();
    updates.clear();
    for (Iterator<String> oldest = rows.keySet().iterator(); rows.size() > capacity; ) {
      oldest.next();
      oldest.remove();
    }
  }
}
