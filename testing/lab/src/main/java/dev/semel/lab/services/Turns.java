package dev.semel.lab.services;

import dev.semel.receiver.Journal;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Numbers the turns in which one loop decides calls, and learns from the journal which of them are
 * durable. That is one message to the journal's thread for each turn, not for each call.
 */
final class Turns {
  /**
   * The least time from one turn to the next. Waking a loop costs as much as twenty calls, so calls
   * wait in their sockets for company. That wait counts in their measured dispatch.
   */
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(2400);

  private final Executor loop;
  private final Journal journal;
  private long begun;
  private long ended;
  private long endedNanos = System.nanoTime();
  private volatile long durable;

  Turns(Executor loop, Journal journal) {
    this.loop = loop;
    this.journal = journal;
  }

  /** Call on the loop after a decision. Gives the turn that will make it durable. */
  long current() {
    if (begun == ended) {
      begun++;
      loop.execute(this::end);
    }
    return begun;
  }

  /** The last turn whose decisions are all durable. */
  long durable() {
    return durable;
  }

  private void end() {
    long turn = begun;
    ended = turn;
    journal.whenDurable(() -> durable = turn);
    LockSupport.parkNanos(endedNanos + INTERVAL_NANOS - System.nanoTime());
    endedNanos = System.nanoTime();
  }
}
