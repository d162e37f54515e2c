package dev.semel.server.apps;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Times one thread's handler runs, and escalates while a run goes on. A run is charged the
 * processor time that it uses, and one tick for each tick that finds it blocked. So it is charged
 * nothing while it waits for a processor, the store or the JVM, and one tick at most for a pause of
 * the whole process.
 *
 * <p>The lock keeps an interrupt from landing after the run has ended.
 */
final class RunTimer {
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** The store unpacks rows on a run's thread for up to this long, which is the node's work. */
  private static final long FREE_STORE_NANOS = MILLISECONDS.toNanos(250);

  /**
   * On starved cores, a thread that loads a class holds up others for seconds. The bound is for an
   * initialiser that hangs on a thread which nobody times.
   */
  private static final long FREE_JVM_NANOS = MILLISECONDS.toNanos(10_000);

  private static final long NOT_SEEN = Long.MIN_VALUE;

  /** Far above what a handler should take, to leave room for a first run that loads classes. */
  private static final long LIMIT_NANOS = MILLISECONDS.toNanos(1_000);

  /** Code that can be stopped ends within microseconds of being told to. */
  private static final long STOPPING_NANOS = MILLISECONDS.toNanos(250);

  private enum Stage {
    RUNNING,
    TOLD_TO_STOP,
    LEFT_BEHIND
  }

  /** A run. It is called on the watchdog's thread, and cannot end during a call that acts on it. */
  interface Listener {
    void onToldToStop(Thread runner);

    /** If this returns false, it is called again at the next tick. */
    boolean tryLeaveBehind(Thread runner);

    /** Whether the run is reading the node's disk, whose delays are no fault of the handler's. */
    boolean isInTheStore();
  }

  private final Thread owner;
  private final ThreadClock clock;
  private @Nullable Listener running;
  private Stage stage = Stage.RUNNING;
  private long usedNanos;
  private long freeNanos;
  private long freeJvmNanos;
  private long cpuNanos;

  RunTimer(Thread owner, ThreadClock clock) {
    this.owner = owner;
    this.clock = clock;
  }

  boolean ownerHasEnded() {
    return owner.getState() == Thread.State.TERMINATED;
  }

  /** Whether a run goes on although it was told to stop. */
  synchronized boolean hangs() {
    return running != null && stage != Stage.RUNNING;
  }

  synchronized void enter(Listener listener) {
    running = listener;
    stage = Stage.RUNNING;
    usedNanos = 0;
    freeNanos = FREE_STORE_NANOS;
    freeJvmNanos = FREE_JVM_NANOS;
    cpuNanos = NOT_SEEN;
  }

  /** Ends the run, on its own thread. Returns whether it was told to stop. */
  synchronized boolean leave() {
    running = null;
    if (stage == Stage.RUNNING) {
      Thread.interrupted(); // A handler may have interrupted itself.
      return false;
    }
    StopPoints.resume();
    return true;
  }

  /**
   * Charges the run for one tick. The thread is sampled without the lock, since a run that waited
   * for the lock in order to end would look blocked, and a busy loop would be held up.
   *
   * @param anyHangs whether any thread's run hangs, which may be in an initialiser that others
   *     await
   */
  void tick(boolean anyHangs) {
    Listener sampled;
    synchronized (this) {
      sampled = running;
    }
    if (sampled != null) {
      boolean blocked = clock.isBlocked();
      boolean forJvm = blocked && !anyHangs && clock.waitsForTheJvm();
      charge(sampled, clock.cpuNanos(), blocked, forJvm, sampled.isInTheStore());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each run has a listener of its own.
  private synchronized void charge(
      Listener sampled, long cpuNow, boolean blocked, boolean forJvm, boolean inStore) {
    if (running != sampled) {
      return;
    }
    if (cpuNanos != NOT_SEEN) {
      freeJvmNanos -= forJvm ? TICK_NANOS : 0;
      boolean excused = inStore || (forJvm && freeJvmNanos >= 0);
      long spentNanos = blocked && !excused ? TICK_NANOS : cpuNow - cpuNanos;
      long waivedNanos = inStore ? Math.min(spentNanos, freeNanos) : 0;
      freeNanos -= waivedNanos;
      usedNanos += spentNanos - waivedNanos;
    }
    cpuNanos = cpuNow;
    if (stage == Stage.RUNNING && usedNanos >= LIMIT_NANOS) {
      stage = Stage.TOLD_TO_STOP;
      // If the watchdog was late, the run must still get its whole time to stop in.
      usedNanos = 0;
      sampled.onToldToStop(owner);
    } else if (stage == Stage.TOLD_TO_STOP
        && usedNanos >= STOPPING_NANOS
        && sampled.tryLeaveBehind(owner)) {
      stage = Stage.LEFT_BEHIND;
    }
    if (stage != Stage.RUNNING) {
      StopPoints.cancel(owner, !sampled.isInTheStore());
    }
  }
}
