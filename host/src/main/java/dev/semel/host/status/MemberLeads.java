package dev.semel.host.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How far each node's clock is known to be ahead of most, and since when. A clock that is ahead may
 * be wrong, or may be the only one that has not stood still. Its lead says nothing about a key's
 * age if it had that lead when the key was dated, or got it by being set, which its monotonic clock
 * shows. Any other lead may be time that has really passed. Thread-safe.
 *
 * <p>The reasons are in journal/decisions/effects/any-clock-holds-a-retry.md.
 */
public final class MemberLeads {
  private static final long SAMPLE_PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** Heartbeats that come after a longer gap may have queued. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(500);

  /** A node reads the heartbeats that have queued for it within this time. */
  static final long DRAINED_NANOS = MILLISECONDS.toNanos(250);

  /** A smaller step or gain is not noted, and so excuses nothing. */
  private static final long LEAST_MILLIS = 100;

  /** Older leads are forgotten, which can only hold more retries. */
  private static final int MOST_LEADS = 64;

  /** From when a steady clock showed {@code fromMillis}, it has led by at least {@code millis}. */
  private record Lead(long fromMillis, long millis) {}

  /** One node's clocks. Its steady clock is its wall clock without the steps that it reports. */
  private static final class Clock {
    /** Oldest first, and each greater than the one before. */
    final Deque<Lead> leads = new ArrayDeque<>();

    long boot;
    long heardNanos;
    long freshFromNanos;
    long wallMillis;
    long stepsMillis;

    /** The part of {@link #stepsMillis} that its earlier boots reported. */
    long earlierStepsMillis;

    void show(long millis, long stepsOfBootMillis, long nowNanos) {
      wallMillis = millis;
      stepsMillis = earlierStepsMillis + stepsOfBootMillis;
      heardNanos = nowNanos;
    }

    boolean isFresh(long nowNanos) {
      return heardNanos - freshFromNanos >= 0 && nowNanos - heardNanos <= GAP_NANOS;
    }

    long wallMillisAt(long nowNanos) {
      return wallMillis + NANOSECONDS.toMillis(nowNanos - heardNanos);
    }

    void noteLead(long steadyMillis, long leadMillis) {
      long fromMillis = steadyMillis;
      boolean hasFallen = false;
      while (!leads.isEmpty() && leads.getLast().millis >= leadMillis) {
        fromMillis = leads.removeLast().fromMillis;
        hasFallen = true;
      }
      if (hasFallen || leads.isEmpty() || leadMillis - leads.getLast().millis > LEAST_MILLIS) {
        leads.add(new Lead(fromMillis, leadMillis));
      }
      if (leads.size() > MOST_LEADS) {
        leads.removeFirst();
      }
    }
  }

  private final int self;
  private final LongSupplier wallMillis;
  private final LongSupplier nanoTime;
  private final Map<Integer, Clock> clocks = new HashMap<>();
  private final long startNanos;
  private final long startMillis;
  private long sampledNanos;

  MemberLeads(int self, LongSupplier wallMillis, LongSupplier nanoTime) {
    this.self = self;
    this.wallMillis = wallMillis;
    this.nanoTime = nanoTime;
    startNanos = nanoTime.getAsLong();
    startMillis = wallMillis.getAsLong();
    sampledNanos = startNanos;
  }

  /**
   * How far this node's wall clock, which has just shown this time, has been set forward in this
   * boot. A pause since that reading makes the result lower, which excuses less.
   */
  public long ownStepsMillis(long shownMillis) {
    long millis =
        shownMillis - startMillis - NANOSECONDS.toMillis(nanoTime.getAsLong() - startNanos);
    return Math.abs(millis) < LEAST_MILLIS ? 0 : millis;
  }

  /** Takes a heartbeat that has just arrived, with its sender's {@link #ownStepsMillis}. */
  public synchronized void onHeartbeat(int node, long boot, long sentMillis, long stepsMillis) {
    long nowNanos = nanoTime.getAsLong();
    Clock clock = clocks.get(node);
    if (clock == null || nowNanos - clock.heardNanos > GAP_NANOS) {
      clock = clockOf(node);
      clock.freshFromNanos = nowNanos + DRAINED_NANOS;
    }
    if (clock.boot != boot) {
      clock.boot = boot;
      clock.earlierStepsMillis = clock.stepsMillis;
    }
    clock.show(sentMillis, stepsMillis, nowNanos);
    if (clock.isFresh(nowNanos) && nowNanos - sampledNanos >= SAMPLE_PERIOD_NANOS) {
      sampledNanos = nowNanos;
      readOwn(nowNanos).freshFromNanos = nowNanos;
      sample(nowNanos);
    }
  }

  private Clock clockOf(int node) {
    return clocks.computeIfAbsent(node, _ -> new Clock());
  }

  private Clock readOwn(long nowNanos) {
    Clock own = clockOf(self);
    long millis = wallMillis.getAsLong();
    own.show(millis, ownStepsMillis(millis), nowNanos);
    return own;
  }

  /** It leaves out a node whose heartbeats have only just resumed, since they may have queued. */
  private void sample(long nowNanos) {
    long[] shown =
        clocks.values().stream()
            .filter(it -> it.isFresh(nowNanos))
            .mapToLong(it -> it.wallMillisAt(nowNanos))
            .sorted()
            .toArray();
    long mostMillis = shown[(shown.length - 1) / 2];
    for (Clock clock : clocks.values()) {
      if (nowNanos - clock.freshFromNanos >= 0) {
        long steadyMillis = clock.wallMillisAt(nowNanos) - clock.stepsMillis;
        clock.noteLead(steadyMillis, steadyMillis - mostMillis);
      }
    }
  }

  /** When a node was last heard, or else when this one began to listen. */
  synchronized long heardNanos(int node) {
    Clock clock = clocks.get(node);
    return clock == null ? startNanos : clock.heardNanos;
  }

  /**
   * A node's time, less the lead that says nothing about how long ago {@code sinceMillis} was. The
   * clock of a node that has fallen silent is run on, so that what it has shown still counts.
   *
   * @param echoedMillis its time by a recent echo, or {@code UNKNOWN}
   * @param agreedMillis a time that most of the group's clocks have not passed
   */
  synchronized long timeSince(long sinceMillis, int node, long echoedMillis, long agreedMillis) {
    long nowNanos = nanoTime.getAsLong();
    Clock clock = node == self ? readOwn(nowNanos) : clocks.get(node);
    if (clock == null) {
      return echoedMillis;
    }
    long shownMillis = Math.max(echoedMillis, clock.wallMillisAt(nowNanos));
    long presentLeadMillis = shownMillis - clock.stepsMillis - agreedMillis;
    long excusedMillis = 0;
    for (Lead lead : clock.leads) {
      long leadMillis = Math.min(lead.millis, presentLeadMillis);
      if (lead.fromMillis - leadMillis <= sinceMillis) {
        excusedMillis = Math.max(excusedMillis, leadMillis + clock.stepsMillis);
      }
    }
    return shownMillis - excusedMillis;
  }
}
