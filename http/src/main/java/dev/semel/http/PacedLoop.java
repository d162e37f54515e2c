package dev.semel.http;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.base.ThreadAbandoned;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop that works in turns: it reads its sockets, runs its tasks, and ends the turn. The
 * busier it has lately been, the longer it sleeps before the next turn, deaf to its sockets and to
 * other threads unless they {@linkplain #nudge nudge} it. Each turn then handles more messages for
 * the same system calls, and senders need not wake the thread. In light traffic it reacts at once.
 *
 * <p>The loop can {@linkplain #replaceThread outlive its thread}, if that sticks at the end of a
 * turn.
 */
public final class PacedLoop extends SingleThreadIoEventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(PacedLoop.class);

  /** A loop that works for less than this share of its time would save little by waiting. */
  private static final double PROMPT_SHARE = 0.25;

  /** The share of its time that a loop must be working to reach its longest interval. */
  private static final double FULL_PACE_SHARE = 0.5;

  /** A sleep costs about a fifth of this in processor time, so a shorter one gains nothing. */
  private static final long SHORTEST_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** The first turn after so many is on the {@link Beat}. */
  private static final double INTERVALS_A_BEAT = 7.5;

  /** A call waits for up to one beat to leave, and its response for another. */
  private static final long LONGEST_BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** With a shorter interval a loop may not sleep, and would spin on the sockets that wait. */
  private static final long LEAST_BEATING_NANOS = 5 * SHORTEST_SLEEP_NANOS;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Tasks that keep queueing others must let the sockets be read after this long. */
  private static final long TASKS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The same for the tasks that come before the end of a turn, which are part of its input. */
  private static final long INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int TASKS_A_CLOCK_READING = 64;

  private final long longestIntervalNanos;
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final ArrayDeque<Runnable> laterInTurn = new ArrayDeque<>();
  private final ArrayDeque<Runnable> beforeSockets = new ArrayDeque<>();
  private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
  private final Poll poll = new Poll();
  private final Beat beat;

  private final long originNanos = System.nanoTime();

  /**
   * Between turns, the time spent working. During one, the complement of the time spent waiting,
   * which is negative. One field, so that another thread never sees half of a change.
   */
  private volatile long timeSheet = ~0L;

  /** The thread that runs the loop now; null until the one that Netty started is replaced. */
  private volatile @Nullable Thread driver;

  /** Completed when the loop has ended on a thread that Netty did not start. */
  private final CompletableFuture<Void> endedElsewhere = new CompletableFuture<>();

  /** The task at the end of the turn that is running now. */
  private volatile @Nullable Runnable ending;

  /** The loop's thread while it sleeps between two turns. */
  private volatile @Nullable Thread sleeper;

  /** Negative while the loop sets its own pace. */
  private volatile long givenIntervalNanos = -1;

  private long turnStartNanos;
  private long intervalNanos;
  private long windowStartNanos;
  private long windowBusyNanos;

  PacedLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlers,
      Beat beat,
      long longestIntervalNanos) {
    super(parent, executor, loop -> new BeatSockets(handlers.newHandler(loop), beat));
    this.beat = beat;
    this.longestIntervalNanos = longestIntervalNanos;
  }

  /**
   * Runs {@code task} once the present turn's input has been handled, or that of the next turn if
   * this one is already ending. Tasks that it queues run before the loop sleeps. It must be called
   * on the loop.
   */
  public void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
  }

  /**
   * Like {@link #atEndOfTurn}, but for a turn that is already ending: the task runs in it still,
   * after those that have been queued meanwhile.
   */
  public void laterInTurn(Runnable task) {
    laterInTurn.add(task);
  }

  /** From any thread: has a sleeping loop run its queued tasks now. That begins no turn. */
  public void nudge() {
    LockSupport.unpark(sleeper);
  }

  /**
   * From any thread: sets the least time from one turn to the next, whatever the load. Unless that
   * is 0, timers then come last in a turn, so that its end is not kept waiting by all that have
   * gathered.
   */
  public void setInterval(long nanos) {
    givenIntervalNanos = nanos;
  }

  /**
   * Runs {@code task} when the loop's next wait is over, before it serves any socket. It must be
   * called on the loop.
   */
  public void beforeSockets(Runnable task) {
    beforeSockets.add(task);
  }

  /** The turns in which this loop makes outside calls and reads their responses. */
  public Beat beat() {
    return beat;
  }

  /** From any thread: the time that the loop has spent working, the present turn included. */
  public long busyNanos() {
    long sheet = timeSheet;
    return sheet >= 0 ? sheet : nanos() - ~sheet;
  }

  /**
   * A handler binds JSON on this thread, and its 1,000 levels take several times the default stack.
   * Only the part that is used takes memory.
   */
  static Thread newThread(Runnable body, String name) {
    return new FastThreadLocalThread(null, body, name, 8 << 20);
  }

  /**
   * From another thread: goes on in a new thread, which first calls the present task again. The old
   * thread must be stuck in a task given to {@link #atEndOfTurn}, where none of Netty's work is
   * half done, and must leave that task only by {@link ThreadAbandoned#raise}.
   */
  public void replaceThread(Thread stuck) {
    Runnable task = ending;
    Invariant.check(task != null && inEventLoop(stuck), "a loop sticks only at the end of a turn");
    Runnable carryOn =
        () -> {
          endTurnWith(requireNonNull(task));
          super.run();
          endedElsewhere.complete(null);
        };
    Runnable body = () -> ThreadAbandoned.ends(carryOn::run);
    Thread next = newThread(ThreadExecutorMap.apply(body, this), stuck.getName());
    next.setDaemon(true);
    driver = next;
    next.start();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean inEventLoop(Thread thread) {
    Thread present = driver;
    return present == null ? super.inEventLoop(thread) : thread == present;
  }

  /** Netty shuts the loop down when this returns, so a thread that was replaced waits here. */
  @Override
  protected void run() {
    if (ThreadAbandoned.ends(super::run)) {
      endedElsewhere.join();
      driver = Thread.currentThread();
    }
  }

  private void endTurnWith(Runnable task) {
    ending = task;
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      LOG.warn("a task at the end of a turn failed", failure);
    }
    ending = null;
  }

  @Override
  protected int runIo() {
    long busyNanos = busyNanos();
    timeSheet = busyNanos;
    long now = nanos();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      double busyShare = (double) (busyNanos - windowBusyNanos) / (now - windowStartNanos);
      intervalNanos = givenIntervalNanos < 0 ? intervalFor(busyShare) : givenIntervalNanos;
      windowStartNanos = now;
      windowBusyNanos = busyNanos;
    }
    Thread.interrupted(); // An application may have kept the thread, and it could then never sleep.
    sleepUntil(turnStartNanos + intervalNanos);
    int handled = ioHandler().run(poll);
    beginTurn();
    // A timer that comes due later waits for the next turn, so that what has arrived in time for it
    // is read first.
    long readNanos = ticker().nanoTime();
    for (Runnable timer; (timer = pollScheduledTask(readNanos)) != null; ) {
      dueTimers.add(timer);
    }
    runAllTasks(INPUT_NANOS);
    if (givenIntervalNanos <= 0) {
      runDueTimers();
    }
    for (int count = endOfTurn.size(); count > 0; count--) {
      endTurnWith(endOfTurn.remove());
    }
    runAllTasks(TASKS_NANOS);
    while (!laterInTurn.isEmpty()) {
      endTurnWith(laterInTurn.remove());
      runAllTasks(TASKS_NANOS);
    }
    runDueTimers();
    return handled;
  }

  private void runDueTimers() {
    while (!dueTimers.isEmpty()) {
      safeExecute(dueTimers.remove());
    }
    runAllTasks(TASKS_NANOS);
  }

  /** Unlike Netty's, it runs no timers. */
  @Override
  protected boolean runAllTasks(long mostNanos) {
    long endNanos = nanos() + mostNanos;
    int count = 0;
    for (Runnable task; (task = pollTask()) != null; ) {
      safeExecute(task);
      if (++count % TASKS_A_CLOCK_READING == 0 && nanos() > endNanos) {
        break;
      }
    }
    return count > 0;
  }

  private void sleepUntil(long dueNanos) {
    for (long nanos; (nanos = dueNanos - nanos()) > SHORTEST_SLEEP_NANOS; ) {
      sleeper = Thread.currentThread();
      if (hasTasks()) {
        sleeper = null;
        timeSheet = ~Math.max(0, nanos() - timeSheet);
        runAllTasks(TASKS_NANOS);
        timeSheet = busyNanos();
      } else {
        LockSupport.parkNanos(nanos);
        sleeper = null;
      }
    }
  }

  private long intervalFor(double busyShare) {
    double pace =
        Math.max(0, Math.min(1, (busyShare - PROMPT_SHARE) / (FULL_PACE_SHARE - PROMPT_SHARE)));
    return (long) (longestIntervalNanos * pace);
  }

  private void beginTurn() {
    long busyNanos = timeSheet;
    if (busyNanos >= 0) {
      turnStartNanos = nanos();
      beat.beginTurn(
          originNanos + turnStartNanos,
          intervalNanos < LEAST_BEATING_NANOS
              ? 0
              : Math.min(LONGEST_BEAT_NANOS, (long) (INTERVALS_A_BEAT * intervalNanos)));
      timeSheet = ~Math.max(0, turnStartNanos - busyNanos);
    }
  }

  private long nanos() {
    return System.nanoTime() - originNanos;
  }

  private final class Poll implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return endOfTurn.isEmpty()
          && laterInTurn.isEmpty()
          && dueTimers.isEmpty()
          && !hasTasks()
          && !hasScheduledTasks();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return PacedLoop.this.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return PacedLoop.this.deadlineNanos();
    }

    /** Netty asks this after its wait and before it reads any socket, which is when work begins. */
    @Override
    public boolean shouldReportActiveIoTime() {
      beginTurn();
      for (int count = beforeSockets.size(); count > 0; count--) {
        safeExecute(beforeSockets.remove());
      }
      return false;
    }
  }
}
