package dev.semel.host.loop;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Placement;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides which loop each of a node's primaries should be on. It uses as few loops as the measured
 * work needs, because groups on one loop share its wake-ups, frames and acknowledgements. Among
 * those loops it keeps the work even.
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

  private int loopsInUse = 1;
  private long calmNanos;

  LoopPlacement(int loops, int groups) {
    this.loops = loops;
    tasks = new double[groups];
    wasLed = new boolean[groups];
  }

  /**
   * Takes the measures of one period, and returns the loop that each group should be on.
   *
   * @param busyNanos the time that all loops together spent working
   * @param newTasks how many tasks each group ran
   * @param loopOf each group's present loop, or {@link #NOT_LED}
   */
  int[] review(long periodNanos, long busyNanos, long[] newTasks, int[] loopOf) {
    work.add((double) busyNanos / periodNanos, periodNanos);
    expectNewGroups(loopOf);
    double shareFading = Math.exp(-periodNanos / Placement.SHARE_MEMORY_NANOS);
    for (int group = 0; group < tasks.length; group++) {
      tasks[group] = loopOf[group] == NOT_LED ? 0 : tasks[group] * shareFading + newTasks[group];
    }
    calmNanos =
        loopsInUse > 1
                && work.value() - Placement.OVERHEAD_SHARE < Placement.FULL_SHARE * (loopsInUse - 1)
            ? calmNanos + periodNanos
            : 0;
    if (work.value() > Placement.FULL_SHARE * loopsInUse && loopsInUse < loops) {
      loopsInUse++;
    } else if (calmNanos >= Placement.CALM_NANOS) {
      loopsInUse--;
      work.set(Math.max(0, work.value() - Placement.OVERHEAD_SHARE));
      calmNanos = 0;
    }
    return loopsInUse == 1 ? gathered(loopOf) : spread(loopOf);
  }

  /**
   * Counts each group that has just been taken over as a usual one. Its own work would take seconds
   * to show, in which it and the requests that waited for it would overfill its loop.
   */
  private void expectNewGroups(int[] loopOf) {
    long known = IntStream.range(0, tasks.length).filter(group -> wasLed[group]).count();
    double usualTasks = Arrays.stream(tasks).sum() / Math.max(1, known);
    double usualWork = known == 0 ? 0 : work.value() / known;
    for (int group = 0; group < tasks.length; group++) {
      if (loopOf[group] != NOT_LED && !wasLed[group]) {
        tasks[group] = usualTasks;
        work.set(Math.min(loops, work.value() + usualWork));
      }
      wasLed[group] = loopOf[group] != NOT_LED;
    }
  }

  int loopsInUse() {
    return loopsInUse;
  }

  double busyShare() {
    return work.value() / loops;
  }

  /**
   * Whether the next loop should do a group's HTTP work, which is a third of it. That costs more in
   * all, so it is only for a group that fills a loop by itself, on a node with a loop to spare.
   */
  boolean needsHelp(int group, boolean helped) {
    double share = tasks[group] * work.value() / Math.max(1, Arrays.stream(tasks).sum());
    return share > (helped ? Placement.FULL_SHARE / 2 : Placement.FULL_SHARE)
        && work.value() < Placement.FULL_SHARE * loops;
  }

  private static int[] gathered(int[] loopOf) {
    int[] wanted = new int[loopOf.length];
    Arrays.setAll(wanted, group -> Math.min(loopOf[group], 0));
    return wanted;
  }

  private int[] spread(int[] loopOf) {
    double workATask = work.value() / Math.max(1, Arrays.stream(tasks).sum());
    double[] loads = new double[loopsInUse];
    int[] wanted = loopOf.clone();
    for (int group = 0; group < wanted.length; group++) {
      if (wanted[group] != NOT_LED) {
        wanted[group] %= loopsInUse;
        loads[wanted[group]] += tasks[group] * workATask;
      }
    }
    while (true) {
      int busiest = 0;
      int idlest = 0;
      for (int loop = 1; loop < loads.length; loop++) {
        busiest = loads[loop] > loads[busiest] ? loop : busiest;
        idlest = loads[loop] < loads[idlest] ? loop : idlest;
      }
      // Moving less than the gap narrows it. The margin keeps a group from going back and forth.
      double mostWork = loads[busiest] - loads[idlest] - Placement.EVEN_SHARE;
      int group = heaviestOn(busiest, wanted, mostWork / workATask);
      if (group >= 0) {
        move(group, idlest, wanted, loads, workATask);
      } else if (!swap(busiest, wanted, loads, workATask)) {
        return wanted;
      }
    }
  }

  /**
   * Trades a group of the busiest loop for a lighter one, and returns whether any trade was worth
   * it. At peak a group takes a fifth of a loop, so moves alone would leave gaps wider than that.
   */
  private boolean swap(int busiest, int[] loopOf, double[] loads, double workATask) {
    double bestGain = Placement.LEAST_SWAP_SHARE;
    int heavier = -1;
    int lighter = -1;
    for (int leaver = 0; leaver < tasks.length; leaver++) {
      for (int other = 0; loopOf[leaver] == busiest && other < tasks.length; other++) {
        if (loopOf[other] != NOT_LED) {
          double shifted = (tasks[leaver] - tasks[other]) * workATask;
          double gain = Math.min(shifted, loads[busiest] - loads[loopOf[other]] - shifted);
          if (gain > bestGain) {
            bestGain = gain;
            heavier = leaver;
            lighter = other;
          }
        }
      }
    }
    if (heavier >= 0) {
      move(heavier, loopOf[lighter], loopOf, loads, workATask);
      move(lighter, busiest, loopOf, loads, workATask);
    }
    return heavier >= 0;
  }

  private void move(int group, int loop, int[] loopOf, double[] loads, double workATask) {
    loads[loopOf[group]] -= tasks[group] * workATask;
    loads[loop] += tasks[group] * workATask;
    loopOf[group] = loop;
  }

  /** The loop's group with the most tasks below the limit, or -1 if none has a task at all. */
  private int heaviestOn(int loop, int[] loopOf, double limit) {
    int heaviest = -1;
    double most = 1;
    for (int group = 0; group < tasks.length; group++) {
      if (loopOf[group] == loop && tasks[group] >= most && tasks[group] < limit) {
        heaviest = group;
        most = tasks[group];
      }
    }
    return heaviest;
  }
}
