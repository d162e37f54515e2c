package dev.semel.engine.outbox;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Nonce;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.close.Acknowledgements;
import dev.semel.engine.outbox.close.KeptRefusals;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.EffectSlots;
import dev.semel.engine.outbox.effect.EffectTable;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Doubt;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.outbox.effect.RetryPolicy;
import dev.semel.engine.outbox.limit.CallPermits;
import dev.semel.engine.outbox.limit.MemoryShare;
import dev.semel.engine.outbox.limit.RateLimiter;
import dev.semel.engine.outbox.schedule.EffectReader;
import dev.semel.engine.outbox.schedule.InheritedEffects;
import dev.semel.engine.outbox.schedule.ReadyQueues;
import dev.semel.engine.outbox.schedule.Scheduler;
import dev.semel.engine.outbox.send.CallProtocol;
import dev.semel.engine.outbox.send.Dispatcher;
import dev.semel.engine.outbox.send.FencedProtocol;
import dev.semel.engine.outbox.send.TakeOver;
import dev.semel.engine.outbox.send.ThirdPartyProtocol;
import dev.semel.engine.outbox.send.UnansweredCalls;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Destination.Kind;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.report.DestinationReport;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.ViewContext;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination. It connects the parts that hold an effect, and moves
 * each effect from stage to stage. A backlog or failure here does not slow another destination.
 */
public final class DestinationQueue {
  /**
   * A take-over counts as finished when fewer inherited effects than this are open, since some may
   * be stuck for good. The receiver has had to keep all their outcomes, so the next report of
   * closed effects is then brought forward.
   */
  private static final int STRAGGLERS = 1024;

  private final OutboxContext context;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final int number;
  private final Destination declared;
  private final Sequences sequences;
  private final long inheritedThrough;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final EffectSlots slots;
  private final EffectReader reader;
  private final ReadyQueues ready;
  private final Scheduler scheduler;
  private final CallPermits permits;
  private final Dispatcher dispatcher;
  private final TakeOver takeOver;
  private final CallProtocol protocol;
  private final @Nullable FencedProtocol fence;
  private final KeptRefusals refusals;
  private final UnansweredCalls unanswered;
  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;
  private final EffectLoader loader;
  private final OperatorControls controls;
  private final QueueStatus status;

  /** Whether this node lacks the destination, so that its effects only wait. */
  private final boolean undeclared;

  /** Whether the last {@link #advance} left work, other than calls, that a commit may let go on. */
  private boolean unfinished = true;

  DestinationQueue(
      OutboxContext context,
      RateLimiter limiter,
      long budgetBytes,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    ViewContext view = context.view();
    this.undeclared = undeclared;
    this.context = context;
    this.ports = view.ports();
    this.log = context.log();
    this.number = number;
    this.declared = limiter.destination();
    this.sequences = applied.sequences();
    this.inheritedThrough = sequences.issued();
    destinationState = new DestinationState(view, log, declared, number, applied.record());
    MemoryShare memory = new MemoryShare(limiter.memory(), budgetBytes);
    table = new EffectTable(destinationState, context.commands(), memory);
    slots = table.slots();
    reader = new EffectReader(view.rows(), number);
    InheritedEffects inherited =
        new InheritedEffects(
            reader, applied, view.primaryLog().lastOp(), context.clock().lastCommandId());
    ready = new ReadyQueues(view.primaryLog(), ports, table);
    progress = new ProgressLog(log, destinationState);
    refusals = new KeptRefusals(context, destinationState, sequences);
    acknowledgements = new Acknowledgements(context, number, sequences, table, progress, refusals);
    scheduler =
        new Scheduler(view, destinationState, table, inherited, ready, progress, this::retry);
    permits =
        new CallPermits(limiter, view.group().group(), view.group().groupCount(), ports.nanos());
    takeOver = new TakeOver(ports, log, destinationState, ready::addOld);
    fence =
        declared.kind() == Kind.FENCED
            ? new FencedProtocol(
                context,
                destinationState,
                sequences,
                () -> scheduler.closedRanges(sequences.issued()))
            : null;
    unanswered = new UnansweredCalls(declared.timeout());
    protocol =
        fence != null
            ? fence
            : new ThirdPartyProtocol(context, destinationState, limiter.breaker(), unanswered);
    dispatcher =
        new Dispatcher(
            context,
            destinationState,
            permits,
            protocol,
            ready,
            table,
            progress,
            scheduler,
            acknowledgements,
            () -> advance(ports.nanos()));
    controls =
        new OperatorControls(
            context,
            destinationState,
            sequences,
            fence,
            ready,
            scheduler,
            dispatcher,
            progress,
            acknowledgements,
            this::retry);
    loader =
        new EffectLoader(
            context,
            destinationState,
            sequences,
            undeclared,
            table,
            reader,
            ready,
            scheduler,
            takeOver,
            progress,
            refusals,
            () -> advance(ports.nanos()));
    status =
        new QueueStatus(
            context,
            destinationState,
            sequences,
            undeclared,
            protocol,
            limiter.breaker(),
            progress,
            refusals,
            scheduler);
    loader.admitUnstored(applied);
  }

