package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.rows.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** RocksDB with a column family for each bucket. One thread at a time makes and drops them. */
final class Database implements AutoCloseable {
  private final RocksDB db;
  private final RocksTuning tuning;
  private final Map<Long, ColumnFamily> families = new ConcurrentHashMap<>();

  private Database(RocksDB db, RocksTuning tuning) {
    this.db = db;
    this.tuning = tuning;
  }

  static Database open(Path folder, boolean isNew) throws RocksDBException {
    RocksTuning tuning = new RocksTuning();
    try (Options listing = new Options()) {
      List<Long> buckets = new ArrayList<>(List.of(Row.PERMANENT));
      for (byte[] name : RocksDB.listColumnFamilies(listing, folder.toString())) {
        if (!Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)) {
          buckets.add(Long.parseLong(new String(name, US_ASCII)));
        }
      }
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      RocksDB db =
          RocksDB.open(
              tuning.database.setCreateIfMissing(isNew),
              folder.toString(),
              buckets.stream().map(bucket -> describe(bucket, tuning)).toList(),
              handles);
      Database database = new Database(db, tuning);
      for (int i = 0; i < buckets.size(); i++) {
        database.families.put(buckets.get(i), new ColumnFamily(db, handles.get(i), buckets.get(i)));
      }
      return database;
    } catch (RocksDBException failure) {
      tuning.close();
      throw failure;
    }
  }

  RocksTuning tuning() {
    return tuning;
  }

  /** Null if nothing has been flushed to this bucket, or it has been dropped. */
  @Nullable ColumnFamily find(long bucket) {
    return families.get(bucket);
  }

  ColumnFamily findOrCreate(long bucket) throws RocksDBException {
    ColumnFamily family = families.get(bucket);
    if (family == null) {
      family = new ColumnFamily(db, db.createColumnFamily(describe(bucket, tuning)), bucket);
      families.put(bucket, family);
    }
    return family;
  }

  Collection<ColumnFamily> families() {
    return List.copyOf(families.values());
  }

  List<LiveFileMetaData> files() {
    return db.getLiveFilesMetaData();
  }

  /** Drops a family with its files, unless something is reading it just now. */
  boolean tryToDrop(ColumnFamily family) throws RocksDBException {
    return family.tryToDrop() && families.remove(family.bucket(), family);
  }

  /** Cancels running compactions and prevents new ones. */
  void stopBackgroundWork() {
    db.cancelAllBackgroundWork(false);
  }

  /** Waits for every reader. */
  @Override
  public void close() {
    families.values().forEach(ColumnFamily::close);
    db.close();
    tuning.close();
  }

  private static ColumnFamilyDescriptor describe(long bucket, RocksTuning tuning) {
    byte[] name =
        bucket == Row.PERMANENT
            ? RocksDB.DEFAULT_COLUMN_FAMILY
            : Long.toString(bucket).getBytes(US_ASCII);
    return new ColumnFamilyDescriptor(name, tuning.familyOf(bucket));
  }
}
