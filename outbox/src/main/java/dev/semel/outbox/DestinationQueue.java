package dev.semel.outbox;

import dev.semel.calls.CallState.Doubt;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Nonce;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotRun;
import dev.semel.outbox.fate.LostHistories;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredCommands;
import dev.semel.outbox.schedule.StoredEffects;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.StraightPath;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.DecisionLog;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination. A backlog or failure here does not slow another
 * destination.
 */
public final class DestinationQueue {
  /** A handler's exception may quote a whole answer. Each effect keeps this many characters. */
  private static final int LONGEST_DETAIL = 500;

  /** Commands are refused while this many are kept, since they would otherwise fill the disk. */
  private static final int MOST_REFUSALS = 1_000_000;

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

  private final QueueDriver driver;
  private final StraightPath straight;
  private final LongPredicate mayEmitSlot;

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
    EffectReports reports = new EffectReports(view, parts);
    loader = new EffectLoader(view, parts);
    status = new QueueStatus(view, parts, reports);
    controls = new OperatorControls(view, parts, status, reports);
    driver = new QueueDriver(view, parts, loader);
    straight = parts.straight;
    mayEmitSlot = driver::mayEmitSlot;
    loader.admitUnstored(applied);
  }

  private void onRecovered(OpenEffect effect) {
    driver.onRecovered(effect);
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
      mark = !begun && driver.mayMark(nowNanos) ? dispatcher.markAtOnce(decided, nowNanos) : null;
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
      withdrawals.onEmitted(effect);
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

  Acknowledgements acknowledgements() {
    return acknowledgements;
  }

  /** Whether an effect that is only in the store may belong to this command. */
  boolean mayStoreCommand(long commandId, long nowNanos) {
    return storedCommands.mayHold(commandId, nowNanos);
  }

  void forEachCommandId(LongConsumer action) {
    table.forEachCommandId(action);
  }
}
