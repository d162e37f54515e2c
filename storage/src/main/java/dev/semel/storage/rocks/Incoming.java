package dev.semel.storage.rocks;

import dev.semel.rows.Row;
import dev.semel.storage.Folders;
import dev.semel.vsr.log.Checkpoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * A snapshot on its way into the store. Its rows come sorted, so they go straight into files of
 * their own, without the flush lock and with no sorting.
 */
final class Incoming {
  /** Bounds the memory for a file's index and filter. */
  private static final int MOST_ROWS_A_FILE = 1 << 20;

  private final Path folder;
  private final int generation;
  private final Database database;
  private final TreeMap<Long, Part> parts = new TreeMap<>();
  private final RowBuffers buffers = new RowBuffers();

  private volatile long bytes;

  Incoming(Path folder, int generation, Database database) {
    this.folder = folder;
    this.generation = generation;
    this.database = database;
    parts.put(Row.PERMANENT, new Part(Row.PERMANENT));
  }

  /** Makes the folder, without what an earlier process left in it. */
  static void clear(Path folder) throws IOException {
    if (Files.exists(folder)) {
      Folders.delete(folder);
    }
    Files.createDirectory(folder);
  }

  int generation() {
    return generation;
  }

  /** About the size of its files. */
  long bytes() {
    return bytes;
  }

  synchronized void add(List<Row> rows) throws RocksDBException {
    Part part = null;
    for (Row row : rows) {
      if (part == null || part.bucket != row.bucket()) {
        part = parts.computeIfAbsent(row.bucket(), Part::new);
      }
      part.put(row);
    }
    long sum = 0;
    for (Part each : parts.values()) {
      sum += each.bytes();
    }
    bytes = sum;
  }

  synchronized void finish() throws RocksDBException {
    for (Part part : parts.values()) {
      part.finishFile();
    }
  }

  /** Moves the finished files into RocksDB, and returns the state that they make up. */
  synchronized GroupState ingest(Checkpoint checkpoint) throws RocksDBException {
    List<BucketTable> tables = new ArrayList<>();
    for (Part part : parts.reversed().values()) {
      for (Path file : part.files) {
        database.findOrCreate(part.bucket).ingest(file, database.tuning());
      }
      tables.add(part.table());
    }
    return new GroupState(generation, checkpoint, 0, List.copyOf(tables), List.of());
  }

  synchronized void discard() throws IOException {
    close();
    for (Part part : parts.values()) {
      for (Path file : part.files) {
        Files.delete(file);
      }
    }
  }

  synchronized void close() {
    parts.values().forEach(Part::closeFile);
  }

  /** One bucket's rows. */
  private final class Part {
    final long bucket;
    final List<Path> files = new ArrayList<>();

    /** Of the keys in the open file. */
    private final LongArrayList hashes = new LongArrayList();

    private @Nullable SstFileWriter file;
    private @Nullable BucketTable table;
    private long finishedBytes;

    Part(long bucket) {
      this.bucket = bucket;
    }

    void put(Row row) throws RocksDBException {
      if (file == null) {
        file = database.tuning().newFileWriter(bucket);
        files.add(folder.resolve(generation + "-" + bucket + "-" + files.size()));
        file.open(files.getLast().toString());
      }
      buffers.begin(generation, row.key().length + row.value().length);
      buffers.key.put(row.key());
      buffers.value.put(row.value());
      buffers.putIn(file);
      hashes.add(KeyFilter.hash(row.key()));
      if (hashes.size() == MOST_ROWS_A_FILE) {
        finishFile();
      }
    }

    /** Made late, so that its filter has the right size, with some room to grow. */
    BucketTable table() {
      if (table == null) {
        table = BucketTable.empty(generation, bucket, hashes.size() * 5L / 4);
      }
      return table;
    }

    long bytes() throws RocksDBException {
      return finishedBytes + (file == null ? 0 : file.fileSize());
    }

    void finishFile() throws RocksDBException {
      if (file != null) {
        file.finish();
        finishedBytes += file.fileSize();
        closeFile();
        table().note(hashes.elements(), hashes.size(), 0);
        hashes.clear();
      }
    }

    void closeFile() {
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }
}
