package dev.semel.outbox.schedule;

import dev.semel.primary.report.Counters;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Paces the calls for one destination queue's backlog, so that a drain takes only what new traffic
 * leaves. It earns calls from a share of its loop's idle time. That share rises slowly while the
 * stages after the calls have room, and falls quickly when they have none. journal/drain.md has the
 * figures.
 */
public final class Drain {
  /**
   * What a node's drains earn together from each second of idle time. This is several times what
   * the node can follow up in a second, so that they leave only about a fifth of the time idle.
   */
  private static final double CALLS_PER_IDLE_SECOND = 90_000;

  /** A drain earns from at least this share of all time, so that it always ends. */
  private static final double LEAST_SHARE = 1.0 / 96;

  /** A call's follow-up work comes up to a second later, so a quicker rise would overshoot. */
  private static final double RISE_SECONDS = 30;

  private static final double FALL_SECONDS = 0.2;

  /** This many calls may start at once, or else what two ticks earn. */
  private static final int LEAST_BURST = 64;

  private final Counters counters;

  /** How many of the node's queues are {@link #running}. */
  private final AtomicInteger drains;

  /** Whether it has spent calls that it has yet to earn back. */
  private boolean running;

  private double share = LEAST_SHARE;
  private double credit = LEAST_BURST;
  private long tickNanos;
  private long tickBusyNanos;

  public Drain(AtomicInteger drains, Counters counters, long nowNanos, long busyNanos) {
    this.counters = counters;
    this.drains = drains;
    tickNanos = nowNanos;
    tickBusyNanos = busyNanos;
  }

  public boolean hasCredit() {
    return credit >= 1;
  }

  public void spend() {
    credit--;
    counters.count(Counters.Event.BACKLOG_CALL);
    setRunning(true);
  }

  public boolean isRunning() {
    return running;
  }

  /** This drain's part of something that the node's drains share. */
  public long partOf(long whole) {
    return whole / Math.max(1, drains.get());
  }

  /** Earns calls for the time since the last tick. A drain that is not running has no room. */
  public void tick(boolean hasRoom, long nowNanos, long busyNanos) {
    double seconds = (nowNanos - tickNanos) / 1e9;
    double idleSeconds = seconds - Math.max(0, busyNanos - tickBusyNanos) / 1e9;
    tickNanos = nowNanos;
    tickBusyNanos = busyNanos;
    share = hasRoom ? share + seconds / RISE_SECONDS : share / (1 + seconds / FALL_SECONDS);
    share = Math.clamp(share, LEAST_SHARE, 1);
    if (running) {
      double earnedSeconds = Math.max(share * idleSeconds, LEAST_SHARE * seconds);
      double earned = CALLS_PER_IDLE_SECOND * earnedSeconds / drains.get();
      double most = Math.max(LEAST_BURST, 2 * earned);
      credit = Math.min(most, credit + earned);
      setRunning(credit < most);
    }
  }

  public void stop() {
    setRunning(false);
  }

  private void setRunning(boolean next) {
    if (next != running) {
      running = next;
      drains.addAndGet(next ? 1 : -1);
    }
  }
}
