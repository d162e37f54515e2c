package dev.semel.receiver;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says how long a {@link JdbcReceiver} may wait for a lock. Each wait holds one of the service's
 * threads and connections, so once a wait has run out, later ones are brief until none has for a
 * while. A blocked action can thus hold up the other threads once, and not again and again.
 */
final class LockWait {
  /** Longer than an ordinary action, and two in a row are within the sender's timeout of 5 s. */
  static final Duration USUAL = Duration.ofSeconds(2);

  static final Duration BRIEF = Duration.ofMillis(50);
  static final Duration STAYS_BRIEF_FOR = Duration.ofSeconds(30);

  private final LongSupplier nanos;
  private volatile long briefUntilNanos;

  LockWait(LongSupplier nanos) {
    this.nanos = nanos;
    this.briefUntilNanos = nanos.getAsLong();
  }

  Duration limit() {
    return nanos.getAsLong() - briefUntilNanos < 0 ? BRIEF : USUAL;
  }

  void onTimeout() {
    briefUntilNanos = nanos.getAsLong() + STAYS_BRIEF_FOR.toNanos();
  }
}
