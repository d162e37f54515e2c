package dev.semel.host.loop;

import dev.semel.engine.TurnBudget;
import dev.semel.host.policy.Policy.Overload;

/**
 * One group's place in a turn that has no time for all. The latest group goes first, which keeps
 * the longest wait short. In an overload it is the one that has lately used least, so that the
 * busiest groups are the ones that are refused.
 */
final class Precedence {
  private double usedNanos;
  private long usedAtNanos;
  private long waitNanos;

  // The budget's figures before the group's part of the turn.
  private long spentBeforeNanos;
  private long waitsBeforeNanos;

  /** The lowest goes first. */
  double rank(TurnBudget budget, long behindNanos, long nowNanos) {
    return budget.refuses() ? usedNanos(nowNanos) : (double) -Math.max(behindNanos, waitNanos);
  }

  void before(TurnBudget budget) {
    spentBeforeNanos = budget.spentNanos();
    waitsBeforeNanos = budget.totalWaitNanos();
  }

  void after(TurnBudget budget, long nowNanos) {
    waitNanos = budget.totalWaitNanos() - waitsBeforeNanos;
    if (budget.refuses()) {
      usedNanos = usedNanos(nowNanos) + (budget.spentNanos() - spentBeforeNanos);
      usedAtNanos = nowNanos;
    }
  }

  private double usedNanos(long nowNanos) {
    return usedNanos * Math.exp((double) (usedAtNanos - nowNanos) / Overload.MEMORY_NANOS);
  }
}
