package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.calls.CallState.Doubt;
import dev.semel.format.destination.AlarmCause;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold.Scope;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotRun;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.fate.LostHistories;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredCommands;
import dev.semel.outbox.schedule.StoredEffects;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.StraightPath;
import dev.semel.outbox.send.TakeOver;
import dev.semel.outbox.withdraw.CancellableEffects;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.MemoryBudget;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination. It decides when they are loaded, asked about and called
 * for, and when answers are logged. A backlog or failure here does not slow another destination.
 */
public final class DestinationQueue {
  /** A handler's exception may quote a whole answer. Each effect keeps this many characters. */
  private static final int LONGEST_DETAIL = 500;

  /** Commands are refused while this many are kept, since they would otherwise fill the disk. */
  private static final int MOST_REFUSALS = 1_000_000;

  /** A take-over with fewer effects left to check counts as over, since they may never end. */
  private static final int STRAGGLERS = 1024;

  /** Work that has waited this long is late. A third party's answer is then logged. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A slot's answer is a success that its service would give again, so it is logged only after this
   * long. Logging it sooner would add work just when a loop is short of time.
   */
  private static final long SLOT_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A receiver keeps its answer, so only memory limits its wait for a join's slower calls. */
  private static final long FENCED_HOLD_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A take-over's answers wait beside new requests for this long, and then count as late. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A drain settles where a few commits in a hundred take this much longer than the view's quickest
   * did, so this must be well below what a client may wait.
   */
  private static final long LATE_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** A node's drains wait while one destination's open calls hold this part of its memory. */
  private static final int PARTS_FOR_DRAIN = 32;

  private final int number;
  private final Sequences sequences;
  private final boolean undeclared;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final LostHistories histories;
  private final EffectTable table;
  private final ReadyQueues ready;
  private final Acknowledgements acknowledgements;
  private final Withdrawals withdrawals;
  private final Scheduler scheduler;
  private final @Nullable FencedProtocol fence;
  private final Dispatcher dispatcher;
  private final EffectReader reader;
  private final StoredEffects stored;
  private final StoredCommands storedCommands;
  private final ProgressLog progress;

  private final QueueStatus status;
  private final OperatorControls controls;
  private final EffectLoader loader;
  private final Counters counters;
  private final MemoryBudget memory;
  private final SendGate gate;
  private final long inheritedThrough;
  private final HeldNames heldNames;
  private final CallPermits permits;
  private final TakeOver takeOver;
  private final FormerPrimaries formerPrimaries;
  private final CallProtocol protocol;
  private final SlotTable slots;
  private final StraightPath straight;
  private final LongPredicate mayEmitSlot;
  private final LongPredicate maySendAt = this::maySend;

  /** The queues to which this one's outcome handlers have been seen to emit during a drain. */
  private final Set<DestinationQueue> fed = new LinkedHashSet<>();

  /** Whether the last {@link #advance} left work, other than calls, that a commit may let go on. */
  private boolean unfinished = true;

  /**
   * Whether a take-over has found more answers than handlers take at once, and some are unlogged.
   */
  private boolean recovering;

  private long heldCheckedNanos;

  DestinationQueue(
      ViewParts view,
      DestinationLimits limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    QueueWiring parts =
        new QueueWiring(view, limiter, number, applied, undeclared, this::onRecovered);
    this.ports = view.ports();
    this.log = view.log();
    this.undeclared = undeclared;
    this.number = number;
    this.sequences = parts.sequences;
    this.destinationState = parts.destinationState;
    this.histories = parts.histories;
    this.table = parts.table;
    this.ready = parts.ready;
    this.acknowledgements = parts.acknowledgements;
    this.withdrawals = parts.withdrawals;
    this.scheduler = parts.scheduler;
    this.fence = parts.fence;
    this.dispatcher = parts.dispatcher;
    this.reader = parts.reader;
    this.stored = parts.stored;
    this.storedCommands = parts.storedCommands;
    this.progress = parts.progress;
    this.counters = view.counters();
    this.memory = view.memory();
    this.gate = view.gate();
    this.inheritedThrough = parts.inheritedThrough;
    this.heldNames = view.heldNames();
    this.permits = parts.permits;
    this.takeOver = parts.takeOver;
    this.formerPrimaries = parts.formerPrimaries;
    this.protocol = parts.protocol;
    this.slots = table.slots();
    EffectReports reports = new EffectReports(view, parts);
    loader = new EffectLoader(view, parts);
    status = new QueueStatus(view, parts, reports);
    controls = new OperatorControls(view, parts, status, reports);
    straight = parts.straight;
    mayEmitSlot = this::mayEmitSlot;
    loader.admitUnstored(applied);
  }

  public QueueStatus status() {
    return status;
  }

  public OperatorControls controls() {
    return controls;
  }

