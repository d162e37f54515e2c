package dev.semel.host.health;

import dev.semel.base.Backoff;
import dev.semel.host.policy.Policy.Health;

/** A time for which a node is spared after trouble. It grows while the trouble keeps returning. */
final class Rest {
  private final Backoff lengths;
  private int times;
  private long untilNanos;

  /** The clock must start at 0 or later. */
  Rest(Backoff lengths) {
    this.lengths = lengths;
  }

  /** Begins a rest, or prolongs the present one. */
  void onTrouble(long nowNanos) {
    if (!lastsAt(nowNanos)) {
      times = nowNanos - untilNanos > Health.RELAPSE_NANOS ? 1 : times + 1;
    }
    untilNanos = nowNanos + lengths.nanos(times);
  }

  boolean lastsAt(long nowNanos) {
    return nowNanos < untilNanos;
  }
}
