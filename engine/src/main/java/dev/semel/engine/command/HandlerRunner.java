package dev.semel.engine.command;

import dev.semel.app.Handlers;
import dev.semel.app.Worker;
import dev.semel.engine.bars.Bars;
import dev.semel.engine.message.GroupMessages;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.DueChains;
import dev.semel.engine.timer.TimerTable;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.Turn;
import dev.semel.vsr.port.PrimaryLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each command, query and outcome of one view to its application's handler. */
public final class HandlerRunner {
  private final Counters counters;
  private final DecisionLog log;
  private final Outbox outbox;
  private final GroupApplications apps;
  private final Bars bars;
  private final SettlementWaits settlements;
  private final Commands commands;
  private final Queries queries;
  private final Outcomes outcomes;
  private final MessageRuns messageRuns;
  private final Timers timers;
  private final Purges purges;

  public HandlerRunner(
      GroupId group,
      PrimaryLog primaryLog,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      GroupMessages messages,
      Turn turn,
      Bars bars,
      TimerTable timerTable,
      Purges purges,
      GroupApplications apps) {
    this.counters = counters;
    this.log = log;
    this.outbox = outbox;
    this.apps = apps;
    this.purges = purges;
    this.bars = bars;
    TimerWriter timerWriter =
        new TimerWriter(ports, limits, log, clock, pending, outbox, timerTable);
    Map<Worker, WorkerRuns> atWorkers = new HashMap<>();
    Function<Worker, WorkerRuns> workers =
        worker ->
            atWorkers.computeIfAbsent(
                worker, it -> new WorkerRuns(it, ports, counters, pending, outbox));
    Twins twins = new Twins(ports, limits, log, clock, pending, outbox);
    LineNames lines = new LineNames(log, pending);
    StoringCommands storing = new StoringCommands(clock.lastCommandId());
    Runner runner =
        new Runner(
            log,
            clock,
            pending,
            outbox,
            turn,
            bars,
            purges,
            timerWriter,
            new DecisionWriter(
                log, clock, pending, outbox, messages, purges, timerWriter, twins, storing),
            () -> new HandlerRun(log, pending, outbox, apps, timerWriter, workers, lines));
    settlements = new SettlementWaits(ports, log, outbox, messages, storing);
    DecisionAdmission admission =
        new DecisionAdmission(ports, log, pending, outbox, messages, timerWriter);
    HandlerFailures failures = new HandlerFailures(group, ports, counters);
    Answers answers =
        new Answers(group.group(), primaryLog.view(), limits, counters, memory, log, settlements);
    queries = new Queries(log, pending, apps, runner, answers, failures);
    commands =
        new Commands(
            primaryLog,
            admission,
            limits,
            counters,
            log,
            clock,
            pending,
            outbox,
            runner,
            twins,
            purges,
            settlements,
            answers,
            failures);
    outcomes =
        new Outcomes(
            log,
            pending,
            outbox,
            messages,
            turn,
            apps,
            runner,
            twins,
            purges,
            settlements,
            failures);
    messageRuns =
        new MessageRuns(
            group,
            log,
            pending,
            outbox,
            messages,
            apps,
            runner,
            twins,
            purges,
            admission,
            settlements,
            failures);
    timers =
        new Timers(
            ports,
            counters,
            log,
            clock,
            pending,
            outbox,
            apps,
            timerWriter,
            runner,
            twins,
            purges,
            admission,
            failures,
            timerTable);
    outbox.watermark().add(new DueChains(timerTable, timerWriter, clock));
  }

  public void command(GroupRequest.Command request, Consumer<GroupReply> then) {
    GroupReply.Failure malformed = check(request.key(), request.body().length);
    if (malformed == null) {
      commands.submit(request, apps, then);
    } else {
      then.accept(malformed);
    }
  }

  public void query(GroupRequest.Query request, Consumer<GroupReply> then) {
    GroupReply.Failure malformed = check(request.key(), 0);
    if (malformed == null) {
      counters.count(Event.QUERY);
      queries.submit(request, then);
    } else {
      then.accept(malformed);
    }
  }

  public void runOutcomes(BooleanSupplier hasTime) {
    outcomes.run(hasTime);
  }

  public void runMessages(BooleanSupplier hasTime) {
    messageRuns.run(hasTime);
  }

  /** Runs the handler of an effect that an operator has resolved, at once if it can. */
  public void runOutcome(OpenEffect effect) {
    outcomes.resume(effect, new Restarts());
  }

  /** Whether the last turn left outcomes that could be run now. */
  public boolean hasOverdueOutcomes() {
    return outbox.isBehind() && log.hasRoom();
  }

  public Timers timers() {
    return timers;
  }

  public Purges purges() {
    return purges;
  }

  public Bars bars() {
    return bars;
  }

  public void tick() {
    bars().tick();
    apps.follow();
    settlements.tick();
    timers.tick();
    purges.tick();
  }

  /** See {@link GroupApplications#running}. */
  public long deployment() {
    return apps.running();
  }

  /** Replies at once to clients that wait for effects: their commands have committed, unsettled. */
  public void giveUpSettlements() {
    settlements.giveUpAll();
  }

  public long commandCount() {
    return commands.count();
  }

  private static GroupReply.@Nullable Failure check(String key, int bodyBytes) {
    Handlers.BadRequest bad = Handlers.check(key, bodyBytes);
    return bad == null
        ? null
        : new GroupReply.Failure(
            bad.tooLarge() ? Problem.TOO_LARGE : Problem.MALFORMED, bad.detail());
  }
}
