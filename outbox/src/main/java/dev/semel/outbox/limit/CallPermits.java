package dev.semel.outbox.limit;

import dev.semel.primary.port.Destination;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One destination queue's access to its node's limits on calls: the declared rate of the {@link
 * RateLimiter}, and the rate of the {@link AddressState}. It takes permits and reports results in
 * batches, so that a call to a healthy service takes no lock.
 */
public final class CallPermits {
  /** Unused calls of a grant expire after this long, so that they cannot add up to a burst. */
  private static final long GRANT_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RateLimiter limiter;
  private final AddressState address;
  private final int group;
  private final int groupCount;
  private final boolean hasRateLimit;

  private AddressState.Counts counts = new AddressState.Counts();

  private final Map<Priority, PermitQueue.Ticket> tickets = new EnumMap<>(Priority.class);

  private int permits;
  private int permitsRound;

  private int grantedCalls;
  private long grantNanos;
  private boolean closed;

  public CallPermits(RateLimiter limiter, int group, int groupCount, long nowNanos) {
    this.limiter = limiter;
    this.address = limiter.address(group, nowNanos);
    this.group = group;
    this.groupCount = groupCount;
    this.hasRateLimit = limiter.destination().callsPerSecond() != Destination.UNLIMITED;
    limiter.addGroups(1);
  }

  /**
   * Takes a permit for one call, if there is one.
   *
   * @param queued how many effects are waiting for one
   */
  public boolean tryAcquire(int queued, Priority priority, long nowNanos) {
    if (!address.isSlowed()) {
      return withinRateLimit(queued, nowNanos);
    }
    PermitQueue queue = address.permits();
    if (permits == 0 || permitsRound != queue.round()) {
      permitsRound = queue.round();
      permits =
          queue.claim(tickets.computeIfAbsent(priority, PermitQueue.Ticket::new), queued, nowNanos);
    }
    if (permits == 0 || !withinRateLimit(queued, nowNanos)) {
      return false;
    }
    permits--;
    return true;
  }

  /** Whether failures have lowered the node's rate, and it has not yet recovered. */
  public boolean isSlowed() {
    return address.isSlowed();
  }

  public void onFirstAttempt() {
    counts.firstAttempts++;
  }

  /**
   * Counts an answer from the service.
   *
   * @param live whether the effect was sent soon after it was emitted
   */
  public void onSuccess(boolean live, boolean retry) {
    counts.retrySuccess |= retry;
    counts.liveSuccess |= live;
    counts.successes++;
  }

  /**
   * Counts a first attempt that failed.
   *
   * @param live whether the effect was sent soon after it was emitted, and its key had none waiting
   * @param blameable whether the effect could be at fault, and a prompt retry will test that
   */
  public void onFirstAttemptFailed(boolean live, boolean blameable) {
    counts.liveFailure |= live;
    counts.failures++;
    counts.blameableFailures += blameable && !live ? 1 : 0;
  }

  /**
   * Counts a retry that failed.
   *
   * @param blameable whether the effect could be at fault
   */
  public void onRetryFailed(long sequence, boolean blameable) {
    counts.retryFailures++;
    if (blameable) {
      counts.failedRetries.add(new RetryRecord.Effect(group, sequence));
    }
  }

  /** Reports to the node's rate. {@code waiting} is whether any effect waits for a call. */
  public void tick(boolean waiting, long nowNanos) {
    if (waiting || !counts.isEmpty()) {
      address.report(counts, waiting, nowNanos);
      counts = new AddressState.Counts();
    }
  }

  /** Takes the group's part of the rate limit out of the node's pool. Permits can still be had. */
  public void close() {
    limiter.addGroups(closed ? 0 : -1);
    closed = true;
  }

  private boolean withinRateLimit(int queued, long nowNanos) {
    if (!hasRateLimit) {
      return true;
    }
    if (grantedCalls == 0 || nowNanos - grantNanos > GRANT_LIFE_NANOS) {
      RateLimiter.Grant grant = limiter.reserve(queued, groupCount, nowNanos);
      grantedCalls = grant.calls();
      grantNanos = grant.fromNanos();
    }
    if (nowNanos - grantNanos < 0) {
      return false;
    }
    grantedCalls--;
    return true;
  }
}
