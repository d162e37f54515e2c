package dev.semel.engine.outbox.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells effects that always fail from a service that is overloaded. A limit or an outage treats all
 * calls alike, so retries succeed about as often as other calls. If others succeed and retries
 * never do, the effects themselves are at fault.
 */
final class RetryRecord {
  // Retries must have only failed so many times, and for longer than a usual limit's window.
  private static final int FAILURES = 8;
  private static final long FAILING_NANOS = SECONDS.toNanos(5);

  /** An outage may have begun after so long with no success. Less would lose rare good effects. */
  private static final long SUCCESS_NANOS = SECONDS.toNanos(5);

  private int failuresInRow;
  private long firstFailureNanos;
  private long successNanos;

  RetryRecord(long nowNanos) {
    successNanos = nowNanos - SUCCESS_NANOS;
  }

  void onRetries(boolean anySucceeded, int failures, long nowNanos) {
    firstFailureNanos = failuresInRow == 0 ? nowNanos : firstFailureNanos;
    failuresInRow = anySucceeded ? 0 : Math.min(FAILURES, failuresInRow + failures);
  }

  /** Notes the success of any call. */
  void onSuccess(long nowNanos) {
    successNanos = nowNanos;
  }

  boolean blamesEffects(long nowNanos) {
    return failuresInRow == FAILURES
        && nowNanos - firstFailureNanos >= FAILING_NANOS
        && nowNanos - successNanos < SUCCESS_NANOS;
  }
}
