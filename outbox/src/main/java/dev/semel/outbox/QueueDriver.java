package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Hold.Scope;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.schedule.Drain;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.TakeOver;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides when one destination queue loads effects, asks its receiver about them, and calls. */
final class QueueDriver {
  /** The outcomes of new calls wait behind at most this many that a take-over has found. */
  private static final int RECOVERED_AT_ONCE = 256;

  /** A node's drains wait while one destination's open calls hold this part of its memory. */
  private static final int PARTS_FOR_DRAIN = 32;

  private final PrimaryPorts ports;
  private final Counters counters;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final boolean undeclared;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final Drain drain;
  private final ReadyQueues ready;
  private final Acknowledgements acknowledgements;
  private final Scheduler scheduler;
  private final CallPermits permits;
  private final @Nullable FencedProtocol fence;
  private final TakeOver takeOver;
  private final FormerPrimaries formerPrimaries;
  private final CallProtocol protocol;
  private final Dispatcher dispatcher;
  private final SendGate gate;
  private final EffectLoader loader;

  /** The queues to which this one's outcome handlers have been seen to emit during a drain. */
  private final Set<QueueDriver> fed = new LinkedHashSet<>();

  /** Whether the last {@link #advance} left work, other than calls, that a commit may let go on. */
  private boolean unfinished = true;

  QueueDriver(QueueParts parts, SendGate gate, EffectLoader loader) {
    ports = parts.ports;
    counters = parts.counters;
    memory = parts.memory;
    log = parts.log;
    undeclared = parts.undeclared;
    destinationState = parts.destinationState;
    table = parts.table;
    drain = parts.drain;
    ready = parts.ready;
    acknowledgements = parts.acknowledgements;
    scheduler = parts.scheduler;
    permits = parts.permits;
    fence = parts.fence;
    takeOver = parts.takeOver;
    formerPrimaries = parts.formerPrimaries;
    protocol = parts.protocol;
    dispatcher = parts.dispatcher;
    this.gate = gate;
    this.loader = loader;
  }

  /** Starts what a commit or a flush has made possible. All else is left to the next tick. */
  void onProgress(long nowNanos) {
    if (unfinished) {
      advance(nowNanos);
    } else if (ready.size() > 0 || dispatcher.isMarking()) {
      if (!protocol.maySend(nowNanos)) {
        advance(nowNanos); // An idle queue has no lease, and asks for one while its effects commit.
      } else if (dispatcher.hasCommitted() && maySend(nowNanos)) {
        dispatcher.dispatch(nowNanos);
      } else if (fence != null) {
        dispatcher.liftUnusedMarks(); // A reserved effect that cannot go on waits as a retry does.
      }
    }
  }

  /** Starts whatever loads, questions and calls are possible now. */
  void advance(long nowNanos) {
    loader.load(nowNanos);
    if (undeclared || destinationState.holds().stop(Scope.ALL)) {
      if (fence != null) {
        fence.letLeaseEnd(nowNanos);
      }
      formerPrimaries.advance(false, nowNanos);
      return;
    }
    boolean held = destinationState.holds().stop(Scope.EFFECTS);
    protocol.advance(!dispatcher.isIdle() || (ready.size() > 0 && !held), nowNanos);
    boolean fenced = fence == null || fence.isConfirmed();
    if (fenced && destinationState.allowsCalls()) {
      takeOver.ask(nowNanos);
    }
    if (held
        || !fenced
        || permits.isSlowed()
        || (destinationState.address().isFailing() && !protocol.maySend(nowNanos))) {
      ready.holdUp();
    }
    if ((ready.size() > 0 || dispatcher.isMarking()) && maySend(nowNanos)) {
      dispatcher.dispatch(nowNanos);
    }
    // A fence that is not confirmed keeps the view from opening, so it never waits for a tick.
    unfinished =
        !fenced
            || takeOver.size() > 0
            || scheduler.hasBacklog()
            || scheduler.storedCommands().needsSearch();
  }

  boolean maySend(long nowNanos) {
    return destinationState.allowsCalls()
        && !destinationState.holds().stop(Scope.EFFECTS)
        && acknowledgements.hasRoom()
        && protocol.maySend(nowNanos)
        && gate.allows(ready.oldCount() > 0);
  }

  boolean needsPromptTicks() {
    return unfinished || ready.hasCommitted() || dispatcher.isMarking() || dispatcher.hasSpooled();
  }

  void tick(long nowNanos) {
    drain.tick(drain.isRunning() && hasRoomToDrain(nowNanos), nowNanos, ports.busyNanos());
    permits.tick(ready.hasCommitted() || scheduler.hasBacklog(), nowNanos);
    scheduler.tick(nowNanos);
    dispatcher.readSpooled();
    advance(nowNanos);
    table.counts().moveTo(counters);
  }

  void stop() {
    permits.close();
    drain.stop();
    dispatcher.stop();
    table.counts().moveTo(counters);
    table.memory().close();
  }

  /** Whether all that follows a call keeps up: handlers, commits, checkpoints and other calls. */
  private boolean hasRoomToDrain(long nowNanos) {
    long mostBytes = drain.partOf(memory.bytes() / PARTS_FOR_DRAIN);
    return !memory.isTight()
        // Full disks have stopped the commands already, and only the drain lets records expire.
        && (!ports.shortOfRoom() || ports.diskRoom().isShort())
        && !log.isCommitLate(nowNanos)
        && acknowledgements.keepsUp()
        && table.memory().activeBytes() < mostBytes
        && fed.stream()
            .allMatch(
                next ->
                    !next.ready.hasFresh()
                        && !next.dispatcher.isScarce()
                        && next.table.memory().activeBytes() < mostBytes);
  }

  boolean isDraining() {
    return drain.isRunning();
  }

  void feeds(QueueDriver next) {
    fed.add(next);
  }

  /** How many inherited effects are being checked, or have outcomes that wait for their turn. */
  int inTakeOver() {
    return unfinished ? takeOver.size() : 0;
  }

  boolean hasRecovered() {
    return takeOver.hasRecovered();
  }

  /** Whether the primary could take an outcome here now. */
  boolean hasOutcome() {
    return acknowledgements.hasQueued() || (takeOver.hasRecovered() && acknowledgements.hasRoom());
  }

  /** Queues some of the outcomes that the take-over found, and returns whether there were any. */
  boolean recover() {
    int count = 0;
    while (count < RECOVERED_AT_ONCE && acknowledgements.hasRoom() && takeOver.hasRecovered()) {
      OpenEffect effect = takeOver.takeRecovered();
      acknowledgements.acknowledge(effect, requireNonNull(effect.answer));
      count++;
    }
    if (count > 0) {
      counters.add(Event.EFFECT_RECOVERED, count);
      loader.load(ports.nanos());
    }
    return count > 0;
  }

  boolean finishCalls() {
    if (destinationState.record().kind() != DestinationKind.AT_MOST_ONCE) {
      return true;
    }
    dispatcher.holdBack();
    // An answer that waits for its handler is not in the log yet, so it would be lost too.
    return dispatcher.inFlight() == 0 && acknowledgements.isIdle();
  }

  void liftUnusedMarks() {
    dispatcher.liftUnusedMarks();
  }
}
