package dev.semel.storage.rocks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.ByteWriter;
import dev.semel.storage.FileCheck;
import dev.semel.storage.OrderedStore;
import dev.semel.storage.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * RocksDB, with one column family and no write-ahead log of its own, since the node's log has every
 * change until the next sync. Its log would also be replayed where it does not belong: after a
 * manifest that has lost its end, or over a backup that was copied into the folder.
 */
final class RocksOrderedStore implements OrderedStore {
  private interface Call<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  private interface Step {
    void run() throws RocksDBException;
  }

  /** In this time a compaction writes a tenth of what it must leave free. */
  private static final long WATCH_MILLIS = 250;

  private static final long STALLED_WRITE_PAUSE_NANOS = MILLISECONDS.toNanos(5);

  private static final int MOST_SPARE_BYTES = 2 << 20;

  static {
    NativeLibrary.load();
  }

  private final RocksDB db;
  private final RocksTuning tuning;
  private final CompactionGuard compactions;
  private final DeletedRanges deleted;
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-watcher").daemon().factory());
  private final Set<RocksCursor> cursors = ConcurrentHashMap.newKeySet();

  /** The last batch's buffer, which saves the next one from growing its own. */
  private final AtomicReference<@Nullable ByteWriter> spareBuffer = new AtomicReference<>();

  /**
   * A native call on a closed database would crash the process, so each holds this for reading.
   * Closing takes it for writing, and never releases it.
   */
  private final StampedLock life = new StampedLock();

  private volatile boolean closed;

  /** What the watcher found. Every later call throws it. */
  private volatile @Nullable RuntimeException backgroundFailure;

  private RocksOrderedStore(RocksDB db, RocksTuning tuning) {
    this.db = db;
    this.tuning = tuning;
    compactions = new CompactionGuard(db, tuning.files);
    deleted = new DeletedRanges(db);
  }

  /** The store closes {@code tuning}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task keeps its own failure.
  static RocksOrderedStore open(
      Path folder, boolean isNew, LongSupplier freeBytes, RocksTuning tuning)
      throws RocksDBException {
    try {
      tuning.options.setCreateIfMissing(isNew);
      RocksOrderedStore store =
          new RocksOrderedStore(RocksDB.open(tuning.options, folder.toString()), tuning);
      store.watcher.scheduleWithFixedDelay(
          () -> store.watch(freeBytes.getAsLong()), 0, WATCH_MILLIS, MILLISECONDS);
      return store;
    } catch (RocksDBException failure) {
      tuning.close();
      throw failure;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return call(() -> db.get(key));
  }

  @Override
  public byte @Nullable [] peek(byte[] key) {
    byte[] found = call(() -> getCached(key));
    // With an index block out of the cache, RocksDB claims to have found an empty value.
    return found != null && found.length == 0 ? NOT_IN_MEMORY : found;
  }

  /** RocksDB's keyMayExist does the same, but gives "absent" for every error. */
  private byte @Nullable [] getCached(byte[] key) throws RocksDBException {
    try {
      return db.get(tuning.peeks, key);
    } catch (RocksDBException failure) {
      if (wouldWait(failure)) {
        return NOT_IN_MEMORY;
      }
      throw failure;
    }
  }

  private static boolean wouldWait(RocksDBException failure) {
    Status status = failure.getStatus();
    return status != null && status.getCode() == Status.Code.Incomplete;
  }

  @Override
  public Cursor openCursor(byte[] from, byte[] until) {
    return call(() -> new RocksCursor(from, until));
  }

  @Override
  public Batch newBatch() {
    return new RocksBatch();
  }

  @Override
  public void sync() {
    List<DeletedRanges.Keys> ranges = deleted.unflushed();
    run(() -> db.flush(tuning.flushes));
    deleted.onFlushed(ranges);
  }

  @Override
  public void slowTo(double share) {
    // The limiter has a lock, but no thread holds that while it waits or writes.
    long stamp = life.tryReadLock();
    if (stamp != 0) {
      try {
        tuning.writeRate.setBytesPerSecond((long) (share * RocksTuning.WRITTEN_BYTES_PER_SECOND));
      } finally {
        life.unlockRead(stamp);
      }
    }
  }

  @Override
  public boolean compact(byte[] from, byte[] until) {
    return !compactions.isPaused()
        && call(
            () -> {
              try (CompactRangeOptions options = new CompactRangeOptions()) {
                options.setExclusiveManualCompaction(false).setAllowWriteStall(true);
                options.setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
                db.compactRange(db.getDefaultColumnFamily(), from, until, options);
                return true;
              } catch (RocksDBException failure) {
                if (wouldWait(failure)) { // An aborted compaction has the same status.
                  return false;
                }
                throw failure;
              }
            });
  }

  /** Ends a running {@link #compact}, and all later ones. Call it only before {@link #close}. */
  void stopCompacting() {
    watcher.close();
    db.abortAllCompactions();
  }

  @Override
  public List<FileCheck> checks() {
    return call(db::getLiveFilesMetaData).stream()
        .map(file -> new FileCheck(file.size(), () -> run(() -> verify(file))))
        .toList();
  }

  @Override
  public long bytesOnDisk() {
    return call(() -> db.getLongProperty("rocksdb.total-sst-files-size"));
  }

