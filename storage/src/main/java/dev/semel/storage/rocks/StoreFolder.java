package dev.semel.storage.rocks;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.semel.storage.ChecksummedFile;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.FileDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.SyncedReads;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.blocks.FlushRecord;
import dev.semel.vsr.log.Checkpoint;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open state store in a real folder, with the thread that does its background work. */
public final class StoreFolder implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  /** Says which layout the folder has. Every release reads this file first. */
  static final String CATALOG = "catalog";

  /** Versions 3 to 5 have one layout. Each keeps out releases that cannot read all the rows. */
  static final int VERSION = 5;

  /** Up to this version, the folder has the layout of {@link OldStore}. */
  private static final int LAST_OLD_VERSION = 2;

  static final String BLOCKS = "blocks";
  static final String PERMANENT = "permanent";

  /** Enough for the files that are being appended to, and for most of those that are read. */
  private static final int MOST_OPEN_FILES = 256;

  private final FileDisk disk;
  private final RocksOrderedStore ordered;
  private final BlockStore store;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Thread maintainer =
      Thread.ofPlatform().name("store-maintainer").daemon().unstarted(this::maintain);

  private final ScheduledExecutorService eraser =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-eraser").daemon().factory());

  private StoreFolder(Path folder, BlockStore.Settings settings, boolean tablePerGroup)
      throws DamagedDisk, IOException, RocksDBException {
    boolean isNew = !Files.exists(flushRecord(folder));
    if (!isNew && !Files.exists(folder.resolve(PERMANENT).resolve("CURRENT"))) {
      throw new DamagedDisk("the state store has lost " + PERMANENT + "/CURRENT");
    }
    Folders.create(folder.resolve(PERMANENT));
    disk = new FileDisk(folder.resolve(BLOCKS), MOST_OPEN_FILES);
    ordered =
        RocksOrderedStore.open(
            folder.resolve(PERMANENT),
            isNew,
            folder.toFile()::getUsableSpace,
            new RocksTuning(tablePerGroup));
    try {
      store = BlockStore.open(disk, ordered, settings, /* inParallel= */ true);
    } catch (DamagedDisk | IOException | RuntimeException failure) {
      ordered.close();
      disk.close();
      throw failure;
    }
  }

  /**
   * Opens the store in a folder, or makes an empty one there. A store of release 1.0.0 is migrated
   * first, which takes time in proportion to its size.
   *
   * @throws DamagedDisk if a file is missing or altered; in a store too large to check at once,
   *     corruption may show later, as {@link CorruptStore}
   * @throws dev.semel.storage.NewerFormat if a later release wrote the store
   */
  public static StoreFolder open(Path folder, BlockStore.Settings settings)
      throws DamagedDisk, IOException {
    return open(folder, settings, /* tablePerGroup= */ true);
  }

  /**
   * Like {@link #open(Path, BlockStore.Settings)}.
   *
   * @param tablePerGroup whether each group's permanent rows get files of their own. That frees
   *     their space sooner, but keeps a few files open for each group.
   */
  public static StoreFolder open(Path folder, BlockStore.Settings settings, boolean tablePerGroup)
      throws DamagedDisk, IOException {
    try {
      StoreFolder opened = prepareAndOpen(folder, settings, tablePerGroup);
      opened.maintainer.start();
      return opened;
    } catch (CorruptStore failure) {
      throw new DamagedDisk(String.valueOf(failure.getMessage()), failure);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** Throws now what the first opening of a store would, if its native code cannot be loaded. */
  public static void loadNativeCode() throws IOException {
    try {
      NativeLibrary.load();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** The checkpoints of a store's last flush, read without opening it or writing anything. */
  public static Map<Integer, Checkpoint> checkpointsIn(Path folder)
      throws DamagedDisk, IOException {
    Optional<OldStore.Manifest> old = readCatalog(folder);
    if (old.isEmpty()) {
      return FlushRecord.decode(SyncedReads.readAll(flushRecord(folder))).checkpoints();
    }
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    old.get().groups().forEach(group -> checkpoints.put(group.number(), group.checkpoint()));
    return checkpoints;
  }

  /** Whether a folder has no list of checkpoints, as until a store has first been opened there. */
  public static boolean isUnfinished(Path folder) {
    return !Files.exists(flushRecord(folder))
        && OldStore.FOLDERS.stream().map(folder::resolve).noneMatch(Files::exists);
  }

  /** Whether release 1.0.0 wrote this store, and no later one has converted it. */
  public static boolean isOfFirstRelease(Path folder) throws IOException {
    try {
      return Files.exists(folder.resolve(CATALOG)) && readCatalog(folder).isPresent();
    } catch (DamagedDisk unreadable) {
      return false;
    }
  }

  public BlockStore store() {
    return store;
  }

  /**
   * Has the store {@linkplain BlockStore#erase erase} from now on. A compaction may take minutes.
   */
  public void startErasing(LongSupplier wallMillis, Duration delay) {
    var _ =
        eraser.scheduleWithFixedDelay(
            () -> store.erase(wallMillis.getAsLong(), delay.toMillis()),
            0,
            BlockStore.MAINTAIN_NANOS,
            NANOSECONDS);
  }

  /** Does not flush. No other thread may still use the store. */
  @Override
  public void close() throws IOException {
    closing.countDown();
    if (!eraser.isShutdown()) {
      ordered.stopCompacting();
      eraser.close();
    }
    try {
      maintainer.join();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    store.close();
    ordered.close();
    disk.close();
  }

  private static StoreFolder prepareAndOpen(
      Path folder, BlockStore.Settings settings, boolean tablePerGroup)
      throws DamagedDisk, IOException {
    try {
      prepare(folder, settings);
      return new StoreFolder(folder, settings, tablePerGroup);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  private static void prepare(Path folder, BlockStore.Settings settings)
      throws DamagedDisk, IOException, RocksDBException {
    Folders.create(folder);
    if (!Files.exists(folder.resolve(CATALOG))) {
      try (Stream<Path> files = Files.list(folder)) {
        if (files.anyMatch(Files::isDirectory)) {
          throw new DamagedDisk("the state store has lost its " + CATALOG);
        }
      }
      writeCatalog(folder);
    }
    // The last process may have died between renaming the catalog and syncing that.
    Folders.sync(folder);
    Optional<OldStore.Manifest> old = readCatalog(folder);
    if (old.isPresent()) {
      migrate(folder, old.get(), settings);
    } else if (SyncedReads.readAll(folder.resolve(CATALOG))[0] < VERSION) {
      writeCatalog(folder);
    }
    deleteAll(folder, OldStore.FOLDERS);
  }

  /**
   * Builds the new store beside the old one. Replacing the catalog commits it, so until then a
   * crash leaves a store of release 1.0.0, and the next start begins again.
   */
  private static void migrate(Path folder, OldStore.Manifest old, BlockStore.Settings settings)
      throws DamagedDisk, IOException, RocksDBException {
    deleteAll(folder, List.of(BLOCKS, PERMANENT));
    Migration.checkSpace(folder, folder.toFile().getUsableSpace());
    try (StoreFolder target = new StoreFolder(folder, settings, /* tablePerGroup= */ false)) {
      Migration.copy(folder, old, target.store);
    }
    writeCatalog(folder);
    LOG.info("the state store is upgraded; release 1.0.0 can no longer open it");
  }

  /** What the catalog holds if the folder has the old layout. In the new one it holds nothing. */
  private static Optional<OldStore.Manifest> readCatalog(Path folder)
      throws DamagedDisk, IOException {
    byte[] file = SyncedReads.readAll(folder.resolve(CATALOG));
    return ChecksummedFile.unwrap(
        "the state store's " + CATALOG,
        file,
        VERSION,
        in ->
            file[0] <= LAST_OLD_VERSION
                ? Optional.of(OldStore.Manifest.readFrom(in))
                : Optional.empty());
  }

  private static void writeCatalog(Path folder) throws IOException {
    Folders.replace(folder.resolve(CATALOG), ChecksummedFile.wrap(VERSION, _ -> {}));
  }

  private static Path flushRecord(Path folder) {
    return folder.resolve(BLOCKS).resolve(FlushRecord.NAME);
  }

  private static void deleteAll(Path folder, List<String> names) throws IOException {
    for (String name : names) {
      if (Files.exists(folder.resolve(name))) {
        Folders.delete(folder.resolve(name));
      }
    }
  }

  private void maintain() {
    try {
      long pauseNanos;
      do {
        pauseNanos = store.maintain(System.nanoTime()) ? 0 : BlockStore.MAINTAIN_NANOS;
      } while (!closing.await(pauseNanos, NANOSECONDS));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
