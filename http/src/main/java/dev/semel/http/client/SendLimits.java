package dev.semel.http.client;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * When the bytes of a request with a deadline may still be written. A process that wakes from a
 * pause serves its sockets before its timers, so each write looks at the clocks itself.
 */
final class SendLimits {
  private final BooleanSupplier deadlinePassed;
  private final long endNanos;

  /** The monotonic clock stands still while a machine is suspended, and the wall clock may not. */
  private final long endWallMillis;

  SendLimits(BooleanSupplier deadlinePassed, long timeoutMillis) {
    this.deadlinePassed = deadlinePassed;
    this.endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    this.endWallMillis = System.currentTimeMillis() + timeoutMillis;
  }

  boolean mayBegin() {
    return mayContinue() && !deadlinePassed.getAsBoolean();
  }

  /** The rest of a long body may follow until the request's timeout. */
  boolean mayContinue() {
    return System.nanoTime() - endNanos < 0 && System.currentTimeMillis() < endWallMillis;
  }
}
