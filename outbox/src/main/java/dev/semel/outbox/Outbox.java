package dev.semel.outbox;

import dev.semel.format.effect.EffectRow;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.close.HeldNames;
import dev.semel.outbox.effect.AnsweredCall;
import dev.semel.outbox.effect.NamedEffects;
import dev.semel.outbox.effect.OpenCommands;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.Slot;
import dev.semel.outbox.effect.SlotTable;
import dev.semel.outbox.limit.DestinationLimits;
import dev.semel.outbox.limit.RateBroker;
import dev.semel.outbox.send.EndedCalls;
import dev.semel.outbox.withdraw.CancellableEffects;
import dev.semel.outbox.withdraw.Cancellations;
import dev.semel.outbox.withdraw.EffectPass;
import dev.semel.primary.due.DueIndex;
import dev.semel.primary.expiry.ExpiryWatermark;
import dev.semel.primary.expiry.WaitingEffects;
import dev.semel.primary.port.Destination;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.DestinationReport;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.MemoryBudget;
import dev.semel.primary.state.PendingState;
import dev.semel.rows.Row;
import dev.semel.rows.Rows;
import dev.semel.vsr.port.PrimaryLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's open effects, in one {@link DestinationQueue} for each destination. */
public final class Outbox {
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final OpenCommands commands = new OpenCommands(this::forEachOpenRow);
  private final Cancellations cancellations;
  private final SendGate gate;
  private final EndedCalls ended;

  /** In order of destination number. */
  private final DestinationQueue[] queues;

  private final BusyQueues busy;

  private final DestinationQueues destinations;
  private final ExpiryWatermark watermark;
  private final RestoreDoubts doubts;
  private final Duration keyMemory;
  private final boolean hasRate;

  /** The index of the busy queue whose outcomes are taken next. */
  private int turn;

  /** Whether the last turn left outcomes waiting. */
  private boolean behind;

  private int firstToCall;

  /** Creates the destination queues. The first {@link #tick} starts to fence their receivers. */
  public Outbox(
      GroupId group,
      PrimaryLog primaryLog,
      Rows rows,
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      MemoryBudget memory,
      DecisionLog log,
      GroupClock clock,
      DueIndex dueIndex,
      PendingState pending,
      List<Row> inheritedCancellations,
      Collection<DestinationLimits> declared,
      GroupMetadata metadata) {
    this.ports = ports;
    this.log = log;
    this.gate = new SendGate(primaryLog);
    this.ended = new EndedCalls(ports, log);
    NamedEffects named = new NamedEffects();
    CancellableEffects all =
        new CancellableEffects() {
          @Override
          public Stream<OpenEffect> inMemory(Predicate<Slot> isPicked) {
            return destinations.all().stream().flatMap(queue -> queue.inMemory(isPicked));
          }

          @Override
          public boolean anyStored() {
            return destinations.anyStored();
          }

          @Override
          public void cancel(int destination, long sequence, Runnable then) {
            destinations.cancel(destination, sequence, then);
          }
        };
    this.cancellations = new Cancellations(rows, ports, log, named, all, inheritedCancellations);

    this.watermark = new ExpiryWatermark(rows, ports, limits, log, clock, pending);
    watermark.add(
        new WaitingEffects(rows, ports, this::watermarkLimitSeconds, this::mostOpenWithHandler));

    if (metadata.wasRestoredInPlace()) {
      DestinationMatching.retireUnjumped(metadata, group.cluster(), log);
    }
    doubts = RestoreDoubts.of(metadata);
    keyMemory =
        declared.stream()
            .map(each -> each.destination().keyMemory())
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    hasRate =
        declared.stream()
            .anyMatch(it -> it.destination().callsPerSecond() != Destination.UNLIMITED);
    ViewParts view =
        new ViewParts(
            group,
            primaryLog,
            rows,
            ports,
            limits,
            counters,
            memory,
            log,
            clock,
            dueIndex,
            commands,
            named,
            cancellations,
            gate,
            ended,
            FullRestart.of(metadata.fields()),
            doubts,
            new HeldNames(
                pending, clock, Collections.max(List.of(limits.idempotencyRetention(), keyMemory))),
            Math.max(1, declared.size()));
    destinations = new DestinationQueues(view, declared, metadata);
    queues = destinations.all().toArray(DestinationQueue[]::new);
    busy = new BusyQueues(queues, ports.nanos());
  }

  public Cancellations cancellations() {
    return cancellations;
  }

  /**
   * Starts to cancel the calls that a test picks, and to mark them as orphans. That copies a call,
   * so it is skipped unless {@code mayCopy} allows it.
   */
  public EffectPass orphanAll(
      Predicate<EffectRow> isPurged, BooleanSupplier mayCopy, Runnable onRead) {
    EffectPass.Action mark =
        (destination, sequence, then) -> {
          if (mayCopy.getAsBoolean()) {
            orphan(destination, sequence, then);
          } else {
            then.run();
          }
        };
    return cancellations
        .passes()
        .start((_, _, row) -> !row.isOrphan() && isPurged.test(row), mark, onRead);
  }

