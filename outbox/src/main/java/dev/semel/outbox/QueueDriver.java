package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.Hold.Scope;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredCommands;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.StraightPath;
import dev.semel.outbox.send.TakeOver;
import dev.semel.outbox.withdraw.CancellableEffects;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides when one destination queue loads effects, asks about them, calls, and logs answers. */
final class QueueDriver {
  /** A take-over with fewer effects left to check counts as over, since they may never end. */
  private static final int STRAGGLERS = 1024;

  /** Work that has waited this long is late. A third party's answer is then logged. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A slot's answer is a success that its service would give again, so it is logged only after this
   * long. Logging it sooner would add work just when a loop is short of time.
   */
  private static final long SLOT_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A take-over's answers wait beside new requests for this long, and then count as late. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A drain settles where a few commits in a hundred take this much longer than the view's quickest
   * did, so this must be well below what a client may wait.
   */
  private static final long LATE_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** A node's drains wait while one destination's open calls hold this part of its memory. */
  private static final int PARTS_FOR_DRAIN = 32;

  private final PrimaryPorts ports;
  private final Counters counters;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final SendGate gate;
  private final boolean undeclared;
  private final long inheritedThrough;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final StoredCommands storedCommands;
  private final ReadyQueues ready;
  private final Acknowledgements acknowledgements;
  private final Withdrawals withdrawals;
  private final HeldNames heldNames;
  private final Scheduler scheduler;
  private final CallPermits permits;
  private final @Nullable FencedProtocol fence;
  private final TakeOver takeOver;
  private final FormerPrimaries formerPrimaries;
  private final CallProtocol protocol;
  private final Dispatcher dispatcher;
  private final StraightPath straight;
  private final SlotTable slots;
  private final LongPredicate maySendAt = this::maySend;
  private final EffectLoader loader;

  /** The queues to which this one's outcome handlers have been seen to emit during a drain. */
  private final Set<QueueDriver> fed = new LinkedHashSet<>();

  /** Whether the last {@link #advance} left work, other than calls, that a commit may let go on. */
  private boolean unfinished = true;

  /**
   * Whether a take-over has found more answers than handlers take at once, and some are unlogged.
   */
  private boolean recovering;

  QueueDriver(ViewParts view, QueueWiring parts, EffectLoader loader) {
    this.ports = view.ports();
    this.counters = view.counters();
    this.memory = view.memory();
    this.log = view.log();
    this.gate = view.gate();
    this.undeclared = parts.undeclared;
    this.inheritedThrough = parts.inheritedThrough;
    this.destinationState = parts.destinationState;
    this.table = parts.table;
    this.storedCommands = parts.storedCommands;
    this.ready = parts.ready;
    this.acknowledgements = parts.acknowledgements;
    this.withdrawals = parts.withdrawals;
    this.heldNames = view.heldNames();
    this.scheduler = parts.scheduler;
    this.permits = parts.permits;
    this.fence = parts.fence;
    this.takeOver = parts.takeOver;
    this.formerPrimaries = parts.formerPrimaries;
    this.protocol = parts.protocol;
    this.dispatcher = parts.dispatcher;
    this.loader = loader;
    this.straight = parts.straight;
    this.slots = table.slots();
  }

