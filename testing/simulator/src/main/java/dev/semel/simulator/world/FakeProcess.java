package dev.semel.simulator.world;

import dev.semel.base.ThreadAbandoned;
import dev.semel.host.port.WorkerLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a process, from its start to its end: its threads and its monotonic clock. */
public final class FakeProcess {
  /** Unwinds a task whose process was killed in the middle of it. */
  public static final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
      super("killed", null, false, false);
    }
  }

  private final World world;
  private final Consumer<RuntimeException> onUncaught;
  private final long clockOriginNanos;
  private final long turnIntervalNanos;
  private final long usualTaskNanos;
  private final List<FakeThread> threads = new ArrayList<>();
  private Runnable onStuck = () -> {};
  private boolean alive = true;
  private long pausedUntilNanos;

  /** For how long its clock has stood still in all, the rest of a present standstill included. */
  private long stoodNanos;

  private long slowTaskNanos;
  private long slowUntilNanos;
  private long cpuNanos;

  /** How far {@link #chargeRun} has moved the clock on. */
  private long chargedUntilNanos;

  private @Nullable FakeThread running;

  public FakeProcess(World world, Consumer<RuntimeException> onUncaught) {
    this.world = world;
    this.onUncaught = onUncaught;
    // As with System.nanoTime, the origin means nothing and may be negative.
    this.clockOriginNanos = world.prng().nextLong() >> 8;
    this.turnIntervalNanos = world.prng().oneOf(0L, World.MILLI, 5 * World.MILLI);
    this.usualTaskNanos = world.prng().oneOf(0L, 5 * World.MICRO, 30 * World.MICRO);
  }

  /** A new thread, which takes {@code lagNanos} to come back to its queue each time. */
  public WorkerLoop thread(LongSupplier lagNanos) {
    return start(new FakeThread(lagNanos, true));
  }

  /** A thread that only passes input on. What that costs is counted on the threads that take it. */
  public WorkerLoop relay(LongSupplier lagNanos) {
    return start(new FakeThread(lagNanos, false));
  }

  private WorkerLoop start(FakeThread thread) {
    threads.add(thread);
    return thread;
  }

  public long nanos() {
    return clockOriginNanos + Math.max(world.now(), chargedUntilNanos) - stoodNanos;
  }

  /** While this process is slow and runs a task, a handler's run in it takes as long as a task. */
  public void chargeRun() {
    if (running != null && world.now() < slowUntilNanos) {
      chargedUntilNanos = Math.max(world.now(), chargedUntilNanos) + slowTaskNanos;
      running.freeAtNanos += slowTaskNanos;
      running.busyNanos += slowTaskNanos;
    }
  }

  /** What its tasks have cost in all. */
  public long cpuNanos() {
    return cpuNanos;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return world.now() < pausedUntilNanos;
  }

  /** The listener runs when a stuck handler begins to hold up a thread. */
  public void onStuck(Runnable listener) {
    onStuck = listener;
  }

  /** Freezes every thread. The clock runs on, and work piles up. */
  public void pause(long nanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, world.now() + nanos);
  }

  /** Freezes every thread and the clock. The process must not be paused already. */
  public void standStill(long nanos) {
    pause(nanos);
    stoodNanos += nanos;
  }

  /** Rises with each {@linkplain #standStill standstill}. */
  public long stoodNanos() {
    return stoodNanos;
  }

  /** Gives one thread a task that keeps it waiting for so long, while the others run on. */
  public void block(WorkerLoop thread, long nanos) {
    FakeThread blocked = (FakeThread) thread;
    thread.execute(
        () -> {
          blocked.freeAtNanos += nanos;
          blocked.blockedUntilNanos = blocked.freeAtNanos;
        });
  }

  /** For so long, all of a thread's time counts as work. Tasks cost too little here for that. */
  public void feignWork(WorkerLoop thread, long nanos) {
    for (long step = 0; step < nanos; step += 50 * World.MILLI) {
      world.after(step, () -> ((FakeThread) thread).busyNanos += 50 * World.MILLI);
    }
  }

  /** For so long, each task takes its thread this much processor time. */
  public void slowDown(long taskNanos, long nanos) {
    slowTaskNanos = taskNanos;
    slowUntilNanos = world.now() + nanos;
  }

  /** Counts processor time that went to threads which are not simulated, such as compilers. */
  public void chargeCpu(long nanos) {
    cpuNanos += nanos;
  }

  /** Runs what a thread has queued, for a task that would block until that thread has done so. */
  public void awaitQueued(WorkerLoop thread) {
    FakeThread waiting = running;
    FakeThread awaited = (FakeThread) thread;
    for (int left = awaited.tasks.size(); left > 0 && alive; left--) {
      awaited.run(awaited.tasks.remove());
    }
    running = waiting;
    checkAlive();
  }

  /** When the process ran, or will run, at its usual speed again. */
  public long hinderedUntilNanos() {
    return Math.max(
        Math.max(pausedUntilNanos, slowUntilNanos),
        threads.stream().mapToLong(it -> it.stuckUntilNanos).max().orElse(0));
  }

  /** No task of this process starts after this. */
  public void end() {
    alive = false;
    threads.forEach(thread -> thread.tasks.clear());
  }

  /** Stops the running task here if the process is dead, before it can touch anything durable. */
  public void checkAlive() {
    if (!alive) {
      throw new Killed();
    }
  }

  /** A task runs at one instant, and its thread then does nothing else for the task's cost. */
  private final class FakeThread implements WorkerLoop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final LongSupplier lagNanos;
    private final boolean costs;
    private final Runnable wake = this::wake;
    private boolean waking;
    private long turnEndNanos;
    private long busyNanos;
    private long freeAtNanos;
    private long stuckUntilNanos;
    private long blockedUntilNanos;

    /** The wake-ups since the last report, and the time for which pauses have held them up. */
    private int waits;

    private long waitedNanos;

    FakeThread(LongSupplier lagNanos, boolean costs) {
      this.costs = costs;
      this.lagNanos = lagNanos;
    }

    @Override
    public void execute(Runnable task) {
      if (alive) {
        tasks.add(task);
        wakeLater(0);
      }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      long stoodBefore = stoodNanos;
      world.after(
          delayNanos,
          () -> {
            if (stoodNanos == stoodBefore) {
              execute(task);
            } else {
              schedule(stoodNanos - stoodBefore, task);
            }
          });
    }

    @Override
    public boolean isCurrent() {
      return equals(running);
    }

    /** A real loop's turns are further apart the busier it is. Here that is a matter of chance. */
    @Override
    public void atEndOfTurn(Runnable task) {
      long waitNanos = turnEndNanos + world.prng().nextLong(turnIntervalNanos + 1) - world.now();
      turnEndNanos = world.now() + Math.max(0, waitNanos);
      if (waitNanos > 0) {
        schedule(waitNanos, task);
      } else {
        execute(task);
      }
    }

    @Override
    public void laterInTurn(Runnable task) {
      execute(task);
    }

    @Override
    public void nudge() {}

    @Override
    public void setInterval(long nanos) {}

    @Override
    public long busyNanos() {
      return busyNanos;
    }

    @Override
    public long processorWaitNanos() {
      long meanNanos = waitedNanos / Math.max(1, waits);
      waits = 0;
      waitedNanos = 0;
      return meanNanos;
    }

    private void wakeLater(long delayNanos) {
      if (!waking) {
        waking = true;
        long lateNanos = lagNanos.getAsLong();
        busyNanos += lateNanos;
        world.after(Math.max(delayNanos, freeAtNanos - world.now()) + lateNanos, wake);
      }
    }

    /** Runs a few tasks, so that other threads can come between any two. */
    private void wake() {
      long taskNanos = !costs ? 0 : world.now() < slowUntilNanos ? slowTaskNanos : usualTaskNanos;
      freeAtNanos = world.now();
      for (int turn = world.prng().between(1, 4); turn > 0; turn--) {
        if (!tasks.isEmpty()
            && !isPaused()
            && world.now() >= Math.max(stuckUntilNanos, blockedUntilNanos)) {
          freeAtNanos += taskNanos;
          busyNanos += taskNanos;
          cpuNanos += taskNanos;
          run(tasks.remove());
        }
      }
      waking = false;
      long pausedNanos = Math.max(0, pausedUntilNanos - world.now());
      waits += pausedNanos == 0 ? 1 : 0;
      waitedNanos += pausedNanos;
      if (!tasks.isEmpty()) {
        wakeLater(pausedNanos);
      }
    }

    /** A handler has stuck. The new thread starts late, and with the same task. */
    private void replaceAfterStall(Runnable task) {
      tasks.addFirst(task);
      long nanos = world.prng().millis(5, 1_300);
      busyNanos += nanos;
      freeAtNanos = world.now() + nanos;
      stuckUntilNanos = freeAtNanos;
      onStuck.run();
    }

    private void run(Runnable task) {
      running = this;
      try {
        if (ThreadAbandoned.ends(task::run)) {
          replaceAfterStall(task);
        }
      } catch (Killed expected) {
        // The rest of the task never ran, which is the point.
      } catch (RuntimeException uncaught) {
        onUncaught.accept(uncaught);
      }
      running = null;
    }
  }
}
