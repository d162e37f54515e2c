package dev.semel.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets some tasks' bytes reach a {@link FileDisk} evenly, and behind the log's. A rented disk
 * allows so many bytes in each slice of time, so a burst makes the log's next syncs wait for the
 * rest of the slice. It bears on nothing but speed. See
 * journal/decisions/storage/even-checkpoints.md. Thread-safe.
 */
public final class Trickle {
  /** A disk of 125 MB/s takes a millisecond for this, and counts it as one operation. */
  static final int PIECE_BYTES = 128 << 10;

  /** A limit that nobody renews is lifted after this long, so that a node can always stop. */
  private static final long LIMIT_NANOS = SECONDS.toNanos(1);

  /** Writers that were idle may make up for this much time at once. */
  private static final long CREDIT_NANOS = MILLISECONDS.toNanos(5);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(1);

  private static final ScopedValue<Trickle> OF_TASK = ScopedValue.newInstance();

  /** The log's positions. */
  public interface Log {
    long appended();

    long durable();
  }

  private record Limit(long bytesPerSecond, long bytesPerSync, long sinceNanos) {}

  private final Log log;
  private final LongSupplier nanoTime;
  private final LongConsumer sleep;
  private volatile @Nullable Limit limit;

  // Guarded by this.
  private long dueNanos;
  private long seenDurable;
  private long bytesSinceSync;

  public Trickle(Log log) {
    this(log, System::nanoTime, LockSupport::parkNanos);
  }

  Trickle(Log log, LongSupplier nanoTime, LongConsumer sleep) {
    this.log = log;
    this.nanoTime = nanoTime;
    this.sleep = sleep;
    dueNanos = nanoTime.getAsLong();
  }

  /** The one that the calling thread's task runs in. */
  static @Nullable Trickle ofTask() {
    return OF_TASK.isBound() ? OF_TASK.get() : null;
  }

  /** Runs a task, whose writes to real files keep to the limit. */
  public void run(Runnable task) {
    ScopedValue.where(OF_TASK, this).run(task);
  }

  /**
   * Sets the limit for all its tasks together. It must be set again several times a second.
   *
   * @param bytesPerSync how much they may write while the log waits for one sync. A disk that is
   *     too slow for both thus gives the log what it needs, and them the rest.
   */
  public void limit(long bytesPerSecond, long bytesPerSync) {
    limit = new Limit(bytesPerSecond, bytesPerSync, nanoTime.getAsLong());
  }

  public void lift() {
    limit = null;
  }

  /** Waits until so many bytes may be written. */
  void await(int bytes) {
    for (long nanos; (nanos = tryTake(bytes)) > 0; ) {
      sleep.accept(nanos);
    }
  }

  /** Returns 0 if the bytes may be written now, or else when to ask again. */
  private synchronized long tryTake(int bytes) {
    Limit present = limit;
    long now = nanoTime.getAsLong();
    if (present == null || now - present.sinceNanos > LIMIT_NANOS) {
      return 0;
    } else if (dueNanos - now > 0) {
      return dueNanos - now;
    }
    long durable = log.durable();
    if (durable != seenDurable || durable >= log.appended()) {
      seenDurable = durable;
      bytesSinceSync = 0;
    } else if (bytesSinceSync >= present.bytesPerSync) {
      return POLL_NANOS;
    }
    bytesSinceSync += bytes;
    dueNanos =
        now - Math.min(now - dueNanos, CREDIT_NANOS) + SECONDS.toNanos(bytes) / present.bytesPerSecond;
    return 0;
  }
}