  public String name() {
    return declared.name();
  }

  /** Whether commands that lead here must be refused. */
  public boolean isOverQuota() {
    return sequences.open() - refusals.size() >= declared.backlogQuota();
  }

  /** Decides an effect. It is sent once the open entry has committed. */
  public EffectId emit(EffectRow decided) {
    EffectRow row =
        fence != null ? decided : decided.withNonce(Nonce.draw(ports.wallMillis(), ports.random()));
    log.entry().emit(number, row);
    long sequence = sequences.issue(row.intent().hasHandler());
    context.counts().emitted++;
    if (row.commandId() <= context.restoredCommandId()) {
      // The command ran before a restore. The lost part of the log may have run this handler
      // already, and sent this effect under another ID and key.
      String why =
          "it follows an effect that was open in a restored copy, and may have been sent before";
      emptySlots();
      OpenEffect effect = add(sequence, row);
      progress.amendWithinDecision(effect, row.with(new EffectProgress.Unknown(why)));
      effect.addDoubt(Doubt.UNANSWERED);
      scheduler.park(effect);
    } else if (fence != null) {
      table.addToSlot(sequence, row, log.tipOp());
      permits.onEmit();
    } else {
      ready.addFresh(add(sequence, row));
      permits.onEmit();
    }
    return effectId(sequence);
  }

  private OpenEffect add(long sequence, EffectRow row) {
    OpenEffect effect = new OpenEffect(destinationState, sequence, row, log.tipOp());
    table.add(effect);
    return effect;
  }

  /** Makes an object of every effect in memory, so that an operator can see or change it. */
  public void emptySlots() {
    table.emptySlots(ready::addFresh);
  }

  public int number() {
    return number;
  }

  EffectId effectId(long sequence) {
    return destinationState.channel().effectId(sequence);
  }

  public DestinationState destinationState() {
    return destinationState;
  }

  public OperatorControls controls() {
    return controls;
  }

  public QueueStatus status() {
    return status;
  }

