package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.engine.TurnBudget;
import dev.semel.host.status.GroupStatus;
import dev.semel.primary.port.Urgency;
import org.jspecify.annotations.Nullable;

/**
 * A group as the loop that holds it sees it: when it next needs a tick, a report and a seal. Those
 * that can wait fall on multiples of the loop's clock, so that groups share wake-ups and frames.
 */
final class Resident {
  /** A batch that no client waits for is sealed at the next multiple of this, at the latest. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(50);

  /** Even the longest sleep ends in a tick, so that what no news has announced is only late. */
  private static final long LONGEST_SLEEP_NANOS = 128 * GroupStatus.PERIOD_NANOS;

  /** How often a group needs a tick. */
  enum Pace {
    /** At each of the loop's ticks, because something is under way that timeouts drive. */
    BUSY(0),
    /** A primary with nothing to do but seal lazy batches, renew leases and start rounds. */
    IDLE(IDLE_NANOS),
    /** A backup in a working view, or no replica at all. News of trouble wakes it. */
    PASSIVE(GroupStatus.PERIOD_NANOS);

    private final long periodNanos;

    Pace(long periodNanos) {
      this.periodNanos = periodNanos;
    }
  }

  /** The group's side. */
  interface Work {
    void tick();

    /** Publishes the group's status. */
    void report();

    Pace pace();

    /** How long the group can do without ticks and reports, as of the tick that has just ended. */
    default long sleepNanos() {
      return 0;
    }

    /** How long the group's calls and outcomes have waited for the loop. */
    long behindNanos();

    /** Called after each of the group's tasks, to ask for the seal that it may have made due. */
    void afterTask();

    /** Makes the outside calls for which the group has asked for a turn. */
    void makeCalls();

    /** Runs outcomes for about so long, and returns whether more wait. */
    default boolean runOutcomes(long nanos) {
      return false;
    }

    /** Appends and sends the open batch, if there is one. */
    void seal(TurnBudget budget);
  }

  final Precedence precedence = new Precedence();
  private final Work work;
  private long tickDueNanos;
  private long reportDueNanos;
  private long behindNanos;
  private long sealDueNanos = Long.MAX_VALUE;
  private @Nullable Urgency sealWanted;
  private boolean callsWanted;
  private boolean outcomesWanted;
  private boolean asleep;

  Resident(Work work) {
    this.work = work;
  }

  /** See {@link Residents#wake}. */
  void wake() {
    tickDueNanos = 0;
    asleep = false;
  }

  boolean isAsleep() {
    return asleep;
  }

  long tickDueNanos() {
    return tickDueNanos;
  }

  /** Ticks the group if that is due, and returns when its next tick is. */
  long tickIfDue(long nowNanos) {
    if (nowNanos >= tickDueNanos) {
      work.tick();
      behindNanos = work.behindNanos();
      Pace pace = work.pace();
      long periodNanos = pace == Pace.BUSY || hasOpenBatch() ? 0 : roundedSleepNanos();
      asleep = periodNanos > 0;
      if (asleep || nowNanos >= reportDueNanos) {
        reportDueNanos = nextMultiple(GroupStatus.PERIOD_NANOS, nowNanos);
        work.report();
      }
      periodNanos = Math.max(periodNanos, pace.periodNanos);
      tickDueNanos = pace == Pace.BUSY ? nowNanos : nextMultiple(periodNanos, nowNanos);
    }
    return tickDueNanos;
  }

  /** Sleeps last a power of two of periods, so that groups which wake at all wake together. */
  private long roundedSleepNanos() {
    long nanos = Math.clamp(work.sleepNanos(), 0, LONGEST_SLEEP_NANOS);
    return Long.highestOneBit(nanos / GroupStatus.PERIOD_NANOS) * GroupStatus.PERIOD_NANOS;
  }

  /** As of the last tick. */
  long behindNanos() {
    return behindNanos;
  }

  /** Notes that a batch is open, and returns whether it has only now become urgent. */
  boolean wantSeal(Urgency urgency, long nowNanos) {
    if (sealWanted == urgency || sealWanted == Urgency.PROMPT) {
      return false;
    }
    sealWanted = urgency;
    sealDueNanos = nextMultiple(IDLE_NANOS, nowNanos);
    return urgency == Urgency.PROMPT;
  }

  /** Notes that calls wait, and returns whether that is news. */
  boolean wantCalls() {
    boolean isNews = !callsWanted;
    callsWanted = true;
    return isNews;
  }

  void makeCalls() {
    callsWanted = false;
    work.makeCalls();
  }

  /** Notes that a seal has left outcomes for later, and returns whether that is news. */
  boolean wantOutcomes() {
    boolean isNews = !outcomesWanted;
    outcomesWanted = true;
    return isNews;
  }

  /** Returns whether more wait. */
  boolean runOutcomes(long nanos) {
    outcomesWanted = false;
    return work.runOutcomes(nanos);
  }

  boolean hasOpenBatch() {
    return sealWanted != null || outcomesWanted;
  }

  boolean isSealOverdue(long nowNanos) {
    return nowNanos >= sealDueNanos;
  }

  /** The group may ask for its next seal meanwhile. */
  void seal(TurnBudget budget) {
    sealWanted = null;
    sealDueNanos = Long.MAX_VALUE;
    work.seal(budget);
  }

  /** Goes on with a seal in which a handler stuck. */
  void finishSeal(TurnBudget budget) {
    work.seal(budget);
  }

  static long nextMultiple(long periodNanos, long nowNanos) {
    return (nowNanos / periodNanos + 1) * periodNanos;
  }
}
