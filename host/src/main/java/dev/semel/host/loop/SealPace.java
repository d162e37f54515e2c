package dev.semel.host.loop;

import dev.semel.host.policy.Policy.Seals;

/** Lets the work of a busy loop's primaries gather over a few turns. It runs on that loop. */
final class SealPace {
  /** When the last seals began. Those that take longer than the gap are thus never held back. */
  private long sealedNanos;

  SealPace(long nowNanos) {
    sealedNanos = nowNanos;
  }

  /** Whether the batches that wait are sealed in this turn. */
  boolean take(double busyShare, long nowNanos) {
    double load = (busyShare - Seals.PROMPT_SHARE) / (Seals.SLOWEST_SHARE - Seals.PROMPT_SHARE);
    if (nowNanos - sealedNanos < Seals.LONGEST_GAP_NANOS * Math.clamp(load, 0, 1)) {
      return false;
    }
    sealedNanos = nowNanos;
    return true;
  }
}
