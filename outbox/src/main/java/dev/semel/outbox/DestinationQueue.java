package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.DueKind;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold.Scope;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RestartCheck;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.limit.AddressState;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.limit.Permit;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.RetryQueue;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredCommands;
import dev.semel.outbox.schedule.StoredEffects;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.TakeOver;
import dev.semel.outbox.send.ThirdPartyProtocol;
import dev.semel.outbox.send.UnansweredCalls;
import dev.semel.outbox.withdraw.Cancellations;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.vsr.port.PrimaryLog;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination. It connects the parts that hold them, and decides when
 * they load, ask and call. A backlog or failure here does not slow another destination.
 */
public final class DestinationQueue {
  /** A handler's exception may quote a whole answer. Each effect keeps this many characters. */
  private static final int LONGEST_DETAIL = 500;

  /** A take-over with fewer effects left to check counts as over, since they may never end. */
  private static final int STRAGGLERS = 1024;

  /** Commands are refused while this many are kept, since they would otherwise fill the disk. */
  private static final int MOST_REFUSALS = 1_000_000;

  /** A third party's answer is logged once it has waited this long for its handler. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node's drains wait while one destination's open calls hold this part of its memory. */
  private static final int PARTS_FOR_DRAIN = 32;

  private final int number;
  private final Destination declared;
  private final Sequences sequences;
  private final long inheritedThrough;

  /** Whether this node lacks the destination, so that its effects only wait. */
  private final boolean undeclared;

  private final PrimaryPorts ports;
  private final Counters counters;
  private final MemoryBudget memory;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final ReadyQueues ready;
  private final Acknowledgements acknowledgements;
  private final Withdrawals withdrawals;
  private final Scheduler scheduler;
  private final CallPermits permits;
  private final @Nullable FencedProtocol fence;
  private final TakeOver takeOver;
  private final FormerPrimaries formerPrimaries;
  private final CallProtocol protocol;
  private final Dispatcher dispatcher;
  private final SendGate gate;
  private final EffectReader reader;
  private final StoredEffects stored;
  private final StoredCommands storedCommands;
  private final ProgressLog progress;
  private final QueueStatus status;
  private final OperatorControls controls;
  private final EffectLoader loader;

  /** The queues to which this one's outcome handlers have been seen to emit during a drain. */
  private final Set<DestinationQueue> fed = new LinkedHashSet<>();

  /** Whether the last {@link #advance} left work, other than calls, that a commit may let go on. */
  private boolean unfinished = true;

  /**
   * Whether a take-over has found more answers than handlers take at once, and some are unlogged.
   */
  private boolean recovering;

