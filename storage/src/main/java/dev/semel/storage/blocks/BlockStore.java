package dev.semel.storage.blocks;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.semel.base.ByteReader;
import dev.semel.rows.Erasure;
import dev.semel.rows.GroupChanges;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Disk;
import dev.semel.storage.FileCheck;
import dev.semel.storage.KeyMapUse;
import dev.semel.storage.OrderedStore;
import dev.semel.storage.StateStore;
import dev.semel.storage.blockfile.BlockFile;
import dev.semel.storage.blockfile.BlockFolder;
import dev.semel.storage.blockfile.FileAppender;
import dev.semel.storage.blockfile.FrameCursor;
import dev.semel.storage.blockfile.SortedIndex;
import dev.semel.storage.hot.HotFiles;
import dev.semel.storage.hot.HotRows;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The state store. A write appends its blocks to their files and syncs them, and then commits one
 * batch with the permanent rows and the group's record. So whatever part of the ordered store a
 * crash keeps, the files that it lists are whole. This object's monitor is the flush lock.
 */
public final class BlockStore implements StateStore {
  /** How often {@link #maintain} should be called. It sets the pace of deleting. */
  public static final long MAINTAIN_NANOS = MILLISECONDS.toNanos(100);

  /** A disk that frees much more at once may hold up the log's syncs. */
  private static final long DELETED_BYTES_A_STEP = 24 << 20;

  /** Replicas that have gone are compacted away this often, and not while a node is starting. */
  private static final long DELETED_PAUSE_MILLIS = 120_000;

  private static final long SCRUBBED_BYTES_A_STEP = 3 << 20;

  /**
   * None of these bears on safety.
   *
   * @param fileBytes a file is sealed at this length. Replicas share files only if they agree on
   *     it.
   * @param keyMapBytes the heap for the maps that say which keys are absent, and for the indexes of
   *     open files and row logs
   * @param bootCheckBytes how much of the store a boot verifies, beside the open files
   * @param scrubPauseNanos the time between two passes over all files
   */
  public record Settings(
      int fileBytes, long keyMapBytes, long bootCheckBytes, long scrubPauseNanos) {
    public static final Settings DEFAULT =
        new Settings(FileAppender.MOST_FILE_BYTES, 640 << 20, 256 << 20, HOURS.toNanos(6));

    public Settings {
      if (fileBytes > FileAppender.MOST_FILE_BYTES) {
        throw new IllegalArgumentException("an index cannot address " + fileBytes + " bytes");
      }
    }

    /** A group's row log is about this long at most, since cleaning reads it into the heap. */
    int rowLogBytes() {
      return Math.clamp(keyMapBytes / 16, 0, Math.min(2 * fileBytes, HotRows.MOST_LOG_BYTES));
    }

    public Settings withKeyMapBytes(long bytes) {
      return new Settings(fileBytes, bytes, bootCheckBytes, scrubPauseNanos);
    }
  }

  private final Settings settings;
  private final OrderedStore ordered;
  private final BlockFolder folder;
  private final PermanentRows permanent;
  private final SpareFiles spares;
  private final KeyMapBudget keyMaps;
  private final Scrubber scrubber;
  private final AtomicLong followedBytes = new AtomicLong();
  private final Map<Integer, StoredGroup> groups = new ConcurrentSkipListMap<>();

  /** What the last flush wrote to its file. */
  private FlushRecord lastFlush;

  // Only the thread that erases uses these.
  private @Nullable Eraser eraser;
  private long compactedMillis;
  private Iterator<StoredGroup> toErase = Collections.emptyIterator();

  private volatile long orderedBytes;
  private volatile Map<Integer, Long> groupBytes = Map.of();
  private volatile boolean closed;

  /** The first failure. Nothing is written after it, since a write may be half done. */
  private volatile @Nullable RuntimeException failure;

