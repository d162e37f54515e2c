package dev.semel.storage.rocks;

import dev.semel.rows.Change;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.vsr.log.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The state store of a real node. A write only publishes its changes in memory; a flush turns all
 * of them into one sorted file for each bucket. This object's monitor is the flush lock: while it
 * is free, RocksDB holds exactly what the manifest describes.
 */
public final class RocksStore implements StateStore {
  /**
   * The heap that the store may use.
   *
   * @param unflushedBytes a write that takes the unflushed changes past this flushes them itself
   * @param filterBytes for the filters that save looking for absent keys
   */
  public record Memory(long unflushedBytes, long filterBytes) {
    public static final Memory DEFAULT = new Memory(384 << 20, 512 << 20);
  }

  private static final String INCOMING = "incoming";

  private interface DiskWork {
    void run() throws IOException, RocksDBException;
  }

  private final Path folder;
  private final Memory memory;
  private final Database database;
  private final Staging staging;
  private final Groups groups;
  private final GarbageCollector collector;
  private final Scrubber scrubber;
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final Set<Incoming> installs = ConcurrentHashMap.newKeySet();

  private volatile long bytesOnDisk;
  private volatile boolean closed;

  /** The first failure. Nothing is written after it, since a flush may be half done. */
  private volatile @Nullable RuntimeException failure;

  private RocksStore(Path folder, Memory memory, Database database, Manifest manifest)
      throws DamagedDisk, IOException, RocksDBException {
    this.folder = folder;
    this.memory = memory;
    this.database = database;
    staging = new Staging(folder.resolve("staged"), database);
    staging.ingest(manifest.flush());
    staging.checkIngested(manifest.flush());
    groups = new Groups(database, manifest);
    collector = new GarbageCollector(database, memory.filterBytes(), this::fail);
    scrubber = new Scrubber(database);
  }

  /**
   * Opens the store in a folder, or makes an empty one there.
   *
   * @throws DamagedDisk if a file is missing or altered; in a store too large to check at once,
   *     corruption may show later, as {@link CorruptStore}
   * @throws dev.semel.storage.NewerFormat if a later release wrote the store
   */
  public static RocksStore open(Path folder, Memory memory) throws DamagedDisk, IOException {
    return open(folder, memory, Scrubber.Pace.USUAL);
  }

  static RocksStore open(Path folder) throws DamagedDisk, IOException {
    return open(folder, Memory.DEFAULT);
  }

  static RocksStore open(Path folder, Memory memory, Scrubber.Pace pace)
      throws DamagedDisk, IOException {
    Manifest manifest = readManifest(folder);
    Path rocks = folder.resolve("rocksdb");
    if (manifest.flush() > 0 && !Files.exists(rocks.resolve("CURRENT"))) {
      throw new DamagedDisk("the state store has a catalog but no rocksdb/CURRENT");
    }
    Folders.create(rocks);
    Folders.create(folder.resolve("staged"));
    Incoming.clear(folder.resolve(INCOMING));
    Database database = null;
    try {
      database = Database.open(rocks, manifest.flush() == 0);
      RocksStore store = new RocksStore(folder, memory, database, manifest);
      store.scrubber.checkAtBoot(pace.atBoot());
      store.tidy(store.groups.cut());
      store.scrubber.start(pace.betweenPasses(), store::fail);
      database = null;
      return store;
    } catch (RocksDBException failure) {
      String what = "the state store does not open: " + failure.getMessage();
      if (RocksFailures.isDamage(failure)) {
        throw new DamagedDisk(what, failure);
      }
      throw new IOException(what, failure);
    } catch (CorruptStore failure) {
      throw new DamagedDisk(String.valueOf(failure.getMessage()), failure);
    } finally {
      if (database != null) {
        database.close();
      }
    }
  }

  /** The checkpoints of the store in a folder, read without opening it or writing anything. */
  public static Map<Integer, Checkpoint> checkpointsIn(Path folder)
      throws DamagedDisk, IOException {
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    Manifest.read(folder)
        .groups()
        .forEach((group, state) -> checkpoints.put(group, checkpointOf(state)));
    return checkpoints;
  }