  public EffectTable table() {
    return table;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  public EffectReader reader() {
    return reader;
  }

  public boolean isUndeclared() {
    return undeclared;
  }

  public KeptRefusals refusals() {
    return refusals;
  }

  public UnansweredCalls unanswered() {
    return unanswered;
  }

  /** Whether no receiver here can still take a call of an earlier view. */
  boolean letsViewOpen(long nowNanos) {
    return fence == null || fence.haveEarlierCallsEnded(nowNanos);
  }

  /** Starts what a commit or a flush has made possible. All else is left to the next tick. */
  void onProgress(long commit, long nowNanos) {
    if (unfinished
        || ready.hasObjects()
        || (slots.unsentCount() > 0 && !protocol.maySend(nowNanos))) {
      advance(nowNanos); // An idle queue has no lease, and asks for one while its effects commit.
    } else if (slots.hasUnsentThrough(commit) && maySend(nowNanos)) {
      dispatcher.dispatch(nowNanos);
    }
  }

  /** Starts whatever loads, questions and calls are possible now. */
  private void advance(long nowNanos) {
    loader.load(nowNanos);
    if (undeclared) {
      if (fence != null) {
        fence.letLeaseEnd(nowNanos);
      }
      return;
    }
    boolean paused = destinationState.record().paused();
    protocol.advance(!dispatcher.isIdle() || (ready.size() > 0 && !paused), nowNanos);
    boolean fenced = fence == null || fence.isConfirmed();
    if (fenced && destinationState.allowsCalls()) {
      takeOver.ask(nowNanos);
    }
    if (paused
        || !fenced
        || destinationState.record().halted()
        || (fence != null && fence.isFailing())) {
      ready.takeFromSlots(); // They may wait for long, and only an object knows that it is old.
    }
    if ((ready.size() > 0 || dispatcher.isMarking()) && maySend(nowNanos)) {
      dispatcher.dispatch(nowNanos);
    }
    // A fence that is not confirmed keeps the view from opening, so it never waits for a tick.
    unfinished = !fenced || dispatcher.isMarking() || takeOver.size() > 0 || scheduler.hasBacklog();
  }

  private boolean maySend(long nowNanos) {
    return destinationState.allowsCalls()
        && !destinationState.record().paused()
        && acknowledgements.hasRoom()
        && protocol.maySend(nowNanos)
        && context.maySend().getAsBoolean();
  }

  boolean needsPromptTicks() {
    return unfinished || ready.hasCommitted();
  }

  void tick(long nowNanos) {
    if (fence != null && fence.isFailing() && destinationState.isUnreachable()) {
      // While the fence fails no effect is sent, so no call is seen to fail. The node must slow
      // down all the same, so that the backlog drains gradually when the receiver returns.
      permits.onUnreachable(nowNanos);
    }
    permits.tick(ready.hasCommitted() || scheduler.hasBacklog(), nowNanos);
    scheduler.tick(nowNanos);
    advance(nowNanos);
  }

  void onRecoveryBurst() {
    permits.onBurst();
  }

  /** Acknowledges some of the outcomes that the take-over found, and returns how many. */
  int recover(int limit) {
    int count = 0;
    while (count < limit
        && acknowledgements.hasRoom()
        && takeOver.deliverNext(acknowledgements::acknowledge)) {
      count++;
    }
    if (count > 0) {
      context.view().counters().add(Event.EFFECT_RECOVERED, count);
      advance(ports.nanos());
    }
    return count;
  }

  /**
   * The group time that the expiry watermark must not pass, because a handler may need its rows.
   */
  long watermarkLimitSeconds() {
    return scheduler.oldestWithHandlerSeconds(sequences.lastWithHandler());
  }

  boolean finishCalls() {
    if (declared.kind() != Kind.AT_MOST_ONCE) {
      return true;
    }
    dispatcher.holdBack();
    // An answer that waits for its handler is not in the log yet, so it would be lost too.
    return dispatcher.inFlight() == 0 && acknowledgements.isIdle();
  }

  void liftUnusedMarks() {
    dispatcher.liftUnusedMarks();
  }

  void stop() {
    permits.close();
    table.memory().close();
  }

  /** Logs that the effect is closed, and returns whether it was its command's last in memory. */
  boolean close(OpenEffect effect) {
    countClosed(effect);
    return acknowledgements.close(effect);
  }

  /** Like {@link #close}, for a refused effect with no handler. */
  boolean keepRefusal(OpenEffect effect, int status) {
    countClosed(effect);
    return acknowledgements.keepRefusal(effect, status);
  }

  private void countClosed(OpenEffect effect) {
    if (effect.sequence <= inheritedThrough) {
      loader.onInheritedClosed();
      if (fence != null && loader.inheritedOpen() < STRAGGLERS) {
        fence.reports().expedite();
      }
    }
  }

  void postpone(OpenEffect effect, ServiceAnswer answer, String why) {
    acknowledgements.postpone(effect, answer);
    effect.detail = why;
    scheduler.backOff(effect, RetryPolicy.HANDLER.nanos(++effect.attempts, ports.random()));
  }

  private void retry(OpenEffect effect) {
    if (effect.row.progress() instanceof EffectProgress.Answered(ServiceAnswer answer)) {
      acknowledgements.acknowledge(effect, answer);
    } else {
      ready.addRetry(effect);
    }
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  public void fetch(long sequence, Runnable then) {
    loader.fetch(
        sequence,
        () -> {
          if (slots.holds(sequence)) {
            emptySlots();
          }
          then.run();
        });
  }

  long pendingOutcomes() {
    return progress.pendingOutcomes();
  }

  DestinationReport report() {
    return status.report(dispatcher.inFlight(), loader.inheritedOpen());
  }
}
