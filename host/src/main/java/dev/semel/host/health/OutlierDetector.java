package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.base.MovingAverage;
import java.util.stream.LongStream;

/**
 * Watches one kind of delay at this node, and tells whether it is both long and far longer than at
 * most peers. What slows every node down then moves nothing, and only a minority can ever stand
 * out.
 */
final class OutlierDetector {
  private static final long MEMORY_NANOS = SECONDS.toNanos(1);

  /** How many times its peers' median a delay must be to stand out. */
  private static final int TIMES_THE_PEERS = 4;

  private final long toleratedNanos;
  private final long longestSampleNanos;
  private final MovingAverage average = new MovingAverage(MEMORY_NANOS);

  /**
   * @param longestSampleNanos the most that a sample counts for, so that one hiccup raises no alarm
   *     and a long stall is forgotten a few seconds after its end
   */
  OutlierDetector(long toleratedNanos, long longestSampleNanos) {
    this.longestSampleNanos = longestSampleNanos;
    this.toleratedNanos = toleratedNanos;
  }

  /** Adds a delay that was seen at the end of a period. */
  void sample(long delayNanos, long periodNanos) {
    average.add((double) Math.clamp(delayNanos, 0, longestSampleNanos), periodNanos);
  }

  /** Takes the delay to be long at once, on other evidence. */
  void raise() {
    average.set(Math.max(average.value(), 2.0 * toleratedNanos));
  }

  long nanos() {
    return (long) average.value();
  }

  boolean isLong() {
    return nanos() > toleratedNanos;
  }

  boolean standsOutFrom(LongStream peersNanos) {
    if (!isLong()) {
      return false;
    }
    long[] sorted = peersNanos.sorted().toArray();
    return sorted.length > 0 && nanos() / TIMES_THE_PEERS > sorted[sorted.length / 2];
  }
}