  DestinationQueue(
      ViewParts view,
      SendGate gate,
      DestinationLimits limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    this.gate = gate;
    this.ports = view.ports();
    Limits limits = view.limits();
    this.counters = view.counters();
    this.memory = view.memory();
    this.log = view.log();
    GroupClock clock = view.clock();
    RestoreDoubts doubts = view.doubts();
    this.undeclared = undeclared;
    this.number = number;
    this.declared = limiter.destination();
    this.sequences = applied.sequences();
    LongToIntFunction timesUncertain = sequences::timesUncertain;
    LongPredicate isUncertain = sequence -> timesUncertain.applyAsInt(sequence) > 0;
    this.inheritedThrough = sequences.issued();

    GroupId group = view.group();
    PrimaryLog primaryLog = view.primaryLog();
    AddressState address = limiter.address(group.group(), ports.nanos());
    DestinationChannel channel =
        new DestinationChannel(
            declared,
            applied.record().history(group.cluster()),
            group.group(),
            number,
            primaryLog.view() + applied.record().fields().number(DestinationField.VIEW_LIFT),
            applied.record().receiver().store());
    destinationState = new DestinationState(ports, log, channel, address, applied.record());

    RestartCheck restartCheck = new RestartCheck(view.restart(), ports, destinationState);
    MemoryShare share = new MemoryShare(memory, view.queueCount());
    table = new EffectTable(view.commands(), view.named(), share);

    reader = new EffectReader(view.rows(), number, applied, primaryLog.lastOp());
    stored = new StoredEffects(reader, applied.storedThrough(), clock.lastCommandId());
    storedCommands = new StoredCommands(reader, stored);
    ready = new ReadyQueues(log);
    progress = new ProgressLog(log, clock, destinationState);
    acknowledgements =
        new Acknowledgements(
            limits,
            log,
            number,
            sequences,
            table,
            progress,
            ports.archive().use() != ArchiveProgress.Use.NONE);
    withdrawals =
        new Withdrawals(
            ports,
            counters,
            log,
            view.dueIndex().queue(DueKind.DEADLINE, number),
            view.cancellations(),
            doubts,
            destinationState,
            sequences,
            restartCheck,
            progress,
            this::onNeverTaken);
    scheduler =
        new Scheduler(
            ports,
            limits,
            counters,
            log,
            destinationState,
            table,
            stored,
            storedCommands,
            kind ->
                new RetryQueue(
                    view.dueIndex().queue(kind, number), stored, log, clock, primaryLog.lastOp()),
            ready,
            progress,
            acknowledgements,
            this::askAbout,
            restartCheck,
            withdrawals);

    permits = new CallPermits(limiter, group, ports.nanos(), ports.busyNanos());
    UnansweredCalls unanswered = new UnansweredCalls(declared.timeout());
    formerPrimaries =
        new FormerPrimaries(primaryLog, destinationState, inheritedThrough, ports.nanos());
    fence =
        declared.kind() == DestinationKind.FENCED
            ? new FencedProtocol(
                primaryLog,
                ports,
                log,
                doubts,
                isUncertain,
                destinationState,
                sequences,
                unanswered,
                () -> scheduler.closedRanges(sequences.issued()))
            : null;
    takeOver =
        new TakeOver(
            ports,
            log,
            destinationState,
            share,
            scheduler,
            timesUncertain,
            () -> requireNonNull(fence).onInProgress(),
            this::onRecovered);
    protocol =
        fence != null
            ? fence
            : new ThirdPartyProtocol(
                primaryLog, ports, clock, destinationState, unanswered, formerPrimaries);
    dispatcher =
        new Dispatcher(
            ports,
            counters,
            log,
            destinationState,
            permits,
            protocol,
            ready,
            table,
            progress,
            scheduler,
            acknowledgements,
            view.ended(),
            restartCheck);
    loader =
        new EffectLoader(
            view,
            sequences,
            undeclared,
            destinationState,
            table,
            reader,
            stored,
            storedCommands,
            ready,
            progress,
            scheduler,
            takeOver);
    EffectReports reports =
        new EffectReports(
            clock,
            ports,
            destinationState,
            protocol,
            unanswered,
            formerPrimaries,
            inheritedThrough);
    status =
        new QueueStatus(
            view,
            undeclared,
            sequences,
            destinationState,
            table,
            reader,
            stored,
            progress,
            fence,
            dispatcher,
            reports);
    controls =
        new OperatorControls(
            view,
            destinationState,
            table,
            ready,
            progress,
            acknowledgements,
            scheduler,
            fence,
            dispatcher,
            takeOver,
            status,
            reports,
            timesUncertain);
    loader.admitUnstored(applied);
  }

  private boolean askAbout(OpenEffect effect) {
    return takeOver.takeBack(effect);
  }

