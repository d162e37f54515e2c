package dev.semel.host.loop;

import dev.semel.engine.GroupEngine;
import java.util.concurrent.TimeUnit;

/**
 * Lets a primary's at-most-once calls end before a planned change of view, which would otherwise
 * leave their effects unknown. The group serves its clients meanwhile.
 */
final class CallDrain {
  /** A node that is stopping has 5 s for its hand-overs, and starts the last after 1.3 s. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A question that comes this long after the last one begins a new wait. */
  private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean waiting;
  private long beganNanos;
  private long askedNanos;

  /** Whether the view may change now. The caller asks again until it may. */
  boolean isOver(GroupEngine engine, long nowNanos) {
    if (!waiting || nowNanos - askedNanos > ABANDONED_NANOS) {
      beganNanos = nowNanos;
    }
    askedNanos = nowNanos;
    waiting = !engine.finishCalls() && nowNanos - beganNanos < LIMIT_NANOS;
    return !waiting;
  }
}
