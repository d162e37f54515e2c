package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Frees the disk of rows that no group has any more, and keeps the tables' filters useful and
 * within their memory. It is called after each flush, under the flush lock; what is slow goes to a
 * thread of its own.
 */
final class GarbageCollector implements AutoCloseable {
  /**
   * How many flushes to wait before deleting dead rows from a bucket. All groups usually expire a
   * bucket within a few flushes of each other, and it is then dropped whole at no cost.
   */
  static final int PATIENCE_FLUSHES = 20;

  private static final int SCAN_KEYS = 4096;

  private final Database database;
  private final long filterBytes;
  private final Consumer<RuntimeException> onFailure;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-gc").daemon().factory());
  private final AtomicInteger queued = new AtomicInteger();
  private volatile boolean closed;

  /** For each bucket, the generations that may have rows in it. */
  private final Map<Long, Set<Integer>> occupants = new HashMap<>();

  /** For each bucket, how many flushes in a row have found much of it dead. */
  private final Map<Long, Integer> lingered = new HashMap<>();

  GarbageCollector(Database database, long filterBytes, Consumer<RuntimeException> onFailure)
      throws RocksDBException {
    this.database = database;
    this.filterBytes = filterBytes;
    this.onFailure = onFailure;
    for (ColumnFamily family : database.families()) {
      occupants.put(family.bucket(), family.generations());
    }
  }

  /**
   * Frees what these states no longer use, and reviews their filters. The states must be durable,
   * with nothing unflushed.
   */
  void tidy(Collection<GroupState> flushed) throws RocksDBException {
    List<BucketTable> tables = flushed.stream().flatMap(state -> state.tables().stream()).toList();
    Map<Long, Set<Integer>> live = new HashMap<>();
    for (BucketTable table : tables) {
      live.computeIfAbsent(table.bucket(), _ -> new HashSet<>()).add(table.generation());
    }
    for (ColumnFamily family : database.families()) {
      sweep(family, live.getOrDefault(family.bucket(), Set.of()));
    }
    FilterBudget budget = FilterBudget.share(filterBytes, tables);
    if (queued.get() == 0) {
      rebuildFilters(budget);
    }
  }

  @Override
  public void close() {
    closed = true;
    database.stopBackgroundWork();
    thread.close();
  }

  private void sweep(ColumnFamily family, Set<Integer> live) throws RocksDBException {
    long bucket = family.bucket();
    if (live.isEmpty() && bucket != Row.PERMANENT) {
      if (database.tryToDrop(family)) {
        occupants.remove(bucket);
        lingered.remove(bucket);
      }
      return;
    }
    Set<Integer> all = occupants.computeIfAbsent(bucket, _ -> new HashSet<>());
    all.addAll(live);
    List<Integer> dead = all.stream().filter(generation -> !live.contains(generation)).toList();
    // Rewriting the family pays only once a third of its tables are dead.
    if (dead.isEmpty() || dead.size() * 3 < all.size()) {
      lingered.remove(bucket);
    } else if (lingered.merge(bucket, 1, Integer::sum) >= PATIENCE_FLUSHES) {
      for (int generation : dead) {
        family.delete(generation, database.tuning());
        all.remove(generation);
      }
      lingered.remove(bucket);
      inBackground(() -> compact(family));
    }
  }

  private static void compact(ColumnFamily family) {
    try {
      family.compact();
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /**
   * Starts to rebuild filters. Each new filter is created here, between flushes, so every key is
   * either found by the scan or added by a later flush.
   */
  private void rebuildFilters(FilterBudget budget) {
    long[] left = {budget.spareBytes()};
    for (BucketTable table : budget.toBuild()) {
      ColumnFamily family = database.find(table.bucket());
      if (family != null) {
        long ownBytes = table.filterBytes();
        KeyFilter filter = table.beginNewFilter();
        inBackground(
            () -> left[0] += ownBytes - rebuild(table, family, filter, left[0] + ownBytes));
      }
    }
  }

  /** Returns the memory that the table's filter takes afterwards. */
  private long rebuild(BucketTable table, ColumnFamily family, KeyFilter filter, long maxBytes) {
    long[] hashes = new long[SCAN_KEYS];
    try (ColumnFamily.Cursor cursor = family.openCursor(table)) {
      while (cursor != null && !closed && filter.bytes() <= maxBytes) {
        int count = 0;
        for (byte[] key; count < SCAN_KEYS && (key = cursor.nextKey()) != null; ) {
          hashes[count++] = KeyFilter.hash(key);
        }
        filter.add(hashes, count);
        if (count < SCAN_KEYS) {
          table.finishNewFilter();
          return filter.bytes();
        }
      }
    }
    table.giveUpFilter();
    return 0;
  }

  private void inBackground(Runnable task) {
    queued.incrementAndGet();
    thread.execute(
        () -> {
          try {
            if (!closed) {
              task.run();
            }
          } catch (RuntimeException failure) {
            onFailure.accept(failure);
          } finally {
            queued.decrementAndGet();
          }
        });
  }
}
