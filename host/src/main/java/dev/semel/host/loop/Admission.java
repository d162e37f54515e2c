package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Keeps one event loop from taking more requests than it has time for, and refuses the rest before
 * they reach it.
 *
 * <p>It limits how many requests a group may have unanswered, not how many it takes a second. So
 * fewer are admitted whenever this loop or a backup's is behind, and more as soon as they have
 * caught up. The limit only decides how far behind they get. The same limit holds for every group,
 * so the busiest groups are refused first and a quiet one not at all.
 */
public final class Admission {
  /** The limit while there is no overload. It is high enough that a short pause refuses nothing. */
  static final int MOST_OPEN = 8192;

  private static final int LEAST_OPEN = 4;

  /** The gap between ticks that the limit aims for. Less would leave the loop idle at times. */
  private static final long AIM_NANOS = MILLISECONDS.toNanos(50);

  /** The least time between two changes of the limit. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

  /**
   * How long ticks must stay late before the first cut, because catching up after a take-over or a
   * pause is not an overload.
   */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(600);

  /**
   * A gap between ticks that counts as a stall. One stall may be a pause, but a second within
   * {@link #SOON_NANOS} means that the loop is overloaded.
   */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(250);

  private static final long SOON_NANOS = MILLISECONDS.toNanos(2_000);

  /**
   * After this long without a refusal, the overload and the clients' retries are over, and the
   * limit returns to {@link #MOST_OPEN}.
   */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(15_000);

  /**
   * A loop that is late while it completes no more requests a tick than this lacks processor time
   * for another reason, so refusing requests would not help.
   */
  private static final int FEW_A_TICK = 6;

  /**
   * The factor by which the limit may rise in one period while answers are slow. It is small
   * because punctual ticks do not prove spare capacity: a loop is also idle while its backups are
   * behind.
   */
  private static final double SLOW_RISE = 1.1;

  /** For each group, the requests that are admitted and not yet answered. */
  private final AtomicIntegerArray open;

  private volatile int limit = MOST_OPEN;
  private volatile boolean refused;

  // The fields from here on are used only on the loop.
  private final int[] served;
  private double exactLimit = MOST_OPEN;
  private long tickedNanos;
  private long refusedNanos;
  private long periodStartNanos;
  private int ticks;
  private double squaredGaps;

  /**
   * When the present run of late ticks began. The gap before its first tick is not counted, because
   * it may have been a pause.
   */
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

  /** Frees a request's place. It must be called on the loop. */
  public void leave(int group) {
    open.decrementAndGet(group);
    served[group]++;
  }

  /** The loop had nothing to do and put off its tick by this long, which is not lateness. */
  void onRest(long restNanos) {
    tickedNanos += restNanos;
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
    // A long loop turn may complete no request, so the loop counts as busy for 2 s after the last
    // period in which it completed more than a few a tick.
    busyNanos = Arrays.stream(served).sum() > FEW_A_TICK * ticks ? nowNanos : busyNanos;
    boolean busy = periodStartNanos - busyNanos < SOON_NANOS;
    // What the busiest group would have open, if each answer took as long as the aim.
    double atAim = (double) Arrays.stream(served).max().orElse(0) * AIM_NANOS / periodNanos;
    if (limit == MOST_OPEN) {
      refusedNanos = nowNanos;
      // Other processes make some ticks late, but only an overload makes all of them late.
      boolean overloaded = stalledTwice || (late && nowNanos - lateSinceNanos >= PATIENCE_NANOS);
      return busy && overloaded ? atAim : MOST_OPEN;
    }
    boolean binding = refused;
    refused = false;
    refusedNanos = binding ? nowNanos : refusedNanos;
    // The mean gap weighted by its length, which is the gap that a request arriving at a random
    // time falls into.
    double gapNanos = squaredGaps / periodNanos;
    double factor = Math.sqrt(AIM_NANOS / gapNanos);
    if (factor < 1) {
      return busy ? exactLimit * factor : exactLimit;
    }
    if (binding) {
      return Math.min(exactLimit * factor, Math.max(exactLimit * SLOW_RISE, atAim));
    }
    return nowNanos - refusedNanos < CALM_NANOS ? exactLimit : MOST_OPEN;
  }
}
