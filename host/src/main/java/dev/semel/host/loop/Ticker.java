package dev.semel.host.loop;

import dev.semel.host.port.Loop;
import dev.semel.host.runtime.RunClock;
import java.util.function.LongSupplier;

/**
 * Runs a loop's ticks and keeps its clock. After a tick that finds nothing urgent the loop rests,
 * and the next tick comes later, because waking a thread costs more than an idle tick's work.
 */
final class Ticker {
  private final Loop loop;
  private final LongSupplier nanoTime;
  private final RunClock clock;
  private final LongSupplier tick;

  /** Counts the timers that were set. A timer cannot be cancelled, so only the last one counts. */
  private long timers;

  private long tickedNanos;

  /** What the present rest adds to the time between two ticks, or 0. */
  private long restNanos;

  /**
   * @param tick does a tick's work, and returns how long the loop may rest
   */
  Ticker(Loop loop, LongSupplier nanoTime, RunClock clock, LongSupplier tick) {
    this.loop = loop;
    this.nanoTime = nanoTime;
    this.clock = clock;
    this.tick = tick;
  }

  void start() {
    loop.execute(this::run);
  }

  /**
   * Ends any rest. The clock is then as fresh, and the next tick as near, as if there had been
   * none.
   */
  void wake() {
    if (restNanos > 0) {
      endRest();
      setTimer(RunClock.TICK_NANOS);
    }
  }

  private void run() {
    if (restNanos > 0) {
      endRest();
    }
    tickedNanos = nanoTime.getAsLong();
    clock.tick();
    restNanos = tick.getAsLong();
    setTimer(RunClock.TICK_NANOS + restNanos);
  }

  private void endRest() {
    long restedNanos =
        Math.clamp(nanoTime.getAsLong() - tickedNanos - RunClock.TICK_NANOS, 0, restNanos);
    restNanos = 0;
    clock.rest(restedNanos);
  }

  private void setTimer(long afterLastTickNanos) {
    long timer = ++timers;
    loop.schedule(
        Math.max(0, tickedNanos + afterLastTickNanos - nanoTime.getAsLong()),
        () -> {
          if (timer == timers) {
            run();
          }
        });
  }
}
