package dev.semel.receiver;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.sql.SQLException;
import java.util.function.Consumer;

/**
 * Keeps a process reading its database's clock for as long as that drifts. An idle process cannot
 * tell drift from a step, so among many that are seldom called, each call would end every lease.
 * Its thread exists only during a drift. Thread-safe.
 */
final class DriftPoller implements Consumer<DriftPoller.Poll> {
  /** Reads the clock once, and reports any drift to the poller again. */
  interface Poll {
    void run() throws SQLException;
  }

  /** Well within the time after which a {@link ClockWatch} takes its process to have been idle. */
  private static final long PERIOD_MILLIS = 100;

  /** However long a poll takes, the service gets a chance to borrow its connection. */
  private static final long LEAST_PAUSE_MILLIS = 10;

  /** A drift of 0.4% shows within this time. A slower one ends leases too seldom to matter. */
  private static final long QUIET_NANOS = SECONDS.toNanos(10);

  private long driftNanos;
  private boolean polling;

  /** Notes that the clock has drifted. */
  @Override
  public synchronized void accept(Poll poll) {
    driftNanos = System.nanoTime();
    if (!polling) {
      Thread thread = new Thread(() -> pollUntilQuiet(poll), "semel-receiver-clock");
      thread.setDaemon(true);
      thread.start();
      polling = true;
    }
  }

  private void pollUntilQuiet(Poll poll) {
    long beganNanos = System.nanoTime();
    while (goesOn()) {
      try {
        long tookMillis = NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
        Thread.sleep(Math.max(LEAST_PAUSE_MILLIS, PERIOD_MILLIS - tookMillis));
        beganNanos = System.nanoTime();
        poll.run();
      } catch (SQLException | RuntimeException | InterruptedException e) {
        // A missed reading is safe. At worst the next one ends the leases.
      }
    }
  }

  private synchronized boolean goesOn() {
    polling = System.nanoTime() - driftNanos < QUIET_NANOS;
    return polling;
  }
}