  private BlockStore(
      Disk disk, OrderedStore ordered, Settings settings, FlushRecord stored, boolean inParallel)
      throws DamagedDisk {
    this.settings = settings;
    this.ordered = ordered;
    lastFlush = stored;
    folder = new BlockFolder(disk);
    permanent = new PermanentRows(ordered);
    spares = new SpareFiles(folder);
    keyMaps = new KeyMapBudget(settings.keyMapBytes());
    Map<Integer, GroupState> states = new ConcurrentSkipListMap<>();
    Runnable load =
        () ->
            StreamSupport.stream(
                    List.copyOf(permanent.readRecords().entrySet()).spliterator(), inParallel)
                .forEach(
                    record -> {
                      GroupState state = GroupState.load(record.getValue(), folder);
                      states.put(record.getKey(), state);
                      groups.put(record.getKey(), newGroup(record.getKey(), state));
                    });
    if (inParallel) {
      try (ForkJoinPool pool =
          new ForkJoinPool(
              Runtime.getRuntime().availableProcessors(),
              BlockStore::yieldingThread,
              null,
              false)) {
        pool.submit(load).join();
      }
    } else {
      load.run();
    }
    stored.checkReachedBy(states);
    scrubber = new Scrubber(this::checks, settings.scrubPauseNanos());
    scrubber.check(settings.bootCheckBytes(), inParallel);
    permanent.keepOnly(states.values().stream().map(GroupState::generation).toList());
    folder.releaseUnheld();
  }

  /**
   * Opens the store, or makes an empty one. The caller keeps both ports, and closes them last.
   *
   * @param disk its syncs must call back before they return
   * @throws DamagedDisk if a file is missing or altered; in a store too large to check at once,
   *     corruption may show later, as {@link CorruptStore}
   * @throws dev.semel.storage.NewerFormat if a later release wrote the store
   */
  public static BlockStore open(Disk disk, OrderedStore ordered, Settings settings)
      throws DamagedDisk, IOException {
    return open(disk, ordered, settings, /* inParallel= */ false);
  }

