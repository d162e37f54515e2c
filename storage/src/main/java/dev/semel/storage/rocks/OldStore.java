package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.base.ByteReader;
import dev.semel.rows.Row;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.DBOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads the store of release 1.0.0, and leaves it as that release could still open it. Each expiry
 * bucket is a column family, and a key is a group's generation followed by the row's key. This is
 * the only class that knows that layout.
 */
final class OldStore implements AutoCloseable {
  /** The folders beside the catalog. */
  static final List<String> FOLDERS = List.of("rocksdb", "staged", "incoming");

  /** One group. Its buckets include the permanent one. */
  record Group(
      int number,
      int generation,
      Checkpoint checkpoint,
      long watermarkSeconds,
      List<Long> buckets) {}

  /** The contents of the catalog. {@code flush} counts the flushes, and is 0 in a new store. */
  record Manifest(long flush, List<Group> groups) {
    static Manifest readFrom(ByteReader in) {
      long flush = in.varint();
      in.varint(); // The next generation.
      return new Manifest(flush, in.list(Manifest::readGroup));
    }

    private static Group readGroup(ByteReader in) {
      return new Group(
          in.varint32(),
          in.varint32(),
          Checkpoint.readFrom(in),
          in.varint(),
          in.list(ByteReader::varint));
    }
  }

  static {
    NativeLibrary.load();
  }

  private final DBOptions options = new DBOptions();
  private final ColumnFamilyOptions familyOptions =
      new ColumnFamilyOptions()
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setDisableAutoCompactions(true);
  private final Map<Long, ColumnFamilyHandle> families = new HashMap<>();
  private final RocksDB db;

  OldStore(Path folder) throws DamagedDisk, RocksDBException {
    if (!Files.exists(folder.resolve("rocksdb/CURRENT"))) {
      throw new DamagedDisk("the state store has a catalog but no rocksdb/CURRENT");
    }
    String path = folder.resolve("rocksdb").toString();
    List<Long> buckets = new ArrayList<>(List.of(Row.PERMANENT));
    try (Options listing = new Options()) {
      RocksDB.listColumnFamilies(listing, path).stream()
          .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY))
          .forEach(name -> buckets.add(Long.parseLong(new String(name, US_ASCII))));
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    db = RocksDB.open(options, path, buckets.stream().map(this::describe).toList(), handles);
    for (int i = 0; i < buckets.size(); i++) {
      families.put(buckets.get(i), handles.get(i));
    }
  }

  /**
   * Ingests what is left of the last flush, as that release did at boot, and checks that RocksDB
   * then has it. The permanent bucket's file holds the flush's number, so it goes last.
   */
  void finishFlush(Path folder, long flush) throws DamagedDisk, IOException, RocksDBException {
    Map<Long, Path> staged = new TreeMap<>(Comparator.reverseOrder());
    if (Files.exists(folder.resolve("staged"))) {
      try (Stream<Path> files = Files.list(folder.resolve("staged"))) {
        for (Path file : files.toList()) {
          String name = file.getFileName().toString();
          if (name.startsWith(flush + "-")) {
            staged.put(Long.parseLong(name.substring(name.indexOf('-') + 1)), file);
          }
        }
      }
    }
    try (IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
      for (Map.Entry<Long, Path> file : staged.entrySet()) {
        if (!families.containsKey(file.getKey())) {
          families.put(file.getKey(), db.createColumnFamily(describe(file.getKey())));
        }
        db.ingestExternalFile(
            families.get(file.getKey()), List.of(file.getValue().toString()), moving);
      }
    }
    byte[] ingested = db.get(new byte[Integer.BYTES]);
    if (!Arrays.equals(ingested, ByteBuffer.allocate(Long.BYTES).putLong(flush).array())) {
      throw new DamagedDisk("the state store's files are not those of its catalog's last flush");
    }
  }

  /** Gives the keys and values of a group's rows in one bucket, in key order. Thread-safe. */
  void forEachRow(Group group, long bucket, BiConsumer<byte[], byte[]> action)
      throws RocksDBException {
    ColumnFamilyHandle family = families.get(bucket);
    if (family == null) {
      return;
    }
    try (ReadOptions once = new ReadOptions().setFillCache(false);
        RocksIterator rows = db.newIterator(family, once)) {
      rows.seek(ByteBuffer.allocate(Integer.BYTES).putInt(group.generation).array());
      for (; rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (ByteBuffer.wrap(key).getInt() != group.generation) {
          return;
        }
        action.accept(Arrays.copyOfRange(key, Integer.BYTES, key.length), rows.value());
      }
      rows.status();
    }
  }

  @Override
  public void close() {
    families.values().forEach(ColumnFamilyHandle::close);
    db.close();
    familyOptions.close();
    options.close();
  }

  private ColumnFamilyDescriptor describe(long bucket) {
    byte[] name =
        bucket == Row.PERMANENT
            ? RocksDB.DEFAULT_COLUMN_FAMILY
            : Long.toString(bucket).getBytes(US_ASCII);
    return new ColumnFamilyDescriptor(name, familyOptions);
  }
}
