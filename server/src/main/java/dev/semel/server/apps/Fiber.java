package dev.semel.server.apps;

import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A virtual thread that one event loop carries itself. A run on it costs no switch of threads. Yet
 * when it waits for a socket or a lock, it is the virtual thread that waits: an interrupt ends a
 * socket's read, and the loop can leave any other wait behind.
 */
final class Fiber {
  /** The JDK has no public way to choose the thread that carries a virtual thread. */
  private static final @Nullable Constructor<?> BUILDER = findBuilder();

  private static final ThreadLocal<@Nullable Fiber> CURRENT = new ThreadLocal<>();

  /** One run of a handler. */
  interface Task {
    /** It must not throw. */
    void run(RunTimer timer);

    /** Whether the thread that carries it is a spare one, which nothing else needs. */
    boolean isOnTrial();

    /** Whether the run is stuck, and has been cut off from the engine, so that nobody need wait. */
    boolean tryLeaveBehind();
  }

  private final Thread carrier = Thread.currentThread();
  private final Executor spareThreads;
  private final Thread thread;
  private final RunTimer timer;

  /** What resumes the virtual thread. The JDK gives the same object each time. */
  private @Nullable Runnable continuation;

  private volatile boolean runnable;
  private volatile boolean leftBehind;

  /** Whether spare threads carry the rest of this run. */
  private volatile boolean away;

  /** Set by the carrier, and cleared by the virtual thread when the task has ended. */
  private @Nullable Task task;

  /** Makes a fiber for the calling thread to carry. */
  Fiber(Watchdog watchdog, Executor spareThreads) {
    this.spareThreads = spareThreads;
    thread =
        builder(this::schedule).name("handlers of " + carrier.getName()).unstarted(this::serve);
    timer = watchdog.watch(thread);
    thread.start();
  }

  /** False unless the JVM was started with {@code --add-opens=java.base/java.lang=ALL-UNNAMED}. */
  static boolean isAvailable() {
    return BUILDER != null;
  }

  /** Moves the calling run to a spare thread until it ends, if an event loop carries it. */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding has the scheduler choose a carrier anew.
  static void leaveLoop() {
    Fiber fiber = CURRENT.get();
    if (fiber != null && !fiber.away && !Objects.requireNonNull(fiber.task).isOnTrial()) {
      fiber.away = true;
      Thread.yield();
    }
  }

  /** Runs the task to its end, or returns false if it was left behind, and this fiber with it. */
  boolean run(Task next) {
    task = next;
    LockSupport.unpark(thread);
    while (task != null) {
      if (runnable) {
        runnable = false;
        Objects.requireNonNull(continuation).run();
      } else if (next.tryLeaveBehind()) {
        leaveBehind();
        return false;
      } else {
        LockSupport.parkNanos(RunTimer.TICK_NANOS);
      }
    }
    return true;
  }

  /** Lets the virtual thread end. The carrier calls it, between runs. */
  void end() {
    leaveBehind();
    LockSupport.unpark(thread);
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void serve() {
    CURRENT.set(this);
    while (!leftBehind) {
      if (task != null) {
        task.run(timer);
        if (away) {
          away = false;
          Thread.yield();
        }
        task = null;
      } else {
        Thread.interrupted(); // An interrupt that a handler left would keep it from parking.
        LockSupport.park();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void schedule(Runnable ready) {
    if (continuation == null) {
      continuation = ready;
    }
    // Virtual threads that a handler starts inherit this scheduler.
    if (ready != continuation || away) {
      spareThreads.execute(ready);
    } else if (Thread.currentThread() == carrier && !leftBehind) {
      runnable = true;
    } else {
      scheduleFromOutside(ready);
    }
  }

  private synchronized void scheduleFromOutside(Runnable ready) {
    if (leftBehind) {
      spareThreads.execute(ready);
    } else {
      runnable = true;
      LockSupport.unpark(carrier);
    }
  }

  /** The run must still be able to end, or it would never give up its place in a lock's queue. */
  private synchronized void leaveBehind() {
    leftBehind = true;
    if (runnable) {
      spareThreads.execute(Objects.requireNonNull(continuation));
    }
  }

  private static Thread.Builder builder(Executor scheduler) {
    try {
      return (Thread.Builder) Objects.requireNonNull(BUILDER).newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JVM cannot make a virtual thread for handlers", e);
    }
  }

  private static @Nullable Constructor<?> findBuilder() {
    try {
      Constructor<?> builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      return builder;
    } catch (NoSuchMethodException | InaccessibleObjectException e) {
      return null;
    }
  }
}
