package dev.semel.engine.outbox.send;

import dev.semel.engine.entry.DestinationRecord;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.close.ClosedReports;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Doubt;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.RetryPolicy;
import dev.semel.engine.port.EffectCall;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.Result;
import dev.semel.engine.state.DecisionLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls a receiver that speaks the fenced protocol. It raises the fence, renews the {@link Lease},
 * and tells the receiver which effects are closed. Each reply shows whether the receiver's store
 * and this log still belong together.
 */
public final class FencedProtocol implements CallProtocol {
  /** An unanswered fence request is repeated after this time, in case it was lost. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int FENCES_IN_FLIGHT = 4;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Sequences sequences;
  private final Lease lease;
  private final ClosedReports reports;

  private boolean confirmed;
  private boolean outdated;
  private boolean busy;
  private int fencesInFlight;
  private int failures;
  private long fenceDueNanos;

  /**
   * Whether calls wait for a reply to a control call that started after {@link #suspectNanos}. An
   * outdated receiver cannot tell that it was restored, and any failure may have been its restart.
   */
  private boolean suspect;

  private long suspectNanos;

  /** The highest sequence that the receiver's present store has accepted in this view, or 0. */
  private long highestAccepted;

  public FencedProtocol(
      OutboxContext context,
      DestinationState destinationState,
      Sequences sequences,
      Supplier<List<Range>> closedRanges) {
    this.ports = context.view().ports();
    this.log = context.log();
    this.destinationState = destinationState;
    this.sequences = sequences;
    this.fenceDueNanos = ports.nanos();
    this.lease = new Lease(context.view().primaryLog(), destinationState, fenceDueNanos);
    this.reports = new ClosedReports(ports, log, destinationState, closedRanges);
  }

  /** Whether the receiver has said that it rejects every earlier view. */
  public boolean isConfirmed() {
    return confirmed;
  }

  /** Whether the receiver knows neither leases nor the checks for a restore. */
  public boolean isOutdated() {
    return outdated;
  }

  /** Whether the last control call failed. */
  public boolean isFailing() {
    return failures > 0;
  }