  private void orphan(int destination, long sequence, Runnable then) {
    destinations.cancel(
        destination,
        sequence,
        () -> {
          Stream.of(queues)
              .filter(it -> it.number() == destination)
              .forEach(it -> it.orphan(sequence));
          then.run();
        });
  }

  public RestoreDoubts doubts() {
    return doubts;
  }

  public DestinationQueues destinations() {
    return destinations;
  }

  /** The queue for new effects to a destination, or null if this node does not declare it. */
  public @Nullable DestinationQueue queue(String destination) {
    DestinationQueue queue = destinations.forNewEffects(destination);
    if (queue != null) {
      busy.add(queue);
    }
    return queue;
  }

  public DestinationQueue queueOf(OpenEffect effect) {
    return destinations.numbered(effect.destination());
  }

  public DestinationQueue queueOf(AnsweredCall outcome) {
    return destinations.numbered(outcome.destination());
  }

  public SlotTable slotsOf(int destination) {
    return destinations.numbered(destination).slots();
  }

  /** The whole effect of an outcome that has been taken, and cannot simply be closed. */
  public OpenEffect effectOf(AnsweredCall outcome) {
    return queueOf(outcome).effectOf(outcome);
  }

  /** The longest {@link Destination#keyMemory} of the declared destinations. */
  public Duration keyMemory() {
    return keyMemory;
  }

  public ExpiryWatermark watermark() {
    return watermark;
  }

  /**
   * Whether the view is open, which means that it may serve requests and appear in status. It opens
   * once every fenced receiver has confirmed the new view or the old view's lease has run out. So
   * nobody who has seen this view can afterwards see a receiver accept a call from an older one.
   */
  public boolean isOpened() {
    if (!gate.opened) {
      long nowNanos = ports.nanos();
      gate.opened = Stream.of(queues).allMatch(queue -> queue.letsViewOpen(nowNanos));
    }
    return gate.opened;
  }

  /** Whether every effect that this command led to is closed, counting uncommitted decisions. */
  public boolean isSettled(long commandId) {
    long nowNanos = ports.nanos();
    boolean open = commands.contains(commandId, nowNanos);
    // Every queue is asked, so that each follows the command from now on.
    for (DestinationQueue queue : queues) {
      open |= queue.mayStoreCommand(commandId, nowNanos);
    }
    return !open;
  }

  /** Judges the calls that have ended. A turn does this before it takes any outcome. */
  public void beforeOutcomes() {
    gate.review();
    ended.judgeAll();
  }

  /** See {@link dev.semel.outbox.close.Acknowledgements#forEachNearing}. */
  public void forEachNearingOutcome(Consumer<OpenEffect> action) {
    for (DestinationQueue queue : busy.list()) {
      queue.acknowledgements().forEachNearing(action);
    }
  }

  /** Those with handlers among so many effects that {@link #takeOutcome} is about to return. */
  public List<AnsweredCall> nextOutcomes(int count) {
    List<AnsweredCall> effects = new ArrayList<>(count);
    List<DestinationQueue> some = busy.list();
    for (int i = 0, left = count; i < some.size() && left > 0; i++) {
      left -= some.get((turn + i) % some.size()).acknowledgements().addFreshTo(effects, left);
    }
    return effects;
  }

  /**
   * An effect that has its answer, or null. The caller must close it, postpone it or queue it
   * again. Handlers that have not run yet go before retries.
   */
  public @Nullable AnsweredCall takeOutcome() {
    AnsweredCall outcome = takeInTurn(Acknowledgements::take);
    return outcome != null ? outcome : takeInTurn(Acknowledgements::takeRetry);
  }

  private @Nullable AnsweredCall takeInTurn(
      Function<Acknowledgements, @Nullable AnsweredCall> take) {
    List<DestinationQueue> some = busy.list();
    for (int i = 0; i < some.size(); i++, turn++) {
      turn = turn < some.size() ? turn : 0;
      AnsweredCall effect = take.apply(some.get(turn).acknowledgements());
      if (effect != null) {
        return effect;
      }
    }
    return null;
  }

  /** Notes what a turn has left, and lets another destination go first in the next. */
  public void afterOutcomes() {
    turn = (turn + 1) % Math.max(1, busy.list().size());
    behind = false;

    for (DestinationQueue queue : busy.list()) {
      behind |= queue.acknowledgements().hasQueued();
    }
  }

