package dev.semel.storage.wal;

import dev.semel.base.Invariant;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A durable sequence of chunks, which any thread may append to. One batch of chunks is written and
 * synced at a time, while the next one fills. A crash keeps every durable chunk, and perhaps some
 * that follow it, whole and without gaps.
 *
 * <p>A position counts the bytes appended since the log was made. The log does not bound what waits
 * to be written: its user does, from {@link #appended} and {@link #durable}.
 */
public final class SharedLog implements AutoCloseable {
  /**
   * What the log runs on.
   *
   * @param writer writes and syncs batches; one task at a time is given to it
   * @param maintenance prepares and frees segments, which is slow, so it is not the writer's thread
   * @param random used only by one task at a time; users must not be able to predict it
   * @param fileNanos a segment's file is deleted at about this age, and its stale bytes with it
   */
  public record Ports(
      Disk disk,
      Executor writer,
      Executor maintenance,
      LongSupplier nanoTime,
      RandomGenerator random,
      long fileNanos) {
    public Ports(
        Disk disk,
        Executor writer,
        Executor maintenance,
        LongSupplier nanoTime,
        RandomGenerator random) {
      this(disk, writer, maintenance, nanoTime, random, Long.MAX_VALUE);
    }
  }

  /**
   * How the log is cut up.
   *
   * @param blockBytes batches start at multiples of this; at least 32, and fixed for a log's life
   * @param minSegmentBytes the size of segments in a quiet log; they grow with the log
   */
  public record Sizes(int blockBytes, int minSegmentBytes, int maxSegmentBytes, int batchBytes) {
    public static final Sizes DEFAULT = new Sizes(4096, 1 << 20, 32 << 20, 4 << 20);
  }

  /** Called on the writer or the maintenance thread, with no lock held. */
  public interface Listener {
    /** {@link #durable} has risen. */
    void onDurable(long position);

    /** A write or sync failed. Nothing more becomes durable, and the node must halt. */
    void onFailure(IOException cause);
  }

  private final AtomicLong growthBytes = new AtomicLong();
  private final Ports ports;
  private final Sizes sizes;
  private final Listener listener;
  private final DiskWorker worker;
  private final Segments segments;
  private final Lateness lateness = new Lateness();

  // Guarded by this. The first of the unsynced batches may be with the writer; the last may be
  // filling.
  private final ArrayDeque<LogBatch> unsynced = new ArrayDeque<>();
  private @Nullable LogBatch filling;
  private final ArrayDeque<LogBatch> reusable = new ArrayDeque<>();
  private boolean writerBusy = true;

  private volatile long appended;
  private volatile long durable;

  private SharedLog(Ports ports, Sizes sizes, Listener listener, LogRecovery.Result found) {
    this.ports = ports;
    this.sizes = sizes;
    this.listener = listener;
    this.worker = new DiskWorker(listener::onFailure);
    this.segments =
        new Segments(
            ports.disk(),
            ports.maintenance(),
            ports.nanoTime(),
            ports.random(),
            new Segments.Geometry(
                sizes.blockBytes(),
                sizes.minSegmentBytes(),
                sizes.maxSegmentBytes(),
                ports.fileNanos()),
            worker,
            found);
    this.appended = found.end();
    this.durable = found.synced();
  }

  /**
   * Reads the log in a folder, or starts one if the folder has none.
   *
   * <p>What is replayed may not have been synced by the process that wrote it. The log syncs it
   * first of all: promise nothing until {@link #durable} has reached the {@link #appended} of now.
   *
   * @param replay gets each chunk and the position after it, in order, starting at or before the
   *     last {@link #release}; if this method throws, forget what it was given
   * @throws DamagedDisk if anything that is known to have been synced is altered or missing
   * @throws dev.semel.storage.NewerFormat if a later release wrote the log
   */
  public static SharedLog open(
      Ports ports, Sizes sizes, Listener listener, ObjLongConsumer<byte[]> replay)
      throws DamagedDisk, IOException {
    LogRecovery.Result found = LogRecovery.read(ports.disk(), sizes.blockBytes(), replay);
    SharedLog log = new SharedLog(ports, sizes, listener, found);
    log.segments.start(() -> log.worker.run(ports.writer(), () -> log.syncReplayed(found)));
    return log;
  }

  /** Replays a log as {@link #open} does, and writes nothing. */
  public static void read(Disk disk, Sizes sizes, ObjLongConsumer<byte[]> replay)
      throws DamagedDisk, IOException {
    LogRecovery.read(disk, sizes.blockBytes(), replay);
  }

  /** Copies the first {@code length} bytes as one chunk, and returns the position after it. */
  public long append(byte[] chunk, int length) {
    long end;
    boolean wake;
    synchronized (this) {
      if (filling == null || filling.size() + length > sizes.batchBytes()) {
        filling = reusable.isEmpty() ? new LogBatch() : reusable.remove();
        filling.begin(appended, ports.nanoTime().getAsLong());
        unsynced.add(filling);
      }
      filling.add(chunk, length);
      end = filling.end();
      appended = end;
      wake = !writerBusy;
      writerBusy = true;
    }
    if (wake) {
      worker.run(ports.writer(), this::writeNext);
    }
    return end;
  }

  /** The position after the last chunk. */
  public long appended() {
    return appended;
  }

  /** Notes that something in the log unpacks to this many more bytes when it is stored. */
  public void addGrowth(long bytes) {
    if (bytes > 0) {
      growthBytes.addAndGet(bytes);
    }
  }

  /** Where the log would end if it were unpacked. Room is measured in these bytes. */
  public long plainPosition() {
    return appended() + growthBytes.get();
  }

  /** Every chunk up to this position survives a power cut. */
  public long durable() {
    return durable;
  }

  /** The chunks up to this durable position are no longer needed. */
  public void release(long position) {
    Invariant.check(position <= durable, "only the durable log is released");
    segments.release(position);
  }

  /** How long the oldest chunk that is not durable has waited, or 0 if there is none. */
  public synchronized long oldestUnsyncedNanos() {
    LogBatch oldest = unsynced.peek();
    return oldest == null ? 0 : ports.nanoTime().getAsLong() - oldest.beganNanos();
  }

  /** By how much its syncs have been slower than usual, in all. */
  public long lateNanos() {
    return lateness.nanos();
  }

  /** The size of all segments, spare ones included. */
  public long bytesOnDisk() {
    return segments.bytesOnDisk();
  }

  /** Waits for disk calls under way and makes no more. What is not durable may be lost. */
  @Override
  public void close() {
    worker.stop();
  }

  private void syncReplayed(LogRecovery.Result found) throws IOException {
    String segment = segments.rewriteFrom(found.unsyncedOffset());
    ports.disk().sync(segment, worker.then(ports.writer(), () -> onSynced(found.end())));
  }

  private void writeNext() throws IOException {
    LogBatch batch;
    synchronized (this) {
      batch = unsynced.element();
      if (batch == filling) {
        filling = null;
      }
    }
    long beganNanos = ports.nanoTime().getAsLong();
    String segment = segments.write(batch);
    ports.disk().sync(segment, worker.then(ports.writer(), () -> onWritten(batch, beganNanos)));
  }

  private void onWritten(LogBatch batch, long beganNanos) throws IOException {
    lateness.onSync(ports.nanoTime().getAsLong() - beganNanos);
    long end = batch.end();
    synchronized (this) {
      unsynced.remove();
      if (reusable.size() < 2) { // One fills while the other is written.
        reusable.add(batch);
      }
    }
    onSynced(end);
  }

  private void onSynced(long end) throws IOException {
    if (end > durable) {
      durable = end;
      listener.onDurable(end);
    }
    if (isDrained()) {
      // No later batch is about to show that this one was synced. Without a seal, corruption in it
      // would be taken for a torn write.
      segments.seal(end);
    }
    synchronized (this) {
      if (unsynced.isEmpty()) {
        writerBusy = false;
        return;
      }
    }
    writeNext();
  }

  private synchronized boolean isDrained() {
    return unsynced.isEmpty();
  }
}
