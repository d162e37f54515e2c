package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/**
 * RocksDB's settings, and the native objects behind them. journal/state-store.md has the figures.
 */
final class RocksTuning implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** Indexes and filters live in this cache too, so it bounds nearly all native memory. */
  private static final long CACHE_BYTES = 384 * MIB;

  private static final long DELETED_BYTES_PER_SECOND = 256 * MIB;
  private static final int NEVER = 1 << 20;

  static {
    NativeLibrary.load();
  }

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final Cache cache = own(new HyperClockCache(CACHE_BYTES, 0, -1, false));

  final DBOptions database =
      own(new DBOptions())
          .setMaxBackgroundJobs(4)
          // Keep every file open, because a peek must not block to open one.
          .setMaxOpenFiles(-1)
          // A large file is written back as it grows, so that no sync of the log waits behind it.
          .setBytesPerSync(MIB)
          .setCompactionReadaheadSize(MIB / 4)
          .setSstFileManager(own(slowDeleter()))
          .setAllowFAllocate(false)
          .setAvoidUnnecessaryBlockingIO(true)
          .setAvoidFlushDuringShutdown(true)
          .setMaxManifestFileSize(4 * MIB)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setStatsDumpPeriodSec(0)
          .setMaxLogFileSize(MIB)
          .setKeepLogFileNum(3);

  /**
   * For small rows that are rewritten and read all the time: few sorted runs, and no compression.
   */
  private final ColumnFamilyOptions permanent =
      family(4 << 10, 8, 200).setCompressionType(CompressionType.NO_COMPRESSION);

  /** Rows that are written about once and seldom read. A short bucket is never compacted. */
  private final ColumnFamilyOptions expiring =
      family(16 << 10, 32, NEVER).setCompressionType(CompressionType.LZ4_COMPRESSION);

  private final Options permanentFiles = own(new Options(database, permanent));
  private final Options expiringFiles = own(new Options(database, expiring));
  private final EnvOptions fileAccess = own(new EnvOptions(database));

  final IngestExternalFileOptions ingest = own(new IngestExternalFileOptions()).setMoveFiles(true);
  final WriteOptions unlogged = own(new WriteOptions()).setDisableWAL(true);

  ColumnFamilyOptions familyOf(long bucket) {
    return bucket == Row.PERMANENT ? permanent : expiring;
  }

  SstFileWriter newFileWriter(long bucket) {
    return new SstFileWriter(fileAccess, bucket == Row.PERMANENT ? permanentFiles : expiringFiles);
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }

  private ColumnFamilyOptions family(int blockBytes, int maxRuns, int maxGarbagePercent) {
    BlockBasedTableConfig files =
        new BlockBasedTableConfig()
            .setBlockSize(blockBytes)
            .setFilterPolicy(own(new BloomFilter(10)))
            .setBlockCache(cache)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    return own(new ColumnFamilyOptions())
        .setTableFormatConfig(files)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setSizeRatio(20)
                .setMaxSizeAmplificationPercent(maxGarbagePercent))
        .setLevel0FileNumCompactionTrigger(maxRuns)
        .setLevel0SlowdownWritesTrigger(NEVER)
        .setLevel0StopWritesTrigger(NEVER)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
        .setTargetFileSizeBase(256 * MIB)
        .setWriteBufferSize(MIB);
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