  @Override
  public long bytesIn(byte[] from, byte[] until) {
    return call(() -> deleted.bytesIn(new DeletedRanges.Keys(from, until)));
  }

  @Override
  public long reservedBytes() {
    return call(compactions::neededBytes);
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      watcher.close();
      closed = true;
      life.asWriteLock().lock();
      cursors.forEach(RocksCursor::free);
      db.close();
      tuning.close();
    }
  }

  /**
   * It polls for errors, because the Java binding has no way to name to a listener those of a flush
   * with no log, or of the manifest.
   */
  private void watch(long freeBytes) {
    try {
      run(deleted::dropFiles);
      run(() -> compactions.review(freeBytes, System.nanoTime()));
      if (call(() -> db.getLongProperty("rocksdb.background-errors")) > 0) {
        // A write returns the error, unless RocksDB means to carry on in spite of it.
        try (WriteBatch empty = new WriteBatch()) {
          tryWrite(empty);
        }
        throw new UncheckedIOException(
            new IOException(
                "a flush or a compaction of the state store failed; see " + db.getName() + "/LOG"));
      }
    } catch (RuntimeException failure) {
      backgroundFailure = failure;
    }
  }

  /** Returns false, having written nothing, while both memtables are full. */
  private boolean tryWrite(WriteBatch batch) {
    return call(
        () -> {
          try {
            db.write(tuning.writes, batch);
            return true;
          } catch (RocksDBException failure) {
            if (wouldWait(failure)) {
              return false;
            }
            throw failure;
          }
        });
  }

  private void verify(LiveFileMetaData file) throws RocksDBException {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      Path path = Path.of(file.path(), file.fileName());
      PageCache.drop(path);
      reader.open(path.toString());
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      // Since it was listed, the file may have been compacted away.
      if (db.getLiveFilesMetaData().stream()
          .anyMatch(it -> it.fileName().equals(file.fileName()))) {
        throw failure;
      }
    }
  }

  private void run(Step step) {
    call(
        () -> {
          step.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T call(Call<T> call) {
    RuntimeException earlier = backgroundFailure;
    if (earlier != null) {
      throw earlier;
    }
    long stamp = closed ? 0 : life.tryReadLock();
    if (stamp == 0) {
      throw new IllegalStateException("the state store is closed");
    }
    try {
      return call.run();
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    } finally {
      life.unlockRead(stamp);
    }
  }

  private final class RocksCursor implements Cursor {
    private final Slice until;
    private final ReadOptions options;
    private final RocksIterator pairs;
    private boolean begun;

    RocksCursor(byte[] from, byte[] until) {
      this.until = new Slice(until);
      options = new ReadOptions().setFillCache(false).setIterateUpperBound(this.until);
      pairs = db.newIterator(options);
      pairs.seek(from);
      cursors.add(this);
    }

    @Override
    public boolean next() {
      return call(
          () -> {
            if (begun && pairs.isValid()) {
              pairs.next();
            }
            begun = true;
            if (pairs.isValid()) {
              return true;
            }
            // An iterator also ends when it meets corruption.
            pairs.status();
            return false;
          });
    }

    @Override
    public byte[] key() {
      return call(pairs::key);
    }

    @Override
    public byte[] value() {
      return call(pairs::value);
    }

    @Override
    public void close() {
      // A store that has failed frees its cursors when it closes.
      if (!closed && backgroundFailure == null) {
        run(this::free);
      }
    }

    private void free() {
      cursors.remove(this);
      pairs.close();
      options.close();
      until.close();
    }
  }

  /**
   * Writes RocksDB's own form of a batch, which is also that of its log and so does not change: a
   * sequence number, a count, and tagged records. A native call for each row would cost as much as
   * storing the row does.
   */
  private final class RocksBatch implements Batch {
    private static final int DELETE = 0x0;
    private static final int PUT = 0x1;
    private static final int DELETE_RANGE = 0xF;

    private final ByteWriter records =
        Objects.requireNonNullElseGet(spareBuffer.getAndSet(null), ByteWriter::new)
            .int64(0)
            .int32(0);
    private final List<DeletedRanges.Keys> ranges = new ArrayList<>();
    private int count;

    @Override
    public void put(byte[] key, byte[] value) {
      begin(PUT).bytes(key).bytes(value);
    }

    @Override
    public void delete(byte[] key) {
      begin(DELETE).bytes(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] until) {
      begin(DELETE_RANGE).bytes(from).bytes(until);
      ranges.add(new DeletedRanges.Keys(from, until));
    }

    @Override
    public void commit() {
      byte[] bytes = records.toArray();
      records.truncate(0);
      spareBuffer.set(bytes.length <= MOST_SPARE_BYTES ? records : null);
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
      try (WriteBatch batch = new WriteBatch(bytes)) {
        // A write that waited inside RocksDB would never return if the flush before it failed.
        while (!tryWrite(batch)) {
          LockSupport.parkNanos(STALLED_WRITE_PAUSE_NANOS);
        }
      }
      deleted.onWritten(ranges);
    }

    private ByteWriter begin(int tag) {
      count++;
      return records.int8(tag);
    }
  }
}
