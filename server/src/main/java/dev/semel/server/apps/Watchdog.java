package dev.semel.server.apps;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The thread that ticks the {@link RunTimer} of every thread that runs handlers. */
final class Watchdog implements AutoCloseable {
  private final List<RunTimer> timers = new CopyOnWriteArrayList<>();
  private final ThreadLocal<RunTimer> ownTimer = ThreadLocal.withInitial(this::newTimer);
  private final Thread thread =
      Thread.ofPlatform().daemon().name("handler-watchdog").start(this::watch);

  /** Starts to time this thread, until it calls {@link RunTimer#leave}. */
  RunTimer enter(RunTimer.Listener listener) {
    RunTimer timer = ownTimer.get();
    timer.enter(listener);
    return timer;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private RunTimer newTimer() {
    RunTimer timer = new RunTimer(Thread.currentThread(), ThreadClock.ofCurrentThread());
    timers.add(timer);
    return timer;
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(RunTimer.TICK_NANOS));
        timers.removeIf(timer -> !timer.ownerIsAlive());
        timers.forEach(RunTimer::tick);
      }
    } catch (InterruptedException closed) {
      timers.clear();
    }
  }
}
