package dev.semel.host.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Spaces out the reconfigurations that move a group, because each one pauses it. A group that gets
 * no commands does not wait, and nor does the replacement of a failed member. That includes one
 * that healing has given up and that is back, since all further healing waits for it.
 */
public final class ReconfigurationCooldown {
  /**
   * How many commands must be served, for each request that the last pause held up, before the next
   * pause.
   */
  private static final int SERVED_FOR_EACH_HELD = 250;

  private static final long LONGEST_NANOS = SECONDS.toNanos(20);

  /**
   * The longest random delay before a group's first reconfiguration. A new assignment moves many
   * groups, and they must not all start at once.
   */
  private static final long STAGGER_NANOS = SECONDS.toNanos(12);

  private final LongSupplier clock;
  private final RandomGenerator random;
  private long dueCommands;
  private long dueNanos;
  private long staggeredNanos;

  public ReconfigurationCooldown(LongSupplier clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
  }

  /** Notes that a primary has started, and that {@code held} requests had to wait for it. */
  public void afterPause(int held) {
    dueCommands = (long) SERVED_FOR_EACH_HELD * held;
    dueNanos = clock.getAsLong() + LONGEST_NANOS;
  }

  /** Notes that the group needs no reconfiguration now, and draws the delay for its next one. */
  public void whileInPlace() {
    staggeredNanos = clock.getAsLong() + random.nextLong(STAGGER_NANOS);
  }

  /**
   * Whether the next reconfiguration may begin, given the commands that this primary has served.
   */
  public boolean isOver(long commands) {
    return (commands >= dueCommands || clock.getAsLong() >= dueNanos)
        && (commands == 0 || clock.getAsLong() >= staggeredNanos);
  }
}