  /** Starts what a commit or a flush has made possible. All else is left to the next tick. */
  void onProgress(long nowNanos) {
    if (!unfinished) {
      straight.dispatch(nowNanos, maySendAt);
    }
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
  private void advance(long nowNanos) {
    logLateAnswers(nowNanos);
    cancelOverdue();
    scheduler.resumeDue(nowNanos);
    loader.load(nowNanos);
    if (undeclared || destinationState.holds().stop(Scope.ALL)) {
      if (fence != null) {
        fence.letLeaseEnd(nowNanos);
      }
      formerPrimaries.advance(false, nowNanos);
      slots.promoteUnsent();
      return;
    }
    boolean held = destinationState.holds().stop(Scope.EFFECTS);
    protocol.advance(!dispatcher.isIdle() || (ready.size() > 0 && !held), nowNanos);
    straight.dispatch(nowNanos, maySendAt);
    boolean fenced = fence == null || fence.isConfirmed();
    if (fenced && destinationState.allowsCalls()) {
      takeOver.ask(nowNanos);
    }
    if (held
        || !fenced
        || permits.isSlowed()
        || (destinationState.address().isFailing() && !protocol.maySend(nowNanos))) {
      ready.holdUp(false);
    }
    if ((ready.size() > 0 || dispatcher.isMarking()) && maySend(nowNanos)) {
      dispatcher.dispatch(nowNanos);
    }
    // A fence that is not confirmed keeps the view from opening, so it never waits for a tick.
    unfinished =
        !fenced
            || recovering
            || takeOver.size() > 0
            || scheduler.hasBacklog()
            || scheduler.hasDueOutcomes(nowNanos)
            || storedCommands.needsSearch();
  }

  /** Whether a new effect may be marked as it is emitted. Its call is checked again. */
  boolean mayMark(long nowNanos) {
    return mayEmitSlot(nowNanos) && acknowledgements.hasRoom();
  }

  /** The same for a slot, which may also wait for other slots' handlers. */
  boolean mayEmitSlot(long nowNanos) {
    return gate.allowedLately() && isCallable(nowNanos);
  }

  private boolean maySend(long nowNanos) {
    return acknowledgements.hasRoom() && isCallable(nowNanos) && gate.allows();
  }

  private boolean isCallable(long nowNanos) {
    return destinationState.allowsCalls()
        && !destinationState.holds().stop(Scope.EFFECTS)
        && acknowledgements.hasRoomButForSlots()
        && protocol.maySend(nowNanos);
  }

  /** See {@link Outbox#behindNanos}. */
  long behindNanos(boolean outcomesAreBehind, long nowNanos) {
    long callNanos = Math.max(dispatcher.behindNanos(nowNanos), straight.behindNanos(nowNanos));
    OpenEffect oldest = outcomesAreBehind ? acknowledgements.oldest() : null;
    long outcomeNanos = 0;
    if (oldest != null && oldest.permit() == Permit.EXEMPT) {
      outcomeNanos = nowNanos - oldest.dueNanos();
    } else if (oldest != null && oldest.isRecovered()) {
      outcomeNanos = nowNanos - oldest.dueNanos() - RECOVERY_NANOS;
    }
    outcomeNanos = Math.max(outcomeNanos, outcomesAreBehind ? slotAnswerNanos(nowNanos) : 0);
    return Math.max(callNanos > 0 && maySend(nowNanos) ? callNanos : 0, outcomeNanos);
  }

  /** For how long an answered slot has waited for its handler, or 0. */
  private long slotAnswerNanos(long nowNanos) {
    Slot oldest = slots.waiting().peek();
    return oldest == null ? 0 : nowNanos - oldest.answeredNanos();
  }

  /** See {@link Outbox#owedSteps}. */
  int owedSteps(long nowNanos) {
    boolean callsWait = behindNanos(false, nowNanos) > 0 || !acknowledgements.hasRoom();
    return (callsWait ? dispatcher.unsent() : 0) + acknowledgements.waiting();
  }

  /** Whether it has work even if no effect is open. Rows of the index may outlive their effects. */
  boolean isUnfinished() {
    return unfinished || scheduler.failedEffects() > 0;
  }

  boolean needsPromptTicks() {
    return unfinished
        || straight.isLate()
        || ready.hasCommitted()
        || dispatcher.isMarking()
        || dispatcher.spooled() > 0;
  }

  void tick(long nowNanos) {
    boolean draining = isDraining();
    permits.tick(
        draining,
        scheduler.failedEffects(),
        !draining || hasRoomToDrain(nowNanos),
        nowNanos,
        ports.busyNanos());
    permits.renewRate(ports.node(), gate.allowedLately(), ports::claim, nowNanos);
    if (!dispatcher.isIdle() || ready.size() > 0) {
      destinationState.address().wantProbe();
    }
    scheduler.tick(nowNanos);
    dispatcher.readSpooled();
    advance(nowNanos);
    table.counts().moveTo(counters);
  }

  void stop() {
    permits.close();
    dispatcher.stop();
    table.counts().moveTo(counters);
    table.memory().close();
  }

  /** Whether all that follows a call keeps up: handlers, commits, checkpoints and other calls. */
  private boolean hasRoomToDrain(long nowNanos) {
    long mostBytes = memory.bytes() / PARTS_FOR_DRAIN / permits.drains();
    return !memory.isTight()
        // Full disks have stopped the commands already, and only the drain lets records expire.
        && (!ports.shortOfRoom() || ports.diskRoom().isShort())
        && !log.isCommitLate(LATE_COMMIT_NANOS, nowNanos)
        && acknowledgements.keepsUp()
        && table.memory().activeBytes() < mostBytes
        && fed.stream()
            .allMatch(
                next ->
                    next.ready.freshNanos(nowNanos) < PATIENCE_NANOS
                        && next.straight.freshNanos(nowNanos) < PATIENCE_NANOS
                        && !next.dispatcher.isScarce(nowNanos)
                        && next.table.memory().activeBytes() < mostBytes);
  }

  /** Those that no later primary could ask for. */
  long unloggedAnswers() {
    return fence != null ? 0 : acknowledgements.unlogged() + dispatcher.spooled();
  }

  /** See {@link Outbox#finishCalls}. */
  boolean finishCalls() {
    logAnswers(_ -> true);
    boolean allLogged = unloggedAnswers() == 0;
    dispatcher.holdBack(!allLogged);
    return allLogged && !dispatcher.hasUnrepeatableCalls();
  }

  void liftUnusedMarks() {
    dispatcher.liftUnusedMarks();
  }

  void feeds(QueueDriver next) {
    fed.add(next);
  }

  boolean isDraining() {
    return ready.oldCount() + ready.retryCount() > 0;
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  boolean close(OpenEffect effect) {
    if (effect.sequence <= inheritedThrough && !effect.isKeptRefusal()) {
      loader.onInheritedClosed();
      if (fence != null && !effect.isAnswered()) {
        expediteReport();
      }
    }
    if (effect.hasTerms) {
      withdrawals.removeRows(effect);
    }
    heldNames.onClosing(effect.row());
    if (effect.hasHandler
        || effect.isKeptRefusal()
        || effect.answer().succeeded()
        || effect.answer().isWithdrawn()) {
      return acknowledgements.close(effect);
    }
    acknowledgements.release(effect);
    return scheduler.keepRefusal(effect);
  }

  /** The same for an outcome that has been taken. */
  boolean close(AnsweredCall outcome) {
    if (!(outcome instanceof Slot slot && slots.isTaken(slot))) {
      return close(requireNonNull(table.get(outcome.sequence())));
    } else if (slot.holdsName) {
      heldNames.onClosing(slot.row());
    }
    return acknowledgements.close(slot);
  }

  /** See {@link CancellableEffects#cancel}. */
  void cancel(long sequence, Runnable then) {
    loader.fetch(
        sequence,
        () -> {
          OpenEffect effect = table.get(sequence);
          if (effect != null && !effect.row().isCancelled()) {
            scheduler.cancel(effect);
            unfinished = true;
          }
          then.run();
        });
  }

  private void cancelOverdue() {
    for (long sequence;
        loader.fetching() < CancellableEffects.AT_ONCE
            && (sequence = withdrawals.takeOverdue()) != 0; ) {
      cancel(sequence, () -> {});
    }
  }

  /** The receiver has had to keep all inherited outcomes, so it hears soon that they are logged. */
  private void expediteReport() {
    if (!scheduler.hasBacklog() && takeOver.size() < STRAGGLERS) {
      requireNonNull(fence).reports().expedite();
    }
  }

  void onRecovered(OpenEffect effect) {
    counters.count(Event.EFFECT_RECOVERED);
    effect.onRecovered(ports.nanos());
    acknowledgements.acknowledge(effect);
    recovering |= acknowledgements.isBehind();
  }

  /**
   * Logs the answers whose handlers are late. A fenced receiver keeps its own, so those are logged
   * only after a large take-over. A full disk keeps its room for the handlers' decisions.
   */
  private void logLateAnswers(long nowNanos) {
    boolean full = table.memory().isFull();
    if ((fence == null || recovering)
        && acknowledgements.unlogged() > 0
        && !ports.diskRoom().isShort()) {
      if (recovering || full || slotAnswerNanos(nowNanos) >= SLOT_PATIENCE_NANOS) {
        slots.promoteAnswered();
      }
      acknowledgements.logAnswers(
          effect -> recovering || full || nowNanos - effect.dueNanos() >= PATIENCE_NANOS,
          log::hasRoom,
          this::close);
    }
    if (recovering && acknowledgements.unlogged() == 0) {
      recovering = false;
      expediteReport();
    }
    if (full) {
      acknowledgements.shed(effect -> scheduler.backOff(effect, 0));
    }
  }

  /** Logs the chosen answers of a third party before the view ends, as far as there is room. */
  void logAnswers(Predicate<OpenEffect> chosen) {
    if (fence == null) {
      slots.promoteAnswered();
      acknowledgements.logAnswers(chosen, log::hasRoomForFreeing, this::close);
    }
  }
}
