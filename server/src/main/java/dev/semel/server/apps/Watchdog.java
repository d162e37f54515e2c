package dev.semel.server.apps;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Stops any run of a handler that goes over its time. It counts the time that a thread computes or
 * waits, tick by tick, so a handler is not stopped merely because the process was paused or the
 * machine is overloaded.
 */
final class Watchdog implements AutoCloseable {
  private static final int TICKS_PER_LIMIT = 20;

  /** A thread that is merely short of processor time is still charged a fifth of each tick. */
  private static final int MOST_STRETCH = 5;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<Slot> slots = new CopyOnWriteArrayList<>();
  private final ThreadLocal<Slot> ownSlot = ThreadLocal.withInitial(this::newSlot);
  private final long limitNanos;
  private final long tickNanos;
  private final Thread thread;

  /** Hears that a run was told to stop, on the watchdog's thread and before the run can end. */
  interface Listener {
    /** {@code where} holds the stack of the run's thread. */
    void onOverrun(Throwable where);
  }

  Watchdog(Duration limit) {
    limitNanos = limit.toNanos();
    tickNanos = limitNanos / TICKS_PER_LIMIT;
    thread = Thread.ofPlatform().daemon().name("handler-watchdog").start(this::watch);
  }

  /** Starts to time this thread, until it calls {@link Slot#leave}. */
  Slot enter(Listener listener) {
    Slot slot = ownSlot.get();
    slot.enter(listener);
    return slot;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private Slot newSlot() {
    Slot slot = new Slot(Thread.currentThread());
    slots.add(slot);
    return slot;
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(tickNanos));
        slots.removeIf(slot -> !slot.owner.isAlive());
        slots.forEach(Slot::tick);
      }
    } catch (InterruptedException closed) {
      slots.clear();
    }
  }

  /** One thread's current run. Its lock keeps an interrupt from landing after the run has ended. */
  final class Slot {
    private static final long NOT_SEEN = Long.MIN_VALUE;

    private final Thread owner;
    private @Nullable Listener running;
    private boolean stopped;
    private long usedNanos;
    private long cpuNanos;

    private Slot(Thread owner) {
      this.owner = owner;
    }

    private synchronized void enter(Listener listener) {
      running = listener;
      stopped = false;
      usedNanos = 0;
      cpuNanos = NOT_SEEN;
    }

    /** Ends the run. Returns whether it was told to stop, which voids whatever it decided. */
    synchronized boolean leave() {
      running = null;
      if (stopped) {
        StopPoints.clear(owner);
        Thread.interrupted();
      }
      return stopped;
    }

    private synchronized void tick() {
      if (running == null) {
        return;
      }
      charge();
      if (usedNanos < limitNanos) {
        return;
      }
      if (!stopped) {
        stopped = true;
        Throwable where = new Throwable("where it was on thread " + owner.getName());
        where.setStackTrace(owner.getStackTrace());
        running.onOverrun(where);
        StopPoints.cancel(owner);
      }
      owner.interrupt();
    }

    private void charge() {
      long before = cpuNanos;
      cpuNanos = threads.getThreadCpuTime(owner.threadId());
      if (before != NOT_SEEN) {
        // A thread that waits on a socket counts as runnable, but uses no processor time.
        boolean waiting = owner.getState() != Thread.State.RUNNABLE || cpuNanos == before;
        usedNanos += waiting ? tickNanos : Math.max(cpuNanos - before, tickNanos / MOST_STRETCH);
      }
    }
  }
}
