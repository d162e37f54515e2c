package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * One bucket's column family, shared by all groups. Once it is dropped or closed it reads as empty,
 * since a native call through its handle would crash the process.
 */
final class ColumnFamily {
  private final RocksDB db;
  private final ColumnFamilyHandle handle;
  private final long bucket;

  /**
   * Keeps the native handle alive while it is read. Readers use {@code tryLock} and never wait. The
   * write lock is taken once, to drop or close the family, and is never released.
   */
  private final StampedLock life = new StampedLock();

  private final Lock inUse = life.asReadLock();
  private volatile boolean closing;

  ColumnFamily(RocksDB db, ColumnFamilyHandle handle, long bucket) {
    this.db = db;
    this.handle = handle;
    this.bucket = bucket;
  }

  long bucket() {
    return bucket;
  }

  /**
   * Looks in RocksDB's cache alone, and gives {@link Rows#NOT_IN_MEMORY} if that is not enough. An
   * expiring row is so seldom there that asking would only waste the caller's time.
   */
  @Nullable Row peek(byte[] storedKey, byte[] key) {
    if (bucket != Row.PERMANENT) {
      return Rows.NOT_IN_MEMORY;
    }
    if (!enter()) {
      return null;
    }
    try {
      Holder<byte[]> value = new Holder<>();
      if (!db.keyMayExist(handle, storedKey, value)) {
        return null;
      }
      // With an index block out of the cache, RocksDB claims to have found an empty value.
      byte[] found = value.getValue();
      return found == null || found.length == 0 ? Rows.NOT_IN_MEMORY : new Row(key, found, bucket);
    } finally {
      inUse.unlock();
    }
  }

  @Nullable Row get(byte[] storedKey, byte[] key) {
    if (!enter()) {
      return null;
    }
    try {
      byte[] value = db.get(handle, storedKey);
      return value == null ? null : new Row(key, value, bucket);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    } finally {
      inUse.unlock();
    }
  }

  /** The rows between two stored keys as they are now, or null if the family is gone. */
  @Nullable Cursor openCursor(byte[] from, byte[] until) {
    return enter() ? new Cursor(from, until) : null;
  }

  /** All of one table's rows. */
  @Nullable Cursor openCursor(BucketTable table) {
    return openCursor(
        BucketTable.prefix(table.generation()), BucketTable.prefix(table.generation() + 1));
  }

  void ingest(Path file, RocksTuning tuning) throws RocksDBException {
    db.ingestExternalFile(handle, List.of(file.toString()), tuning.ingest);
  }

  /** The generations that have rows here. Only the thread that drops families may ask. */
  Set<Integer> generations() throws RocksDBException {
    Set<Integer> generations = new TreeSet<>();
    try (RocksIterator rows = db.newIterator(handle)) {
      for (rows.seek(BucketTable.prefix(1)); rows.isValid(); ) {
        int generation = ByteBuffer.wrap(rows.key()).getInt();
        generations.add(generation);
        rows.seek(BucketTable.prefix(generation + 1));
      }
      rows.status();
    }
    return generations;
  }

  /** Deletes a generation's rows. A crash before the next {@link #compact} may bring them back. */
  void delete(int generation, RocksTuning tuning) throws RocksDBException {
    db.deleteRange(
        handle,
        tuning.unlogged,
        BucketTable.prefix(generation),
        BucketTable.prefix(generation + 1));
  }

  /** Rewrites the whole family without its deleted rows. */
  void compact() throws RocksDBException {
    if (enter()) {
      try {
        db.compactRange(handle);
      } finally {
        inUse.unlock();
      }
    }
  }

  /** The size of its files. Only the thread that drops families may ask. */
  long bytes() throws RocksDBException {
    return db.getLongProperty(handle, "rocksdb.total-sst-files-size");
  }

  boolean tryToDrop() throws RocksDBException {
    if (life.tryWriteLock() == 0) {
      return false;
    }
    closing = true;
    db.dropColumnFamily(handle);
    db.destroyColumnFamilyHandle(handle);
    return true;
  }

  /** Waits for its readers. Closing the database then frees the handle. */
  void close() {
    if (!closing) {
      closing = true;
      life.asWriteLock().lock();
    }
  }

  private boolean enter() {
    return !closing && inUse.tryLock();
  }

  /** Rows in key order. It keeps their files, and the family, from being freed until it closes. */
  final class Cursor implements AutoCloseable {
    private final Slice until;
    private final ReadOptions options;
    private final RocksIterator rows;

    private Cursor(byte[] from, byte[] until) {
      this.until = new Slice(until);
      options = new ReadOptions().setFillCache(false).setIterateUpperBound(this.until);
      rows = db.newIterator(handle, options);
      rows.seek(from);
    }

    /** The next row, or null at the end. */
    @Nullable Row next() {
      if (!hasNext()) {
        return null;
      }
      Row row = new Row(BucketTable.rowKey(rows.key()), rows.value(), bucket);
      rows.next();
      return row;
    }

    /** Like {@link #next}, without copying the value. */
    byte @Nullable [] nextKey() {
      if (!hasNext()) {
        return null;
      }
      byte[] key = BucketTable.rowKey(rows.key());
      rows.next();
      return key;
    }

    @Override
    public void close() {
      rows.close();
      options.close();
      until.close();
      inUse.unlock();
    }

    /**
     * Whether there is another row. An iterator also ends when it meets corruption, so this checks
     * its status.
     */
    private boolean hasNext() {
      if (rows.isValid()) {
        return true;
      }
      try {
        rows.status();
        return false;
      } catch (RocksDBException failure) {
        throw RocksFailures.translate(failure);
      }
    }
  }
}