  private void onNeverTaken(long sequence) {
    if (fence != null) {
      fence.onGivenUp(sequence);
    }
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
    return declared;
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

  void whenRollbackIsProved(Runnable action) {
    destinationState.whenRollbackIsProved(action);
  }

  /** Notes that an outcome handler of this queue has emitted to another, during a drain. */
  public void feeds(DestinationQueue next) {
    fed.add(next);
  }

  public boolean isDraining() {
    return ready.oldCount() + ready.retryCount() > 0;
  }

  public DestinationKind kind() {
    return declared.kind();
  }

  public String name() {
    return declared.name();
  }

  /** Whether commands that lead here must be refused. */
  public boolean isOverQuota() {
    return sequences.open() - progress.refusals() >= declared.backlogQuota();
  }

  /** Whether so many refusals are kept that commands which lead here must be refused. */
  public boolean isFullOfRefusals() {
    return progress.refusals() >= MOST_REFUSALS;
  }

  /**
   * Decides an effect. It is sent once the open entry has committed. A row that comes with
   * progress, as after a restore, goes on from that.
   */
  public OpenEffect emit(EffectRow decided) {
    long nowNanos = ports.nanos();
    boolean begun = !(decided.progress() instanceof EffectProgress.Plain);
    EffectRow row = begun ? decided.with(EffectProgress.PLAIN) : decided;
    EffectProgress.Marked mark = null;
    if (fence == null) {
      // A mark in the row itself saves a third party's effect a second entry, and its commit.
      mark =
          !begun && maySend(nowNanos) ? dispatcher.markAtOnce(decided.commandId(), nowNanos) : null;
      row = row.withNonce(Nonce.at(ports.wallMillis()));
      row = mark == null ? row : row.with(mark);
    }
    log.entry().emit(number, row);
    long sequence = sequences.issue(row.intent().hasHandler());
    OpenEffect effect = new OpenEffect(destinationState, sequence, row, log.tipOp());
    if (begun) {
      progress.amendWithinDecision(effect, row.with(decided.progress()));
    } else {
      effect.onEmitted(nowNanos);
    }
    table.add(effect);
    table.counts().emitted++;
    if (effect.hasTerms) {
      withdrawals.onEmitted(effect);
    }
    if (begun) {

      effect.addDoubt(Doubt.UNANSWERED);
      if (effect.needsOperator()) {
        scheduler.park(effect);
      } else {
        scheduler.backOff(effect, 0);
      }
      if (effect.isAnswered()) {
        onNeverTaken(sequence);
      }
    } else if (mark != null) {
      dispatcher.awaitFirstMark(effect);
    } else {
      ready.addFresh(effect);
    }
    return effect;
  }

  EffectId effectId(long sequence) {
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
    if (effect.hasHandler || effect.answer().succeeded() || effect.answer().isWithdrawn()) {
      return acknowledgements.close(effect);
    }
    acknowledgements.release(effect);
    return scheduler.keepRefusal(effect);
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

  /** See {@link Cancellations.Queues#cancel}. */
  void cancel(long sequence, Runnable then) {
    loader.fetch(
        sequence,
        () -> {
          OpenEffect effect = table.get(sequence);
          if (effect != null && effect.hasTerms && !effect.row().isCancelled()) {
            scheduler.cancel(effect);
            unfinished = true;
          }
          then.run();
        });
  }

  boolean hasStored() {
    return !stored.isEmpty();
  }

  private void cancelOverdue() {
    for (long sequence;
        loader.fetching() < Cancellations.AT_ONCE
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

  private void onRecovered(OpenEffect effect, ServiceAnswer answer) {
    counters.count(Event.EFFECT_RECOVERED);
    acknowledgements.acknowledge(effect, answer);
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
      acknowledgements.logAnswers(chosen, log::hasRoomForFreeing, this::close);
    }
  }

  void onCheckpoint(long op) {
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

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  /** Whether an effect that is only in the store may belong to this command. */
  boolean mayStoreCommand(long commandId, long nowNanos) {
    return storedCommands.mayHold(commandId, nowNanos);
  }

  void forEachCommandId(LongConsumer action) {
    table
        .effects()
        .filter(each -> !each.isKeptRefusal())
        .forEach(each -> action.accept(each.commandId));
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

  private boolean maySend(long nowNanos) {
    return destinationState.allowsCalls()
        && !destinationState.holds().stop(Scope.EFFECTS)
        && acknowledgements.hasRoom()
        && protocol.maySend(nowNanos)
        && gate.allows();
  }

  /** See {@link Outbox#behindNanos}. */
  long behindNanos(boolean outcomesAreBehind, long nowNanos) {
    long callNanos = dispatcher.behindNanos(nowNanos);
    OpenEffect oldest = outcomesAreBehind ? acknowledgements.oldest() : null;
    return Math.max(
        callNanos > 0 && maySend(nowNanos) ? callNanos : 0,
        oldest != null && oldest.permit() == Permit.EXEMPT ? nowNanos - oldest.dueNanos() : 0);
  }

  boolean needsPromptTicks() {
    return unfinished || ready.hasCommitted() || dispatcher.isMarking() || dispatcher.spooled() > 0;
  }

  void tick(long nowNanos) {
    boolean draining = isDraining();
    permits.tick(draining, !draining || hasRoomToDrain(nowNanos), nowNanos, ports.busyNanos());
    permits.renewRate(ports.node(), gate.allows(), ports::claim, nowNanos);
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
        && !log.isCommitLate(nowNanos)
        && acknowledgements.keepsUp()
        && table.memory().activeBytes() < mostBytes
        && fed.stream()
            .allMatch(
                next ->
                    !next.ready.hasFresh()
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
    boolean atMostOnce = kind() == DestinationKind.AT_MOST_ONCE;
    boolean allLogged = unloggedAnswers() == 0;
    if (atMostOnce || !allLogged) {
      dispatcher.holdBack();
    }
    return allLogged && (!atMostOnce || dispatcher.inFlight() == 0);
  }

  void liftUnusedMarks() {
    dispatcher.liftUnusedMarks();
  }
}
