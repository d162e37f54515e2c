package dev.semel.server.apps;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The watchdog that ticks the timer of every thread that runs handlers. */
@SuppressWarnings("ThreadLocalUsage") // Each node in a process has its own watchdog.
final class HandlerThreads implements AutoCloseable {
  private final List<RunTimer> timers = new CopyOnWriteArrayList<>();
  private final ThreadLocal<RunTimer> ownTimer = ThreadLocal.withInitial(this::watchThisThread);

  private final Thread watchdog =
      Thread.ofPlatform().daemon().name("handler-watchdog").start(this::tickAll);

  /** The timer of the calling thread. */
  RunTimer timer() {
    return ownTimer.get();
  }

  @Override
  public void close() {
    watchdog.interrupt();
  }

  private RunTimer watchThisThread() {
    RunTimer timer = new RunTimer(Thread.currentThread(), ThreadClock.ofCurrentThread());
    timers.add(timer);
    return timer;
  }

  private void tickAll() {
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(RunTimer.TICK_NANOS));
        timers.removeIf(RunTimer::ownerHasEnded);
        boolean anyHangs = timers.stream().anyMatch(RunTimer::hangs);
        timers.forEach(it -> it.tick(anyHangs));
      }
    } catch (InterruptedException closed) {
      timers.clear();
    }
  }
}
