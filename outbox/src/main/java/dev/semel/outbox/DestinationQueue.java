package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.DueKind;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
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
import dev.semel.outbox.schedule.BacklogSearch;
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
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.vsr.port.PrimaryLog;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination. It connects the parts that hold them. A backlog or
 * failure here does not slow another destination.
 */
public final class DestinationQueue {
  /** A handler's exception may quote a whole answer. Each effect keeps this many characters. */
  private static final int LONGEST_DETAIL = 500;

  /** Commands are refused while this many are kept, since they would otherwise fill the disk. */
  private static final int MOST_REFUSALS = 1_000_000;

  private final int number;
  private final Destination declared;
  private final Sequences sequences;

  /** Whether this node lacks the destination, so that its effects only wait. */
  private final boolean undeclared;

  private final PrimaryPorts ports;

  private final DecisionLog log;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final ReadyQueues ready;
  private final Acknowledgements acknowledgements;
  private final Withdrawals withdrawals;
  private final Scheduler scheduler;
  private final @Nullable FencedProtocol fence;
  private final TakeOver takeOver;

  private final Dispatcher dispatcher;
  private final EffectReader reader;
  private final StoredEffects stored;
  private final StoredCommands storedCommands;
  private final ProgressLog progress;
  private final QueueStatus status;
  private final OperatorControls controls;
  private final EffectLoader loader;

  private final QueueDriver driver;

  DestinationQueue(
      ViewParts view,
      SendGate gate,
      DestinationLimits limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    this.ports = view.ports();
    Limits limits = view.limits();
    Counters counters = view.counters();
    MemoryBudget memory = view.memory();
    this.log = view.log();
    GroupClock clock = view.clock();
    RestoreDoubts doubts = view.doubts();
    this.undeclared = undeclared;
    this.number = number;
    this.declared = limiter.destination();
    this.sequences = applied.sequences();
    LongToIntFunction timesUncertain = sequences::timesUncertain;
    LongPredicate isUncertain = sequence -> timesUncertain.applyAsInt(sequence) > 0;
    long inheritedThrough = sequences.issued();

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
    ready = new ReadyQueues(log, new BacklogSearch(table, stored, ports.nanos()));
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
            this::reservedThrough,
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

    CallPermits permits = new CallPermits(limiter, group, ports.nanos(), ports.busyNanos());
    UnansweredCalls unanswered = new UnansweredCalls(declared.timeout());
    FormerPrimaries formerPrimaries =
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
    CallProtocol protocol =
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
    driver =
        new QueueDriver(
            view,
            gate,
            undeclared,
            inheritedThrough,
            destinationState,
            table,
            storedCommands,
            ready,
            acknowledgements,
            withdrawals,
            scheduler,
            permits,
            fence,
            takeOver,
            formerPrimaries,
            protocol,
            dispatcher,
            loader);
    loader.admitUnstored(applied);
  }

  private boolean askAbout(OpenEffect effect) {
    return takeOver.takeBack(effect);
  }

  private void onRecovered(OpenEffect effect, ServiceAnswer answer) {
    driver.onRecovered(effect, answer);
  }

  private long reservedThrough() {
    return requireNonNull(fence).reservedThrough();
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
    driver.feeds(next.driver);
  }

  /** Whether it has no effect but kept refusals. */
  boolean isEmpty() {
    return sequences.open() == progress.refusals();
  }

  boolean hasWork() {
    return sequences.open() > 0 || driver.isUnfinished();
  }

  public boolean isDraining() {
    return driver.isDraining();
  }

  QueueDriver driver() {
    return driver;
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
      mark = !begun && driver.mayMark(nowNanos) ? dispatcher.markAtOnce(decided, nowNanos) : null;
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

  Stream<OpenEffect> inMemory() {
    return table.effects();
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

  boolean hasStored() {
    return !stored.isEmpty();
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
}
