package dev.semel.engine.outbox;

import dev.semel.engine.log.DestinationFold;
import dev.semel.engine.log.DestinationRecord;
import dev.semel.engine.log.EffectRow;
import dev.semel.engine.log.Progress;
import dev.semel.engine.log.Sequences;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Answer;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.Destination.Kind;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.report.DestinationReport;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.ViewContext;
import dev.semel.vsr.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's effects for one destination: it moves each from stage to stage. Lanes share no limit.
 */
public final class Lane {
  private static final int WINDOWS_IN_TAKE_OVER = 8;

  /**
   * With fewer inherited effects open, a take-over is as good as done: some may be stuck for good.
   * The receiver has kept every outcome of it, and is told soon that it may forget them.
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

  private final Standing standing;
  private final Backlog backlog;
  private final Queues queues;
  private final Throttle throttle;
  private final Dispatcher dispatcher;
  private final TakeOver takeOver;
  private final @Nullable Fence fence;
  private final Stuck stuck;

  private long inheritedOpen;
  private int unknown;
  private int pendingOutcomes;

  private boolean loading;

  Lane(OutboxContext context, NodeShare share, int number, DestinationFold inherited) {
    this.context = context;
    this.view = context.view();
    this.ports = view.ports();
    this.log = context.log();
    this.number = number;
    this.declared = share.destination();
    this.sequences = inherited.sequences();
    this.inheritedThrough = sequences.issued();
    this.inheritedOpen = sequences.open();

    standing = new Standing(view, log, declared, number, inherited.record());
    Spill spill =
        new Spill(
            view.rows(), number, inherited, view.term().lastOp(), context.clock().lastOrigin());
    backlog = new Backlog(context.origins(), spill, new Shelf(view.rows(), number));
    queues = new Queues(log);
    stuck = new Stuck(this, context, queues);
    throttle = new Throttle(share, view.group().groupCount(), ports.nanos());
    takeOver = new TakeOver(ports, log, standing, queues::addOld);
    fence =
        declared.kind() == Kind.FENCED
            ? new Fence(
                ports,
                log,
                standing,
                sequences,
                () -> backlog.closedRanges(sequences.issued(), pendingOutcomes > 0))
            : null;
    dispatcher = new Dispatcher(this, context, standing, throttle);

    List<Spill.Stored> unstored = new ArrayList<>();
    inherited.forEachEmitted((sequence, row) -> unstored.add(new Spill.Stored(sequence, row)));
    admit(unstored);
  }

  public String name() {
    return declared.name();
  }

  /** Whether commands that lead here must be refused. */
  public boolean isOverQuota() {
    return sequences.open() >= declared.backlogQuota();
  }

  /** Decides an effect. It is sent once the open entry has committed. */
  public EffectId emit(EffectRow row) {
    log.entry().emit(number, row);
    long sequence = sequences.issue(row.intent().hasHandler());
    OpenEffect effect = new OpenEffect(this, sequence, row, log.tipOp());
    backlog.add(effect);
    queues.addFresh(effect);
    throttle.onEmit();
    view.counters().count(Event.EFFECT_EMITTED);
    return effectId(sequence);
  }

  int number() {
    return number;
  }

  EffectId effectId(long sequence) {
    return standing.channel().effectId(sequence);
  }

  Standing standing() {
    return standing;
  }

  Backlog backlog() {
    return backlog;
  }

  Stuck stuck() {
    return stuck;
  }

  boolean isFenced() {
    return fence == null || fence.isConfirmed();
  }

  boolean hasFenceFailed() {
    return fence != null && fence.hasFailed();
  }

  /** Starts whatever loads, questions and calls are possible now. */
  void advance(long nowNanos) {
    load();
    if (!isFenced() || !standing.isSound()) {
      return;
    }
    takeOver.ask(nowNanos);
    if (!standing.record().paused() && context.maySend().getAsBoolean()) {
      dispatcher.dispatch(queues, nowNanos);
    }
  }

  void tick(long nowNanos) {
    if (fence != null) {
      fence.tick(nowNanos);
    }
    throttle.tick(queues.peek() == null && backlog.spill().isEmpty(), nowNanos);
    stuck.tick(nowNanos);
    advance(nowNanos);
  }

  void onRecoveryBurst() {
    throttle.onBurst();
  }

  void onCallEnded() {
    if (queues.size() > 0 && dispatcher.inFlight() + 1 >= declared.concurrency() / 2) {
      advance(ports.nanos());
    }
  }

  /** Spills the oldest of the new effects that the store now has, if too many wait. */
  void onCheckpoint(long op) {
    backlog.spill().onCheckpoint(op);
    stuck.onCheckpoint(op);
    OpenEffect surplus;
    while ((surplus = queues.pollSurplus(view.limits().window(), op)) != null) {
      backlog.evict(surplus);
      view.counters().count(Event.EFFECT_SPILLED);
    }
  }

  /** Acknowledges some of the outcomes that the take-over found, and returns how many. */
  int recover(int limit) {
    int count = takeOver.drain(limit, this::acknowledge);
    if (count > 0) {
      view.counters().add(Event.EFFECT_RECOVERED, count);
      advance(ports.nanos());
    }
    return count;
  }

  /**
   * The group time that the horizon must not pass, for the sake of this lane's outcome handlers.
   */
  long horizonLimitSeconds() {
    return backlog.spill().mayHoldThrough(sequences.lastWithHandler())
        ? 0
        : backlog.oldestWithHandlerSeconds();
  }

