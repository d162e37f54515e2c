package dev.semel.server.apps;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Keeps one handler from hanging again and again, since each hang holds up an event loop: a key on
 * which it hung is barred for a while, and every key once it has hung on several.
 */
final class Quarantine {
  static final Duration PERIOD = Duration.ofMinutes(1);
  static final int HANGS_THAT_BAR_ALL = 3;

  /** Runs that ignored the order to stop each hold a thread, perhaps for ever. */
  static final int MOST_STUCK_RUNS = 4;

  private record Hang(String key, long nanos) {}

  private final LongSupplier clockNanos;

  /**
   * The hangs of the last period. The list is nearly always empty, so a run usually checks it
   * without the lock.
   */
  private volatile List<Hang> hangs = List.of();

  private volatile int stuckRuns;

  Quarantine(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  boolean bars(String key) {
    return stuckRuns >= MOST_STUCK_RUNS || (!hangs.isEmpty() && barredByRecentHangs(key));
  }

  synchronized void hung(String key) {
    hangs =
        Stream.concat(hangs.stream(), Stream.of(new Hang(key, clockNanos.getAsLong()))).toList();
    stuckRuns++;
  }

  /** A run that {@link #hung} has ended after all. */
  synchronized void stopped() {
    stuckRuns--;
  }

  private synchronized boolean barredByRecentHangs(String key) {
    long now = clockNanos.getAsLong();
    hangs = hangs.stream().filter(hang -> now - hang.nanos < PERIOD.toNanos()).toList();
    return hangs.size() >= HANGS_THAT_BAR_ALL
        || hangs.stream().anyMatch(hang -> hang.key.equals(key));
  }
}
