package dev.semel.server.apps;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The thread that runs one event loop's handlers. Only that loop uses this object. */
final class SpareThread {
  /**
   * Waking a thread can take ten times as long as a handler runs. So each side spins for about that
   * long before it sleeps, and a busy loop wakes no thread.
   */
  private static final long SPIN_NANOS = MICROSECONDS.toNanos(50);

  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("handler-", 1).factory();

  private ThreadPoolExecutor executor = newExecutor();

  /**
   * Runs the job, and waits until it ends or {@code stuck} is completed with true. A stuck job
   * keeps its thread, and the next one gets another.
   */
  void run(Runnable job, CompletableFuture<Boolean> stuck) {
    executor.execute(
        () -> {
          try {
            job.run();
          } finally {
            stuck.complete(false);
          }
        });
    spinUntil(stuck::isDone);
    if (stuck.join()) {
      executor.shutdown();
      executor = newExecutor();
    }
  }

  /** Its thread ends when it has been idle for a minute. */
  private static ThreadPoolExecutor newExecutor() {
    ThreadPoolExecutor executor = new ThreadPoolExecutor(1, 1, 1, MINUTES, new Jobs(), THREADS);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  private static void spinUntil(BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - start < SPIN_NANOS) {
      Thread.onSpinWait();
    }
  }

  private static final class Jobs extends LinkedBlockingQueue<Runnable> {
    private static final long serialVersionUID = 1;

    @Override
    public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
      spinUntil(() -> !isEmpty());
      return super.poll(timeout, unit);
    }
  }
}
