package dev.semel.engine;

import dev.semel.base.Invariant;
import dev.semel.engine.RequestQueue.Waiting;
import dev.semel.engine.TurnBudget.Share;
import dev.semel.engine.command.HandlerRunner;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.operator.Operations;
import dev.semel.format.Attachment;
import dev.semel.format.entry.Applier;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.limit.RateBroker;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Urgency;
import dev.semel.primary.report.MessageCounts;
import dev.semel.primary.report.PrimaryReport;
import dev.semel.primary.report.TimerStatus;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.ArchiveGate;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.Turn;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import dev.semel.vsr.port.PrimaryLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A group's engine for the length of one view. It loads its state, fences its receivers, opens the
 * view, and stops. Every call is made on the replica's loop.
 *
 * <p>Outcomes and requests are only queued as they arrive. {@link #flush} runs them at the end of
 * the loop's turn, when the peers have been read: first the outcomes, which are owed already, and
 * then the requests.
 *
 * <p>Only {@link #flush}, {@link #runOutcomes} and {@link #quiesce} run handlers, so only they may
 * never return. The loop's new thread then calls one of them again, which finishes the {@link
 * Turn}.
 */
public final class GroupEngine {
  /**
   * One group's messages get at most this long in a turn, and those of all the loop's groups twice
   * that. All its timers get as long as this. The rest wait, so that the loop's sockets do not.
   */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Timers may be late, so however many are due, they get this much of a turn. */
  private static final long TIMERS_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Before a hand-over, queued requests get this long. The rest are sent to the next primary. */
  private static final long HAND_OVER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A hand-over runs outcomes for at most this long, so that its node does not pass for dead. */
  private static final long LAST_OUTCOMES_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * An idle primary sleeps for at most one part in so many of the time for which it has been idle.
   * Whatever its last work has put off is therefore late by no more than that part of the delay.
   */
  private static final int PARTS_OF_IDLE_TIME = 4;

  /** What a primary has once it has loaded its state. */
  record Parts(
      DecisionLog log,
      ArchiveGate gate,
      PendingState pending,
      DueIndex dueIndex,
      Outbox outbox,
      GroupMessages messages,
      HandlerRunner runner,
      Operations operations,
      Turn turn) {}

  private final GroupId group;
  private final PrimaryLog primaryLog;
  private final PrimaryPorts ports;
  private final RequestQueue requests;
  private final RateBroker rates;
  private final RecoveredState recovered;
  private final Function<Applier, Parts> assemble;

  private @Nullable Parts parts;
  private List<WorkSource> sources = List.of();
  private long checkpointOp;
  private boolean opened;
  private boolean stopped;
  private boolean closed;

  /** However little time a loop has, its turn runs one request. */
  private boolean mustRunOne;

  /** The last tick that found work, or found that there had been some. */
  private long busyNanos;

  private long busyOp;
  private boolean stirred = true;

  GroupEngine(
      GroupId group,
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      RequestQueue requests,
      RecoveredState recovered,
      Function<Applier, Parts> assemble) {
    this.group = group;
    this.primaryLog = primaryLog;
    this.ports = ports;
    this.requests = requests;
    this.rates = new RateBroker(group.groupCount(), ports.nanos());
    this.recovered = recovered;
    this.assemble = assemble;
  }

  void load() {
    recovered.passTo(this::onLoaded);
  }

  private void onLoaded(Applier applier) {
    if (stopped) {
      return;
    }
    Invariant.check(
        applier.metadata().op() == primaryLog.lastOp(),
        "a new primary's pending state covers its whole log");
    parts = assemble.apply(applier);
    sources = sourcesOf(parts);
    onCheckpoint(checkpointOp);
    parts.outbox.tick(); // Clients wait for the fences that this sends.
    requestFlushIfWorkWaits(parts);
  }

  /**
   * Answers exactly once, and at once if it refuses. Otherwise the request waits for a {@link
   * #flush} in the open view.
   */
  public void submit(GroupRequest request, Consumer<GroupReply> then) {
    stir();
    if (stopped) {
      then.accept(ViewFailures.NOT_PRIMARY);
    } else if (!primaryLog.inContact()) {
      then.accept(ViewFailures.NO_MAJORITY);
    } else {
      requests.add(request, then, begun(), ports.nanos());
      if (opened && parts != null) {
        parts.log.requestFlush();
      }
    }
  }

  /** Takes a batch of messages that a group's primary has {@linkplain PrimaryPorts#post posted}. */
  public void receive(int fromGroup, byte[] batch) {
    stir();
    if (parts != null && !stopped) {
      parts.messages.receive(fromGroup, batch);
    }
  }

  /** See {@link Outbox#behindNanos}. */
  public long behindNanos() {
    return parts == null || stopped ? 0 : parts.outbox.behindNanos();
  }

  /**
   * How soon {@link #flush} is needed, or null if it is not. Any call or callback may change it.
   */
  public @Nullable Urgency flushWanted() {
    return parts == null || closed ? null : parts.log.flushWanted();
  }

  /**
   * Runs the outcomes and then the requests that wait, as far as the budget allows, appends their
   * decisions to the log, and asks for a confirmation round if one is needed.
   */
  public void flush(TurnBudget budget) {
    if (parts == null || closed) {
      return;
    }
    if (!stopped) {
      takeTurn(parts, budget);
    }
    parts.log.flush();
    onProgress(); // A group of one confirms a round at once.
  }

  /** The same, for a primary that shares its thread with no other. */
  public void flush() {
    flush(new TurnBudget(SLICE_NANOS, SLICE_NANOS, Long.MAX_VALUE));
  }

  /**
   * Runs the outcomes that a {@link #flush} had no time for, for about so long, and returns whether
   * more wait. Their decisions go into the next flush's entry.
   */
  public boolean runOutcomes(long nanos) {
    Parts loaded = parts;
    if (loaded == null || stopped) {
      return false;
    }
    loaded.turn.take(() -> work(loaded, sources.subList(0, 1), _ -> new Share(nanos)));
    if (flushWanted() != null) {
      loaded.log.requestFlush(); // They have waited for one flush already.
    }
    return loaded.runner.hasOverdueOutcomes();
  }

  private void takeTurn(Parts parts, TurnBudget budget) {
    int before = requests.size();
    mustRunOne = budget.ran() == 0;
    List<WorkSource> due =
        sources.subList(budget.earlyOutcomes.leftNanos() > 0 ? 0 : 1, sources.size());
    parts.turn.take(() -> work(parts, due, source -> source.share().apply(budget)));
    budget.onRun(before - requests.size());
    if (hasRequests()) {
      long nowNanos = ports.nanos();
      requests.refuseOverdue(budget.patienceNanos, nowNanos);
      budget.onLeftOver(
          requests.takeRefused(), requests.size(), requests.longestWaitNanos(nowNanos));
    }
  }

  /** The next primary gets the outcomes that are left from their services, or from the log. */
  private void takeLastTurn(Parts parts) {
    parts.turn.take(() -> work(parts, sources, source -> new Share(source.handOverNanos())));
    // An outcome that is not logged now may be lost, so those whose rows have come still run.
    parts.pending.abandonRetries();
    parts.turn.take(() -> parts.pending.resume(() -> true));
  }

  /**
   * What a turn runs, in order: what is owed, then what has begun, what is new, and then timers.
   */
  private List<WorkSource> sourcesOf(Parts parts) {
    return List.of(
        new WorkSource(
            parts.runner::hasOverdueOutcomes,
            parts.runner::runOutcomes,
            it -> it.earlyOutcomes,
            LAST_OUTCOMES_NANOS),
        new WorkSource(
            parts.messages::hasWork,
            parts.runner::runMessages,
            it -> it.partOf(2 * SLICE_NANOS, SLICE_NANOS),
            SLICE_NANOS),
        new WorkSource(
            parts.pending::hasWorkToResume,
            parts.pending::resume,
            it -> it.requests,
            HAND_OVER_NANOS),
        new WorkSource(
            this::hasRequests,
            hasTime -> runRequests(parts, hasTime),
            it -> it.requests,
            HAND_OVER_NANOS),
        new WorkSource(
            () -> hasDueTimers(parts),
            hasTime -> fireTimers(parts, hasTime),
            it -> it.partOf(SLICE_NANOS, TIMERS_NANOS),
            0));
  }

  private void work(Parts parts, List<WorkSource> due, Function<WorkSource, Share> shares) {
    openIfReady(parts);
    long startNanos = ports.nanos();
    for (WorkSource source : due) {
      Share share = shares.apply(source);
      long endNanos = startNanos + share.leftNanos();
      source.run().accept(() -> ports.nanos() - endNanos < 0);
      long spentNanos = ports.nanos() - startNanos;
      share.spend(spentNanos);
      startNanos += spentNanos;
    }
  }

  private boolean hasDueTimers(Parts parts) {
    return opened && parts.runner.timers().areDue();
  }

  /** A request that has arrived may unschedule a timer, so they come after the requests. */
  private void fireTimers(Parts parts, BooleanSupplier hasTime) {
    if (hasDueTimers(parts) && hasTime.getAsBoolean()) {
      parts.runner.timers().fire(hasTime);
    }
  }

  private boolean hasRequests() {
    return opened && requests.size() > 0;
  }

  private void runRequests(Parts parts, BooleanSupplier hasTime) {
    while (hasRequests() && (mustRunOne || hasTime.getAsBoolean())) {
      mustRunOne = false;
      run(parts, requests.remove());
    }
  }

  private void run(Parts parts, Waiting next) {
    if (parts.gate.refusesAsForked(next.request())) {
      // The refusal waits until the fork has committed, which a deposed primary's never does.
      parts.log.await(Waiter.ofRead(ArchiveGate.FORKED, next.then()));
      return;
    }
    try {
      switch (next.request()) {
        case GroupRequest.Command command -> {
          Consumer<GroupReply> then = parts.gate.admit(command.isEvent(), next.then());
          if (then != null) {
            parts.runner.command(command, then);
          }
        }
        case GroupRequest.ShareRate claim ->
            parts.log.await(
                Waiter.ofRead(
                    new GroupReply.RateShared(rates.share(claim, ports.nanos())), next.then()));
        case GroupRequest.Query query -> parts.runner.query(query, next.then());
        case GroupRequest.Operation operation -> parts.operations.serve(operation, next.then());
      }
    } catch (RuntimeException failure) {
      // A node outlives a damaged store, and no queue holds this request any more.
      next.then().accept(ViewFailures.FAILED);
      throw failure;
    }
  }

  /** Called when the commit number, the confirmed round or the archived op has risen. */
  public void onProgress() {
    if (parts == null || closed) {
      return;
    }
    parts.log.release();
    parts.gate.review();
    if (!stopped) {
      parts.outbox.onProgress();
      parts.messages.onProgress();
      requestFlushIfWorkWaits(parts);
    }
  }

  /**
   * Called every 10 ms while the engine {@link #needsPromptTicks}, and otherwise every 50 ms or
   * after a {@linkplain #sleepNanos sleep}.
   */
  public void tick() {
    if (!closed && !primaryLog.inContact()) {
      refuseWaiting(ViewFailures.NO_MAJORITY);
      if (parts != null) {
        parts.log.abandonWaiters();
      }
    }
    if (parts != null && !stopped) {
      parts.gate.review();
      if (parts.gate.isShut()) {
        parts.outbox.liftUnusedMarks();
      }
      parts.pending.tick();
      parts.runner.tick();
      parts.outbox.tick();
      parts.messages.tick();
      if (stirred || busyOp != parts.log.decidedOp() || !isIdle(parts)) {
        stirred = false;
        busyOp = parts.log.decidedOp();
        busyNanos = ports.nanos();
      }
      parts.log.tick(ports.nanos() - busyNanos);
      requestFlushIfWorkWaits(parts);
    }
  }

  /** Whether nothing waits that needs punctual ticks. A full disk waits for expiry. */
  private boolean isIdle(Parts parts) {
    return opened
        && parts.outbox.isIdle()
        && parts.messages.isIdle()
        && requests.size() + begun() == 0
        && !ports.shortOfRoom();
  }

  /** Ends the idle time, as work does. */
  public void stir() {
    stirred = true;
  }

  /** How long the engine can do without a tick, unless it is given work. Ask just after one. */
  public long sleepNanos() {
    if (parts == null || stopped || stirred || flushWanted() != null) {
      return 0;
    }
    long nanos =
        Math.min((ports.nanos() - busyNanos) / PARTS_OF_IDLE_TIME, parts.outbox.sleepNanos());
    return Math.min(nanos, TimeUnit.MILLISECONDS.toNanos(parts.runner.timers().sleepMillis()));
  }

  /**
   * Whether the view has yet to open, or a committed effect waits for something that ticks drive.
   */
  public boolean needsPromptTicks() {
    return !opened || parts == null || parts.outbox.needsPromptTicks();
  }

  /** The group's rows now reflect every entry up to {@code op}. */
  public void onCheckpoint(long op) {
    checkpointOp = op;
    recovered.onCheckpoint();
    if (parts != null && !stopped) {
      parts.log.onCheckpoint(op);
      parts.pending.onCheckpoint(op);
      parts.dueIndex.onCheckpoint(op);
      parts.outbox.onCheckpoint(op);
      parts.runner.purges().onCheckpoint(op);
    }
  }

  /**
   * Tells the engine the highest feature level that all members and the learner support, or 0 if
   * one of them is down. Returns the level that a new member needs, which is the group's, or more
   * than any while the primary has not loaded that.
   */
  public int offerFeatureLevel(int supported) {
    if (parts == null) {
      return Integer.MAX_VALUE;
    }
    parts.log.raiseFeatureLevel(supported);
    return parts.log.featureLevel();
  }

  /**
   * Logs third parties' answers, and starts no at-most-once call for the next half second. A
   * hand-over would leave effects in doubt until this returns true, so ask until it does.
   */
  public boolean finishCalls() {
    return parts == null || stopped || parts.outbox.finishCalls();
  }

  /** How many answers of third parties are only in this node's memory or spool. */
  public long unloggedAnswers() {
    return parts == null || stopped ? 0 : parts.outbox.unloggedAnswers();
  }

  /**
   * Prepares a hand-over: appends what is decided and then nothing more, sends no more effects, and
   * answers new requests "not primary". Waiting replies still go out as they commit.
   */
  public void quiesce() {
    if (parts != null && !stopped) {
      takeLastTurn(parts);
      parts.outbox.beforeHandOver();
      parts.log.flush();
    }
    stop();
  }

  /** Whether it has stopped taking requests, so that those in the queue are for the next view. */
  public boolean isStopped() {
    return stopped;
  }

  /** The view is over. Answers everyone who waits, and never touches the primary's log again. */
  public void close() {
    if (parts != null) {
      parts.turn.finish();
    }
    closed = true;
    recovered.abandon();
    stop();
    if (parts != null) {
      parts.log.release(); // The step that ended the view may also have committed its last entries.
      parts.gate.close();
      parts.log.abandonWaiters();
    }
  }

  /** Null until the primary has loaded its state. */
  public @Nullable Attachment attachment() {
    return parts == null ? null : parts.gate.attachment();
  }

  /** See {@link DecisionLog#decidedOp}. */
  public long decidedOp() {
    return parts == null ? 0 : parts.log.decidedOp();
  }

  public PrimaryReport report() {
    return new PrimaryReport(
        group.group(),
        primaryLog.view(),
        opened,
        parts == null ? 0 : parts.runner.deployment(),
        parts == null || !opened ? 0 : parts.log.committedLevel(),
        parts == null ? 0 : parts.runner.commandCount(),
        requests.size() + begun(),
        parts == null ? 0 : parts.outbox.pendingOutcomes(),
        parts == null ? MessageCounts.NONE : parts.messages.counts(),
        parts == null ? List.of() : parts.outbox.report(),
        parts == null ? Map.of() : parts.runner.bars().barredKeys(),
        parts == null || !opened || stopped ? TimerStatus.NONE : parts.runner.timers().status());
  }

  private int begun() {
    return parts == null ? 0 : parts.log.waiting() + parts.pending.waitingClients();
  }

  private void openIfReady(Parts parts) {
    if (!opened && parts.outbox.isOpened()) {
      opened = true;
      parts.log.requestFlush();
    }
  }

  /** Work is left over by a slice that ended, by a lack of room, or by a view that was not open. */
  private void requestFlushIfWorkWaits(Parts parts) {
    openIfReady(parts);
    for (WorkSource source : sources) {
      if (source.hasWork().getAsBoolean()) {
        parts.log.requestFlush();
      }
    }
  }

  private void stop() {
    if (stopped) {
      return;
    }
    stopped = true;
    if (parts != null) {
      parts.log.stop();
      parts.pending.stop();
      parts.dueIndex.stop();
      parts.outbox.stop();
      parts.messages.stop();
    }
    refuseWaiting(ViewFailures.NOT_PRIMARY);
  }

  private void refuseWaiting(GroupReply refusal) {
    requests.refuseAll(refusal);
    if (parts != null) {
      parts.pending.abandonRetries();
      parts.operations.abandon();
      parts.runner.giveUpSettlements();
    }
  }
}