  /** Starts again, to learn the identity of a store that an operator has accepted. */
  public void fenceAgain() {
    confirmed = false;
    highestAccepted = 0;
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

  public ClosedReports reports() {
    return reports;
  }

  @Override
  public void advance(boolean busy, long nowNanos) {
    this.busy = busy;
    if (confirmed || failures > 0) {
      // An outdated receiver ignores leases and would take a late call at any time. Its lease stays
      // in the log even while it is unreachable, so that the next view waits and tries to fence it.
      lease.advance(failures == 0 || outdated, nowNanos);
    }
    boolean needsReply = suspect || (busy && !outdated && lease.needsReading(nowNanos));
    if ((!confirmed || (needsReply && !destinationState.record().halted()))
        && nowNanos - fenceDueNanos >= 0
        && fencesInFlight < FENCES_IN_FLIGHT) {
      fenceDueNanos = nowNanos + PATIENCE_NANOS;
      fencesInFlight++;
      Consumer<Result.OfFence> then = expectReply();
      ports
          .sender()
          .fence(destinationState.channel(), lease.until(), then.andThen(_ -> fencesInFlight--));
    }
    if (outdated) {
      reports
          .repeat(); // Only a reply to a control call can show that such a receiver was restored.
    }
    if (confirmed && destinationState.allowsCalls()) {
      reports.advance(this::expectReply, nowNanos);
    }
  }

  @Override
  public boolean haveEarlierCallsEnded(long nowNanos) {
    return confirmed || lease.haveAllEnded(nowNanos);
  }

  @Override
  public boolean maySend(long nowNanos) {
    return confirmed && (outdated ? !suspect : lease.isUsable(nowNanos));
  }

  @Override
  public boolean admitsNewEffects(long nowNanos) {
    return true;
  }

  @Override
  public boolean isProbing() {
    return false;
  }

  @Override
  public EffectProgress.@Nullable Marked prepare(OpenEffect effect, long nowNanos) {
    return null;
  }

  @Override
  public @Nullable String hazard(OpenEffect effect) {
    return null;
  }

  @Override
  public EffectCall call(OpenEffect effect) {
    return call(effect.sequence, effect.row.intent().path(), effect.row.intent().body());
  }

  EffectCall call(long sequence, String path, byte[] body) {
    return new EffectCall.Fenced(
        sequence, path, body, outdated ? null : lease.until(), acknowledged());
  }

  @Override
  public Verdict judge(OpenEffect effect, Result.OfSend result) {
    switch (result) {
      case Result.Accepted accepted -> {
        onAccepted(effect.sequence);
        return new Final(accepted.answer());
      }
      case Result.InProgress _ -> {
        destinationState.onReply();
        effect.addDoubt(Doubt.UNANSWERED);
        return new Again("in progress at the receiver", false, 0);
      }
      case Result.LeaseExpired _ -> {
        return new Again("it reached the receiver after its lease had run out", false, 0);
      }
      case Result.Closed _ when !effect.saidClosed -> {
        // A later view may have closed the effect while the call ran. If so, a second call is
        // rejected as stale, so the alarm is raised only if the receiver says "closed" twice.
        effect.saidClosed = true;
        effect.addDoubt(Doubt.UNANSWERED);
        return new Again("the receiver says that it is closed", false, 0);
      }
      case Result.Closed _ -> {
        destinationState.halt("the receiver says that an open effect is closed: " + effect);
        return new Unknown("the receiver has closed it, and forgotten its outcome");
      }
      case Result.Failure failure -> {
        Result.Failed failed = failure instanceof Result.Failed each ? each : null;
        effect.addDoubt(failed == null || failed.maybeTaken() ? Doubt.UNANSWERED : Doubt.NONE);
        suspectRestart();
        return new Again(
            destinationState.onFailure(failure),
            true,
            failed == null ? 0 : failed.retryAfterMillis());
      }
      case Result.Response _ ->
          throw new IllegalStateException("a receiver cannot cause " + result);
    }
  }

  void onAccepted(long sequence) {
    destinationState.onReply();
    highestAccepted = Math.max(highestAccepted, sequence);
  }

  /**
   * A sequence that the receiver has accepted before, or 0. A receiver that does not know it has
   * lost data.
   */
  public long acknowledged() {
    long highest = sequences.highestClosed();
    return highest > destinationState.record().forgivenThrough()
        ? highest
        : Math.max(highestAccepted, destinationState.record().accepted());
  }

  private void suspectRestart() {
    reports.repeat();
    if (outdated && !suspect) {
      suspect = true;
      suspectNanos = ports.nanos();
    }
  }

  private Consumer<Result.OfFence> expectReply() {
    // This is read before the call. An effect that closes while the call is under way may have been
    // taken after the receiver wrote its reply, and would then look lost.
    long acknowledged = acknowledged();
    long askedNanos = ports.nanos();
    return result -> {
      if (log.isStopped()) {
        return;
      }
      switch (result) {
        case Result.Fenced reply -> onFenced(reply, acknowledged, askedNanos);
        case Result.Failure failure -> {
          destinationState.onFailure(failure);
          suspectRestart();
          fenceDueNanos = ports.nanos() + RetryPolicy.CONTROL.nanos(++failures, ports.random());
        }
      }
    };
  }

  private void onFenced(Result.Fenced reply, long acknowledged, long askedNanos) {
    if (!confirmed || suspect) {
      log.requestFlush(); // The view may open now, and calls may go on.
    }
    confirmed = true;
    outdated = reply.time() == null;
    suspect &= askedNanos - suspectNanos < 0;
    failures = 0;
    fenceDueNanos = ports.nanos();
    destinationState.onReply();
    check(reply, acknowledged);
    lease.advance(true, ports.nanos());
    if (busy && reply.time() != null) {
      lease.onReading(reply.time(), askedNanos);
    }
  }

  private void check(Result.Fenced reply, long acknowledged) {
    DestinationRecord record = destinationState.record();
    long highest = reply.highestSequence();
    // After a restore, effects are issued but not sent until this check has passed. So the receiver
    // can rightly know only the sequences that the copy had issued.
    boolean restored = record.restoredThrough() != DestinationRecord.NOT_RESTORED;
    long sent = restored ? record.restoredThrough() : sequences.issued();
    if (!record.store().isEmpty() && !record.store().equals(reply.store())) {
      destinationState.halt(
          "the receiver's store is " + reply.store() + ", and was " + record.store());
    } else if (highest > sent) {
      destinationState.halt(
          "the receiver has taken effects that this group does not know of, up to sequence "
              + highest
              + "; declare the destination under a new name, which gives its effects new IDs");
    } else if (highest < Math.min(acknowledged, acknowledged())) {
      // The lesser of the two, because an operator may have accepted a loss since the call began.
      destinationState.halt(
          "the receiver has lost effects that it accepted: its highest sequence is "
              + highest
              + ", and was at least "
              + acknowledged);
    } else if (record.store().isEmpty() || restored) {
      destinationState.update(
          record.withStore(reply.store()).withRestoredThrough(DestinationRecord.NOT_RESTORED));
    } else if (acknowledged() > record.accepted() && acknowledged() <= record.forgivenThrough()) {
      // A later view cannot tell from the closed effects which of them the receiver accepted.
      destinationState.update(record.forgiving(record.forgivenThrough(), acknowledged()));
    }
  }
}