  /** Opening takes every core for a moment, and other nodes on the machine may be serving. */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private static ForkJoinWorkerThread yieldingThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setPriority(Thread.MIN_PRIORITY);
    return thread;
  }

  /** The same, and it may read, check and index several groups' files at once. */
  public static BlockStore open(
      Disk disk, OrderedStore ordered, Settings settings, boolean inParallel)
      throws DamagedDisk, IOException {
    try {
      boolean isNew = !disk.list().contains(FlushRecord.NAME);
      FlushRecord stored = isNew ? new FlushRecord(List.of()) : FlushRecord.readFrom(disk);
      BlockStore store = new BlockStore(disk, ordered, settings, stored, inParallel);
      if (!isNew) {
        // The last process may have died between renaming the flush record and syncing that.
        store.folder.syncNames();
      } else if (store.groups.isEmpty()) {
        store.folder.replace(FlushRecord.NAME, stored.encode());
      } else {
        throw new DamagedDisk("the state store has lost its file " + FlushRecord.NAME);
      }
      store.flush();
      // The log may need this space before it can start.
      store.folder.deleteGarbage(Long.MAX_VALUE);
      return store;
    } catch (CorruptStore | ByteReader.Malformed damage) {
      throw new DamagedDisk(String.valueOf(damage.getMessage()), damage);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  @Override
  public Map<Integer, Checkpoint> checkpoints() {
    checkUsable();
    return recordWithout(null).checkpoints();
  }

  @Override
  public Rows rows(int group) {
    checkOpen();
    return group(group);
  }

  /** Every row of a group, in key order. It opens every block, so it is for tests and tools. */
  public List<Row> allRows(int group) {
    checkOpen();
    return group(group).allRows();
  }

  @Override
  public void write(int group, Checkpoint checkpoint, GroupChanges changes) {
    change(
        () ->
            group(group).write(checkpoint, changes, settings.fileBytes(), settings.rowLogBytes()));
  }

  @Override
  public void slowTo(double share) {
    ordered.slowTo(share);
  }

  @Override
  public void flush() {
    flushWithout(null);
  }

  @Override
  public @Nullable Snapshot openSnapshot(int group, byte[] inventory, boolean filesOnly) {
    checkUsable();
    return group(group)
        .whileStill(
            it ->
                it == null
                    ? null
                    : new SnapshotSender(
                        folder, permanent, it, inventory, filesOnly ? null : new byte[0]));
  }

  @Override
  public @Nullable Snapshot followSnapshot(int number, byte[] inventory, long memoryBytes) {
    checkUsable();
    StoredGroup group = group(number);
    FollowingSnapshot.Memory memory = new FollowingSnapshot.Memory(followedBytes, memoryBytes);
    return group.whileStill(
        it ->
            it == null
                ? null
                : new FollowingSnapshot(group, it, folder, permanent, inventory, memory));
  }

  @Override
  public Install beginInstall(int group) {
    checkUsable();
    SnapshotInstaller installer =
        group(group)
            .whileStill(
                present ->
                    new SnapshotInstaller(
                        folder,
                        new ArrivingRows(folder, permanent, settings.rowLogBytes()),
                        present,
                        spares.hold(group)));
    return new Install() {
      @Override
      public byte[] inventory() {
        return installer.inventory();
      }

      @Override
      public void add(byte[] chunk) {
        change(() -> installer.add(chunk));
      }

      @Override
      public void commit(Checkpoint checkpoint) {
        change(() -> replace(group, installer.finish(checkpoint)));
      }

      @Override
      public void abort() {
        spares.add(group, installer.sealedFiles());
        change(installer::abort);
      }
    };
  }

  @Override
  public void drop(int group) {
    change(() -> replace(group, null));
  }

  @Override
  public long bytesOnDisk() {
    return folder.bytes() + orderedBytes;
  }

  @Override
  public Map<Integer, Long> groupBytes() {
    return groupBytes;
  }

  @Override
  public KeyMapUse keyMapUse() {
    return keyMaps.use();
  }

  @Override
  public boolean prepareToLead(int group) {
    return keyMaps.prepareToLead(group(group));
  }

  @Override
  public long reservedBytes() {
    checkUsable();
    return ordered.reservedBytes();
  }

  /**
   * Does a little of the background work: deletes expired files, verifies checksums and builds key
   * maps. One thread at a time calls it. A failure is thrown by the next write, flush or {@link
   * #reservedBytes}.
   *
   * @return whether to call again at once, since more key maps may be missing
   */
  public boolean maintain(long nowNanos) {
    if (closed || failure != null) {
      return false;
    }
    spares.tick(nowNanos);
    try {
      if (keyMaps.review(groups.values(), nowNanos)) {
        return true;
      }
      folder.deleteGarbage(DELETED_BYTES_A_STEP);
      scrubber.step(nowNanos, SCRUBBED_BYTES_A_STEP);
    } catch (RuntimeException cause) {
      fail(cause);
    }
    return false;
  }

  /**
   * Takes a step of the {@link Erasure}s under way, or looks at one more group. Once the oldest of
   * a group is this old, all of them are done together. One thread at a time calls it, and a
   * failure shows as one of {@link #maintain} does.
   */
  public void erase(long wallMillis, long delayMillis) {
    if (closed || failure != null) {
      return;
    }
    try {
      if (eraser != null) {
        eraser = eraser.step() ? eraser : null;
      } else if (!toErase.hasNext()) {
        compactDeletedIfDue(wallMillis, Math.min(delayMillis, DELETED_PAUSE_MILLIS));
        toErase = groups.values().iterator();
      } else {
        StoredGroup group = toErase.next();
        // One from the future was stamped by a wrong clock, and must not wait for that time.
        if (Erasure.oldestIn(group, 1).stream()
            .anyMatch(it -> Math.abs(wallMillis - it.wallMillis()) >= delayMillis)) {
          eraser =
              group.whileStill(it -> it == null ? null : new Eraser(group, it, folder, permanent));
        }
      }
    } catch (RuntimeException cause) {
      fail(cause);
    }
  }

  private void compactDeletedIfDue(long wallMillis, long pauseMillis) {
    compactedMillis = compactedMillis == 0 ? wallMillis : compactedMillis;
    if (Math.abs(wallMillis - compactedMillis) >= pauseMillis) {
      compactedMillis = wallMillis;
      permanent.compactDeleted();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  /**
   * If the group goes or moves back, the flush record forgets it first. Otherwise a boot after a
   * crash would find less than the flush record lists, and take that for damage.
   */
  private synchronized void replace(int number, @Nullable GroupState next) {
    StoredGroup group = group(number);
    GroupState before = group.committed();
    if (before != null && (next == null || next.checkpoint().op() < before.checkpoint().op())) {
      flushWithout(group);
    }
    group.replace(next);
    flush();
  }

  private synchronized void flushWithout(@Nullable StoredGroup omitted) {
    change(
        () -> {
          // Both are taken before the sync, so it covers the batches that they stand on.
          List<BlockFolder.Usage> released = folder.takeReleased();
          FlushRecord next = recordWithout(omitted);
          ordered.sync();
          if (!next.equals(lastFlush)) {
            folder.replace(FlushRecord.NAME, next.encode());
            lastFlush = next;
          }
          folder.allowDeleting(released);
          orderedBytes = ordered.bytesOnDisk();
          groupBytes =
              groups.entrySet().stream()
                  .filter(it -> it.getValue().committed() != null)
                  .collect(toUnmodifiableMap(Map.Entry::getKey, it -> it.getValue().bytesOnDisk()));
        });
  }

  private FlushRecord recordWithout(@Nullable StoredGroup omitted) {
    List<FlushRecord.Flushed> flushed = new ArrayList<>();
    groups.forEach(
        (number, group) -> {
          GroupState state = group.committed();
          if (state != null && !group.equals(omitted)) {
            flushed.add(new FlushRecord.Flushed(number, state.checkpoint()));
          }
        });
    return new FlushRecord(flushed);
  }

  private List<FileCheck> checks() {
    List<FileCheck> checks = new ArrayList<>(ordered.checks());
    groups.values().stream()
        .map(StoredGroup::committed)
        .filter(Objects::nonNull)
        .flatMap(state -> state.files().stream())
        .forEach(file -> checks.add(new FileCheck(file.bytes(), () -> verify(file))));
    groups
        .values()
        .forEach(
            group -> {
              GroupState state = group.committed();
              if (state != null && !state.hot().equals(HotFiles.NONE)) {
                checks.add(
                    new FileCheck(
                        state.hot().own().stream().mapToLong(BlockFile::bytes).sum(),
                        () -> verifyHotFiles(group)));
              }
            });
    return checks;
  }

  private void verifyHotFiles(StoredGroup group) {
    HotFiles hot =
        group.whileStill(
            state -> {
              HotFiles present = state == null ? HotFiles.NONE : state.hot();
              folder.hold(present.all());
              return present;
            });
    try {
      hot.own().forEach(folder::dropCached);
      hot.verify(folder);
    } finally {
      folder.release(hot.all());
    }
  }

  private void verify(BlockFile file) {
    if (!folder.tryHold(file)) {
      return;
    }
    try {
      folder.dropCached(file);
      for (FrameCursor frames = new FrameCursor(folder, file); frames.hasNext(); ) {
        frames.next();
      }
      if (file.isSealed()) {
        new SortedIndex(folder, file).forEachHash(_ -> {});
      }
    } finally {
      folder.release(List.of(file));
    }
  }

  private StoredGroup group(int number) {
    return groups.computeIfAbsent(number, _ -> newGroup(number, null));
  }

  private StoredGroup newGroup(int number, @Nullable GroupState state) {
    return new StoredGroup(number, state, folder, permanent);
  }

  private void change(Runnable work) {
    checkUsable();
    try {
      work.run();
    } catch (CorruptStore | UncheckedIOException cause) {
      fail(cause);
      throw cause;
    }
  }

  private void fail(RuntimeException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
  }

  private void checkUsable() {
    checkOpen();
    RuntimeException earlier = failure;
    if (earlier != null) {
      throw earlier;
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the state store is closed");
    }
  }
}
