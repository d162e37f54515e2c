package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Keeps one event loop from taking more requests than it has time for, and refuses the rest before
 * they reach it.
 *
 * <p>It limits how many requests a group may have unanswered, not how many it takes a second. So
 * the flow slows by itself whenever this loop or a backup's is behind, and is back as soon as they
 * have caught up. The limit only decides how far behind they get. One limit holds for every group,
 * so the busiest are refused first and a quiet one not at all.
 */
public final class Admission {
  /** The limit while there is no overload: enough to ride out a pause. */
  static final int MOST_OPEN = 8192;

  private static final int LEAST_OPEN = 4;

  /** The gap between ticks that the limit aims for. Less would leave the loop idle at times. */
  private static final long AIM_NANOS = MILLISECONDS.toNanos(50);

  /** The least time between two changes of the limit. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

  /** Catching up after a take-over or a pause is no overload, so the first cut waits this long. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(600);

  /** One gap this long may be a pause. A second soon after it is a loop that is losing ground. */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(250);

  private static final long SOON_NANOS = MILLISECONDS.toNanos(2_000);

  /** After this long without a refusal, the overload is over and its last backlogs have come. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(15_000);

  /** A loop that is late with no more requests than this is short of a processor, not swamped. */
  private static final int FEW_A_TICK = 6;

  /**
   * The rise in a period while answers are slow: a loop is also idle when its backups are behind.
   */
  private static final double WARY_RISE = 1.1;

  /** By group. */
  private final AtomicIntegerArray open;

  private volatile int limit = MOST_OPEN;
  private volatile boolean refused;

  // On the loop.
  private final int[] served;
  private double exactLimit = MOST_OPEN;
  private long tickedNanos;
  private long refusedNanos;
  private long periodStartNanos;
  private int ticks;
  private double squaredGaps;

  /** The first of the late ticks in a row. The gap before it may have been a pause. */
  private long lateSinceNanos;

  private boolean late;
  private long busyNanos;
  private long stalledNanos;
  private boolean stalledTwice;

  public Admission(int groups, long nowNanos) {
    served = new int[groups];
    open = new AtomicIntegerArray(groups);
    tickedNanos = nowNanos;
    periodStartNanos = nowNanos;
    stalledNanos = nowNanos - SOON_NANOS;
    busyNanos = stalledNanos;
  }

  /** From any thread. A request that enters must {@link #leave}. */
  public boolean tryEnter(int group) {
    if (open.incrementAndGet(group) <= limit) {
      return true;
    }
    open.decrementAndGet(group);
    refused = true;
    return false;
  }

  /** On the loop. */
  public void leave(int group) {
    open.decrementAndGet(group);
    served[group]++;
  }

  public void onTick(long nowNanos) {
    long gapNanos = nowNanos - tickedNanos;
    tickedNanos = nowNanos;
    ticks++;
    squaredGaps += (double) gapNanos * gapNanos;
    lateSinceNanos = late ? lateSinceNanos : nowNanos;
    late = gapNanos > AIM_NANOS;
    stalledTwice = gapNanos > STALL_NANOS && nowNanos - gapNanos - stalledNanos < SOON_NANOS;
    stalledNanos = gapNanos > STALL_NANOS ? nowNanos : stalledNanos;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      exactLimit = Math.clamp(nextLimit(nowNanos), LEAST_OPEN, MOST_OPEN);
      limit = (int) exactLimit;
      Arrays.fill(served, 0);
      periodStartNanos = nowNanos;
      ticks = 0;
      squaredGaps = 0;
    }
  }

  private double nextLimit(long nowNanos) {
    long periodNanos = nowNanos - periodStartNanos;
    // The longest turns may answer nobody, and only pay for what was answered just before.
    busyNanos = Arrays.stream(served).sum() > FEW_A_TICK * ticks ? nowNanos : busyNanos;
    boolean busy = periodStartNanos - busyNanos < SOON_NANOS;
    // What the busiest group would have open, if each answer took as long as the aim.
    double atAim = (double) Arrays.stream(served).max().orElse(0) * AIM_NANOS / periodNanos;
    if (limit == MOST_OPEN) {
      refusedNanos = nowNanos;
      // A busy machine makes some ticks late. Only too much work makes all of them late.
      boolean swamped = stalledTwice || (late && nowNanos - lateSinceNanos >= PATIENCE_NANOS);
      return busy && swamped ? atAim : MOST_OPEN;
    }
    boolean binding = refused;
    refused = false;
    refusedNanos = binding ? nowNanos : refusedNanos;
    // The gap that a request typically falls into, which a few long ones decide.
    double gapNanos = squaredGaps / periodNanos;
    double factor = Math.sqrt(AIM_NANOS / gapNanos);
    if (factor < 1) {
      return busy ? exactLimit * factor : exactLimit;
    }
    if (binding) {
      return Math.min(exactLimit * factor, Math.max(exactLimit * WARY_RISE, atAim));
    }
    return nowNanos - refusedNanos < CALM_NANOS ? exactLimit : MOST_OPEN;
  }
}
