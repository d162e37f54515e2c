package dev.semel.outbox.limit;

/**
 * The calls for a backlog and for retries that a node has the time to follow up. It earns them from
 * a share of its loops' idle time. That share rises slowly while the stages after the calls have
 * room, and falls quickly when they have none. journal/decisions/effects/drain.md has the figures.
 */
final class SpareTime {
  /** This is several times what a node can follow up, so about a fifth of the time stays idle. */
  private static final double CALLS_PER_IDLE_SECOND = 90_000;

  /** It earns from at least this share of all time, so that a backlog always ends. */
  private static final double LEAST_SHARE = 1.0 / 96;

  /** A call's follow-up work comes up to a second later, so a quicker rise would overshoot. */
  private static final double RISE_SECONDS = 30;

  private static final double FALL_SECONDS = 0.2;

  /** No more is earned while this many calls are unspent. */
  private static final int BURST = 128;

  private double share = LEAST_SHARE;
  private double calls = BURST;

  boolean allowsCall() {
    return calls >= 1;
  }

  void spend(int count) {
    calls -= count;
  }

  void earn(double seconds, double idleSeconds, boolean hasRoom) {
    boolean wanted = calls < BURST;
    share =
        hasRoom && wanted ? share + seconds / RISE_SECONDS : share / (1 + seconds / FALL_SECONDS);
    share = Math.clamp(share, LEAST_SHARE, 1);
    if (wanted) {
      // A process that was frozen has had no time to spare.
      double spareSeconds =
          Math.max(share * idleSeconds, LEAST_SHARE * Math.min(seconds, FALL_SECONDS));
      calls += CALLS_PER_IDLE_SECOND * Math.min(spareSeconds, share * FALL_SECONDS);
    }
  }
}
