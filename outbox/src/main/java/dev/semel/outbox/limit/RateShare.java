package dev.semel.outbox.limit;

import static dev.semel.primary.request.GroupRequest.ShareRate.WHOLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.TokenBucket;
import dev.semel.primary.port.Destination;
import dev.semel.primary.request.GroupRequest.ShareRate;

/**
 * The part of a destination's declared rate that one node may use at one address. It is leased from
 * the {@link RateBroker}. A node that cannot reach the broker goes on with its own groups' part.
 */
final class RateShare {
  /** Calls start only once a tick, so a busy node may use this much of the past. */
  private static final double CREDIT_SECONDS = 0.03;

  /** How often the lease is renewed while calls are made. */
  private static final long BUSY_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** A node asks for this many times what it has used, so that uneven traffic seldom waits. */
  private static final double HEADROOM = 1.25;

  private final Destination destination;
  private final int address;
  private final TokenBucket calls;

  /** The share that was last granted, and when it was asked for. */
  private int leased;

  private long leasedNanos;
  private int ownShare;

  private long serial;
  private long askedNanos;
  private long gapNanos;
  private boolean answered;

  // Since the last request: the calls made, and the most that one queue had waiting.
  private int made;
  private int waiting;

  /** Whether calls were made or waited between the last two requests. */
  private boolean wasBusy;

  RateShare(Destination destination, int address, long nowNanos) {
    this.destination = destination;
    this.address = address;
    calls = new TokenBucket(0, 1, nowNanos);
    restart(nowNanos);
  }

  /** Starts with nothing, because another node may have been lent the part of a new group. */
  void restart(long nowNanos) {
    leased = 0;
    leasedNanos = nowNanos;
    askedNanos = nowNanos - BUSY_GAP_NANOS;
    gapNanos = 0;
  }

  boolean allowsCall(long nowNanos) {
    double perSecond = destination.callsPerSecond() * share(nowNanos) / WHOLE;
    calls.setRate(perSecond, 1 + (wasBusy || isBusy() ? perSecond * CREDIT_SECONDS : 0));
    calls.refill(nowNanos);
    return calls.tokens() >= 1;
  }

  void spend(int count) {
    calls.take(count);
    made += count;
  }

  void onWaiting(int count) {
    waiting = Math.max(waiting, count);
  }

  boolean isRequestDue(long nowNanos) {
    boolean busy = answered && (wasBusy || isBusy());
    return nowNanos - askedNanos >= (busy ? Math.min(gapNanos, BUSY_GAP_NANOS) : gapNanos);
  }

  ShareRate request(int node, int groups, int groupCount, long nowNanos) {
    ownShare = (int) ((long) WHOLE * groups / groupCount);
    double perSecond =
        HEADROOM * made * 1e9 / (double) (nowNanos - askedNanos + 1)
            + waiting * 1e9 / (2 * BUSY_GAP_NANOS);
    int wants = Math.clamp((long) (WHOLE * perSecond / destination.callsPerSecond()), 0, WHOLE);
    wasBusy = isBusy();
    made = 0;
    waiting = 0;
    askedNanos = nowNanos;
    answered = false;
    gapNanos = RateBroker.LEASE_NANOS / 2;
    return new ShareRate(
        destination.name(), node, address, ++serial, groups, share(nowNanos), wants);
  }

  /** An answer to an earlier request is void, since the broker has been told what is held now. */
  void onShared(ShareRate request, int share) {
    if (request.serial() == serial) {
      leased = share;
      leasedNanos = askedNanos;
      answered = true;
      // Others get what this node has given up only once the broker hears that it has.
      gapNanos = share < request.holds() ? BUSY_GAP_NANOS / 2 : RateBroker.RENEWAL_NANOS;
    }
  }

  private boolean isBusy() {
    return made > 0 || waiting > 0;
  }

  private int share(long nowNanos) {
    long leases = (nowNanos - leasedNanos) / RateBroker.LEASE_NANOS;
    // The broker takes one lease to miss this node, and its loan to another runs for one more.
    return leases < 1 ? leased : leases < 2 ? Math.min(leased, ownShare) : ownShare;
  }
}