  public int number() {
    return number;
  }

  /** This node's settings for the destination. */
  public Destination declared() {
    return destinationState.channel().destination();
  }

  public boolean isUndeclared() {
    return undeclared;
  }

  /** The latest record, which may not have committed. */
  public DestinationRecord record() {
    return destinationState.record();
  }

  void update(DestinationRecord next) {
    destinationState.update(next);
  }

  void whenAlarmIsRaised(Consumer<AlarmCause> action) {
    destinationState.whenAlarmIsRaised(action);
  }

  void haltWith(DestinationRecord other) {
    destinationState.haltWith(other);
  }

  /** Notes that an outcome handler of this queue has emitted to another, during a drain. */
  public void feeds(DestinationQueue next) {
    fed.add(next);
  }

  /** Whether it has no effect but kept refusals. */
  boolean isEmpty() {
    return sequences.open() == progress.refusals();
  }

  boolean hasWork() {
    return sequences.open() > 0 || isUnfinished();
  }

  public boolean isDraining() {
    return ready.oldCount() + ready.retryCount() > 0;
  }

  public DestinationKind kind() {
    return declared().kind();
  }

  public String name() {
    return declared().name();
  }

  /** Whether commands that lead here must be refused. */
  public boolean isOverQuota() {
    return sequences.open() - progress.refusals() >= declared().backlogQuota();
  }

  /** Whether so many refusals are kept that commands which lead here must be refused. */
  public boolean isFullOfRefusals() {
    return progress.refusals() >= MOST_REFUSALS;
  }

  /**
   * Decides an effect that a handler has emitted, and returns its sequence.
   *
   * @param rowHashes with {@code chain}, what its outcome handler will need, if it has one
   */
  public long emit(EffectRow row, int[] rowHashes, @Nullable LiveChain chain) {
    LiveChain own = row.intent().hasHandler() ? chain : null;
    if (own != null) {
      own.onEmitted();
    }
    if (!straight.tryEmit(row, rowHashes, own, mayEmitSlot)) {
      emit(row).prepareHandler(rowHashes, own);
    } else if (row.intent().terms() != null) {
      withdrawals.onEmitted(sequences.issued(), row);
    }
    return sequences.issued();
  }

  /** The effect in memory of an outcome that has been taken, and not closed. */
  OpenEffect effectOf(AnsweredCall outcome) {
    return Objects.requireNonNull(table.get(outcome.sequence()));
  }

  /**
   * Decides an effect. It is sent once the open entry has committed. A row that comes with
   * progress, as after a restore, goes on from that.
   */
  public OpenEffect emit(EffectRow emitted) {
    EffectRow decided =
        emitted.wouldSendChosenKey() ? emitted.with(EffectProgress.CHOSEN_KEY) : emitted;
    long nowNanos = ports.nanos();
    boolean begun = !(decided.progress() instanceof EffectProgress.Plain);
    EffectRow row = begun ? decided.with(EffectProgress.PLAIN) : decided;
    EffectProgress.Marked mark = null;
    if (fence == null) {
      // A mark in the row itself saves a third party's effect a second entry, and its commit.
      mark = !begun && mayMark(nowNanos) ? dispatcher.markAtOnce(decided, nowNanos) : null;
      row = row.withNonce(Nonce.at(ports.agreedTime().earliestMillis()));
      row = mark == null ? row : row.with(mark);
    }
    log.entry().emit(number, row);
    long sequence = sequences.issue(row.intent().hasHandler());
    OpenEffect effect =
        begun || histories.mayHaveSent(row)
            ? new OpenEffect(
                destinationState,
                sequence,
                row,
                log.tipOp(),
                histories.resumed(decided, begun ? null : Doubt.NONE))
            : new OpenEffect(destinationState, sequence, row, log.tipOp());
    if (begun) {
      progress.amendWithinDecision(effect, row.with(decided.progress()));
    } else {
      effect.onEmitted(nowNanos);
    }
    table.add(effect);
    table.counts().emitted++;
    if (effect.hasTerms) {
      withdrawals.onEmitted(sequence, row);
    }
    if (begun) {
      if (effect.needsOperator()) {
        scheduler.park(effect);
      } else {
        scheduler.backOff(effect, 0);
      }
      if (effect.isAnswered() && fence != null) {
        fence.onGivenUp(sequence);
      }
    } else if (mark != null) {
      dispatcher.awaitFirstMark(effect);
    } else {
      ready.addFresh(effect);
    }
    return effect;
  }

  public EffectId effectId(long sequence) {
    return destinationState.channel().effectId(sequence);
  }

  /** Whether no receiver here can still take a call of an earlier view. */
  boolean letsViewOpen(long nowNanos) {
    return fence == null || fence.rejectsEarlierViews(nowNanos);
  }

