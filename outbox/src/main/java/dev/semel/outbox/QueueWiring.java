package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.DueKind;
import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Sequences;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.fate.LostHistories;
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
import dev.semel.outbox.send.SlotDoor;
import dev.semel.outbox.send.StraightPath;
import dev.semel.outbox.send.TakeOver;
import dev.semel.outbox.send.ThirdPartyProtocol;
import dev.semel.outbox.send.UnansweredCalls;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.ArchiveProgress;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.DestinationChannel;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.vsr.port.PrimaryLog;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds and connects the parts that hold one destination queue's effects. Only constructors take
 * it.
 */
final class QueueWiring {
  final Sequences sequences;
  final long inheritedThrough;

  /** Whether this node lacks the destination, so that its effects only wait. */
  final boolean undeclared;

  final DestinationState destinationState;
  final LostHistories histories;
  final CallFates fates;
  final EffectTable table;
  final EffectReader reader;
  final StoredEffects stored;
  final StoredCommands storedCommands;
  final ReadyQueues ready;
  final ProgressLog progress;
  final Acknowledgements acknowledgements;
  final Withdrawals withdrawals;
  final Scheduler scheduler;
  final CallPermits permits;
  final UnansweredCalls unanswered;
  final FormerPrimaries formerPrimaries;
  final @Nullable FencedProtocol fence;
  final TakeOver takeOver;
  final CallProtocol protocol;
  final Dispatcher dispatcher;
  final StraightPath straight;

  QueueWiring(
      ViewParts view,
      DestinationLimits limiter,
      int number,
      AppliedDestination applied,
      boolean undeclared,
      Consumer<OpenEffect> onRecovered) {
    this.undeclared = undeclared;
    sequences = applied.sequences();
    inheritedThrough = sequences.issued();
    PrimaryPorts ports = view.ports();
    DecisionLog log = view.log();
    GroupClock clock = view.clock();
    Destination declared = limiter.destination();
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

    histories =
        new LostHistories(
            view.restart(),
            view.doubts(),
            log,
            clock,
            destinationState,
            sequences,
            inheritedThrough,
            undeclared);
    fates = new CallFates(ports, clock, destinationState, view.cancellations(), histories);
    MemoryShare share = new MemoryShare(view.memory(), view.queueCount());
    table = new EffectTable(view.commands(), view.named(), share);

    reader = new EffectReader(view.rows(), number, applied, primaryLog.lastOp());
    stored = new StoredEffects(reader, applied.storedThrough(), clock.lastCommandId());
    storedCommands = new StoredCommands(reader, stored);
    ready = new ReadyQueues(log, new BacklogSearch(table, stored, ports.nanos()));
    progress = new ProgressLog(log, clock, destinationState, inheritedThrough);
    acknowledgements =
        new Acknowledgements(
            view.limits(),
            log,
            number,
            sequences,
            table,
            progress,
            ports.archive().use() != ArchiveProgress.Use.NONE);
    withdrawals =
        new Withdrawals(
            ports,
            view.counters(),
            log,
            number,
            view.dueIndex().queue(DueKind.DEADLINE, number),
            progress,
            this::onNeverTaken);
    scheduler =
        new Scheduler(
            ports,
            view.limits(),
            view.counters(),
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
            fates,
            withdrawals);

    permits = new CallPermits(limiter, group, ports.nanos(), ports.busyNanos());
    unanswered = new UnansweredCalls(declared.timeout());
    formerPrimaries = new FormerPrimaries(primaryLog, destinationState, inheritedThrough, ports);
    fence =
        declared.kind() == DestinationKind.FENCED
            ? new FencedProtocol(
                primaryLog,
                ports,
                log,
                view.doubts(),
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
            this::reservedThrough,
            () -> requireNonNull(fence).onInProgress(),
            onRecovered);
    protocol =
        fence != null
            ? fence
            : new ThirdPartyProtocol(
                primaryLog, ports, clock, destinationState, unanswered, formerPrimaries, fates);
    dispatcher =
        new Dispatcher(
            ports,
            view.counters(),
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
            fates);
    straight =
        new StraightPath(
            ports,
            log,
            sequences,
            destinationState,
            table,
            fates,
            view.cancellations(),
            permits,
            protocol,
            dispatcher,
            acknowledgements);
    dispatcher.passSuccessesTo(straight);
    table
        .slots()
        .promoteThrough(new SlotDoor(destinationState, table, ready, dispatcher, acknowledgements));
  }

  private boolean askAbout(OpenEffect effect) {
    return takeOver.takeBack(effect);
  }

  private long reservedThrough() {
    return requireNonNull(fence).reservedThrough();
  }

  private void onNeverTaken(long sequence) {
    if (fence != null) {
      fence.onGivenUp(sequence);
    }
  }
}
