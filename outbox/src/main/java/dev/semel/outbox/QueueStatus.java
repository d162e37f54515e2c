package dev.semel.outbox;

import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold.Scope;
import dev.semel.format.destination.Sequences;
import dev.semel.outbox.close.KeptRefusals;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.DestinationState.ControlCall;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.GroupClock;
import org.jspecify.annotations.Nullable;

/** What operators are told about one destination queue. It changes nothing. */
public final class QueueStatus {
  private final PrimaryPorts ports;
  private final GroupClock clock;
  private final boolean undeclared;
  private final Sequences sequences;
  private final long inheritedThrough;
  private final DestinationState destinationState;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final Scheduler scheduler;
  private final @Nullable FencedProtocol fence;
  private final CallProtocol protocol;
  private final Dispatcher dispatcher;

  QueueStatus(QueueParts parts) {
    ports = parts.ports;
    clock = parts.clock;
    undeclared = parts.undeclared;
    sequences = parts.sequences;
    inheritedThrough = parts.inheritedThrough;
    destinationState = parts.destinationState;
    progress = parts.progress;
    refusals = parts.refusals;
    scheduler = parts.scheduler;
    fence = parts.fence;
    protocol = parts.protocol;
    dispatcher = parts.dispatcher;
  }

  /** Whether an earlier primary may still be making a call for this effect. */
  public boolean mayHaveEarlierCall(OpenEffect effect) {
    return effect.isInDoubt() && effect.sequence <= earlierCallsThrough();
  }

  /** The highest sequence for which an earlier primary may still be making a call, or 0. */
  public long earlierCallsThrough() {
    return protocol.haveEarlierCallsEnded(ports.nanos()) ? 0 : inheritedThrough;
  }

  /** Whether third-party effects of a restored copy have yet to be marked as in doubt. */
  public boolean isMarkingRestored() {
    return fence == null && destinationState.record().restore().isPending();
  }

  /** Why its effects that wait for a call are not being sent. */
  public String whyWaiting() {
    DestinationRecord record = destinationState.record();
    if (undeclared) {
      return "this node declares no destination of this name and kind";
    } else if (record.halted()) {
      return "the destination is halted: " + record.alarm();
    } else if (record.holds().whyHeld() != null && record.holds().stop(Scope.EFFECTS)) {
      return "the destination is held: " + record.holds().whyHeld();
    } else if (record.paused()) {
      return "the destination is paused";
    } else if (!destinationState.allows(ControlCall.FENCE, ports.nanos())
        || !destinationState.allows(ControlCall.TAKEN, ports.nanos())) {
      return "the receiver has asked for a wait with Retry-After: " + destinationState.lastError();
    } else if (fence != null && !fence.isConfirmed()) {
      return "the destination has not confirmed the fence: " + destinationState.lastError();
    } else if (destinationState.address().whyOpen() != null) {
      return "the breaker is open: " + destinationState.address().whyOpen();
    } else if (destinationState.isUnreachable()) {
      return "calls to the destination fail: " + destinationState.lastError();
    }
    return "it waits its turn";
  }

  DestinationReport report(long inheritedOpen) {
    DestinationRecord record = destinationState.record();
    DestinationChannel channel = destinationState.channel();
    long open = sequences.open() - progress.pendingOutcomes() - refusals.size();
    return new DestinationReport(
        record.name(),
        channel.number(),
        record.kind(),
        open,
        dispatcher.inFlight(),
        progress.unknown(),
        refusals.size(),
        Math.min(open, inheritedOpen),
        sequences.open() == 0 ? 0 : Math.max(0, clock.seconds() - scheduler.oldestSeconds()),
        fence != null && fence.isConfirmed() ? channel.view() : -1,
        record.paused(),
        undeclared ? open > 0 : destinationState.isUnreachable(),
        record.halted() ? record.alarm() : null,
        record.holds().whyHeld(),
        destinationState.address().whyOpen(),
        undeclared && open > 0,
        fence != null && fence.isOutdated(),
        destinationState.lastError());
  }
}
