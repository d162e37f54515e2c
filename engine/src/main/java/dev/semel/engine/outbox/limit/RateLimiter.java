package dev.semel.engine.outbox.limit;

import dev.semel.engine.port.Destination;
import dev.semel.engine.port.QuotaGrant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/**
 * What the groups that one node leads share of a destination. Each group owns an equal part of the
 * cluster's rate limit; the node pools the parts of its groups, so the busy ones use those of the
 * idle. A node that has no use for its pool lends it to one neighbour that has. Thread-safe.
 */
public final class RateLimiter {
  /** Lanes look at the clock once a tick, so this much of the past is still theirs to use. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** How fast a node works a destination's backlog off, on top of new effects. */
  private static final double DRAIN_PER_SECOND = 30_000;

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A loan is used for this long after it was last heard of. */
  private static final long LOAN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** By then the borrower has heard that a loan is over, or has stopped counting on the lender. */
  private static final long RECALL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final int NOBODY = 0;

  /** The right to make some calls, from a time on. */
  record Grant(int calls, long fromNanos) {}

  private final Destination destination;
  private final Breaker breaker;
  private int groups;
  private int draining;
  private boolean started;

  /** Calls are booked up to this time. */
  private long nextNanos;

  private long wantsMoreUntilNanos;
  private int borrower = NOBODY;
  private int borrowedGroups;
  private long borrowedUntilNanos;

  public RateLimiter(Destination destination) {
    this.destination = destination;
    this.breaker = new Breaker(destination.kind());
  }

  public Breaker breaker() {
    return breaker;
  }

  public Destination destination() {
    return destination;
  }

  synchronized void addGroups(int change) {
    groups += change;
  }

  synchronized void addDraining(int change) {
    draining += change;
  }

  synchronized double drainPerSecond() {
    return DRAIN_PER_SECOND / Math.max(1, draining);
  }

  /** Books the next free time. Grants are about a tick long, so busy groups take turns. */
  synchronized Grant reserve(int wanted, int groupCount, long nowNanos) {
    start(nowNanos);
    if (borrower != NOBODY) {
      recall(nowNanos);
    } else if (nowNanos - nextNanos > CREDIT_NANOS) {
      nextNanos = nowNanos;
    } else if (nextNanos - nowNanos > 0) {
      wantsMoreUntilNanos = nextNanos + IDLE_NANOS;
    }
    long parts = groups + (nowNanos - borrowedUntilNanos < 0 ? (long) borrowedGroups : 0);
    double perSecond = destination.callsPerSecond() * parts / groupCount;
    int calls = Math.clamp((long) Math.ceil(perSecond / 100), 1, wanted);
    Grant grant = new Grant(calls, nextNanos);
    nextNanos += (long) (calls * 1e9 / perSecond);
    return grant;
  }

  /** Takes the neighbours' latest notes on this destination, by node, and gives this node's. */
  public synchronized QuotaGrant exchange(
      int self, SortedMap<Integer, QuotaGrant> neighbours, long nowNanos) {
    start(nowNanos);
    borrowedGroups =
        neighbours.values().stream()
            .filter(note -> note.borrower() == self)
            .mapToInt(QuotaGrant::lentGroups)
            .sum();
    borrowedUntilNanos = nowNanos + LOAN_NANOS;
    List<Integer> wanting =
        neighbours.entrySet().stream()
            .filter(note -> note.getValue().wantsMore())
            .map(Map.Entry::getKey)
            .toList();
    if (borrower != NOBODY && !wanting.contains(borrower)) {
      recall(nowNanos);
    } else if (borrower == NOBODY && !wanting.isEmpty() && nowNanos - nextNanos > IDLE_NANOS) {
      borrower = wanting.get(self % wanting.size());
    }
    return new QuotaGrant(
        destination.name(),
        nowNanos - wantsMoreUntilNanos < 0,
        borrower,
        borrower == NOBODY ? 0 : groups);
  }

  private void recall(long nowNanos) {
    borrower = NOBODY;
    nextNanos = nowNanos + RECALL_NANOS;
  }

  /** The engine has no clock until it is first handed a time. */
  private void start(long nowNanos) {
    if (!started) {
      started = true;
      nextNanos = nowNanos;
      wantsMoreUntilNanos = nowNanos;
    }
  }
}
