package dev.semel.storage.rocks;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WriteOptions;

/**
 * RocksDB's settings, and the native objects behind them. journal/decisions/storage/full-disks.md
 * has the figures.
 */
final class RocksTuning implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** Follows the heap, as a node's other limits do. It is 64 MiB for a heap of 4 GB. */
  private static final long MEMTABLE_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** Indexes and filters live in this cache too, so with two memtables it bounds native memory. */
  private static final long CACHE_BYTES = 6 * MEMTABLE_BYTES;

  private static final long DELETED_BYTES_PER_SECOND = 256 * MIB;

  /** Flushes and compactions write evenly, so that the log's syncs never queue behind a burst. */
  static final long WRITTEN_BYTES_PER_SECOND = 96 * MIB;

  private static final long REFILL_MICROS = 10_000;

  /**
   * Each round adds a file that spans all keys, and merging such files rewrites the whole base
   * level. So many are merged at once.
   */
  static final int LEVEL_0_FILES = 24;

  /** The size of the base level. Level 0 is also merged once it is this large. */
  private static final long BASE_BYTES = 1024 * MIB;

  /** The limit of a compaction below the base level. */
  static final long COMPACTION_BYTES = 512 * MIB;

  private static final int NEVER = 1 << 20;

  private final List<AbstractNativeReference> owned = new ArrayList<>();

  final SstFileManager files = own(slowDeleter());

  final RateLimiter writeRate = own(new RateLimiter(WRITTEN_BYTES_PER_SECOND, REFILL_MICROS));

  final Options options =
      own(new Options())
          // One flush and one compaction, so that only one compaction's room is ever needed.
          .setMaxBackgroundJobs(2)
          // Keep every file open, because a peek must not block to open one.
          .setMaxOpenFiles(-1)
          .setRateLimiter(writeRate)
          .setBytesPerSync(MIB / 2)
          .setCompactionReadaheadSize(MIB / 4)
          .setSstFileManager(files)
          .setAllowFAllocate(false)
          .setAvoidUnnecessaryBlockingIO(true)
          .setAvoidFlushDuringShutdown(true)
          .setMaxManifestFileSize(4 * MIB)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setStatsDumpPeriodSec(0)
          .setMaxLogFileSize(MIB)
          .setKeepLogFileNum(3)
          .setWriteBufferSize(MEMTABLE_BYTES)
          // Levels bound a compaction. One of universal compaction may rewrite the whole store.
          .setCompactionStyle(CompactionStyle.LEVEL)
          .setLevel0FileNumCompactionTrigger(LEVEL_0_FILES)
          .setMaxBytesForLevelBase(BASE_BYTES)
          .setMaxCompactionBytes(COMPACTION_BYTES)
          .setTargetFileSizeBase(COMPACTION_BYTES / 16)
          // A stalled checkpoint would refuse commands, where more files only slow some reads.
          .setLevel0SlowdownWritesTrigger(NEVER)
          .setLevel0StopWritesTrigger(NEVER)
          .setSoftPendingCompactionBytesLimit(0)
          .setHardPendingCompactionBytesLimit(0)
          // The log's own compression, so that a log of rows which shrank there fits here too.
          .setCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setCompressionOptions(own(new CompressionOptions()).setLevel(1))
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  // A large row gets a block of its own, so that reading a small one never loads
                  // it.
                  .setBlockSizeDeviation(99)
                  .setFilterPolicy(own(new BloomFilter(10)))
                  .setBlockCache(own(new HyperClockCache(CACHE_BYTES, 0, -1, false)))
                  .setCacheIndexAndFilterBlocks(true)
                  .setPinL0FilterAndIndexBlocksInCache(true));

  /**
   * Do not add insert hints. RocksDB shares a batch's hint between its lists of rows and of range
   * deletions, so a batch that has both corrupts memory when it is written beside another.
   */
  final WriteOptions writes = own(new WriteOptions()).setDisableWAL(true).setNoSlowdown(true);

  final ReadOptions peeks = own(new ReadOptions()).setReadTier(ReadTier.BLOCK_CACHE_TIER);

  final FlushOptions flushes =
      own(new FlushOptions()).setWaitForFlush(true).setAllowWriteStall(true);

  /**
   * @param tablePerGroup whether a compaction gives each group's rows files of their own, which can
   *     be dropped whole, but each take a file descriptor
   */
  RocksTuning(boolean tablePerGroup) {
    if (tablePerGroup) {
      options.setSstPartitionerFactory(own(new SstPartitionerFixedPrefixFactory(Integer.BYTES)));
    }
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }

  /** Frees a dead file a piece at a time. A disk that trims it whole holds up the log's syncs. */
  private static SstFileManager slowDeleter() {
    try {
      return new SstFileManager(Env.getDefault(), null, DELETED_BYTES_PER_SECOND, 1.0, 4 * MIB);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.add(object);
    return object;
  }
}
