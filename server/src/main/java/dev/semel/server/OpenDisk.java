package dev.semel.server;

import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.primary.port.ReadLane;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.FolderFingerprint;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.FileDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import dev.semel.storage.wal.SharedLog;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open files of one disk identity, and the threads that wait for them. */
final class OpenDisk implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenDisk.class);

  /** Eight are left when every {@link ReadLane} is full. */
  private static final int READERS =
      8 + Stream.of(ReadLane.values()).mapToInt(it -> it.threads).sum();

  private static final int WRITERS = 2;
  private static final int HIGH_PRIORITY = 4;
  private static final int COPIERS = 4;
  private static final int URGENT_COPIERS = 16;
  private static final int CLUSTER_DIGITS = 12;

  private final List<ExecutorService> pools = new ArrayList<>();
  private final StoreFolder storeFolder;
  private final FileDisk files;
  private final DataFolder folder;
  private final Ports ports;
  private final Executor fingerprintWriter = pool("log-fingerprint", 1, Thread.NORM_PRIORITY);
  private final AtomicBoolean renewing = new AtomicBoolean();
  private volatile DurablePosition fingerprinted = DurablePosition.NONE;

  final DiskOrigin origin;
  final StateStore store;
  final SharedLog.Ports log;
  final Executor readers = pool("store-reader", READERS, Thread.NORM_PRIORITY);

  /**
   * A checkpoint takes a second or two of CPU and no request waits for it, so these threads have a
   * low priority.
   */
  final Executor writers = pool("store-writer", WRITERS, Thread.MIN_PRIORITY);

  final Executor highPriority = pool("store-high-priority", HIGH_PRIORITY, Thread.NORM_PRIORITY);
  final Executor copiers = pool("store-copier", COPIERS, Thread.MIN_PRIORITY);

  /** The groups that wait for these threads use no processor meanwhile, so they may take all. */
  final Executor urgentCopiers = pool("store-urgent-copier", URGENT_COPIERS, Thread.NORM_PRIORITY);

  OpenDisk(
      DataFolder folder,
      long cluster,
      BlockStore.Settings settings,
      boolean tablePerGroup,
      Duration erasureDelay,
      Ports ports)
      throws DamagedDisk, IOException {
    this.folder = folder;
    this.ports = ports;
    folder.ballast().releaseIfShort(folder.freeBytes());
    folder.sync();
    folder.bindTo(HexFormat.of().toHexDigits(cluster, CLUSTER_DIGITS));
    FolderFingerprint.begin(folder.log());
    origin = FolderFingerprint.read(folder.log());
    storeFolder = StoreFolder.open(folder.store(), settings, tablePerGroup);
    store = ports.store(storeFolder.store());
    files = new FileDisk(folder.log());
    log =
        new SharedLog.Ports(
            ports.disk(files),
            pool("log-writer", 1, Thread.NORM_PRIORITY),
            pool("log-preallocator", 1, Thread.NORM_PRIORITY),
            System::nanoTime,
            new SecureRandom(),
            erasureDelay.toNanos());
    // A copied folder keeps its mismatched fingerprint until the log has durably recorded that it
    // is a copy. Otherwise a crash now would hide the copy.
    if (!origin.copied()) {
      renewFingerprint(origin.reached());
    }
  }

  /**
   * Renews the folder's fingerprint and ballast in the background, if the log's durable position
   * has changed.
   */
  void renewFingerprintSoon(DurablePosition reached) {
    if (!reached.equals(DurablePosition.NONE)
        && !reached.equals(fingerprinted)
        && !renewing.getAndSet(true)) {
      fingerprintWriter.execute(
          () -> {
            renewFingerprint(reached);
            restoreBallast();
            renewing.set(false);
          });
    }
  }

  /** See {@link StoreFolder#startErasing}. */
  void startErasing(LongSupplier wallMillis, Duration delay) {
    storeFolder.startErasing(wallMillis, delay);
  }

  /**
   * A failure is only logged. Whether a full disk halts the node is decided by the log's own
   * writes.
   */
  private void renewFingerprint(DurablePosition reached) {
    try {
      FolderFingerprint.renew(folder.log(), reached);
      fingerprinted = reached;
    } catch (IOException e) {
      LOG.warn("cannot renew the stamp that tells this data folder from a copy: {}", e.toString());
    }
  }

  private void restoreBallast() {
    try {
      folder.ballast().restoreIfRoom(folder.freeBytes());
    } catch (IOException e) {
      LOG.warn("cannot set space aside for a start on a full disk: {}", e.toString());
    }
  }

  /** Waits for the tasks that were begun, and drops later ones. No loop may still use the store. */
  @Override
  public void close() throws IOException {
    pools.forEach(ExecutorService::close);
    storeFolder.close();
    files.close();
  }

  /**
   * The queue has no bound, because the host limits what it submits. Threads are made only when
   * there is work for them.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private Executor pool(String name, int threads, int priority) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                .name(name + "-", 1)
                .daemon()
                .priority(priority)
                .uncaughtExceptionHandler((_, cause) -> ports.halt(cause))
                .factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return pool;
  }
}
