package dev.semel.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets some tasks' bytes reach a {@link FileDisk} evenly. A rented disk allows so many bytes in
 * each slice of time, so a burst makes the log's next syncs wait for the rest of the slice. It
 * bears on nothing but speed. Thread-safe.
 */
public final class Trickle {
  /** Each piece costs a sleep and a request to the disk, so there are about this many a second. */
  private static final int PIECES_A_SECOND = 64;

  static final int LEAST_PIECE_BYTES = 128 << 10;
  private static final int MOST_PIECE_BYTES = 1 << 20;

  /** A limit that nobody renews is lifted after this long, so that a node can always stop. */
  private static final long LIMIT_NANOS = SECONDS.toNanos(1);

  /** Writers that were idle may make up for this much time at once. */
  private static final long CREDIT_NANOS = MILLISECONDS.toNanos(5);

  private static final ScopedValue<Trickle> OF_TASK = ScopedValue.newInstance();

  private record Limit(long bytesPerSecond, long sinceNanos) {}

  private final LongSupplier nanoTime;
  private final LongConsumer sleep;
  private volatile @Nullable Limit limit;

  /** When the bytes so far have been paid for. Guarded by this. */
  private long paidNanos;

  public Trickle() {
    this(System::nanoTime, LockSupport::parkNanos);
  }

  Trickle(LongSupplier nanoTime, LongConsumer sleep) {
    this.nanoTime = nanoTime;
    this.sleep = sleep;
    paidNanos = nanoTime.getAsLong();
  }

  /** The one that the calling thread's task runs in. */
  static @Nullable Trickle ofTask() {
    return OF_TASK.isBound() ? OF_TASK.get() : null;
  }

  /** Runs a task, whose writes to real files keep to the limit. */
  public void run(Runnable task) {
    ScopedValue.where(OF_TASK, this).run(task);
  }

  /** Sets the limit for all its tasks together. It must be set again several times a second. */
  public void limit(long bytesPerSecond) {
    limit = new Limit(bytesPerSecond, nanoTime.getAsLong());
  }

  public void lift() {
    limit = null;
  }

  /** How much to write at once. It is a power of two. */
  int pieceBytes() {
    Limit present = limit;
    long bytes = present == null ? MOST_PIECE_BYTES : present.bytesPerSecond / PIECES_A_SECOND;
    return Math.clamp(Long.highestOneBit(bytes), LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
  }

  /** Waits until so many bytes may be written. */
  void await(int bytes) {
    long nanos = take(bytes);
    if (nanos > 0) {
      sleep.accept(nanos);
    }
  }

  private synchronized long take(int bytes) {
    Limit present = limit;
    long now = nanoTime.getAsLong();
    if (present == null || now - present.sinceNanos > LIMIT_NANOS) {
      return 0;
    }
    long waitNanos = Math.max(paidNanos - now, -CREDIT_NANOS);
    paidNanos = now + waitNanos + SECONDS.toNanos(bytes) / present.bytesPerSecond;
    return waitNanos;
  }
}
