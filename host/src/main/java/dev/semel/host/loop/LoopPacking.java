package dev.semel.host.loop;

import static dev.semel.host.loop.LoopPlacement.NOT_LED;

import dev.semel.host.policy.Policy.Placement;
import java.util.stream.IntStream;

/** Spreads groups evenly over a given number of loops, and moves few of them to do so. */
final class LoopPacking {
  private final int[] loopOf;
  private final int[] groups;
  private final double[] tasks;
  private final double workATask;

  /** As shares of a loop's time. */
  private final double[] loads;

  LoopPacking(int loops, int[] presentLoopOf, double[] tasks, double workATask) {
    this.tasks = tasks;
    this.workATask = workATask;
    loopOf = presentLoopOf.clone();
    groups = IntStream.range(0, loopOf.length).filter(it -> loopOf[it] != NOT_LED).toArray();
    loads = new double[loops];
    for (int group : groups) {
      loopOf[group] %= loops;
      loads[loopOf[group]] += tasks[group] * workATask;
    }
    boolean uneven = loops > 1;
    while (uneven) {
      uneven = relieveBusiest();
    }
  }

  int[] loopOf() {
    return loopOf;
  }

  /** The highest load among the loops that have more than one group worth moving. */
  double busiestShared() {
    double[] heaviest = new double[loads.length];
    for (int group : groups) {
      heaviest[loopOf[group]] = Math.max(heaviest[loopOf[group]], tasks[group] * workATask);
    }
    return IntStream.range(0, loads.length)
        .filter(loop -> loads[loop] - heaviest[loop] > Placement.EVEN_SHARE)
        .mapToDouble(loop -> loads[loop])
        .max()
        .orElse(0);
  }

  /** Returns whether any move or trade was worth it. */
  private boolean relieveBusiest() {
    int busiest = 0;
    int idlest = 0;
    for (int loop = 1; loop < loads.length; loop++) {
      busiest = loads[loop] > loads[busiest] ? loop : busiest;
      idlest = loads[loop] < loads[idlest] ? loop : idlest;
    }
    if (loads[idlest] > Placement.FULL_SHARE) {
      return false; // Full loops all seem alike, so their groups' shares are only noise.
    }
    // Moving less than the gap narrows it. The margin keeps a group from going back and forth.
    double mostWork = loads[busiest] - loads[idlest] - Placement.EVEN_SHARE;
    int group = heaviestOn(busiest, mostWork / workATask);
    if (group < 0) {
      return swap(busiest);
    }
    move(group, idlest);
    return true;
  }

  /**
   * Trades a group of the busiest loop for a lighter one, and returns whether any trade was worth
   * it. At peak a group takes a fifth of a loop, so moves alone would leave gaps wider than that.
   */
  private boolean swap(int busiest) {
    double bestGain = Placement.LEAST_SWAP_SHARE;
    int heavier = -1;
    int lighter = -1;
    for (int leaver : groups) {
      for (int i = 0; loopOf[leaver] == busiest && i < groups.length; i++) {
        int other = groups[i];
        double shifted = (tasks[leaver] - tasks[other]) * workATask;
        double gain = Math.min(shifted, loads[busiest] - loads[loopOf[other]] - shifted);
        if (gain > bestGain) {
          bestGain = gain;
          heavier = leaver;
          lighter = other;
        }
      }
    }
    if (heavier >= 0) {
      move(heavier, loopOf[lighter]);
      move(lighter, busiest);
    }
    return heavier >= 0;
  }

  private void move(int group, int loop) {
    loads[loopOf[group]] -= tasks[group] * workATask;
    loads[loop] += tasks[group] * workATask;
    loopOf[group] = loop;
  }

  /** The loop's group with the most tasks below the limit, or -1 if none has a task at all. */
  private int heaviestOn(int loop, double limit) {
    int heaviest = -1;
    double most = 1;
    for (int group : groups) {
      if (loopOf[group] == loop && tasks[group] >= most && tasks[group] < limit) {
        heaviest = group;
        most = tasks[group];
      }
    }
    return heaviest;
  }
}
