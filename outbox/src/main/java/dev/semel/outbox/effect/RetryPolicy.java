package dev.semel.outbox.effect;

import dev.semel.base.Backoff;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The jittered, exponential waits before each kind of retry in the outbox. */
public final class RetryPolicy {
  /** A call that delivers an effect. */
  public static final RetryPolicy CALL = new RetryPolicy(50, 5_000);

  /**
   * The fence and the questions about inherited effects are retried soonest: all calls wait for
   * them.
   */
  public static final RetryPolicy CONTROL = new RetryPolicy(20, 500);

  /** An outcome handler that threw. */
  public static final RetryPolicy HANDLER = new RetryPolicy(1_000, 30_000);

  private final Backoff backoff;
  private final long firstNanos;

  private RetryPolicy(long firstMillis, long longestMillis) {
    backoff = Backoff.exponential(Duration.ofMillis(firstMillis), Duration.ofMillis(longestMillis));
    firstNanos = Duration.ofMillis(firstMillis).toNanos();
  }

  public long nanos(int failures, RandomGenerator random) {
    return backoff.jitteredNanos(failures, random);
  }

  /** The wait that doubling would have reached once failures have lasted this long. */
  public long nanosAfter(long failingNanos, RandomGenerator random) {
    return nanos(Long.SIZE - Long.numberOfLeadingZeros(failingNanos / firstNanos + 1), random);
  }
}
