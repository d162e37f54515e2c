package dev.semel.host.loop;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Placement;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides which loop each of a node's primaries should be on. It uses as few loops as the measured
 * work needs, because groups on one loop share its wake-ups and its writes to sockets. Among those
 * loops it keeps the work even. A hot group gets one of the last loops to itself.
 */
final class LoopPlacement {
  /** Stands for the loop of a group that this node does not lead. */
  static final int NOT_LED = -1;

  private final int loops;

  /** Each group's recent tasks, the older ones counting for less. */
  private final double[] tasks;

  private final boolean[] wasLed;

  /** How many loops' whole time the node's work takes. */
  private final MovingAverage work = new MovingAverage(Placement.WORK_MEMORY_NANOS);

  /** The part of that in which they had a processor. */
  private final MovingAverage processorShare = new MovingAverage(Placement.WORK_MEMORY_NANOS);

  /** The groups that fill a loop by themselves, in the order of their numbers. */
  private int[] hot = {};

  /** How many loops the other groups share. */
  private int loopsInUse = 1;

  private int leastLoops;
  private long calmNanos;
  private long shortNanos;

  LoopPlacement(int loops, int groups) {
    this.loops = loops;
    tasks = new double[groups];
    wasLed = new boolean[groups];
    processorShare.set(1);
  }

  void keepAtLeast(int sharedLoops) {
    leastLoops = sharedLoops;
  }

  /**
   * Takes the measures of one period, and returns the loop that each group should be on.
   *
   * @param busyNanos the time that all loops together spent working
   * @param withProcessor the share of that time in which they had a processor
   * @param newTasks how many tasks each group ran
   * @param loopOf each group's present loop, or {@link #NOT_LED}
   */
  int[] review(
      long periodNanos, long busyNanos, double withProcessor, long[] newTasks, int[] loopOf) {
    work.add((double) busyNanos / periodNanos, periodNanos);
    processorShare.add(withProcessor, periodNanos);
    boolean tookOver = expectNewGroups(loopOf);
    double shareFading = Math.exp(-periodNanos / Placement.SHARE_MEMORY_NANOS);
    for (int group = 0; group < tasks.length; group++) {
      tasks[group] = loopOf[group] == NOT_LED ? 0 : tasks[group] * shareFading + newTasks[group];
    }
    double workATask = work.value() / Math.max(1, Arrays.stream(tasks).sum());
    findHot(workATask);
    int[] sharing = loopOf.clone();
    for (int group : hot) {
      sharing[group] = NOT_LED;
    }
    LoopPacking packing = new LoopPacking(loopsInUse, sharing, tasks, workATask);
    int before = loopsInUse;
    // A calm that a collection or a checkpoint interrupts still adds up.
    boolean calm =
        loopsInUse > Math.max(1, leastLoops)
            && fullness(new LoopPacking(loopsInUse - 1, sharing, tasks, workATask), loopsInUse - 1)
                < Placement.FULL_SHARE + Placement.OVERHEAD_SHARE / (loopsInUse - 1);
    calmNanos = Math.max(0, calmNanos + (calm ? periodNanos : -periodNanos));
    boolean isShort = fullness(packing, loopsInUse) > Placement.FULL_SHARE;
    // The average stays high for a while after a hiccup, so this period must bear it out.
    double ofAverage = (double) busyNanos / periodNanos / work.value();
    boolean stillShort = fullness(packing, loopsInUse) * ofAverage > Placement.FULL_SHARE;
    shortNanos = !isShort ? 0 : Math.max(0, shortNanos + (stillShort ? periodNanos : -periodNanos));
    if (isShort && (tookOver || shortNanos >= Placement.SHORT_NANOS)) {
      loopsInUse++;
      calmNanos = 0;
    } else if (calmNanos >= Placement.CALM_NANOS) {
      loopsInUse--;
      work.set(Math.max(0, work.value() - Placement.OVERHEAD_SHARE));
      calmNanos = 0;
    }
    loopsInUse = Math.min(Math.max(loopsInUse, leastLoops), loops - hot.length);
    int[] wanted =
        (loopsInUse == before ? packing : new LoopPacking(loopsInUse, sharing, tasks, workATask))
            .loopOf();
    for (int rank = 0; rank < hot.length; rank++) {
      wanted[hot[rank]] = loops - 1 - rank;
    }
    return wanted;
  }

  /**
   * How busy the busiest loop is. Loops that wait for processors look busy, but many more of them
   * would only wait longer, and make each order dearer.
   */
  private double fullness(LoopPacking packing, int count) {
    double share = count < Placement.FEW_LOOPS ? 1 : processorShare.value();
    return packing.busiestShared() * share * share;
  }

  private void findHot(double workATask) {
    double processorATask = workATask * processorShare.value();
    hot =
        IntStream.range(0, work.value() > Placement.COOL_SHARE ? tasks.length : 0)
            .filter(
                group ->
                    tasks[group] * processorATask
                        > (rankOf(group) < 0 ? Placement.HOT_SHARE : Placement.COOL_SHARE))
            .limit(loops - 1)
            .toArray();
  }

  /** A group's place among the hot ones, or a negative number. */
  private int rankOf(int group) {
    return Arrays.binarySearch(hot, group);
  }

  /**
   * Counts each group that has just been taken over as a usual one. Its own work would take seconds
   * to show, in which it and the requests that waited for it would overfill its loop. Returns
   * whether there was any.
   */
  private boolean expectNewGroups(int[] loopOf) {
    boolean any = false;
    long known = IntStream.range(0, tasks.length).filter(group -> wasLed[group]).count();
    double usualTasks = Arrays.stream(tasks).sum() / Math.max(1, known);
    double usualWork = known == 0 ? 0 : work.value() / known;
    for (int group = 0; group < tasks.length; group++) {
      if (loopOf[group] != NOT_LED && !wasLed[group]) {
        any = true;
        tasks[group] = usualTasks;
        work.set(Math.min(loops, work.value() + usualWork));
      }
      wasLed[group] = loopOf[group] != NOT_LED;
    }
    return any;
  }

  boolean isInUse(int loop) {
    return loop < loopsInUse || loop >= loops - hot.length;
  }

  int sharedLoops() {
    return loopsInUse;
  }

  boolean isSpread() {
    return loopsInUse + hot.length > 1;
  }

  double busyShare() {
    return work.value() / loops;
  }

  /**
   * The loop that should do a group's HTTP work, which is a third of it, or -1 for its own. That
   * costs more in all, so it is only for a hot group, on a node with a loop to spare.
   */
  int helperOf(int group) {
    int rank = rankOf(group);
    return rank < 0 || busyShare() > Placement.FULL_SHARE
        ? -1
        : Math.max(0, loops - 1 - hot.length - rank);
  }
}
