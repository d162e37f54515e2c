package dev.semel.server;

import dev.semel.host.disk.DiskOrigin;
import dev.semel.host.disk.DurablePosition;
import dev.semel.server.data.DataFolder;
import dev.semel.server.data.FolderFingerprint;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.FileDisk;
import dev.semel.storage.StateStore;
import dev.semel.storage.rocks.RocksStore;
import dev.semel.storage.wal.SharedLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open files of one disk identity, and the threads that wait for them. */
final class OpenDisk implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenDisk.class);
  private static final int READERS = 8;
  private static final int WRITERS = 2;
  private static final int HURRIED = 4;
  private static final int COPIERS = 4;

  private final List<ExecutorService> pools = new ArrayList<>();
  private final FileDisk files;
  private final Path logFolder;
  private final Executor stamper = pool("log-stamper", 1, Thread.NORM_PRIORITY);
  private final AtomicBoolean stamping = new AtomicBoolean();
  private volatile DurablePosition stamped = DurablePosition.NONE;

  final DiskOrigin origin;
  final StateStore store;
  final SharedLog.Ports log;
  final Executor readers = pool("store-reader", READERS, Thread.NORM_PRIORITY);

  /** A checkpoint is a second or two of solid work that nobody waits for, so it yields. */
  final Executor writers = pool("store-writer", WRITERS, Thread.MIN_PRIORITY);

  final Executor hurried = pool("store-hurrier", HURRIED, Thread.NORM_PRIORITY);
  final Executor copiers = pool("store-copier", COPIERS, Thread.MIN_PRIORITY);

  OpenDisk(DataFolder folder, Ports ports) throws DamagedDisk, IOException {
    logFolder = folder.log();
    origin = FolderFingerprint.read(logFolder);
    store = ports.store(RocksStore.open(folder.store()));
    files = new FileDisk(folder.log());
    log =
        new SharedLog.Ports(
            ports.disk(files),
            pool("log-writer", 1, Thread.NORM_PRIORITY),
            pool("log-keeper", 1, Thread.NORM_PRIORITY),
            System::nanoTime,
            new SecureRandom());
    // A copy keeps its telltale stamp until the log has durably recorded that it is a copy.
    if (!origin.copied()) {
      renewStamp(origin.reached());
    }
  }

  /** Renews the stamp in the background, if this boot's log has moved on to {@code reached}. */
  void stampSoon(DurablePosition reached) {
    if (!reached.equals(DurablePosition.NONE)
        && !reached.equals(stamped)
        && !stamping.getAndSet(true)) {
      stamper.execute(
          () -> {
            renewStamp(reached);
            stamping.set(false);
          });
    }
  }

  /** A full disk must not halt a node for this: the log's own writes decide that. */
  private void renewStamp(DurablePosition reached) {
    try {
      FolderFingerprint.renew(logFolder, reached);
      stamped = reached;
    } catch (IOException e) {
      LOG.warn("cannot renew the stamp that tells this data folder from a copy: {}", e.toString());
    }
  }

  /** Waits for the tasks that were begun, and drops later ones. No loop may still use the store. */
  @Override
  public void close() throws IOException {
    pools.forEach(ExecutorService::close);
    store.close();
    files.close();
  }

  /** The host bounds what it queues. Threads are made only when there is work for them. */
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
                .uncaughtExceptionHandler((_, cause) -> Halt.because(cause))
                .factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return pool;
  }
}
