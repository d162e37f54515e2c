package dev.semel.outbox.send;

import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.port.Destination;
import org.jspecify.annotations.Nullable;

/**
 * Divides a destination's concurrency, so that calls that hang cannot take all of it. Retries get
 * at most half. The last eighth is a reserve for the effects that pass the others, which use it one
 * at a time. One that hangs there is passed after the timeout divided by the reserve's size, so the
 * first such call has timed out before the reserve is used up.
 */
final class ConcurrencyLimit {
  private static final int PARTS_FOR_RESERVE = 8;

  private final int all;
  private final int unreserved;
  private final int forRetries;
  private final long patienceNanos;

  private int retries;
  private @Nullable OpenEffect inReserve;
  private long reservedNanos;

  ConcurrencyLimit(Destination destination) {
    all = destination.concurrency();
    int reserve = all / PARTS_FOR_RESERVE;
    unreserved = all - reserve;
    forRetries = Math.ceilDiv(all, 2);
    patienceNanos = destination.timeout().toNanos() / Math.max(1, reserve);
  }

  boolean hasUnreserved(int used) {
    return used < unreserved;
  }

  boolean admitsRetry() {
    return retries < forRetries;
  }

  /** Whether a new effect may take a reserved slot now. */
  boolean hasReserved(int used, long nowNanos) {
    return used < all && (inReserve == null || nowNanos - reservedNanos >= patienceNanos);
  }

  void onReserved(OpenEffect effect, long nowNanos) {
    inReserve = effect;
    reservedNanos = nowNanos;
  }

  /**
   * Counts an effect in, with 1, or out, with -1, of those that hold a slot while a mark commits.
   */
  void countMarking(OpenEffect effect, int sign) {
    retries += effect.attempts() > 0 ? sign : 0;
  }

  /** Counts a call whose attempt has been added to the effect's. */
  void onCallStarted(OpenEffect effect) {
    retries += effect.attempts() > 1 ? 1 : 0;
  }

  void onCallEnded(OpenEffect effect) {
    retries -= effect.attempts() > 1 ? 1 : 0;
    if (effect.equals(inReserve)) {
      inReserve = null;
    }
  }
}
