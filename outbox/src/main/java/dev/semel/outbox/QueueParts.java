package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Sequences;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.close.KeptRefusals;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenCommands;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RestartCheck;
import dev.semel.outbox.limit.AddressState;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.limit.RateLimiter;
import dev.semel.outbox.schedule.BacklogTrials;
import dev.semel.outbox.schedule.Drain;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.InheritedEffects;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.CallProtocol;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.EndedCalls;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.FormerPrimaries;
import dev.semel.outbox.send.TakeOver;
import dev.semel.outbox.send.ThirdPartyProtocol;
import dev.semel.outbox.send.UnansweredCalls;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.rows.Rows;
import dev.semel.vsr.port.PrimaryLog;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parts that hold one group's effects for one destination, connected to each other. The classes
 * of this package work across them.
 */
public abstract class QueueParts {
  /** What all of a primary's queues have in common. */
  record Common(
      GroupId group,
      PrimaryLog primaryLog,
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      AtomicInteger drains,
      DecisionLog log,
      GroupClock clock,
      OpenCommands commands,
      EndedCalls ended,
      FullRestart restart,
      RestoreDoubts doubts,
      int queueCount) {}

  final PrimaryPorts ports;
  final Limits limits;
  final Counters counters;
  final MemoryBudget memory;
  final DecisionLog log;
  final GroupClock clock;
  final Destination declared;
  public final int number;

  /** Whether this node lacks the destination, so that its effects only wait. */
  public final boolean undeclared;

  final Sequences sequences;
  final long inheritedThrough;

  final RestoreDoubts doubts;

  public final DestinationState destinationState;
  public final EffectTable table;
  public final EffectReader reader;
  public final InheritedEffects inherited;
  final Drain drain;
  final ReadyQueues ready;
  final BacklogTrials trials;
  final ProgressLog progress;
  public final KeptRefusals refusals;
  public final Acknowledgements acknowledgements;
  public final Scheduler scheduler;
  final CallPermits permits;
  public final UnansweredCalls unanswered;
  public final FormerPrimaries formerPrimaries;
  final @Nullable FencedProtocol fence;

  final LongToIntFunction timesUncertain;
  final TakeOver takeOver;
  final CallProtocol protocol;
  final Dispatcher dispatcher;

  QueueParts(
      Common common,
      RateLimiter limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared) {
    this.ports = common.ports;
    this.limits = common.limits;
    this.counters = common.counters;
    this.memory = common.memory;
    this.log = common.log;
    this.clock = common.clock;
    this.doubts = common.doubts;
    this.undeclared = undeclared;
    this.number = number;
    this.declared = limiter.destination();
    this.sequences = applied.sequences();
    this.timesUncertain = sequences::timesUncertain;
    LongPredicate isUncertain = sequence -> timesUncertain.applyAsInt(sequence) > 0;
    this.inheritedThrough = sequences.issued();

    GroupId group = common.group;
    PrimaryLog primaryLog = common.primaryLog;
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

    RestartCheck restartCheck = new RestartCheck(common.restart, ports, destinationState);
    MemoryShare share = new MemoryShare(memory, common.queueCount);
    table = new EffectTable(common.commands, share);

    reader = new EffectReader(common.rows, number);
    inherited = new InheritedEffects(reader, applied, primaryLog.lastOp(), clock.lastCommandId());
    drain = new Drain(common.drains, common.counters, ports.nanos(), ports.busyNanos());
    ready = new ReadyQueues(log, drain);
    trials = new BacklogTrials(ports, table);
    progress = new ProgressLog(log, clock, destinationState);
    refusals = new KeptRefusals(ports, counters, log, destinationState, sequences, share);
    acknowledgements =
        new Acknowledgements(
            limits,
            log,
            number,
            sequences,
            table,
            progress,
            refusals,
            ports.archive().use() != ArchiveProgress.Use.NONE);
    scheduler =
        new Scheduler(
            ports,
            limits,
            counters,
            destinationState,
            table,
            inherited,
            ready,
            trials,
            progress,
            acknowledgements,
            this::askAbout,
            restartCheck::holds);

    permits = new CallPermits(limiter, group.group(), group.groupCount(), ports.nanos());
    if (applied.record().isRetired()) {
      permits.close(); // The queue for new effects brings the group's part.
    }
    unanswered = new UnansweredCalls(declared.timeout());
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
            () -> requireNonNull(fence).onInProgress());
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
            trials,
            table,
            progress,
            scheduler,
            acknowledgements,
            common.ended,
            restartCheck);
  }

  private boolean askAbout(OpenEffect effect) {
    return takeOver.takeBack(effect);
  }
}
