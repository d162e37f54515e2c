package dev.semel.receiver.file;

import dev.semel.receiver.Journal;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Journal} on disk. One thread syncs a batch while the next one fills. After a failed
 * write or sync nothing is ever reported durable again, and new calls are turned away.
 *
 * <p>A journal that has lost anything that it synced refuses to open. To go on without its damaged
 * end, delete the file {@code synced}; the sender then halts the destination if it misses an
 * effect.
 *
 * <p>Back up a running journal from a snapshot of its volume, or copy it into an empty folder,
 * {@code synced} first. A copy that a compaction has overtaken is whole or refuses to open.
 */
public final class FileJournal implements Journal, Closeable {
  /**
   * How a journal trades waiting for fewer writes.
   *
   * @param syncInterval the least time from one sync to the next
   * @param compactAfterBytes how much is appended, at least, between compactions
   */
  public record Settings(Duration syncInterval, long compactAfterBytes) {
    public static final Settings DEFAULT = new Settings(Duration.ZERO, 64L << 20);
  }

  private static final Logger LOG = LoggerFactory.getLogger(FileJournal.class);
  private static final int CONGESTED_BYTES = 64 << 20;
  private static final int CONGESTED_TASKS = 1 << 20;

  /** What one sync covers. */
  private static final class Batch {
    ByteBuffer records = ByteBuffer.allocate(1 << 16);
    final List<Runnable> tasks = new ArrayList<>();
    boolean beginsCompaction;
    boolean endsCompaction;

    void clear() {
      records.clear();
      tasks.clear();
      beginsCompaction = false;
      endsCompaction = false;
    }
  }

  private final JournalFiles files;
  private final Participant participant;
  private final Settings settings;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  // Guarded by this.
  private Batch filling = new Batch();
  private boolean closing;

  /** Once a compaction has begun, no other may until its old files are gone. */
  private volatile boolean compacting;

  private volatile boolean congested;

  /** Why the receiver has failed the journal, if it has. No batch is cut after that. */
  private volatile @Nullable Throwable failure;

  // Used only within the receiver's calls, which come one at a time.
  private long bytesSinceCompactionBegan;
  private long bytesOfLastCompaction;

  // The writer's own.
  private Batch writing = new Batch();

  /**
   * The file of the compaction that is being written, or 0. A compaction has only one, so that a
   * copy of the journal that holds its end holds all of it.
   */
  private long fileOfCompaction;

  /** Opens or creates a journal in the folder, with the default settings. */
  public static FileJournal open(Path folder) throws IOException {
    return start(JournalFiles.open(folder), Participant.NONE, Settings.DEFAULT);
  }

  /** Starts a journal on the files, which it will close. */
  public static FileJournal start(JournalFiles files, Participant participant, Settings settings) {
    FileJournal journal = new FileJournal(files, participant, settings);
    Thread writer = new Thread(journal::writeUntilClosed, "semel-receiver-journal");
    writer.setDaemon(true);
    writer.start();
    return journal;
  }

  private FileJournal(JournalFiles files, Participant participant, Settings settings) {
    this.files = files;
    this.participant = participant;
    this.settings = settings;
  }

  /** Completes when the journal is closed, or with the error that made it fail. */
  public CompletionStage<Void> stopped() {
    return stopped.minimalCompletionStage();
  }

  @Override
  public void replay(Consumer<ByteBuffer> records) {
    files.replay(
        batch -> {
          bytesSinceCompactionBegan += batch.remaining();
          records.accept(batch);
        });
  }

  @Override
  public synchronized void append(ByteBuffer record) {
    bytesSinceCompactionBegan += record.remaining();
    if (filling.records.remaining() < record.remaining()) {
      int capacity = 2 * filling.records.capacity() + record.remaining();
      filling.records = ByteBuffer.allocate(capacity).put(filling.records.flip());
    }
    filling.records.put(record);
  }

  @Override
  public synchronized void whenDurable(Runnable task) {
    filling.tasks.add(task);
    if (filling.tasks.size() == 1) {
      notifyAll();
    }
    if (filling.tasks.size() > CONGESTED_TASKS || filling.records.position() > CONGESTED_BYTES) {
      congested = true;
    }
  }

  @Override
  public synchronized void fail(Throwable cause) {
    failure = cause;
    notifyAll();
  }

  @Override
  public boolean isCongested() {
    return congested || failure != null || stopped.isDone();
  }

  @Override
  public boolean beginCompactionIfDue() {
    // Waiting for a multiple of the last compaction's size keeps a large backlog from being
    // rewritten over and over.
    long due = Math.max(settings.compactAfterBytes(), 4 * bytesOfLastCompaction);
    if (bytesSinceCompactionBegan < due || compacting) {
      return false;
    }
    synchronized (this) {
      compacting = true;
      filling.beginsCompaction = true;
      bytesSinceCompactionBegan = 0;
    }
    return true;
  }

  @Override
  public synchronized void endCompaction() {
    filling.endsCompaction = true;
    bytesOfLastCompaction = bytesSinceCompactionBegan;
  }

  /** Finishes what already waits for a sync, and closes the files. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closing = true;
      notifyAll();
    }
    try {
      stopped.join();
    } catch (CompletionException e) {
      throw new IOException("the journal had failed", e.getCause());
    }
  }

  private void writeUntilClosed() {
    try (files) {
      while (awaitTasks()) {
        long nextSyncNanos = System.nanoTime() + settings.syncInterval().toNanos();
        writeBatch();
        LockSupport.parkNanos(nextSyncNanos - System.nanoTime());
      }
    } catch (Throwable e) {
      try {
        LOG.error("The receiver's journal failed, so no further call will be accepted", e);
      } finally {
        stopped.completeExceptionally(e); // Logging may have run out of memory.
      }
    }
    stopped.complete(null);
  }

  private synchronized boolean awaitTasks() throws InterruptedException {
    while (filling.tasks.isEmpty() && !closing && failure == null) {
      wait();
    }
    requireNoFailure();
    return !filling.tasks.isEmpty();
  }

  private void writeBatch() throws IOException {
    long position = participant.prepare(this::cut);
    if (writing.beginsCompaction) {
      fileOfCompaction = files.beginFile();
    } else if (fileOfCompaction == 0 && files.isTailFull()) {
      files.beginFile();
    }
    if (writing.records.position() > 0 || position != files.participantPosition()) {
      files.commit(writing.records.flip(), position);
    }
    participant.committed(position);
    writing.tasks.forEach(FileJournal::runTask);
    if (writing.endsCompaction) {
      files.deleteBefore(fileOfCompaction);
      fileOfCompaction = 0;
      compacting = false;
    }
    writing.clear();
  }

  private void requireNoFailure() {
    if (failure != null) {
      throw new IllegalStateException("the receiver could not append a change", failure);
    }
  }

  private synchronized void cut() {
    requireNoFailure();
    Batch empty = writing;
    writing = filling;
    filling = empty;
    congested = false;
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("A service's action or reply threw an exception", e);
    }
  }
}
