package dev.semel.receiver;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The clock by which a {@link Receiver} times leases. It need not agree with any other clock.
 *
 * @param identity must change whenever the readings start again, as they do in a new process
 * @param millis must never go back, and is read from several threads
 */
public record LeaseClock(String identity, LongSupplier millis) {
  /** This process's clock, under a new random identity. */
  public static LeaseClock system() {
    return combining(
        StoreIdentity.random(),
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        System::currentTimeMillis);
  }

  /**
   * A monotonic clock stands still while its machine is suspended, which would stretch a lease, and
   * a wall clock can be set back. So this follows the first, and the second's forward jumps.
   */
  static LeaseClock combining(String identity, LongSupplier monotonic, LongSupplier wall) {
    AtomicLong largestOffset = new AtomicLong(Long.MIN_VALUE);
    return new LeaseClock(
        identity,
        () -> {
          // The wall clock comes first, so that a pause between the two is not taken for a jump.
          long wallMillis = wall.getAsLong();
          long monotonicMillis = monotonic.getAsLong();
          long offset = wallMillis - monotonicMillis;
          if (offset > largestOffset.get()) {
            largestOffset.accumulateAndGet(offset, Math::max);
          }
          return monotonicMillis + largestOffset.get();
        });
  }

  ClockTime now() {
    return new ClockTime(identity, millis.getAsLong());
  }
}
