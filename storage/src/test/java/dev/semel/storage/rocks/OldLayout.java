package dev.semel.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Row;
import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.Model;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;

/**
 * Writes a store as release 1.0.0 left it when it died in the middle of ingesting a flush. The cli
 * module's tests open folders that the release itself wrote.
 */
final class OldLayout {
  private static final long FLUSH = 7;

  private OldLayout() {}

  /** Group n holds what model n does. */
  static void write(Path folder, List<Model> models) throws Exception {
    NativeLibrary.load();
    Files.createDirectories(folder.resolve("staged"));
    Map<Long, Map<byte[], byte[]>> buckets = new TreeMap<>();
    add(buckets, 0, new Row(new byte[0], new ByteWriter().int64(FLUSH).toArray(), Row.PERMANENT));
    ByteWriter catalog = new ByteWriter().varint(FLUSH).varint(1_000).varint(models.size());
    for (int group = 0; group < models.size(); group++) {
      Model model = models.get(group);
      int generation = 2 * group + 1;
      model.rows().forEach(row -> add(buckets, generation, row));
      // The rows of a generation that the catalog does not name are garbage.
      add(buckets, generation + 1, new Row(Model.key(0), new byte[3], Row.PERMANENT));
      Model.checkpoint(model.op()).writeTo(catalog.varint(group).varint(generation));
      catalog.varint(model.op());
      catalog.list(
          model.rows().stream().map(Row::bucket).distinct().toList(), (it, out) -> out.varint(it));
    }
    Files.write(
        folder.resolve("catalog"),
        ChecksummedFile.wrap(1, out -> out.raw(catalog.array(), 0, catalog.size())));
    writeFiles(folder, buckets);
  }

  private static void writeFiles(Path folder, Map<Long, Map<byte[], byte[]>> buckets)
      throws Exception {
    try (Options options = new Options().setCreateIfMissing(true);
        EnvOptions access = new EnvOptions();
        IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true);
        RocksDB db = RocksDB.open(options, folder.resolve("rocksdb").toString())) {
      int count = 0;
      for (Map.Entry<Long, Map<byte[], byte[]>> bucket : buckets.entrySet()) {
        String path = folder.resolve("staged").resolve(FLUSH + "-" + bucket.getKey()).toString();
        try (SstFileWriter file = new SstFileWriter(access, options)) {
          file.open(path);
          for (Map.Entry<byte[], byte[]> row : bucket.getValue().entrySet()) {
            file.put(row.getKey(), row.getValue());
          }
          file.finish();
        }
        if (count++ % 2 == 1) {
          byte[] name = bucket.getKey().toString().getBytes(US_ASCII);
          try (ColumnFamilyHandle family =
              db.createColumnFamily(new ColumnFamilyDescriptor(name))) {
            db.ingestExternalFile(family, List.of(path), moving);
          }
        }
      }
    }
  }

  private static void add(Map<Long, Map<byte[], byte[]>> buckets, int generation, Row row) {
    byte[] key =
        ByteBuffer.allocate(4 + row.key().length).putInt(generation).put(row.key()).array();
    buckets
        .computeIfAbsent(row.bucket(), _ -> new TreeMap<>(Arrays::compareUnsigned))
        .put(key, row.value());
  }
}