  /**
   * For how long a new effect's call or outcome has waited only for the loop's time, or 0. No
   * service, limit or hold raises it, so it shows that Semel itself is why calls fall behind.
   */
  public long behindNanos() {
    long nowNanos = ports.nanos();
    boolean outcomesAreBehind = behind && log.hasRoom();
    long nanos = 0;
    for (DestinationQueue queue : busy.list()) {
      nanos = Math.max(nanos, queue.behindNanos(outcomesAreBehind, nowNanos));
    }
    return nanos;
  }

  /** Whether the last turn left outcomes that it could have taken, given the time and the room. */
  public boolean isBehind() {
    return behind;
  }

  /**
   * Decides an effect's acknowledgement, in the same entry as what its handler has just decided.
   * Returns whether a client may be waiting for just this effect.
   */
  public boolean close(AnsweredCall outcome) {
    return queueOf(outcome).close(outcome);
  }

  /** The same for an effect that an operator closes. */
  public boolean close(OpenEffect effect) {
    return queueOf(effect).close(effect);
  }

  /** Queues an effect again whose outcome was taken, and cannot run now. */
  public void putBack(OpenEffect effect) {
    queueOf(effect).acknowledgements().putBack(effect);
  }

  /** Notes that the handler of an effect that was taken waits for the disk. */
  public void onFetching(OpenEffect effect) {
    queueOf(effect).acknowledgements().onFetching(effect);
  }

  public void onProgress() {
    cancellations.advance();
    long nowNanos = ports.nanos();
    // The time for calls may end before the last destination has had any.
    firstToCall += ports.mayCall() ? 1 : 0;
    List<DestinationQueue> callers = busy.list();
    for (int i = 0; i < callers.size(); i++) {
      callers.get(Math.floorMod(firstToCall + i, callers.size())).onProgress(nowNanos);
    }
  }

  public boolean needsPromptTicks() {
    for (DestinationQueue queue : busy.list()) {
      if (queue.needsPromptTicks()) {
        return true;
      }
    }
    return watermark.needsPromptTicks();
  }

  /** Whether no effect is open, and nothing is left of a take-over. */
  public boolean isIdle() {
    for (DestinationQueue queue : queues) {
      if (!queue.isEmpty()) {
        return false;
      }
    }
    return !needsPromptTicks();
  }

  /** How long it can do without a tick while it is idle. */
  public long sleepNanos() {
    return hasRate ? RateBroker.RENEWAL_NANOS : Long.MAX_VALUE;
  }

  public void tick() {
    ended.judgeAll();
    cancellations.advance();
    long nowNanos = ports.nanos();
    gate.review();
    destinations.tick();
    busy.tick(nowNanos);

    watermark.tick(nowNanos);
    commands.tick(nowNanos);
  }

  public void onCheckpoint(long op) {
    List.of(queues).forEach(queue -> queue.onCheckpoint(op));
    watermark.onCheckpoint(op);
  }

  /**
   * Logs third parties' answers, and returns whether all are logged and no at-most-once call is
   * open. It holds back for a moment the calls that would put that off.
   */
  public boolean finishCalls() {
    ended.judgeAll();
    boolean finished = true;
    for (DestinationQueue queue : queues) {
      finished &= queue.finishCalls();
    }
    return finished;
  }

  /**
   * Before a planned hand-over, removes the marks of effects that were never sent and logs the
   * answers that wait, so that the next primary does not have to treat either as in doubt.
   */
  public void beforeHandOver() {
    liftUnusedMarks();
    // The log may lack room for all. A new primary could not ask for an at-most-once answer again,
    // and would not believe a repeated keyed refusal, so those go first.
    List.of(queues).forEach(queue -> queue.logAnswers(effect -> effect.isUnrepeatable));
    List.of(queues).forEach(queue -> queue.logAnswers(effect -> !effect.answer().succeeded()));
    List.of(queues).forEach(queue -> queue.logAnswers(_ -> true));
  }

  /**
   * Removes the marks of effects that will not be sent soon. A fail-over would leave them in doubt.
   */
  public void liftUnusedMarks() {
    List.of(queues).forEach(queue -> queue.liftUnusedMarks());
  }

  public void stop() {
    List.of(queues).forEach(queue -> queue.stop());
  }

  public long unloggedAnswers() {
    return Stream.of(queues).mapToLong(queue -> queue.unloggedAnswers()).sum();
  }

  public long pendingOutcomes() {
    return Stream.of(queues).mapToLong(DestinationQueue::pendingOutcomes).sum();
  }

  public List<DestinationReport> report() {
    return Stream.of(queues).map(DestinationQueue::report).toList();
  }

  private void forEachOpenRow(Consumer<EffectRow> action) {
    List.of(queues).forEach(queue -> queue.forEachOpenRow(action));
  }

  private long mostOpenWithHandler() {
    return Stream.of(queues).mapToLong(DestinationQueue::mostOpenWithHandler).sum();
  }

  private long watermarkLimitSeconds() {
    return Stream.of(queues)
        .mapToLong(DestinationQueue::watermarkLimitSeconds)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
