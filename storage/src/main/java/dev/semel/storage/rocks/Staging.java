package dev.semel.storage.rocks;

import dev.semel.base.ByteWriter;
import dev.semel.rows.Row;
import dev.semel.rows.SortedChanges;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * A flush's files on their way into RocksDB, one for each bucket. RocksDB's Java API ingests into
 * one column family at a time, so atomicity comes from here: the files are made durable, the
 * manifest commits them, and then they are ingested, by the next process if this one dies.
 */
final class Staging {
  /** Holds the number of the last flush that RocksDB has whole. */
  private static final byte[] FLUSH_KEY = BucketTable.prefix(0);

  private final Path folder;
  private final Database database;
  private final RowBuffers buffers = new RowBuffers();

  Staging(Path folder, Database database) {
    this.folder = folder;
    this.database = database;
  }

  /** Writes the states' memtables as durable files. */
  void stage(long flush, Collection<GroupState> states) throws IOException, RocksDBException {
    Map<Long, SstFileWriter> files = new TreeMap<>();
    try {
      fileOf(flush, Row.PERMANENT, files).put(FLUSH_KEY, flushValue(flush));
      for (GroupState state :
          states.stream().sorted(Comparator.comparingInt(GroupState::generation)).toList()) {
        stage(flush, state, files);
      }
      for (SstFileWriter file : files.values()) {
        file.finish();
      }
    } finally {
      files.values().forEach(SstFileWriter::close);
    }
    Folders.sync(folder);
  }

  /**
   * Moves what is left of a committed flush into RocksDB, and deletes any other file. To ingest the
   * last flush's file a second time changes nothing.
   */
  void ingest(long flush) throws IOException, RocksDBException {
    Map<Long, Path> committed = new TreeMap<>(Comparator.reverseOrder());
    String start = flush + "-";
    for (Path file : list()) {
      String name = file.getFileName().toString();
      if (name.startsWith(start)) {
        committed.put(Long.parseLong(name.substring(start.length())), file);
      } else {
        Files.delete(file);
      }
    }
    // The permanent bucket, with the flush's number, goes last.
    for (Map.Entry<Long, Path> file : committed.entrySet()) {
      database.findOrCreate(file.getKey()).ingest(file.getValue(), database.tuning());
    }
  }

  /**
   * Checks that RocksDB holds the last flush. If the end of RocksDB's own MANIFEST is lost, it
   * assumes a crash and silently opens in an earlier state.
   */
  void checkIngested(long flush) throws DamagedDisk, RocksDBException {
    Row row = database.findOrCreate(Row.PERMANENT).get(FLUSH_KEY, FLUSH_KEY);
    if (!Arrays.equals(row == null ? flushValue(0) : row.value(), flushValue(flush))) {
      throw new DamagedDisk("the state store's files are not those of its catalog's last flush");
    }
  }

  private void stage(long flush, GroupState state, Map<Long, SstFileWriter> files)
      throws RocksDBException {
    Long2ObjectMap<Output> outputs = new Long2ObjectOpenHashMap<>();
    state.tables().forEach(table -> outputs.put(table.bucket(), new Output(flush, table, files)));
    SortedChanges changes = Memtable.merged(state.memtables());
    for (int i = 0; i < changes.size(); i++) {
      // A bucket with no table has expired, and needs neither rows nor deletes.
      Output replaced = outputs.get(changes.replaces(i));
      if (replaced != null && (changes.isDelete(i) || changes.replaces(i) != changes.bucket(i))) {
        replaced.delete(changes.key(i));
      }
      Output target = outputs.get(changes.bucket(i));
      if (!changes.isDelete(i) && target != null) {
        target.put(changes, i);
      }
    }
    outputs.values().forEach(Output::finish);
  }

  private SstFileWriter fileOf(long flush, long bucket, Map<Long, SstFileWriter> files)
      throws RocksDBException {
    SstFileWriter file = files.get(bucket);
    if (file == null) {
      file = database.tuning().newFileWriter(bucket);
      files.put(bucket, file);
      file.open(folder.resolve(flush + "-" + bucket).toString());
    }
    return file;
  }

  private List<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private static byte[] flushValue(long flush) {
    return new ByteWriter().int64(flush).toArray();
  }

  /** One table's part of a file. RocksDB refuses an empty file, so it is opened on first use. */
  private final class Output {
    private final long flush;
    private final BucketTable table;
    private final Map<Long, SstFileWriter> files;
    private final LongArrayList added = new LongArrayList();
    private @Nullable SstFileWriter file;
    private int deleted;

    Output(long flush, BucketTable table, Map<Long, SstFileWriter> files) {
      this.flush = flush;
      this.table = table;
      this.files = files;
    }

    void put(SortedChanges changes, int index) throws RocksDBException {
      buffers.begin(table.generation(), changes.length(index));
      changes.copyKey(index, buffers.key);
      changes.copyValue(index, buffers.value);
      buffers.putIn(file());
      added.add(KeyFilter.hash(changes, index));
    }

    private SstFileWriter file() throws RocksDBException {
      if (file == null) {
        file = fileOf(flush, table.bucket(), files);
      }
      return file;
    }

    void delete(byte[] rowKey) throws RocksDBException {
      file().delete(table.storedKey(rowKey));
      deleted++;
    }

    void finish() {
      table.note(added.elements(), added.size(), deleted);
    }
  }
}
