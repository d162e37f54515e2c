package dev.semel.host.loop;

import dev.semel.host.policy.Policy.Balancing;
import dev.semel.host.policy.Policy.Overload;

/**
 * The requests that one group's primary is offered, and whether it keeps up with them. It is used
 * on the group's loop, and moves with the group.
 */
final class GroupDemand {
  /** About how often the Java client sends a request that keeps being refused. */
  private static final double ATTEMPTS = 10;

  private int offered;
  private int refused;
  private long measuredNanos;

  /** The time that the rate covers. It grows from 0, so that a new primary soon knows its rate. */
  private long coveredNanos;

  /** How long the oldest request that the last turn left over had waited. */
  private long waitNanos;

  private volatile double wantedPerSecond;
  private volatile boolean behind;

  private volatile long takeOverEndNanos;

  GroupDemand(long nowNanos) {
    measuredNanos = nowNanos;
    takeOverEndNanos = nowNanos;
  }

  /** A take-over begins. */
  void onLead(long nowNanos) {
    takeOverEndNanos = nowNanos + Overload.TAKE_OVER_NANOS;
  }

  /**
   * On a loop that is to run the primary, tells it of a take-over. A new primary often moves at
   * once, since it was a backup on the replication loop.
   */
  void announceTo(GroupLoop loop) {
    if (loop.nanoTime() - takeOverEndNanos < 0) {
      loop.onNewPrimary();
    }
  }

  void onOffered() {
    offered++;
  }

  void onLeftOver(int moreRefused, long longestWaitNanos) {
    refused += moreRefused;
    waitNanos = longestWaitNanos;
  }

  /**
   * Updates the figures that other threads read.
   *
   * @param owedNanos how long the group's calls and outcomes have waited for the loop
   */
  void measure(long nowNanos, boolean leading, long owedNanos) {
    long periodNanos = nowNanos - measuredNanos;
    if (periodNanos > 0) {
      coveredNanos = Math.min(coveredNanos, Balancing.OFFERED_MEMORY_NANOS) + periodNanos;
      double wantedBefore = wantedPerSecond;
      wantedPerSecond = averaged(wantedBefore, offered - refused + refused / ATTEMPTS, periodNanos);
      coveredNanos = leading ? coveredNanos : 0;
      measuredNanos = nowNanos;
      behind = refused > 0 || waitNanos + owedNanos > Overload.PROMPT_NANOS;
      waitNanos = 0;
      offered = 0;
      refused = 0;
    }
  }

  private double averaged(double before, double count, long periodNanos) {
    return before + (count * 1e9 - before * periodNanos) / coveredNanos;
  }

  /** From any thread, as of the last {@link #measure}. */
  boolean isBehind() {
    return behind;
  }

  /** From any thread. It counts a refused request about once, however often that comes back. */
  double wantedPerSecond() {
    return Math.max(0, wantedPerSecond);
  }
}
