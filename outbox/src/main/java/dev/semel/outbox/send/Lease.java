package dev.semel.outbox.send;

import dev.semel.outbox.effect.DestinationState;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.vsr.port.PrimaryLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a fenced receiver may take this view's effects.
 *
 * <p>The receiver reports its clock, a majority then confirms the view, and only then does the
 * primary grant a lease that runs from that time. The clock was therefore read before any later
 * view began, so a new primary that cannot reach the receiver need only wait for the length that
 * the log gives.
 */
final class Lease {
  private static final long SHORTEST_MILLIS = 1_000;

  /**
   * A new view may have to wait this long and a ninth. A receiver whose calls take longer to reach
   * it gets no effects until it is quicker, so that it delays nobody else.
   */
  private static final long LONGEST_MILLIS = 2_500;

  /**
   * A renewal begins by the time that a third of the lease has gone. The lease is doubled until it
   * is this many times as long as a renewal takes, so that the renewal ends in time.
   */
  private static final int LENGTH_IN_RENEWALS = 4;

  /**
   * A receiver may hear of a lease only with the next renewal, so each must last two periods, and
   * longer for a receiver that ends leases early.
   */
  private static final int RENEWALS_IN_LENGTH = 3;

  /** No call starts in the last such part of a lease, since it might arrive too late. */
  private static final int MARGIN_PARTS = 8;

  /**
   * A reading of the receiver's clock, the local time at which it was requested, and the
   * confirmation round that must complete before a lease may be based on it.
   */
  private record Reading(ReceiverTime time, long askedNanos, long round) {}

  private final PrimaryLog primaryLog;
  private final DestinationState destinationState;
  private @Nullable Reading unconfirmed;
  private @Nullable ReceiverTime until;
  private long askedNanos;
  private long grantedNanos;
  private long usableFromNanos;

  /** Whether the receiver has ended the latest lease early, as it does when its clock changes. */
  private boolean refused;

  private long wantedMillis = SHORTEST_MILLIS;
  private long renewalMillis;

  /** By then every lease of this view and of earlier ones has run out, on this node's clock. */
  private long allEndNanos;

  Lease(PrimaryLog primaryLog, DestinationState destinationState, long nowNanos) {
    this.primaryLog = primaryLog;
    this.destinationState = destinationState;
    this.allEndNanos = nowNanos + outlastNanos(destinationState.record().leaseMillis());
  }

  /** How long it takes for a lease to run out on a clock that may be a tenth slower than ours. */
  static long outlastNanos(long leaseMillis) {
    return TimeUnit.MILLISECONDS.toNanos(leaseMillis + Math.ceilDiv(leaseMillis, 9));
  }

  @Nullable ReceiverTime until() {
    return until;
  }

  boolean haveAllEnded(long nowNanos) {
    return nowNanos - allEndNanos >= 0;
  }

  /**
   * Whether a call that starts now may arrive in time. A slow receiver may have read its clock at
   * any time before its reply, so this counts from the grant, and the receiver has the last word.
   */
  boolean isUsable(long nowNanos) {
    return until != null
        && !refused
        && nowNanos - usableFromNanos < grantedNanos - grantedNanos / MARGIN_PARTS;
  }

  /**
   * Renewals fall on multiples of their period. A group's destinations then share one round, and a
   * loop's groups share one write to each socket.
   */
  boolean needsReading(long nowNanos) {
    long periodNanos = Math.max(1, grantedNanos / RENEWALS_IN_LENGTH);
    return unconfirmed == null
        && (until == null
            || refused
            || Math.floorDiv(nowNanos, periodNanos) != Math.floorDiv(askedNanos, periodNanos));
  }

  /** The receiver had no running lease for a call that was made at that time. */
  void onRefused(long calledNanos) {
    refused |= calledNanos - usableFromNanos >= 0;
    if (renewalMillis >= LONGEST_MILLIS) {
      String why =
          "a lease lasts at most %s ms, and its renewal took %s ms"
              .formatted(LONGEST_MILLIS, renewalMillis);
      destinationState.onFailure(new Result.Failed(why, false, 0));
    }
  }

  void onReading(ReceiverTime time, long askedAtNanos) {
    if (unconfirmed == null) {
      unconfirmed = new Reading(time, askedAtNanos, primaryLog.requestRound());
    }
  }

  /**
   * Grants a lease if a reading has been confirmed, and updates the lease length in the log. The
   * logged length shrinks only when no longer lease can still be running. For an unreachable
   * receiver it shrinks to 0, so that a later view need not wait for that receiver.
   */
  void advance(boolean reachable, long nowNanos) {
    if (unconfirmed != null
        && primaryLog.confirmedRound() >= unconfirmed.round()
        && destinationState.allowsCalls()) {
      grant(unconfirmed, nowNanos);
      unconfirmed = null;
    }
    long millis = reachable ? wantedMillis : 0;
    long loggedMillis = destinationState.record().leaseMillis();
    if (millis > loggedMillis
        || (millis < loggedMillis && allEndNanos - nowNanos <= outlastNanos(millis))) {
      destinationState.update(destinationState.record().withLease(millis));
    }
  }

  private void grant(Reading reading, long nowNanos) {
    renewalMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - reading.askedNanos());
    wantedMillis = SHORTEST_MILLIS;
    while (wantedMillis < LENGTH_IN_RENEWALS * renewalMillis && wantedMillis < LONGEST_MILLIS) {
      wantedMillis = Math.min(2 * wantedMillis, LONGEST_MILLIS);
    }
    long millis = Math.min(wantedMillis, destinationState.record().leaseMillis());
    until = reading.time().plusMillis(millis);
    askedNanos = reading.askedNanos();
    usableFromNanos = nowNanos;
    refused = false;
    grantedNanos = TimeUnit.MILLISECONDS.toNanos(millis);
    allEndNanos = nowNanos + Math.max(allEndNanos - nowNanos, outlastNanos(millis));
  }
}
