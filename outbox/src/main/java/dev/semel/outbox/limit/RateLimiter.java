package dev.semel.outbox.limit;

import dev.semel.base.TokenBucket;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.QuotaGrant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/**
 * Enforces a destination's declared rate limit for all the groups that one node leads. Each group
 * owns an equal part of the cluster's limit. The node pools the parts of its groups, so that busy
 * groups use those of idle ones. A node whose pool is idle lends it to one peer that wants more.
 * Thread-safe.
 */
public final class RateLimiter {
  /** Destination queues read the clock only once a tick, so they may use this much of the past. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A pool that was unused for this long may be lent. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A borrower uses a loan for this long after it last read the lender's grant. */
  private static final long LOAN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * A lender waits this long after ending a loan. By then the borrower has heard of the end, or has
   * stopped counting on the lender.
   */
  private static final long RECALL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final int NOBODY = 0;

  /** A permit for some calls, none of which may start before {@code fromNanos}. */
  record Grant(int calls, long fromNanos) {}

  private final Destination destination;

  /** By address, because a service that is down must not slow the groups that use another. */
  private final Map<Integer, AddressState> addresses = new HashMap<>();

  private int groups;
  private boolean started;

  /**
   * The pool's unused time. A token is a nanosecond, not a call, because the pool's rate changes
   * with every group and loan. A debt is time booked ahead.
   */
  private final TokenBucket freeNanos = new TokenBucket(1e9, Double.POSITIVE_INFINITY, 0);

  private long wantsMoreUntilNanos;
  private int borrower = NOBODY;
  private int borrowedGroups;
  private long borrowedUntilNanos;

  public RateLimiter(Destination destination) {
    this.destination = destination;
  }

  public Destination destination() {
    return destination;
  }

  synchronized void addGroups(int change) {
    groups += change;
  }

  /** The state of the address that a group calls. */
  public synchronized AddressState address(int group, long nowNanos) {
    return addresses.computeIfAbsent(
        group % destination.addresses().size(),
        _ -> new AddressState(destination.kind(), nowNanos));
  }

  /**
   * Names the addresses whose last probes failed. Each has a name of its own, so that one which is
   * down for all nodes does not hide another that only this node cannot reach.
   */
  public synchronized List<String> unreachableAddresses() {
    return addresses.entrySet().stream()
        .filter(address -> address.getValue().hasFailedProbe())
        .map(Map.Entry::getKey)
        .sorted()
        .map(destination::addressName)
        .toList();
  }

  /** Books the next free time. Grants are about a tick long, so busy groups take turns. */
  synchronized Grant reserve(int wanted, int groupCount, long nowNanos) {
    advanceTo(nowNanos);
    if (borrower != NOBODY) {
      recall();
    } else if (freeNanos.tokens() > CREDIT_NANOS) {
      freeNanos.setTokens(0);
    } else if (freeNanos.tokens() < 0) {
      wantsMoreUntilNanos = nowNanos + freeNanos.debtNanos() + IDLE_NANOS;
    }
    long parts = groups + (nowNanos - borrowedUntilNanos < 0 ? (long) borrowedGroups : 0);
    double perSecond = destination.callsPerSecond() * parts / groupCount;
    int calls = Math.clamp((long) Math.ceil(perSecond / 100), 1, wanted);
    Grant grant = new Grant(calls, nowNanos + freeNanos.debtNanos());
    freeNanos.take(Math.floor(calls * 1e9 / perSecond));
    return grant;
  }

  /** Reads each peer's latest grant for this destination, and returns this node's own. */
  public synchronized QuotaGrant exchange(
      int self, SortedMap<Integer, QuotaGrant> peers, long nowNanos) {
    advanceTo(nowNanos);
    borrowedGroups =
        peers.values().stream()
            .filter(grant -> grant.borrower() == self)
            .mapToInt(QuotaGrant::lentGroups)
            .sum();
    borrowedUntilNanos = nowNanos + LOAN_NANOS;
    List<Integer> wanting =
        peers.entrySet().stream()
            .filter(grant -> grant.getValue().wantsMore())
            .map(Map.Entry::getKey)
            .toList();
    if (borrower != NOBODY && !wanting.contains(borrower)) {
      recall();
    } else if (borrower == NOBODY && !wanting.isEmpty() && freeNanos.tokens() > IDLE_NANOS) {
      borrower = wanting.get(self % wanting.size());
    }
    return new QuotaGrant(
        destination.name(),
        nowNanos - wantsMoreUntilNanos < 0,
        borrower,
        borrower == NOBODY ? 0 : groups);
  }

  private void recall() {
    borrower = NOBODY;
    freeNanos.setTokens((double) -RECALL_NANOS);
  }

  /** The pool starts empty at the first call, since the engine has no clock before that. */
  private void advanceTo(long nowNanos) {
    freeNanos.refill(nowNanos);
    if (!started) {
      started = true;
      freeNanos.setTokens(0);
      wantsMoreUntilNanos = nowNanos;
    }
  }
}
