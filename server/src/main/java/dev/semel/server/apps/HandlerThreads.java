package dev.semel.server.apps;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The three places where a handler can run, from the cheapest to the safest. The caller waits. */
@SuppressWarnings("ThreadLocalUsage") // Each node in a process has its own watchdog.
final class HandlerThreads implements AutoCloseable {
  private final Watchdog watchdog = new Watchdog();

  private final ThreadFactory daemons = Thread.ofPlatform().daemon().name("handler-", 1).factory();

  /** Its threads end when they have been idle for a minute. */
  private final Executor spare =
      Executors.newCachedThreadPool(work -> daemons.newThread(() -> workAndEndFiber(work)));

  private final ThreadLocal<RunTimer> timers =
      ThreadLocal.withInitial(() -> watchdog.watch(Thread.currentThread()));

  private final ThreadLocal<@Nullable Fiber> fibers = new ThreadLocal<>();

  /** A run here can never be left behind. */
  void runDirectly(Fiber.Task task) {
    task.run(timers.get());
  }

  /** A run here can be left behind while it waits, unless that is in native code. */
  void runOnFiber(Fiber.Task task) {
    if (!Fiber.isAvailable()) {
      runDirectly(task);
      return;
    }
    Fiber fiber = fibers.get();
    if (fiber == null) {
      fiber = new Fiber(watchdog, spare);
      fibers.set(fiber);
    }
    if (!fiber.run(task)) {
      fibers.remove();
    }
  }

  /** A run here can be left behind whatever it does, but it costs two switches of threads. */
  void runOnSpareThread(Fiber.Task task) {
    CountDownLatch ended = new CountDownLatch(1);
    spare.execute(
        () -> {
          try {
            runOnFiber(task);
          } finally {
            ended.countDown();
          }
        });
    boolean interrupted = false;
    while (ended.getCount() > 0 && !task.tryLeaveBehind()) {
      try {
        var _ = ended.await(RunTimer.TICK_NANOS, TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        interrupted = true; // The run still uses the engine, so the caller cannot go on yet.
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    watchdog.close();
  }

  private void workAndEndFiber(Runnable work) {
    work.run();
    Fiber fiber = fibers.get();
    if (fiber != null) {
      fiber.end();
    }
  }
}
