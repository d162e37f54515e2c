package dev.semel.outbox.schedule;

import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.port.PrimaryPorts;
import java.util.concurrent.TimeUnit;

/**
 * Chooses effects from all over a backlog whose head only fails. Calls at the head cannot tell a
 * run of bad effects from an outage, but a <i>trial</i> that succeeds can. Trials take turns with
 * the head, and need permits like any call, so a service that is down gets no more calls.
 */
public final class BacklogTrials {
  /** Where an effect that has had no call may wait. */
  public enum Part {
    IN_MEMORY,
    INHERITED,
    SPILLED
  }

  /** A place in a part, from its first effect at 0 to its last at 1. */
  public record Place(Part part, double fraction) {}

  private static final Part[] PARTS = Part.values();

  // Trials begin once the head has failed so many times in a row, over so long.
  private static final int FAILURES = 2;
  private static final long FAILING_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Choosing a trial takes a search or a read, and one success in this time raises the rate. */
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final PrimaryPorts ports;
  private final EffectTable table;
  private int failuresInRow;
  private long dueNanos;

  /** Whether the head has had its turn since the last trial was chosen. */
  private boolean headFailed;

  /** Whether a trial has failed, and no call has succeeded since. */
  private boolean inVain;

  /** The number of the next place. It stays where trials succeed. */
  private int next;

  /** The sequence of the last trial, or 0. */
  private long trial;

  public BacklogTrials(PrimaryPorts ports, EffectTable table) {
    this.ports = ports;
    this.table = table;
  }

  public void onFirstFailure(OpenEffect effect) {
    if (isAtHead(effect)) {
      dueNanos = failuresInRow == 0 ? ports.nanos() + FAILING_NANOS : dueNanos;
      failuresInRow = Math.min(FAILURES, failuresInRow + 1);
      headFailed = true;
    }
    inVain |= isTrial(effect);
  }

  public void onAnswer(OpenEffect effect) {
    inVain = false;
    if (failuresInRow == 0 || effect.attempts() > 1) {
      return;
    }
    if (isAtHead(effect)) {
      failuresInRow = 0;
      next = 0;
      trial = 0;
    } else if (isTrial(effect)) {
      next = Math.max(0, next - 1); // A trial may be loaded after the head has succeeded.
    }
  }

  /** Whether this queue's calls seem bound to fail, so that other groups should go first. */
  public boolean areInVain() {
    return inVain;
  }

  private boolean isAtHead(OpenEffect effect) {
    return !effect.isPassing() && !isTrial(effect);
  }

  boolean isTrial(OpenEffect effect) {
    return effect.sequence == trial;
  }

  public boolean isDue(long nowNanos) {
    return failuresInRow == FAILURES && headFailed && nowNanos - dueNanos >= 0 && !isUnderWay();
  }

  private boolean isUnderWay() {
    OpenEffect effect = table.get(trial);
    if (effect == null) {
      return false;
    }
    return switch (effect.stage()) {
      case CHECKING, QUEUED, MARKING -> effect.attempts() == 0;
      case IN_FLIGHT -> effect.attempts() == 1;
      case NEW, RECOVERED, BACKING_OFF, HANDLING, PARKED, CLOSED -> false;
    };
  }

  /**
   * Where to look for the next trial. The parts take turns. In each, the end comes first, and later
   * places halve the stretches between earlier ones.
   */
  public Place nextPlace(long nowNanos) {
    dueNanos = nowNanos + GAP_NANOS;
    int number = next++;
    double fromEnd = Integer.toUnsignedLong(Integer.reverse(number / PARTS.length)) / 0x1p32;
    return new Place(PARTS[number % PARTS.length], 1 - fromEnd);
  }

  /** Notes the effect that was found there, before it is loaded. */
  public void choose(long sequence) {
    trial = sequence;
    headFailed = false;
  }
}
