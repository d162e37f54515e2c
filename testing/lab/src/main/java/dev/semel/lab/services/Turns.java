package dev.semel.lab.services;

import dev.semel.http.PacedLoop;
import dev.semel.receiver.Journal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Numbers the turns in which one loop decides calls, and learns from the journal which of them are
 * durable. That is one message to the journal's thread for each turn, not for each call.
 */
final class Turns {
  /**
   * Turns and replies keep to one tick. A loop that wakes finds the processor's caches cold, which
   * costs as much as a hundred calls, so calls wait in their sockets for the next tick. That wait
   * counts in their measured dispatch.
   */
  static final int TICK_MILLIS = 5;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);

  private final PacedLoop loop;
  private final Journal journal;
  private final long startNanos = System.nanoTime();
  private long begun;
  private long ended;
  private long beganAtTick;
  private volatile long durable;

  Turns(PacedLoop loop, Journal journal) {
    this.loop = loop;
    this.journal = journal;
  }

  /** Call on the loop after a decision. Gives the turn that will make it durable. */
  long current() {
    if (begun == ended) {
      begun++;
      beganAtTick = tick();
      loop.atEndOfTurn(this::end);
    }
    return begun;
  }

  /** The last turn whose decisions are all durable. */
  long durable() {
    return durable;
  }

  /** The number of the present tick. */
  long tick() {
    return (System.nanoTime() - startNanos) / TICK_NANOS;
  }

  /** The time since tick 0 began. */
  long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Negative once that tick has begun. */
  long nanosUntil(long tick) {
    return startNanos + tick * TICK_NANOS - System.nanoTime();
  }

  private void end() {
    long turn = begun;
    ended = turn;
    journal.whenDurable(() -> durable = turn);
    LockSupport.parkNanos(nanosUntil(beganAtTick + 1));
  }
}
