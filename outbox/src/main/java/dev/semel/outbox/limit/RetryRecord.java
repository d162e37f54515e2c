package dev.semel.outbox.limit;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Tells effects that always fail from a service that is overloaded. A limit or an outage treats all
 * calls alike, so retries succeed about as often as other calls. If others succeed and the retries
 * of several effects never do, the effects themselves are at fault.
 */
final class RetryRecord {
  /** One of the effects that a node sends to an address. */
  record Effect(int group, long sequence) {}

  // The retries of so many effects must have only failed, for longer than a usual limit's window.
  private static final int EFFECTS = 8;
  private static final long FAILING_NANOS = SECONDS.toNanos(5);

  /** A failure counts for this long, in which even the least rate retries enough effects. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(60);

  /** An outage may have begun after so long with no success. Less would lose rare good effects. */
  private static final long SUCCESS_NANOS = SECONDS.toNanos(5);

  /**
   * This many failed retries in that time are three times what a service that is down should get.
   */
  private static final int FAILURES_OF_OUTAGE = 30;

  /** The latest effects to fail since a retry succeeded, and when each last did, oldest first. */
  private final SequencedMap<Effect, Long> failedNanos = new LinkedHashMap<>();

  private long firstFailureNanos;
  private long successNanos;

  // The retries that have failed in a period with no success, and when the first of them did.
  private int periodFailures;
  private long periodNanos;

  /** Whether any call has succeeded since the node last began to call the address. */
  private boolean served;

  RetryRecord(long nowNanos) {
    successNanos = nowNanos - SUCCESS_NANOS;
  }

  void onRetries(boolean anySucceeded, List<Effect> failed, long nowNanos) {
    failedNanos.values().removeIf(nanos -> anySucceeded || nowNanos - nanos >= MEMORY_NANOS);
    if (anySucceeded) {
      return;
    }
    firstFailureNanos = failedNanos.isEmpty() ? nowNanos : firstFailureNanos;
    for (Effect effect : failed) {
      failedNanos.putLast(effect, nowNanos);
      if (failedNanos.size() > EFFECTS) {
        failedNanos.pollFirstEntry();
      }
    }
  }

  /** Notes the success of any call. */
  void onSuccess(long nowNanos) {
    successNanos = nowNanos;
    periodFailures = 0;
    served = true;
  }

  /** Notes that the node has made no call for a while, in which an outage may have begun. */
  void onIdle() {
    served = false;
  }

  /**
   * Counts failed retries, and returns whether a period has just ended in which many failed and no
   * call succeeded. Nothing else shows an outage to a node whose effects have all had a call. A
   * node that has seen successes would have seen first attempts fail, so there the effects are
   * taken to be at fault. At the rate of an outage, it would take hours to find those that no
   * longer fail.
   */
  boolean showOutage(int failures, long nowNanos) {
    periodNanos = periodFailures == 0 ? nowNanos : periodNanos;
    periodFailures += failures;
    if (nowNanos - periodNanos < SUCCESS_NANOS) {
      return false;
    }
    boolean isOutage = !served && periodFailures >= FAILURES_OF_OUTAGE;
    periodFailures = 0;
    return isOutage;
  }

  boolean blamesEffects(long nowNanos) {
    return failedNanos.size() == EFFECTS
        && nowNanos - firstFailureNanos >= FAILING_NANOS
        && nowNanos - successNanos < SUCCESS_NANOS;
  }
}
