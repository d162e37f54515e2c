package dev.semel.outbox.send;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallStep.Park;
import dev.semel.format.Range;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.ClosedReports;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.DestinationState.ControlCall;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.primary.port.CallRun;
import dev.semel.primary.port.CallStop;
import dev.semel.primary.port.EffectCall;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.ReceiverTime;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import dev.semel.vsr.port.PrimaryLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a receiver that speaks the fenced protocol. It raises the fence, renews the {@link Lease},
 * and tells the receiver which effects are closed. Each reply to those calls goes to the {@link
 * RestoreCheck}.
 */
public final class FencedProtocol implements CallProtocol {
  /** An unanswered fence request is repeated after this time, in case it was lost. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A receiver that lacks leases is fenced this often, to see whether it has been upgraded. */
  private static final long UPGRADE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int FENCES_IN_FLIGHT = 4;

  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final RestoreCheck restoreCheck;
  private final ReservationCheck reservationCheck;
  private final UnansweredCalls unanswered;
  private final RestoreDoubts doubts;
  private final Sequences sequences;

  /** The longest that the receiver may work on a call that it took from an earlier view. */
  private final long earlierTimeoutNanos;

  /** From then on the receiver takes no call of an earlier view. */
  private long earlierViewsEndNanos;

  private final Lease lease;
  private final ClosedReports reports;

  private boolean confirmed;
  private long reservedThrough;

  /** Whether the store that earlier views called has confirmed it. Another's fence stops none. */
  private boolean earlierViewsFenced;

  private boolean lacksLeases;
  private boolean busy;
  private int fencesInFlight;
  private long fenceDueNanos;

  /** A round that began after the receiver had rejected this view for a later one, or 0. */
  private long roundAfterRejection;

  private long repliedNanos;

