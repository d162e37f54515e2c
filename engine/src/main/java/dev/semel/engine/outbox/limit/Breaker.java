package dev.semel.engine.outbox.limit;

import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Result;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's circuit breaker for one third party. A run of doubts, or of refusals that are all the
 * same, suggests that a gateway is answering in the service's place. Each new effect sent there
 * would fall into doubt too, so new effects wait while one at a time probes. Thread-safe.
 */
public final class Breaker {
  private static final int RUN_TO_OPEN = 10;
  private static final long FIRST_PROBE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A probe that fails leaves an at-most-once effect unknown, so those probes become rare. */
  private static final long SLOWEST_PROBE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final long slowestProbeNanos;
  private int doubts;
  private int refusals;
  private int refusalHash;
  private long probeDueNanos;
  private long probeNanos;
  private volatile @Nullable String reason;

  Breaker(Destination.Kind kind) {
    slowestProbeNanos =
        kind == Destination.Kind.AT_MOST_ONCE ? SLOWEST_PROBE_NANOS : FIRST_PROBE_NANOS;
  }

  /** Why it is open; null while it is closed. */
  public @Nullable String reason() {
    return reason;
  }

  /** Whether an effect that is not yet in doubt may be sent now. */
  public boolean admits(long nowNanos) {
    return reason == null || isProbeDue(nowNanos);
  }

  private synchronized boolean isProbeDue(long nowNanos) {
    return nowNanos - probeDueNanos >= 0;
  }

  /**
   * Records that an effect not yet in doubt is being sent. If the breaker is open, it is a probe.
   */
  public synchronized void onAdmitted(long nowNanos) {
    if (reason != null) {
      probeNanos = Math.min(2 * probeNanos, slowestProbeNanos);
      probeDueNanos = nowNanos + probeNanos;
    }
  }

  /** Closes the breaker, because an answer has certainly come from the service itself. */
  public synchronized void onVerdict() {
    doubts = 0;
    refusals = 0;
    reason = null;
  }

  /**
   * Counts an effect that has just fallen into doubt, and opens the breaker after a run of them.
   */
  public synchronized void onDoubt(String why, long nowNanos) {
    if (++doubts >= RUN_TO_OPEN) {
      open(RUN_TO_OPEN + " calls in a row were left in doubt, the last by: " + why, nowNanos);
    }
  }

  /**
   * Counts a refusal that a gateway could have written, and returns whether to believe it. After a
   * run of identical refusals the next is not believed, and the breaker opens.
   */
  public synchronized boolean believes(Result.Response refusal, long nowNanos) {
    int hash = 31 * Arrays.hashCode(refusal.body()) + refusal.status();
    if (hash != refusalHash) {
      refusalHash = hash;
      refusals = 0;
    }
    if (refusals == RUN_TO_OPEN) {
      open(RUN_TO_OPEN + " calls in a row got the very same " + refusal, nowNanos);
      return false;
    }
    refusals++;
    doubts = 0;
    reason = null;
    return true;
  }

  private void open(String why, long nowNanos) {
    if (reason == null) {
      reason = why;
      probeNanos = FIRST_PROBE_NANOS;
      probeDueNanos = nowNanos + probeNanos;
    }
  }
}
