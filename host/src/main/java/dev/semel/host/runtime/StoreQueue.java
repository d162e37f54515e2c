package dev.semel.host.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** Runs slow work on the store away from its loop, one task at a time and in order. */
public final class StoreQueue {
  private final Executor workers;
  private final Executor loop;

  /** The first is running. */
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  public StoreQueue(Executor workers, Executor loop) {
    this.workers = workers;
    this.loop = loop;
  }

  /** Runs {@code work} on a worker, and after it {@code then} on the loop. */
  public void add(Runnable work, Runnable then) {
    tasks.add(
        () -> {
          work.run();
          loop.execute(() -> finish(then));
        });
    if (tasks.size() == 1) {
      workers.execute(tasks.element());
    }
  }

  private void finish(Runnable then) {
    then.run();
    tasks.remove();
    if (!tasks.isEmpty()) {
      workers.execute(tasks.element());
    }
  }
}