  public FencedProtocol(
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      DecisionLog log,
      RestoreDoubts doubts,
      DestinationState destinationState,
      Sequences sequences,
      UnansweredCalls unanswered,
      Supplier<List<Range>> closedRanges) {
    this.primaryLog = primaryLog;
    this.ports = ports;
    this.log = log;
    this.destinationState = destinationState;
    this.restoreCheck = new RestoreCheck(log, destinationState, sequences);
    this.reservationCheck = new ReservationCheck(ports, destinationState);
    this.unanswered = unanswered;
    this.doubts = doubts;
    this.sequences = sequences;
    DestinationRecord record = destinationState.record();
    this.earlierTimeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.max(record.calls().timeoutMillis(), timeoutMillis()));
    this.earlierViewsEndNanos = ports.nanos() + Lease.outlastNanos(record.leaseMillis());
    this.fenceDueNanos = ports.nanos();
    this.lease = new Lease(primaryLog, destinationState, fenceDueNanos);
    this.reports =
        new ClosedReports(
            ports,
            log,
            destinationState,
            closedRanges,
            sequences.excused(),
            restoreCheck::endExcuse);
  }

  /** Whether the receiver has said that it rejects every earlier view. */
  public boolean isConfirmed() {
    return confirmed;
  }

  /** Whether the receiver gets no effects, since it knows no leases or reads no counts. */
  public boolean isOutdated() {
    return lacksLeases || reservationCheck.hasFailed();
  }

  /** Whether no call of an earlier view can be taken any more. */
  public boolean rejectsEarlierViews(long nowNanos) {
    return earlierViewsFenced || lease.haveAllEnded(nowNanos);
  }

  /** An operator closes this effect, which the receiver may never have taken. */
  public void onGivenUp(long sequence) {
    restoreCheck.excuse(new Range(sequence, sequence));
  }

  /** The receiver has said that it has taken an effect, and has no outcome yet. */
  public void onInProgress() {
    restoreCheck.onInProgress();
  }

  /** Starts again with the receiver's present store, whatever that has lost. */
  public void acceptStore() {
    restoreCheck.forget();
    confirmed = false;
    reports.repeat();
    fenceDueNanos = ports.nanos();
  }

  /**
   * Replaces {@link #advance} on a node that does not declare the destination. It only logs that
   * the lease is over once it has run out.
   */
  public void letLeaseEnd(long nowNanos) {
    lease.advance(false, nowNanos);
  }

  /** No earlier view had an effect above this sequence reserved. The fence must be confirmed. */
  public long reservedThrough() {
    return reservedThrough;
  }

  public ClosedReports reports() {
    return reports;
  }

  @Override
  public void advance(boolean busy, long nowNanos) {
    this.busy = busy;
    unanswered.forgetEnded(nowNanos);
    logTimeout(nowNanos);
    // A later view of this log would have had a majority, which could not confirm this one now.
    if (roundAfterRejection > 0 && primaryLog.confirmedRound() >= roundAfterRejection) {
      roundAfterRejection = 0;
      destinationState.haltForRollback(
          "the receiver knows a later view than this group's log does, so check first that no restored cluster has taken over");
    }

    boolean unreachable = destinationState.address().isUnreachable(nowNanos);
    if (confirmed || unreachable) {
      lease.advance(!unreachable && !lacksLeases, nowNanos);
    }
    boolean needsReply =
        (restoreCheck.needsReply() && nowNanos - repliedNanos >= PATIENCE_NANOS)
            || lacksLeases
            || (busy && lease.needsReading(nowNanos));
    if ((!confirmed || (needsReply && !destinationState.record().halted()))
        && nowNanos - fenceDueNanos >= 0
        && destinationState.allows(ControlCall.FENCE, nowNanos)
        && fencesInFlight < FENCES_IN_FLIGHT) {
      fenceDueNanos = nowNanos + PATIENCE_NANOS;
      fencesInFlight++;
      Consumer<Result.OfFence> then = expectReply(ControlCall.FENCE);
      ports
          .sender()
          .fence(destinationState.channel(), lease.until(), then.andThen(_ -> fencesInFlight--));
    }
    if (confirmed
        && destinationState.allowsCalls()
        && destinationState.allows(ControlCall.CLOSED, nowNanos)) {
      reports.advance(() -> expectReply(ControlCall.CLOSED), nowNanos);
    }
    if (destinationState.allowsCalls() && !destinationState.holds().stop(Hold.Scope.EFFECTS)) {
      reservationCheck.advance(nowNanos);
    }
  }

  /** A later primary may have another timeout, or lack the destination. */
  private void logTimeout(long nowNanos) {
    long millis = timeoutMillis();
    long loggedMillis = destinationState.record().calls().timeoutMillis();
    if (millis > loggedMillis || (millis < loggedMillis && haveEarlierCallsEnded(nowNanos))) {
      destinationState.update(destinationState.record().withTimeout(millis));
    }
  }

  private long timeoutMillis() {
    return destinationState.channel().destination().timeout().toMillis();
  }

  @Override
  public boolean haveEarlierCallsEnded(long nowNanos) {
    return rejectsEarlierViews(nowNanos) && nowNanos - earlierViewsEndNanos >= earlierTimeoutNanos;
  }

  @Override
  public boolean maySend(long nowNanos) {
    return confirmed && !isOutdated() && lease.isUsable(nowNanos);
  }

  @Override
  public EffectProgress.@Nullable Marked mark() {
    return null;
  }

  @Override
  public EffectCall call(OpenEffect effect, CallStop stop) {
    effect.onCalled(ports.nanos());
    ReceiverTime until = Objects.requireNonNull(lease.until());
    EffectCall.Fenced call =
        new EffectCall.Fenced(
            effect.sequence,
            effect.path,
            effect.body,
            effect.shape,
            until,
            restoreCheck.acknowledged(),
            restoreCheck.committedReservations(),
            stop);
    return reservationCheck.vet(call, until.clock(), reserves(), effect.calledNanos());
  }

  @Override
  public boolean callsAlike() {
    ReceiverTime until = lease.until();
    return until != null && !reservationCheck.needsDryRuns(until.clock(), reserves());
  }

  private boolean reserves() {
    return destinationState.record().receiver().reservations() > 0;
  }

  @Override
  public void addCall(CallRun run, long sequence, EffectRow row) {
    run.add(row.intent().path(), row.intent().body(), row.shapeAsSent(), null);
  }

  @Override
  public @Nullable ServiceAnswer successOf(long sequence, EffectRow row, Result.OfSend result) {
    return result instanceof Result.Accepted accepted
            && !accepted.duplicate()
            && accepted.answer().succeeded()
        ? onAccepted(sequence, accepted)
        : null;
  }

  private ServiceAnswer onAccepted(long sequence, Result.Accepted accepted) {
    destinationState.onReply();
    restoreCheck.onAccepted(sequence);
    return accepted.answer().bounded();
  }

  @Override
  public Attempt onResult(OpenEffect effect, Result.OfSend result) {
    if (reservationCheck.onResult(effect.sequence, effect.calledNanos(), result)) {
      destinationState.onReply();
      effect.tell(Fact.NOTHING_DONE);
      return Attempt.neutral("the receiver must show that a reservation waits for its count");
    }
    switch (result) {
      case Result.Accepted accepted -> {
        effect.tell(new CallEvent.Verdict(onAccepted(effect.sequence, accepted)));
        return Attempt.ANSWERED;
      }
      case Result.InProgress _ -> {
        destinationState.onReply();
        onInProgress();
        onEnded(effect, /* mayBeRunning= */ true);
        return Attempt.neutral("in progress at the receiver");
      }
      case Result.Reserved(long reservations) -> {
        destinationState.onReply();
        effect.onReserved(restoreCheck.onReserved(reservations));
        effect.tell(Fact.NOTHING_DONE);
        return Attempt.neutral("the receiver has reserved it, and acts on the next call");
      }
      case Result.LeaseExpired _ -> {
        lease.onRefused(effect.calledNanos());
        // A proxy may have sent a copy elsewhere, which the next renewal will cover.
        onEnded(effect, /* mayBeRunning= */ true);
        return Attempt.neutral("it reached the receiver after its lease had run out");
      }
      case Result.Closed _ -> {
        effect.tell(Fact.ID_CLOSED);
        return effect.isUnknown()
            ? onClosed(effect)
            : Attempt.neutral("the receiver says that its ID is closed");
      }
      case Result.Failure failure -> {
        noteIfRejected(failure);
        Result.Failed failed = failure instanceof Result.Failed each ? each : null;
        onEnded(effect, failed == null || failed.maybeTaken());
        reports.repeat();
        return Attempt.failed(
            destinationState.onFailure(failure), failed == null ? 0 : failed.retryAfterMillis());
      }
      case Result.Unsent unsent -> {
        effect.tell(Fact.NOTHING_DONE);
        return Attempt.neutral(unsent.why());
      }
      case Result.Response _ ->
          throw new IllegalStateException("a receiver cannot cause " + result);
    }
  }

  private Attempt onClosed(OpenEffect effect) {
    // After a restore it is no surprise: the lost part of the log has closed the effect.
    if (!doubts.covers(effect.row())) {
      destinationState.haltForRollback(
          "the receiver says that an open effect is closed: " + effect);
    }
    boolean mayBeAnothers = sequences.timesUncertain(effect.sequence) > 0;
    return Attempt.failed(mayBeAnothers ? Park.words(Park.ID_TAKEN.stored("")) : "", 0);
  }

  @Override
  public boolean keepsAnswers() {
    return true;
  }

  private void noteIfRejected(Result.Failure failure) {
    if (destinationState.record().isRetired() && sequences.open() == 0) {
      return; // It sends nothing more, so another history's fence on its source endangers nothing.
    }
    if (failure instanceof Result.StaleView(long knownView)
        && knownView > destinationState.channel().view()
        && roundAfterRejection == 0
        && !destinationState.record().restore().isPending()) {
      roundAfterRejection = primaryLog.requestRound();
    }
  }

  private void onEnded(OpenEffect effect, boolean mayBeRunning) {
    effect.tell(mayBeRunning ? Fact.NO_ANSWER : Fact.NOTHING_DONE);
    if (mayBeRunning) {
      unanswered.add(effect.sequence, ports.nanos());
    }
  }

  private Consumer<Result.OfFence> expectReply(ControlCall call) {
    RestoreCheck.Known known = restoreCheck.known();
    long askedNanos = ports.nanos();
    return result -> {
      if (log.isStopped()) {
        return;
      }
      switch (result) {
        case Result.Fenced reply -> onFenced(reply, known, askedNanos);
        case Result.Failure failure -> {
          noteIfRejected(failure);
          destinationState.onControlFailure(call, failure);
          reports.repeat();
          // Any other failure comes from a receiver that works, and will not soon be over.
          long failingNanos =
              failure instanceof Result.Failed
                  ? destinationState.address().failingNanos(ports.nanos())
                  : Long.MAX_VALUE;
          fenceDueNanos =
              ports.nanos() + RetryPolicy.CONTROL.nanosAfter(failingNanos, ports.random());
        }
      }
    };
  }

  private void onFenced(Result.Fenced reply, RestoreCheck.Known known, long askedNanos) {
    if (!confirmed) {
      log.requestFlush(); // The view may open now, and calls may go on.
      reservedThrough = reply.reservations() > 0 ? reply.highestSequence() : 0;
    }
    confirmed = true;
    String store = destinationState.record().receiver().store();
    earlierViewsFenced |= store.isEmpty() || store.equals(reply.store());
    if (earlierViewsFenced && ports.nanos() - earlierViewsEndNanos < 0) {
      earlierViewsEndNanos = ports.nanos();
    }
    lacksLeases = reply.time() == null;
    repliedNanos = ports.nanos();
    fenceDueNanos = repliedNanos + (lacksLeases ? UPGRADE_POLL_NANOS : 0);
    destinationState.onReply();
    boolean isSound = restoreCheck.check(reply, known);
    lease.advance(!lacksLeases, ports.nanos());
    if (busy && isSound && reply.time() != null) {
      lease.onReading(reply.time(), askedNanos);
    }
  }
}
