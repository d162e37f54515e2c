package dev.semel.outbox.send;

import dev.semel.outbox.effect.DestinationState;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a receiver that makes reservations reads the count in each call. One that does
 * not acts before the log has its count, so its restore could repeat an action unnoticed.
 *
 * <p>Until that is known, each call is a <i>dry run</i>: its count is too high, and its lease is on
 * another clock. A receiver that reads counts says "restored", and another says "lease-expired".
 * One of build e92b62ad takes the call if it remembers a lease.
 */
final class ReservationCheck {
  private static final long IMPOSSIBLE_COUNT = (1L << 53) - 1;
  private static final ReceiverTime NO_LEASE = new ReceiverTime("dry-run", 0);

  /** A dry run that has failed is repeated this often, to notice an upgrade. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrimaryPorts ports;
  private final DestinationState destinationState;
  private final Map<Long, EffectCall.Fenced> inFlight = new HashMap<>();

  // The receiver's clock, and since when it has been called. A new one may be another program's.
  private String clock = "";
  private long clockSinceNanos;

  private boolean passed;
  private EffectCall.@Nullable Fenced failed;
  private long repeatDueNanos;

  ReservationCheck(PrimaryPorts ports, DestinationState destinationState) {
    this.ports = ports;
    this.destinationState = destinationState;
  }

  boolean hasFailed() {
    return failed != null;
  }

  boolean needsDryRuns(String leaseClock, boolean reserves) {
    return reserves && !(passed && leaseClock.equals(clock));
  }

  /** The call itself, or a dry run in its place. */
  EffectCall.Fenced vet(
      EffectCall.Fenced call, String leaseClock, boolean reserves, long nowNanos) {
    if (!leaseClock.equals(clock)) {
      clockSinceNanos = nowNanos;
      passed = false;
    }
    clock = leaseClock;
    if (!needsDryRuns(leaseClock, reserves)) {
      return call;
    }
    // Its repeats test the receiver, and go on whatever becomes of the effect.
    inFlight.put(call.sequence(), dryRunOf(call, CallStop.NEVER));
    return dryRunOf(call, call.stop());
  }

  private static EffectCall.Fenced dryRunOf(EffectCall.Fenced call, CallStop stop) {
    return new EffectCall.Fenced(
        call.sequence(),
        call.path(),
        call.body(),
        call.shape(),
        NO_LEASE,
        0,
        IMPOSSIBLE_COUNT,
        stop);
  }

  /** Learns from a call's result, and returns whether that is only the end of a dry run. */
  boolean onResult(long sequence, long calledNanos, Result.OfSend result) {
    EffectCall.Fenced dryRun = inFlight.isEmpty() ? null : inFlight.remove(sequence);
    boolean passes = dryRun != null && result.equals(Result.Alarm.RESTORED);
    boolean fails = dryRun != null && result instanceof Result.LeaseExpired;
    boolean taken =
        dryRun != null
            && (result instanceof Result.Accepted || result instanceof Result.InProgress);
    if ((passes || result instanceof Result.Reserved) && calledNanos - clockSinceNanos >= 0) {
      passed = true;
    } else if (fails || taken) {
      failed = dryRun;
      repeatDueNanos = ports.nanos() + REPEAT_NANOS;
    }
    return passes || fails;
  }

  void advance(long nowNanos) {
    if (failed != null && nowNanos - repeatDueNanos >= 0) {
      repeatDueNanos = nowNanos + REPEAT_NANOS;
      ports.sender().send(unleasedChannel(), failed, (_, result) -> onRepeated(result));
    }
  }

  /**
   * Nothing logs a repeat's answer, and its effect may be withdrawn meanwhile, so no receiver may
   * take it. It therefore names another cluster, for which none has ever been given a lease.
   */
  private DestinationChannel unleasedChannel() {
    DestinationChannel own = destinationState.channel();
    return new DestinationChannel(
        own.destination(), own.cluster() ^ 1, own.group(), own.number(), own.view(), own.store());
  }

  private void onRepeated(Result.OfSend result) {
    if (result.equals(Result.Alarm.RESTORED)) {
      failed = null;
    }
  }
}
