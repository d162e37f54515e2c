package dev.semel.host.runtime;

import dev.semel.rows.BucketPage;
import dev.semel.rows.KeyPage;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An executor that knows how long its oldest unfinished task has taken so far, and since when a
 * task has had no answer from the store. Thread-safe.
 */
public final class TimedTasks implements Executor {
  private static final ThreadLocal<@Nullable Task> RUNNING = new ThreadLocal<>();

  private static final class Task {
    final long startNanos;
    volatile long progressNanos;
    volatile boolean hasBegun;

    Task(long startNanos) {
      this.startNanos = startNanos;
      progressNanos = startNanos;
    }
  }

  private final Executor executor;
  private final LongSupplier nanoTime;
  private final Queue<Task> unfinished = new ConcurrentLinkedQueue<>();

  public TimedTasks(Executor executor, LongSupplier nanoTime) {
    this.executor = executor;
    this.nanoTime = nanoTime;
  }

  @Override
  public void execute(Runnable work) {
    Task task = new Task(nanoTime.getAsLong());
    unfinished.add(task);
    executor.execute(
        () -> {
          task.hasBegun = true;
          RUNNING.set(task);
          work.run();
          RUNNING.set(null);
          unfinished.remove(task);
        });
  }

  /** The same rows, each read of which counts as progress of the task that makes it. */
  public Rows watch(Rows rows) {
    return new WatchedRows(rows);
  }

  /**
   * The earliest time at which a task last finished a read, or else was handed in; null if there is
   * no task. Those that wait for their turn behind another do not count.
   */
  public @Nullable Long oldestProgressNanos() {
    Long oldest = null;
    for (Task task : unfinished) {
      if (oldest != null && !task.hasBegun) {
        break; // Tasks begin in order, so the rest wait too.
      }
      oldest = oldest == null ? task.progressNanos : Math.min(oldest, task.progressNanos);
    }
    return oldest;
  }

  public long oldestNanos() {
    Task oldest = unfinished.peek();
    return oldest == null ? 0 : nanoTime.getAsLong() - oldest.startNanos;
  }

  private <T extends @Nullable Object> T afterRead(T result) {
    Task task = RUNNING.get();
    if (task != null) {
      task.progressNanos = nanoTime.getAsLong();
    }
    return result;
  }

  private final class WatchedRows implements Rows {
    private final Rows rows;

    WatchedRows(Rows rows) {
      this.rows = rows;
    }

    @Override
    public @Nullable Row peek(byte[] key) {
      return rows.peek(key);
    }

    @Override
    public @Nullable Row get(byte[] key) {
      return afterRead(rows.get(key));
    }

    @Override
    public boolean mayHoldVersion1Rows() {
      return rows.mayHoldVersion1Rows();
    }

    @Override
    public List<Row> scan(byte[] from, byte[] until, int limit) {
      return afterRead(rows.scan(from, until, limit));
    }

    @Override
    public BucketPage expiringRows(long bucket, byte[] position, Predicate<byte[]> wanted) {
      return afterRead(rows.expiringRows(bucket, position, wanted));
    }

    @Override
    public KeyPage expiringKeys(
        byte[] family, long throughSeconds, byte @Nullable [] cursor, int limit) {
      return afterRead(rows.expiringKeys(family, throughSeconds, cursor, limit));
    }
  }
}
