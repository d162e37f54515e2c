package dev.semel.storage.blocks;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.OrderedStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the ordered store. A key starts with a generation in four bytes. Generation 0 holds
 * each group's record, and each other one holds the permanent rows of one group. Thread-safe.
 */
final class PermanentRows {
  private static final int RECORDS = 0;
  private static final byte[] FIRST = new byte[0];

  private final OrderedStore store;
  private final AtomicInteger lastGeneration = new AtomicInteger();

  /** Deleted generations whose bytes may still lie in files that they share with others. */
  private final Queue<Generations> uncompacted = new ConcurrentLinkedQueue<>();

  private record Generations(int from, int until) {}

  PermanentRows(OrderedStore store) {
    this.store = store;
  }

  Map<Integer, byte[]> readRecords() {
    Map<Integer, byte[]> records = new TreeMap<>();
    try (OrderedStore.Cursor cursor = openCursor(RECORDS)) {
      while (cursor.next()) {
        records.put(ByteBuffer.wrap(rowKey(cursor)).getInt(), cursor.value());
      }
    }
    return records;
  }

  /** At boot, deletes the rows that an install left when a crash cut it short. */
  void keepOnly(List<Integer> generations) {
    SortedSet<Integer> stored = new TreeSet<>(generations);
    // Nothing records whether the last process got to compact what it deleted.
    int from = RECORDS + 1;
    for (int live : stored) {
      if (from < live) {
        uncompacted.add(new Generations(from, live));
      }
      from = live + 1;
    }
    uncompacted.add(new Generations(from, Integer.MAX_VALUE));
    for (int next = nextWithRows(RECORDS); next != RECORDS; next = nextWithRows(next)) {
      if (stored.add(next)) {
        discard(next);
      }
    }
    lastGeneration.set(stored.isEmpty() ? RECORDS : stored.last());
  }

  /** It is above that of every group. */
  int takeGeneration() {
    return lastGeneration.incrementAndGet();
  }

  @SuppressWarnings("ReferenceEquality")
  @Nullable Row peek(int generation, byte[] key) {
    byte[] value = store.peek(stored(generation, key));
    return value == OrderedStore.NOT_IN_MEMORY ? Rows.NOT_IN_MEMORY : row(key, value);
  }

  @Nullable Row get(int generation, byte[] key) {
    return row(key, store.get(stored(generation, key)));
  }

  List<Row> scan(int generation, byte[] from, byte[] until, int limit) {
    try (OrderedStore.Cursor cursor =
        store.openCursor(stored(generation, from), stored(generation, until))) {
      return read(cursor, limit, Rows.PAGE_BYTES);
    }
  }

  List<Row> all(int generation) {
    try (OrderedStore.Cursor cursor = openCursor(generation)) {
      return read(cursor, Integer.MAX_VALUE, Long.MAX_VALUE);
    }
  }

  OrderedStore.Cursor openCursor(int generation) {
    return openCursor(generation, FIRST);
  }

  OrderedStore.Cursor openCursor(int generation, byte[] from) {
    return store.openCursor(stored(generation, from), stored(generation + 1, FIRST));
  }

  static byte[] rowKey(OrderedStore.Cursor cursor) {
    byte[] key = cursor.key();
    return Arrays.copyOfRange(key, Integer.BYTES, key.length);
  }

  OrderedStore.Batch newBatch() {
    return store.newBatch();
  }

  OrderedStore.Batch batchOf(int generation, List<Change> changes) {
    OrderedStore.Batch batch = store.newBatch();
    for (Change change : changes) {
      byte[] value = change.value();
      if (value == null) {
        batch.delete(stored(generation, change.key()));
      } else {
        batch.put(stored(generation, change.key()), value);
      }
    }
    return batch;
  }

  long bytesOf(int generation) {
    return store.bytesIn(stored(generation, FIRST), stored(generation + 1, FIRST));
  }

  /** See {@link OrderedStore#compact}. */
  boolean compact(int generation) {
    return store.compact(stored(generation, FIRST), stored(generation + 1, FIRST));
  }

  void discard(int generation) {
    commitWithout(generation, store.newBatch());
  }

  /** Rids the files of deleted generations, whose own erasures have gone with them. */
  void compactDeleted() {
    for (Generations next;
        (next = uncompacted.peek()) != null
            && store.compact(stored(next.from, FIRST), stored(next.until, FIRST)); ) {
      uncompacted.remove();
    }
  }

  /**
   * Moves a group from one state to the next, atomically with a batch. Null stands for no group.
   */
  void commit(
      int group,
      @Nullable GroupState before,
      @Nullable GroupState after,
      OrderedStore.Batch batch) {
    byte[] recordKey = stored(RECORDS, ByteBuffer.allocate(Integer.BYTES).putInt(group).array());
    if (after == null) {
      batch.delete(recordKey);
    } else {
      batch.put(recordKey, after.toRecord());
    }
    if (before != null && (after == null || after.generation() != before.generation())) {
      commitWithout(before.generation(), batch);
    } else {
      batch.commit();
    }
  }

  /** The least generation above this one that has rows, or {@link #RECORDS} if there is none. */
  private int nextWithRows(int generation) {
    try (OrderedStore.Cursor cursor =
        store.openCursor(stored(generation + 1, FIRST), stored(Integer.MAX_VALUE, FIRST))) {
      return cursor.next() ? ByteBuffer.wrap(cursor.key()).getInt() : RECORDS;
    }
  }

  private void commitWithout(int generation, OrderedStore.Batch batch) {
    batch.deleteRange(stored(generation, FIRST), stored(generation + 1, FIRST));
    batch.commit();
    uncompacted.add(new Generations(generation, generation + 1));
  }

  private static List<Row> read(OrderedStore.Cursor cursor, int limit, long mostBytes) {
    List<Row> rows = new ArrayList<>();
    for (long bytes = 0; rows.size() < limit && bytes < mostBytes && cursor.next(); ) {
      rows.add(new Row(rowKey(cursor), cursor.value(), Row.PERMANENT));
      bytes += rows.getLast().value().length;
    }
    return rows;
  }

  private static @Nullable Row row(byte[] key, byte @Nullable [] value) {
    return value == null ? null : new Row(key, value, Row.PERMANENT);
  }

  private static byte[] stored(int generation, byte[] key) {
    return ByteBuffer.allocate(Integer.BYTES + key.length).putInt(generation).put(key).array();
  }
}
