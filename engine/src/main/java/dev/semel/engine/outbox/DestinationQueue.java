package dev.semel.engine.outbox;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.DestinationRecord;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.Nonce;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.backlog.Backlog;
import dev.semel.engine.outbox.backlog.OnDiskRanges;
import dev.semel.engine.outbox.backlog.OnDiskRetries;
import dev.semel.engine.outbox.backlog.ReadyQueues;
import dev.semel.engine.outbox.backlog.RetryQueue;
import dev.semel.engine.outbox.close.Acknowledgements;
import dev.semel.engine.outbox.close.KeptRefusals;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Doubt;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.outbox.effect.RetryPolicy;
import dev.semel.engine.outbox.limit.Breaker;
import dev.semel.engine.outbox.limit.CallPermits;
import dev.semel.engine.outbox.limit.MemoryShare;
import dev.semel.engine.outbox.limit.RateLimiter;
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
  private final ViewContext view;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final int number;
  private final Destination declared;
  private final Sequences sequences;
  private final long inheritedThrough;

  private final DestinationState destinationState;
  private final Backlog backlog;
  private final ReadyQueues ready;
  private final CallPermits permits;
  private final Dispatcher dispatcher;
  private final TakeOver takeOver;
  private final CallProtocol protocol;
  private final @Nullable FencedProtocol fence;
  private final Breaker breaker;
  private final KeptRefusals refusals;
  private final UnansweredCalls unanswered;

  /** Whether this node lacks the destination, so that its effects only wait. */
  private final boolean undeclared;

  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;
  private final RetryQueue retries;
  private final EffectLoader loader;
  private final OperatorControls controls;

  /** The time of the last tick, which saves a reading of the clock for each new effect. */
  private long tickNanos;

  DestinationQueue(
      OutboxContext context,
      RateLimiter limiter,
      long budgetBytes,
      int number,
      AppliedDestination inherited,
      boolean undeclared) {
    this.undeclared = undeclared;
    this.context = context;
    this.view = context.view();
    this.ports = view.ports();
    this.log = context.log();
    this.number = number;
    this.declared = limiter.destination();
    this.sequences = inherited.sequences();
    this.inheritedThrough = sequences.issued();

    destinationState = new DestinationState(view, log, declared, number, inherited.record());
    OnDiskRanges onDisk =
        new OnDiskRanges(
            view.rows(),
            number,
            inherited,
            view.primaryLog().lastOp(),
            context.clock().lastCommandId());
    MemoryShare memory = new MemoryShare(limiter.memory(), budgetBytes);
    backlog =
        new Backlog(context.commandIds(), onDisk, new OnDiskRetries(view.rows(), number), memory);
    ready = new ReadyQueues(log);
    progress = new ProgressLog(log);
    refusals = new KeptRefusals(context, destinationState, sequences);
    acknowledgements = new Acknowledgements(context, sequences, backlog, progress, refusals);
    retries = new RetryQueue(context, destinationState, backlog, ready, progress, this::retry);
    permits =
        new CallPermits(limiter, view.group().group(), view.group().groupCount(), ports.nanos());
    takeOver = new TakeOver(ports, log, destinationState, ready::addOld);
    fence =
        declared.kind() == Kind.FENCED
            ? new FencedProtocol(
                context,
                destinationState,
                sequences,
                () -> backlog.closedRanges(sequences.issued(), progress.pendingOutcomes() > 0))
            : null;
    breaker = limiter.breaker();
    unanswered = new UnansweredCalls(declared.timeout());
    protocol =
        fence != null
            ? fence
            : new ThirdPartyProtocol(context, destinationState, breaker, unanswered);
    dispatcher =
        new Dispatcher(
            context,
            destinationState,
            permits,
            protocol,
            ready,
            memory,
            progress,
            retries,
            acknowledgements,
            this::onCallEnded);
    controls =
        new OperatorControls(
            context,
            destinationState,
            sequences,
            fence,
            ready,
            retries,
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
            backlog,
            ready,
            retries,
            takeOver,
            progress,
            refusals,
            () -> advance(ports.nanos()));
    loader.admitUnstored(inherited);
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
    OpenEffect effect = new OpenEffect(destinationState, sequence, row, log.tipOp());
    backlog.add(effect);
    if (row.commandId() > context.restoredCommandId()) {
      ready.addFresh(effect, tickNanos);
      permits.onEmit();
    } else {
      // The command ran before a restore. The lost part of the log may have run this handler
      // already, and sent this effect under another ID and key.
      String why =
          "it follows an effect that was open in a restored copy, and may have been sent before";
      progress.amendWithinDecision(effect, row.with(new EffectProgress.Unknown(why)));
      effect.addDoubt(Doubt.UNANSWERED);
      retries.park(effect);
    }
    view.counters().count(Event.EFFECT_EMITTED);
    return effectId(sequence);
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

  public Backlog backlog() {
    return backlog;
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
    return fence == null || fence.hasFencedEarlierViews(nowNanos);
  }

  /** Whether an earlier primary may still be making a call for this effect. */
  public boolean mayHaveEarlierCall(OpenEffect effect) {
    return effect.isInDoubt() && effect.sequence <= earlierCallsThrough();
  }

  /** The highest sequence for which an earlier primary may still be making a call, or 0. */
  public long earlierCallsThrough() {
    return protocol.hasFencedEarlierViews(ports.nanos()) ? 0 : inheritedThrough;
  }

  /** Why its effects that wait for a call are not being sent. */
  public String whyWaiting() {
    DestinationRecord record = destinationState.record();
    if (undeclared) {
      return "this node declares no destination of this name and kind";
    } else if (record.halted()) {
      return "the destination is halted: " + record.alarm();
    } else if (record.paused()) {
      return "the destination is paused";
    } else if (fence != null && !fence.isConfirmed()) {
      return "the destination has not confirmed the fence: " + destinationState.lastError();
    } else if (breaker.reason() != null) {
      return "the breaker is open: " + breaker.reason();
    } else if (destinationState.isUnreachable()) {
      return "calls to the destination fail: " + destinationState.lastError();
    }
    return "it waits its turn";
  }

  /**
   * Whether a commit or a flush can let anything start. If not, the queue is left to its next tick.
   * A fence that is not confirmed keeps the view from opening, so it never waits for a tick.
   */
  boolean hasWaitingWork() {
    return ready.size() > 0
        || dispatcher.isMarking()
        || takeOver.size() > 0
        || !backlog.onDisk().isEmpty()
        || (fence != null && !fence.isConfirmed());
  }

  /** Starts whatever loads, questions and calls are possible now. */
  void advance(long nowNanos) {
    loader.load();
    if (undeclared) {
      if (fence != null) {
        fence.letLeaseEnd(nowNanos);
      }
      return;
    }
    boolean paused = destinationState.record().paused();
    protocol.advance(!dispatcher.isIdle() || (ready.size() > 0 && !paused), nowNanos);
    if (!destinationState.allowsCalls() || (fence != null && !fence.isConfirmed())) {
      return;
    }
    takeOver.ask(nowNanos);
    if (!paused
        && acknowledgements.hasRoom()
        && protocol.maySend(nowNanos)
        && context.maySend().getAsBoolean()) {
      dispatcher.dispatch(nowNanos);
    }
  }

  void tick(long nowNanos) {
    tickNanos = nowNanos;
    if (fence != null && fence.isFailing() && destinationState.isUnreachable()) {
      // While the fence fails no effect is sent, so no call is seen to fail. The node must slow
      // down all the same, so that the backlog drains gradually when the receiver returns.
      permits.onUnreachable(nowNanos);
    }

    permits.tick(ready.hasCommitted() || !backlog.onDisk().isEmpty(), nowNanos);
    retries.tick(nowNanos);
    advance(nowNanos);
  }

  void onRecoveryBurst() {
    permits.onBurst();
  }

  private void onCallEnded() {
    if (ready.size() > 0 && dispatcher.inFlight() + 1 >= declared.concurrency() / 2) {
      advance(ports.nanos());
    }
  }

  /**
   * Spills the oldest of the new effects that the store now has, if too many or too large ones
   * wait.
   */
  void onCheckpoint(long op) {
    backlog.onDisk().onCheckpoint(op);
    retries.onCheckpoint(op);
    OpenEffect surplus;
    while ((surplus = ready.pollSurplus(backlog.memory().isFull() ? 0 : view.limits().window(), op))
        != null) {
      backlog.evict(surplus);
      view.counters().count(Event.EFFECT_SPILLED);
    }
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
      view.counters().add(Event.EFFECT_RECOVERED, count);
      advance(ports.nanos());
    }
    return count;
  }

  /**
   * The group time that the expiry watermark must not pass, because an outcome handler may still
   * need records from then. It is 0 while an effect with a handler may be on disk, its age unknown.
   */
  long watermarkLimitSeconds() {
    return backlog.onDisk().mayHoldThrough(sequences.lastWithHandler())
        ? 0
        : backlog.oldestWithHandlerSeconds();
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
    backlog.memory().close();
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
    retries.backOff(effect, RetryPolicy.HANDLER.nanos(++effect.attempts, ports.random()));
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
    loader.fetch(sequence, then);
  }

  int pendingOutcomes() {
    return progress.pendingOutcomes();
  }

  DestinationReport report() {
    DestinationRecord record = destinationState.record();
    long open = sequences.open() - progress.pendingOutcomes() - refusals.size();
    return new DestinationReport(
        name(),
        number,
        declared.kind(),
        open,
        dispatcher.inFlight(),
        progress.unknown(),
        refusals.size(),
        Math.min(open, loader.inheritedOpen()),
        Math.max(0, context.clock().seconds() - backlog.oldestSeconds()),
        fence != null && fence.isConfirmed() ? destinationState.channel().view() : -1,
        record.paused(),
        undeclared ? open > 0 : destinationState.isUnreachable(),
        record.halted() ? record.alarm() : null,
        breaker.reason(),
        undeclared && open > 0,
        fence != null && fence.isOutdated(),
        destinationState.lastError());
  }
}
