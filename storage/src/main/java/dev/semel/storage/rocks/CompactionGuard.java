package dev.semel.storage.rocks;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps compactions from filling the disk. A compaction frees its input only when it has written
 * all its output, so it may need as much free space as it reads. A node reserves that much, by
 * {@link #neededBytes}. With less, a compaction still runs, since it needs little if its input is
 * mostly dead, and nothing else would free that. It is abandoned if the space does run out, and is
 * tried again ever more rarely, or once there is room for certain. One thread at a time reviews.
 */
final class CompactionGuard {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionGuard.class);

  /**
   * A compaction leaves this much for the log and the checkpoints, or its own size if that is less.
   * It is below a node's reserve, so commands are refused well before compactions stop.
   */
  private static final long LEFT_FREE_BYTES = 256 << 20;

  private static final long MOST_MERGED_BYTES = 16 << 20;

  private static final long FIRST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LONGEST_RETRY_NANOS = TimeUnit.MINUTES.toNanos(20);

  private final RocksDB db;
  private final SstFileManager files;

  /** The version of RocksDB's list of files that the next four fields describe. */
  private long version = -1;

  private long liveBytes;
  private long largestInputBytes;
  private long level0Bytes;

  /** Newest first. */
  private List<SstFileMetaData> level0 = List.of();

  private int level0Trigger = RocksTuning.LEVEL_0_FILES;
  private volatile boolean paused;
  private long pausedNanos;

  /** How long the present or the last pause lasts; 0 if there has been room for certain since. */
  private long retryNanos;

  private volatile long neededBytes;

  CompactionGuard(RocksDB db, SstFileManager files) {
    this.db = db;
    this.files = files;
  }

  /** The free space that the running or the next compaction may yet take. Any thread may ask. */
  long neededBytes() {
    return neededBytes;
  }

  /** Whether compactions wait for room. Any thread may ask. */
  boolean isPaused() {
    return paused;
  }

  void review(long freeBytes, long nowNanos) throws RocksDBException {
    measureLevels();
    // A file that is not live is the running compaction's output, or is about to be deleted.
    long takenBytes = Math.max(0, files.getTotalSize() - liveBytes);
    neededBytes = Math.max(0, largestInputBytes - takenBytes);
    long leftBytes = Math.min(largestInputBytes, LEFT_FREE_BYTES);
    // An abandoned output counts only once it is deleted, or the compaction would begin again.
    long certainBytes = leftBytes + largestInputBytes;
    if (freeBytes >= certainBytes) {
      retryNanos = 0;
    }
    if (!paused && freeBytes < leftBytes) {
      LOG.warn(
          "compactions stop for want of room; {} MB free would be enough",
          certainBytes / 1_000_000 + 1);
      setPaused(true);
      pausedNanos = nowNanos;
      retryNanos = Math.clamp(2 * retryNanos, FIRST_RETRY_NANOS, LONGEST_RETRY_NANOS);
    } else if (paused && freeBytes >= leftBytes && nowNanos - pausedNanos >= retryNanos) {
      LOG.info("compactions go on");
      setPaused(false);
    }
    if (paused) {
      measureLevels(); // A compaction may have ended just before it was stopped.
      mergeNewestFiles(Math.min(freeBytes / 4, MOST_MERGED_BYTES));
    } else {
      boundLevel0(freeBytes - neededBytes - leftBytes);
    }
  }

  private void setPaused(boolean next) throws RocksDBException {
    paused = next;
    setOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(next).build());
    if (next) {
      // This ends the one that is running, and leaves those that are asked for by name possible.
      db.abortAllCompactions();
      db.resumeAllCompactions();
    }
  }

  /**
   * RocksDB applies the options and then records them in a file, which a full disk has no room for.
   * Nothing reads that file, so the node need not halt.
   */
  private void setOptions(MutableColumnFamilyOptions options) throws RocksDBException {
    try {
      db.setOptions(options);
    } catch (RocksDBException failure) {
      if (!String.valueOf(failure.getMessage()).contains("Unable to persist options")) {
        throw failure;
      }
      LOG.warn("going on without a record of the store's options: {}", failure.getMessage());
    }
  }

  /**
   * Every checkpoint adds a file to level 0, even with no client, and each is kept open. So while
   * compactions wait, the newest are merged within that level, as far as they come to this size.
   */
  private void mergeNewestFiles(long mostBytes) throws RocksDBException {
    List<String> names = new ArrayList<>();
    long bytes = 0;
    for (SstFileMetaData file : level0) {
      bytes += file.size();
      if (bytes > mostBytes) {
        break;
      }
      names.add(file.fileName());
    }
    if (names.size() >= RocksTuning.LEVEL_0_FILES / 2) {
      try (CompactionOptions options = new CompactionOptions()) {
        options.setCompression(CompressionType.DISABLE_COMPRESSION_OPTION); // The store's own.
        db.compactFiles(options, names, 0, 0, null);
      }
    }
  }

  /**
   * A snapshot writes a group's rows a second time, and only a compaction frees those of the first
   * copy that lie in level 0. So level 0 is merged early once it is half as large as the space that
   * a compaction would leave to spare.
   */
  private void boundLevel0(long spareBytes) throws RocksDBException {
    int trigger =
        level0Bytes > Math.max(spareBytes, LEFT_FREE_BYTES) / 2 ? 1 : RocksTuning.LEVEL_0_FILES;
    if (trigger != level0Trigger) {
      setOptions(
          MutableColumnFamilyOptions.builder().setLevel0FileNumCompactionTrigger(trigger).build());
      level0Trigger = trigger;
    }
  }

  /** All of level 0 is merged with all of the base level. Other compactions have a limit. */
  private void measureLevels() throws RocksDBException {
    long current = db.getLongProperty("rocksdb.current-super-version-number");
    if (current == version) {
      return;
    }
    version = current;
    List<LevelMetaData> levels = db.getColumnFamilyMetaData().levels();
    LevelMetaData base = levels.get((int) db.getLongProperty("rocksdb.base-level"));
    liveBytes = levels.stream().mapToLong(LevelMetaData::size).sum();
    level0 = levels.getFirst().files();
    level0Bytes = levels.getFirst().size();
    largestInputBytes =
        Math.max(level0Bytes + base.size(), Math.min(liveBytes, RocksTuning.COMPACTION_BYTES));
  }
}
