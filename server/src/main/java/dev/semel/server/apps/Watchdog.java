package dev.semel.server.apps;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The thread that ticks the {@link RunTimer} of every thread that runs handlers. */
final class Watchdog implements AutoCloseable {
  private final List<RunTimer> timers = new CopyOnWriteArrayList<>();
  private final Thread thread =
      Thread.ofPlatform().daemon().name("handler-watchdog").start(this::tickAll);

  /** Starts to watch the calling thread, or a virtual thread that the caller carries. */
  RunTimer watch(Thread runner) {
    RunTimer timer = new RunTimer(runner, ThreadClock.ofCurrentThread());
    timers.add(timer);
    return timer;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void tickAll() {
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(RunTimer.TICK_NANOS));
        timers.removeIf(timer -> timer.ownerHasEnded());
        timers.forEach(RunTimer::tick);
      }
    } catch (InterruptedException closed) {
      timers.clear();
    }
  }
}
