package dev.semel.storage.wal;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Runs the log's disk work until it is stopped or a step fails. Nothing is retried: after a failed
 * sync the kernel may have dropped the dirty pages, and a second sync would report success.
 */
final class DiskWorker {
  interface Step {
    void run() throws IOException;
  }

  private final Consumer<IOException> onFailure;
  private final AtomicBoolean stopped = new AtomicBoolean();

  /** Shared by running steps, so that {@link #stop} can wait for them. */
  private final ReadWriteLock running = new ReentrantReadWriteLock();

  DiskWorker(Consumer<IOException> onFailure) {
    this.onFailure = onFailure;
  }

  void run(Executor executor, Step step) {
    if (!stopped.get()) {
      executor.execute(() -> attempt(step));
    }
  }

  /**
   * Returns a sync's callback that runs {@code step}. It goes through the executor, because a real
   * disk calls back on the same thread, and a busy log would overflow the stack.
   */
  Runnable then(Executor executor, Step step) {
    return () -> run(executor, step);
  }

  void stop() {
    stopped.set(true);
    running.writeLock().lock();
    try {
      // Holding it proves that no step is running.
    } finally {
      running.writeLock().unlock();
    }
  }

  private void attempt(Step step) {
    try {
      runUnlessStopped(step);
    } catch (IOException failure) {
      if (!stopped.getAndSet(true)) {
        onFailure.accept(failure);
      }
    }
  }

  private void runUnlessStopped(Step step) throws IOException {
    running.readLock().lock();
    try {
      if (!stopped.get()) {
        step.run();
      }
    } finally {
      running.readLock().unlock();
    }
  }
}
