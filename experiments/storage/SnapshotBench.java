import dev.semel.engine.store.KeyHash;
import dev.semel.engine.store.Row;
import dev.semel.host.wire.SnapshotMessage.Chunk;
import dev.semel.storage.StateStore;
import dev.semel.storage.rocks.RocksStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/**
 * The CPU that snapshots of all of a node's groups cost their source and their taker, on one thread
 * and with no network. First as rows, as a node sends them; then as files that the source builds.
 * Arguments: folder, rounds of {@link StoreBench}.
 */
public final class SnapshotBench {
  private static final int CHUNK_BYTES = 1 << 20;

  private long rows;
  private long wireBytes;
  private long sourceNanos;

  private SnapshotBench() {}

  private interface Design {
    void copy(SnapshotBench bench, int group, StateStore.Snapshot snapshot) throws Exception;
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    try (StateStore source = RocksStore.open(folder.resolve("source"));
        StateStore taker = RocksStore.open(folder.resolve("taker"))) {
      StoreBench.fill(source, Integer.parseInt(args[1]));
      Thread.sleep(10_000); // For the source's compactions.
      time("rows", source, (bench, group, snapshot) -> bench.asRows(group, snapshot, taker));
      time("files", source, (bench, _, snapshot) -> bench.asFiles(snapshot, folder));
    }
  }

  private static void time(String name, StateStore source, Design design) throws Exception {
    SnapshotBench bench = new SnapshotBench();
    long cpuBefore = StoreBench.processNanos();
    for (int group : source.checkpoints().keySet()) {
      try (StateStore.Snapshot snapshot = source.openSnapshot(group)) {
        design.copy(bench, group, snapshot);
      }
    }
    System.out.printf(
        "%s: %.1f million rows, %.0f MB sent, source %.1f s, taker and background %.1f s%n",
        name,
        bench.rows / 1e6,
        bench.wireBytes / 1e6,
        bench.sourceNanos / 1e9,
        (StoreBench.processNanos() - cpuBefore - bench.sourceNanos) / 1e9);
  }

  private void asRows(int group, StateStore.Snapshot snapshot, StateStore taker) {
    StateStore.Install install = taker.beginInstall(group);
    for (boolean more = true; more; ) {
      long began = StoreBench.threadNanos();
      List<Row> read = snapshot.next(CHUNK_BYTES);
      Chunk chunk = Chunk.of(0, 0, snapshot.checkpoint(), read);
      sourceNanos += StoreBench.threadNanos() - began;
      rows += read.size();
      wireBytes += chunk.packed().length;
      install.add(chunk.rows());
      more = !read.isEmpty();
    }
    install.commit(snapshot.checkpoint());
  }

  /** The taker only writes each file, and scans it for its key filter. It is not ingested. */
  private void asFiles(StateStore.Snapshot snapshot, Path folder) throws Exception {
    try (BloomFilter filter = new BloomFilter(10);
        Options options = new Options();
        EnvOptions env = new EnvOptions()) {
      options.setTableFormatConfig(
          new BlockBasedTableConfig().setBlockSize(16 << 10).setFilterPolicy(filter));
      options.setCompressionType(CompressionType.LZ4_COMPRESSION);
      long began = StoreBench.threadNanos();
      Map<Long, SstFileWriter> files = new HashMap<>();
      ByteBuffer key = ByteBuffer.allocateDirect(1 << 16);
      ByteBuffer value = ByteBuffer.allocateDirect(1 << 16);
      for (List<Row> read = snapshot.next(CHUNK_BYTES);
          !read.isEmpty();
          read = snapshot.next(CHUNK_BYTES)) {
        rows += read.size();
        for (Row row : read) {
          SstFileWriter file = files.get(row.bucket());
          if (file == null) {
            file = new SstFileWriter(env, options);
            file.open(folder.resolve("built-" + row.bucket()).toString());
            files.put(row.bucket(), file);
          }
          file.put(key.clear().put(row.key()).flip(), value.clear().put(row.value()).flip());
        }
      }
      for (SstFileWriter file : files.values()) {
        file.finish();
        file.close();
      }
      sourceNanos += StoreBench.threadNanos() - began;
      for (long bucket : files.keySet()) {
        Path built = folder.resolve("built-" + bucket);
        wireBytes += Files.size(built);
        scan(Files.write(folder.resolve("taken"), Files.readAllBytes(built)), options);
      }
    }
  }

  private static void scan(Path file, Options options) throws Exception {
    try (SstFileReader reader = new SstFileReader(options);
        ReadOptions reading = new ReadOptions().setFillCache(false)) {
      reader.open(file.toString());
      try (SstFileReaderIterator keys = reader.newIterator(reading)) {
        for (keys.seekToFirst(); keys.isValid(); keys.next()) {
          byte[] key = keys.key();
          long _ = KeyHash.of(key, 0, key.length, 0);
        }
      }
    }
  }
}
