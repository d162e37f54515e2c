package dev.semel.host.port;

/**
 * A loop that holds groups. It works in turns: it reads its sockets, runs its tasks, and ends the
 * turn. It then lets input gather until the next turn is due.
 */
public interface WorkerLoop extends Loop {
  /** Whether the caller is on this loop. */
  boolean isCurrent();

  /**
   * Runs {@code task} once the present turn's input has been handled, or that of the next turn if
   * this one is already ending. It must be called on the loop.
   *
   * <p>Only such a task may run handlers. If one sticks, the loop goes on in a new thread, which
   * calls the task again before it does anything else.
   */
  void atEndOfTurn(Runnable task);

  /**
   * From a task at the end of a turn: runs {@code task} as another such, in the same turn, but
   * after the tasks that have been queued meanwhile.
   */
  void laterInTurn(Runnable task);

  /** From any thread: has the queued tasks run now, even if the next turn is not due yet. */
  void nudge();

  /** From any thread: sets the least time from one turn to the next. */
  void setInterval(long nanos);

  /** From any thread: the time that the loop has spent working, the present turn included. */
  long busyNanos();

  /**
   * How long the loop has waited for a processor each time that it needed one, on average since the
   * last call; 0 if the system does not say. It must be called on the loop.
   */
  long processorWaitNanos();

  /** The sum of the present thread's waits, up to the last {@link #processorWaitNanos}. */
  default long queuedNanos() {
    return 0;
  }
}
