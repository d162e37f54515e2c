package dev.semel.host.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An executor that knows how long its oldest unfinished task has taken so far. Thread-safe. */
public final class TimedTasks implements Executor {
  private final Executor executor;
  private final LongSupplier nanoTime;
  private final Queue<Long> startNanos = new ConcurrentLinkedQueue<>();

  public TimedTasks(Executor executor, LongSupplier nanoTime) {
    this.executor = executor;
    this.nanoTime = nanoTime;
  }

  @Override
  public void execute(Runnable task) {
    Long start = nanoTime.getAsLong();
    startNanos.add(start);
    executor.execute(
        () -> {
          task.run();
          startNanos.remove(start);
        });
  }

  /** When the oldest unfinished task was handed in, or null if there is none. */
  public @Nullable Long oldestStartNanos() {
    return startNanos.peek();
  }

  public long oldestNanos() {
    Long oldest = startNanos.peek();
    return oldest == null ? 0 : nanoTime.getAsLong() - oldest;
  }
}