  /**
   * The group time that the expiry watermark must not pass, because a handler may need its rows.
   */
  long watermarkLimitSeconds() {
    return Math.min(
        table.oldestWithHandlerSeconds(),
        stored.oldestWithHandlerSeconds(sequences.lastWithHandler()));
  }

  Stream<OpenEffect> inMemory(Predicate<Slot> isPicked) {
    return table.effects(isPicked);
  }

  /** Logs an effect's answer after its handler has failed, and schedules another run. */
  public void postpone(OpenEffect effect, String why) {
    acknowledgements.postpone(effect);
    effect.onHandlerFailed(
        why.codePointCount(0, why.length()) > LONGEST_DETAIL
            ? why.substring(0, why.offsetByCodePoints(0, LONGEST_DETAIL)) + "..."
            : why);
    scheduler.backOff(effect, RetryPolicy.HANDLER.nanos(effect.attempts(), ports.random()));
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  public void fetch(long sequence, Runnable then) {
    loader.fetch(sequence, then);
  }

  /**
   * Logs that a withdrawn effect's handler has emitted its name again, so that closing frees none.
   */
  public void handOnName(OpenEffect effect) {
    progress.amendWithinDecision(effect, effect.row().withoutOnceName());
  }

  /** Logs that the key of an effect in memory has been purged, unless the effect has closed. */
  void orphan(long sequence) {
    OpenEffect effect = table.get(sequence);
    if (effect != null) {
      progress.amend(effect, effect.row().orphaned());
      table.recount(effect);
    }
  }

  boolean hasStored() {
    return !stored.isEmpty();
  }

  void onCheckpoint(long op) {
    SlotRun waiting = table.slots().firstUnsentRun();
    if (waiting != null && waiting.sample.op() <= op) {
      table.slots().promoteUnsent(); // Only whole effects can be spilled.
    }
    reader.onCheckpoint(op);
    scheduler.onCheckpoint(op);
  }

  long mostOpenWithHandler() {
    return sequences.mostOpenWithHandler();
  }

  long pendingOutcomes() {
    return progress.pendingOutcomes();
  }

  DestinationReport report() {
    return status.report(loader.inheritedOpen());
  }

  SlotTable slots() {
    return slots;
  }

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  /** Whether an effect that is only in the store may belong to this command. */
  boolean mayStoreCommand(long commandId, long nowNanos) {
    return storedCommands.mayHold(commandId, nowNanos);
  }

  void forEachOpenRow(Consumer<EffectRow> action) {
    table.forEachOpenRow(action);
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
  private boolean mayMark(long nowNanos) {
    return mayEmitSlot(nowNanos) && acknowledgements.hasRoom();
  }

  /** The same for a slot, which may also wait for other slots' handlers. */
  private boolean mayEmitSlot(long nowNanos) {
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
    // Answers wait only until they fill their room. The rest of a backlog then waits as calls.
    boolean awaitsHandlers = outcomeNanos > 0 && !acknowledgements.hasRoom();
    boolean callsCount = callNanos > 0 && (awaitsHandlers || maySend(nowNanos));
    return Math.max(callsCount ? callNanos : 0, outcomeNanos);
  }

  /** For how long an answered slot has waited for its handler, or 0. */
  private long slotAnswerNanos(long nowNanos) {
    Slot oldest = slots.waiting().peek();
    return oldest == null ? 0 : nowNanos - oldest.answeredNanos();
  }

  /** Whether it has work even if no effect is open. Rows of the index may outlive their effects. */
  private boolean isUnfinished() {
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

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  boolean close(OpenEffect effect) {
    if (effect.sequence <= inheritedThrough && !effect.isKeptRefusal()) {
      loader.onInheritedClosed();
      if (fence != null && !effect.isAnswered()) {
        expediteReport();
      }
    }
    if (effect.hasTerms) {
      withdrawals.removeRows(effect.sequence, effect.row());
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
    }
    if (slot.hasTerms) {
      withdrawals.removeRows(slot.sequence(), slot.row());
    }
    if (slot.holdsName) {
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

  private void onRecovered(OpenEffect effect) {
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
    promoteLongHeld(full, nowNanos);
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

  /** It visits every slot, so it looks only four times in a held answer's longest wait. */
  private void promoteLongHeld(boolean isMemoryFull, long nowNanos) {
    slots.setMayHold(!isMemoryFull);
    long stepNanos = (fence == null ? SLOT_PATIENCE_NANOS : FENCED_HOLD_NANOS) / 4;
    if (slots.held() > 0 && (isMemoryFull || Math.abs(nowNanos - heldCheckedNanos) >= stepNanos)) {
      heldCheckedNanos = nowNanos;
      slots.promoteHeld(it -> isMemoryFull || nowNanos - it.answeredNanos() >= 3 * stepNanos);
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
