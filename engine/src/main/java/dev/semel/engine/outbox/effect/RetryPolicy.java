package dev.semel.engine.outbox.effect;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Waits that double with each failure, jittered so that what failed together spreads out. */
public enum RetryPolicy {
  CALL(50, 5_000),
  /** The fence, and questions about inherited effects: everything else waits for these. */
  CONTROL(20, 500),
  HANDLER(1_000, 30_000);

  private final long firstNanos;
  private final long longestNanos;

  RetryPolicy(long firstMillis, long longestMillis) {
    firstNanos = TimeUnit.MILLISECONDS.toNanos(firstMillis);
    longestNanos = TimeUnit.MILLISECONDS.toNanos(longestMillis);
  }

  public long nanos(int failures, RandomGenerator random) {
    long ceiling = Math.min(longestNanos, firstNanos << Math.clamp(failures - 1, 0, 16));
    return random.nextLong(ceiling / 2, ceiling);
  }
}
