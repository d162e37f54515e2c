package dev.semel.host.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.runtime.RunClock;
import java.util.random.RandomGenerator;

/**
 * Paces the swaps that move a group, since each of them pauses it. A group without customers does
 * not wait, and nor does a repair.
 */
public final class ReconfigurationCooldown {
  /** So many commands are served for each request that a pause held up, before the next pause. */
  private static final int SERVED_FOR_EACH_HELD = 250;

  private static final long LONGEST_NANOS = SECONDS.toNanos(20);

  /** A new map sets many groups moving, which must not all start at once. */
  private static final long STAGGER_NANOS = SECONDS.toNanos(12);

  private final RunClock clock;
  private final RandomGenerator random;
  private long dueCommands;
  private long dueNanos;
  private long staggeredNanos;

  public ReconfigurationCooldown(RunClock clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
  }

  /** A term starts, for which so many requests had to wait. */
  public void afterPause(int held) {
    dueCommands = (long) SERVED_FOR_EACH_HELD * held;
    dueNanos = clock.nanos() + LONGEST_NANOS;
  }

  /** The group is where it should be. */
  public void whileInPlace() {
    staggeredNanos = clock.nanos() + random.nextLong(STAGGER_NANOS);
  }

  /** Whether the next swap may begin, after so many commands in this term. */
  public boolean isOver(long commands) {
    return (commands >= dueCommands || clock.nanos() >= dueNanos)
        && (commands == 0 || clock.nanos() >= staggeredNanos);
  }
}