  void setPaused(boolean paused) {
    DestinationRecord record = standing.record().withPaused(paused);
    if (paused) {
      liftUnusedMarks();
    } else if (record.halted() && fence != null) {
      record = record.forgiving(sequences.highestClosed());
      fence.repeat();
    }
    standing.update(record);
  }

  void liftUnusedMarks() {
    dispatcher.liftUnusedMarks(queues);
  }

  void stop() {
    throttle.close();
  }

  // From stage to stage.

  void acknowledge(OpenEffect effect, Answer answer) {
    effect.stage = Stage.HANDLING;
    context.onOutcome().accept(effect, answer);
  }

  /** Returns whether it was the last effect of its origin in memory. */
  @SuppressWarnings("ReferenceEquality")
  boolean close(OpenEffect effect) {
    Invariant.check(backlog.get(effect.sequence) == effect, "only an open effect is closed");
    log.entry().close(number, effect.sequence);
    sequences.close(effect.sequence);
    count(effect.row.progress(), -1);
    if (effect.sequence <= inheritedThrough) {
      inheritedOpen--;
      if (fence != null && inheritedOpen < STRAGGLERS) {
        fence.reportSoon();
      }
    }
    view.counters().count(Event.EFFECT_CLOSED);
    return backlog.remove(effect);
  }

  void postpone(OpenEffect effect, Answer answer, String why) {
    if (!effect.isAnswered()) {
      amend(effect, new Progress.Answered(answer));
      effect.attempts = 0;
    }
    effect.detail = why;
    stuck.backOff(effect, Backoff.HANDLER.nanos(++effect.attempts, ports.random()));
  }

  void park(OpenEffect effect, String why) {
    amend(effect, new Progress.Unknown(why));
    stuck.park(effect);
    ports.warn("effect " + effect + " for " + name() + " is unknown: " + why, null);
  }

  /** An operator's word: no more waiting, and for an unknown effect, the risk of a repeat. */
  void retryNow(OpenEffect effect) {
    if (effect.stage == Stage.PARKED || effect.stage == Stage.BACKING_OFF) {
      stuck.release(effect);
      if (effect.stage == Stage.PARKED) {
        amend(effect, Progress.PLAIN);
        effect.inDoubt = false;
      }
      retry(effect);
    }
  }

  /** An operator's word on what became of an unknown effect. */
  void resolve(OpenEffect effect, Answer answer) {
    stuck.release(effect);
    // The handler may have to wait for the disk, and the operator's word must commit all the same.
    amend(effect, new Progress.Answered(answer));
    acknowledge(effect, answer);
  }

  void amend(OpenEffect effect, Progress progress) {
    log.sealIfFull();
    count(effect.row.progress(), -1);
    count(progress, 1);
    effect.row = effect.row.with(progress);
    log.entry().amend(number, effect.sequence, effect.row);
    effect.op = log.tipOp();
  }

  void retry(OpenEffect effect) {
    if (effect.row.progress() instanceof Progress.Answered(Answer answer)) {
      acknowledge(effect, answer);
    } else {
      queues.addRetry(effect);
    }
  }

  private void count(Progress progress, int change) {
    if (progress instanceof Progress.Unknown) {
      unknown += change;
    } else if (progress instanceof Progress.Answered) {
      pendingOutcomes += change;
    }
  }

  // Back from the store.

  private void load() {
    int window = view.limits().window();
    boolean hasRoom =
        queues.oldCount() < window && takeOver.size() < (long) WINDOWS_IN_TAKE_OVER * window;
    if (!loading && !backlog.spill().isEmpty() && hasRoom) {
      loading = true;
      ports.background(backlog.spill().reader(0, window), this::onLoaded);
    }
  }

  private void onLoaded(Spill.Window window) {
    loading = false;
    if (!log.isStopped()) {
      backlog.spill().removeThrough(window.through());
      admit(window.effects());
      stuck.trim();
      advance(ports.nanos());
    }
  }

  private void admit(List<Spill.Stored> effects) {
    List<OpenEffect> toCheck = new ArrayList<>();
    for (Spill.Stored stored : effects) {
      OpenEffect effect = new OpenEffect(this, stored.sequence(), stored.row(), 0);
      backlog.add(effect);
      count(effect.row.progress(), 1);
      switch (effect.row.progress()) {
        case Progress.Plain _ when fence != null && effect.sequence <= inheritedThrough ->
            toCheck.add(effect);
        case Progress.Plain _ -> queues.addOld(effect);
        case Progress.Marked _ when declared.kind() == Kind.AT_MOST_ONCE ->
            park(effect, "the primary changed while the call may have been under way");
        case Progress.Marked _ -> {
          effect.inDoubt = true;
          queues.addOld(effect);
        }
        case Progress.Unknown _ -> stuck.park(effect);
        case Progress.Answered _ -> stuck.backOff(effect, 0);
      }
    }
    takeOver.add(toCheck);
  }

  int pendingOutcomes() {
    return pendingOutcomes;
  }

  DestinationReport report() {
    DestinationRecord record = standing.record();
    long open = sequences.open() - pendingOutcomes;
    return new DestinationReport(
        name(),
        number,
        declared.kind(),
        open,
        dispatcher.inFlight(),
        unknown,
        Math.min(open, inheritedOpen),
        Math.max(0, context.clock().seconds() - backlog.oldestSeconds()),
        fence != null && fence.isConfirmed() ? standing.channel().view() : -1,
        record.paused(),
        standing.isUnreachable(),
        record.halted() ? record.alarm() : null,
        standing.lastError());
  }
}