  private static Manifest readManifest(Path folder) throws DamagedDisk, IOException {
    Folders.create(folder);
    if (!Files.exists(folder.resolve(Manifest.NAME))) {
      if (Files.exists(folder.resolve("rocksdb"))) {
        throw new DamagedDisk("the state store has lost its " + Manifest.NAME);
      }
      Manifest.BLANK.write(folder);
    }
    // The last process may have died between renaming the manifest and syncing that.
    Folders.sync(folder);
    Manifest manifest = Manifest.read(folder);
    // Rewrite a manifest of an older version now. An older release opens the store before the log,
    // so only the manifest's version stops it before it changes anything.
    if (!Arrays.equals(manifest.encode(), Files.readAllBytes(folder.resolve(Manifest.NAME)))) {
      manifest.write(folder);
    }
    return manifest;
  }

  @Override
  public Map<Integer, Checkpoint> checkpoints() {
    checkUsable();
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    groups.states().forEach((group, state) -> checkpoints.put(group, checkpointOf(state)));
    return checkpoints;
  }

  @Override
  public Rows rows(int group) {
    checkOpen();
    return groups.rows(group);
  }

  @Override
  public void write(int group, Checkpoint checkpoint, List<Change> changes, long watermarkSeconds) {
    checkUsable();
    groups.write(group, checkpoint, new Memtable(changes), watermarkSeconds);
    flushIfFull();
  }

  @Override
  public void flush() {
    flushCut();
  }

  @Override
  public synchronized @Nullable Snapshot openSnapshot(int group) {
    GroupState flushed = flushCut().manifest().groups().get(group);
    if (flushed == null) {
      return null;
    }
    RocksSnapshot snapshot = new RocksSnapshot(flushed, database, snapshots::remove);
    snapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public Install beginInstall(int group) {
    checkUsable();
    Incoming incoming = new Incoming(folder.resolve(INCOMING), groups.takeGeneration(), database);
    installs.add(incoming);
    return new Install() {
      @Override
      public void add(List<Row> rows) {
        change(() -> incoming.add(rows));
      }

      @Override
      public void commit(Checkpoint checkpoint) {
        change(incoming::finish);
        installs.remove(incoming);
        install(group, incoming, checkpoint);
      }

      @Override
      public void abort() {
        change(incoming::discard);
        installs.remove(incoming);
      }
    };
  }

  @Override
  public void drop(int group) {
    checkUsable();
    groups.drop(group);
    flush();
  }

  /** As of the last flush. */
  @Override
  public long bytesOnDisk() {
    return bytesOnDisk;
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      groups.close();
      scrubber.close();
      collector.close();
      snapshots.forEach(RocksSnapshot::close);
      installs.forEach(Incoming::close);
      database.close();
    }
  }

  private void flushIfFull() {
    if (groups.unflushedBytes() > memory.unflushedBytes()) {
      synchronized (this) {
        // The flush that this thread waited for has most likely made room.
        if (groups.unflushedBytes() > memory.unflushedBytes()) {
          flush();
        }
      }
    }
  }

  /**
   * Ingests a snapshot's files. RocksDB holds them as garbage until the final flush here records
   * their generation in the manifest.
   */
  private synchronized void install(int group, Incoming incoming, Checkpoint checkpoint) {
    if (!groups.isTakenDurably(incoming.generation())) {
      // First record durably that the generation is taken. Otherwise another group could get it
      // after a crash, along with these rows.
      flush();
    }
    change(() -> groups.replace(group, incoming.ingest(checkpoint)));
    flush();
  }

  private synchronized Groups.Cut flushCut() {
    Groups.Cut cut = groups.cut();
    change(
        () -> {
          if (cut.changed()) {
            staging.stage(cut.manifest().flush(), cut.states());
            cut.manifest().write(folder);
            staging.ingest(cut.manifest().flush());
            groups.onFlushed(cut);
          }
          tidy(cut);
        });
    return cut;
  }

  private void change(DiskWork work) {
    checkUsable();
    try {
      work.run();
    } catch (RocksDBException cause) {
      throw fail(RocksFailures.translate(cause));
    } catch (IOException cause) {
      throw fail(new UncheckedIOException("the state store failed: " + cause, cause));
    }
  }

  private synchronized void tidy(Groups.Cut cut) throws RocksDBException {
    collector.tidy(cut.states());
    long bytes = installs.stream().mapToLong(Incoming::bytes).sum();
    for (ColumnFamily family : database.families()) {
      bytes += family.bytes();
    }
    bytesOnDisk = bytes;
  }

  private RuntimeException fail(RuntimeException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    return cause;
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

  private static Checkpoint checkpointOf(GroupState state) {
    return Objects.requireNonNull(state.checkpoint());
  }
}
