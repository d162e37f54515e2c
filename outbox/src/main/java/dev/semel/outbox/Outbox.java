package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.format.destination.DestinationField;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Holds;
import dev.semel.format.effect.EffectId;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.format.entry.FullRestart;
import dev.semel.format.entry.GroupMetadata;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.effect.OpenCommands;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.limit.RateLimiter;
import dev.semel.outbox.send.EndedCalls;
import dev.semel.primary.expiry.ExpiryWatermark;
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
import dev.semel.rows.Rows;
import dev.semel.vsr.port.PrimaryLog;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's open effects, in one {@link DestinationQueue} for each destination. */
public final class Outbox {
  private final GroupId group;
  private final PrimaryLog primaryLog;
  private final Rows rows;
  private final PrimaryPorts ports;
  private final Limits limits;
  private final Counters counters;
  private final MemoryBudget memory;
  private final AtomicInteger drains;
  private final DecisionLog log;
  private final GroupClock clock;
  private final OpenCommands commands = new OpenCommands(this::forEachCommandId);
  private final SendGate gate;
  private final EndedCalls ended;

  /** In order of destination number. */
  private DestinationQueue[] queues = {};

  /** Their drivers, in the same order. */
  private QueueDriver[] drivers = {};

  /** Null where a destination has no queue. */
  private @Nullable DestinationQueue[] queuesByNumber = {};

  /** The names of {@link #queues}, or null for one that takes no new effects. */
  private @Nullable String[] names = {};

  private final ExpiryWatermark watermark;
  private RestoreDoubts doubts = new RestoreDoubts(List.of());

  /** By number, the records that have no queue. */
  private final Map<Integer, DestinationRecord> unusedRecords = new TreeMap<>();

  /** The index of the queue whose outcomes are taken next. */
  private int turn;

  /** Whether the last turn left outcomes waiting. */
  private boolean behind;

  private Duration keyMemory = Duration.ZERO;

  public Outbox(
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
      PendingState pending) {
    this.group = group;
    this.primaryLog = primaryLog;
    this.rows = rows;
    this.ports = ports;
    this.limits = limits;
    this.counters = counters;
    this.memory = memory;
    this.drains = drains;
    this.log = log;
    this.clock = clock;
    this.gate = new SendGate(primaryLog);
    this.ended = new EndedCalls(log);

    this.watermark =
        new ExpiryWatermark(
            rows,
            ports,
            limits,
            memory,
            log,
            clock,
            pending,
            this::watermarkLimitSeconds,
            this::mostOpenWithHandler);
  }

  /** Creates the destination queues, and starts to fence their receivers. */
  public void start(Collection<RateLimiter> declared, GroupMetadata metadata) {
    if (metadata.wasRestoredInPlace()) {
      DestinationMatching.retireUnjumped(metadata, group.cluster(), log);
    }
    doubts = RestoreDoubts.of(metadata);
    List<AppliedDestination> logged = metadata.destinations();

    QueueParts.Common common =
        new QueueParts.Common(
            group,
            primaryLog,
            rows,
            ports,
            limits,
            counters,
            memory,
            drains,
            log,
            clock,
            commands,
            ended,
            FullRestart.of(metadata),
            doubts,
            Math.max(1, declared.size()));
    int lastNumber = logged.size();
    queuesByNumber = new DestinationQueue[1 + logged.size() + declared.size()];
    for (RateLimiter limiter : declared) {
      Destination destination = limiter.destination();
      keyMemory = Collections.max(List.of(keyMemory, destination.keyMemory()));
      int number = DestinationMatching.numberOf(destination, logged);
      AppliedDestination inherited =
          number == 0
              ? new AppliedDestination(
                  DestinationMatching.newRecord(destination, metadata, ports.random()))
              : logged.get(number - 1);
      DestinationQueue queue =
          new DestinationQueue(
              common, gate, limiter, number == 0 ? ++lastNumber : number, inherited, false);
      DestinationRecord record = queue.destinationState.record();
      long lifetimeMillis = DestinationMatching.keyLifetimeMillis(destination, inherited);
      Holds holds =
          number == 0 ? DestinationMatching.firstHolds(record.name(), logged) : record.holds();
      DestinationRecord matched = record.withKeyLifetime(lifetimeMillis).withHolds(holds);
      if (number == 0 || !matched.equals(record)) {
        queue.destinationState.update(matched);
      }
      queuesByNumber[queue.number] = queue;
    }
    for (int number = 1; number <= logged.size(); number++) {
      AppliedDestination inherited = logged.get(number - 1);
      RateLimiter finisher = finisherOf(inherited, declared);
      if (finisher != null) {
        DestinationQueue queue =
            new DestinationQueue(common, gate, finisher, number, inherited, false);
        long lifetimeMillis =
            DestinationMatching.keyLifetimeMillis(finisher.destination(), inherited);
        queue.destinationState.update(
            queue.destinationState.record().withKeyLifetime(lifetimeMillis));
        queuesByNumber[number] = queue;
      } else if (needsQueue(inherited) && queuesByNumber[number] == null) {
        RateLimiter standIn = new RateLimiter(DestinationMatching.standIn(inherited.record()));

        queuesByNumber[number] =
            new DestinationQueue(common, gate, standIn, number, inherited, true);
      } else if (queuesByNumber[number] == null) {
        unusedRecords.put(number, inherited.record());
      }
    }
    queues = Stream.of(queuesByNumber).filter(Objects::nonNull).toArray(DestinationQueue[]::new);
    for (DestinationQueue queue : queues) {
      queue.destinationState.whenRollbackIsProved(() -> onRollbackProved(queue.name()));
    }
    drivers = Stream.of(queues).map(queue -> queue.driver).toArray(QueueDriver[]::new);
    names =
        Stream.of(queues)
            .map(
                queue ->
                    queue.undeclared || queue.destinationState.record().isRetired()
                        ? null
                        : queue.name().intern())
            .toArray(String[]::new);
    tick();
  }

  /**
   * The settings by which a retired destination is called, while it has effects or owes a fence.
   */
  private static @Nullable RateLimiter finisherOf(
      AppliedDestination logged, Collection<RateLimiter> declared) {
    DestinationRecord record = logged.record();
    boolean hasWork = logged.sequences().open() > 0 || record.restore().isPending();
    return declared.stream()
        .filter(
            it ->
                record.isRetired()
                    && hasWork
                    && DestinationMatching.matches(record, it.destination()))
        .findAny()
        .orElse(null);
  }

  public RestoreDoubts doubts() {
    return doubts;
  }

  /**
   * Whether a destination that this node does not declare needs a queue. It does if it has open
   * effects, or if an operator gave up an effect that the receiver could still take under an
   * earlier view's lease, because the new view must wait for that lease to end.
   */
  private static boolean needsQueue(AppliedDestination undeclared) {
    DestinationRecord record = undeclared.record();
    return undeclared.sequences().open() > 0
        || (record.receiver().forgivenThrough() > 0 && record.leaseMillis() > 0);
  }

  /** The queue for new effects to a destination, or null if this node does not declare it. */
  @SuppressWarnings("ReferenceEquality") // Applications mostly name destinations by literals.
  public @Nullable DestinationQueue queue(String destination) {
    for (int i = 0; i < names.length; i++) {
      if (names[i] == destination) {
        return queues[i];
      }
    }
    int index = Arrays.asList(names).indexOf(destination);
    return index < 0 ? null : queues[index];
  }

  /** The longest {@link Destination#keyMemory} of the declared destinations. */
  public Duration keyMemory() {
    return keyMemory;
  }

  public ExpiryWatermark watermark() {
    return watermark;
  }

  public List<DestinationQueue> queues() {
    return List.of(queues);
  }

  /**
   * A destination has a second queue if its kind was changed, or the log restored, while effects
   * were open.
   */
  public List<DestinationQueue> queuesNamed(String destination) {
    return Stream.of(queues).filter(queue -> queue.name().equals(destination)).toList();
  }

  /** Pauses or resumes every kind that has had this name, since any may be declared again. */
  public void setPaused(String destination, boolean paused) {
    changeHolds(
        destination::equals,
        record ->
            paused
                ? record.withHold(Hold.PAUSE, "")
                : record.withHolds(record.holds().without(Hold.PAUSE::equals)));
  }

  public void release(Predicate<String> named) {
    changeHolds(
        named,
        record ->
            record
                .withHolds(record.holds().without(Hold::endsOnRelease))
                .withFields(record.fields().with(DestinationField.RELEASED_OP, log.tipOp())));
  }

  /**
   * A log that has gone back may repeat its calls to any destination, not only to the one that
   * shows it.
   */
  private void onRollbackProved(String witness) {
    String why =
        "the receiver of "
            + witness
            + " shows that this group's log has gone back in time, so calls could repeat actions."
            + " Restore the cluster, or resolve the open effects by the services' records before you release them";
    changeHolds(name -> !name.equals(witness), record -> record.withHold(Hold.ROLLBACK, why));
    ports.warn("every destination is held: " + why, null);
  }

  private void changeHolds(Predicate<String> named, UnaryOperator<DestinationRecord> change) {
    for (DestinationQueue queue : queues) {
      if (named.test(queue.name())) {
        queue.controls.changeHolds(change.apply(queue.destinationState.record()));
      }
    }
    for (Map.Entry<Integer, DestinationRecord> unused : unusedRecords.entrySet()) {
      DestinationRecord record = unused.getValue();
      if (named.test(record.name())) {
        unused.setValue(change.apply(record));
        log.entry().destination(unused.getKey(), unused.getValue());
      }
    }
  }

  /** The ID of an effect, which may be closed, and of an earlier history. */
  public EffectId effectId(int destination, long sequence) {
    DestinationQueue queue = queuesByNumber[destination];
    DestinationRecord record =
        queue != null
            ? queue.destinationState.record()
            : requireNonNull(unusedRecords.get(destination));
    return new EffectId(record.history(group.cluster()), group.group(), destination, sequence);
  }

  public DestinationQueue queueOf(OpenEffect effect) {
    return requireNonNull(queuesByNumber[effect.destination()]);
  }

  public @Nullable DestinationQueue queueOf(EffectId id) {
    return Stream.of(queues)
        .filter(queue -> queue.effectId(id.sequence()).equals(id))
        .findFirst()
        .orElse(null);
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
      open |= queue.scheduler.mayHoldCommand(commandId, nowNanos);
    }
    return !open;
  }

  /** Judges the calls that have ended. A turn does this before it takes any outcome. */
  public void beforeOutcomes() {
    ended.judgeAll();
  }

  /** Shows the effects that {@link #takeOutcome} is about to return. */
  public void forEachOutcome(Consumer<OpenEffect> action) {
    for (DestinationQueue queue : queues) {
      queue.acknowledgements.answered().forEach(action);
    }
  }

  /**
   * An effect that has its answer, or null. The caller must close it, postpone it or queue it
   * again. This view's answers go first, then those that a take-over has found, then retries.
   */
  public @Nullable OpenEffect takeOutcome() {
    for (int i = 0; i < queues.length; i++, turn = (turn + 1) % queues.length) {
      OpenEffect effect = queues[turn].acknowledgements.take();
      if (effect != null) {
        return effect;
      }
    }
    for (int i = 0; i < queues.length; i++, turn = (turn + 1) % queues.length) {
      if (drivers[turn].hasRecovered() && drivers[turn].recover()) {
        return queues[turn].acknowledgements.take();
      }
    }
    for (int i = 0; i < queues.length; i++, turn = (turn + 1) % queues.length) {
      OpenEffect effect = queues[turn].acknowledgements.takeRetry();
      if (effect != null) {
        return effect;
      }
    }
    return null;
  }

  /** Notes what a turn has left, and lets another destination go first in the next. */
  public void afterOutcomes() {
    turn = turn + 1 < queues.length ? turn + 1 : 0;
    behind = false;
    gate.recovering = false;
    for (QueueDriver driver : drivers) {
      behind |= driver.hasOutcome();
      gate.recovering |= driver.hasRecovered();
    }
  }

  /** Whether the last turn left outcomes that it could have taken, given the time and the room. */
  public boolean isBehind() {
    return behind;
  }

  /**
   * Decides an effect's acknowledgement, in the same entry as what its handler has just decided.
   * Returns whether a client may be waiting for just this effect.
   */
  public boolean close(OpenEffect effect) {
    watermark.onClosed(effect.row);
    return queueOf(effect).close(effect);
  }

  public void onProgress() {
    long nowNanos = ports.nanos();
    for (QueueDriver driver : drivers) {
      driver.onProgress(nowNanos);
    }
  }

  public boolean needsPromptTicks() {
    for (QueueDriver driver : drivers) {
      if (driver.needsPromptTicks()) {
        return true;
      }
    }
    return watermark.needsPromptTicks();
  }

  public void tick() {
    ended.judgeAll();
    long nowNanos = ports.nanos();
    for (QueueDriver driver : drivers) {
      driver.tick(nowNanos);
    }

    watermark.tick(nowNanos);
    commands.tick(nowNanos);
  }

  public void onCheckpoint(long op) {
    queues().forEach(queue -> queue.onCheckpoint(op));
    watermark.onCheckpoint(op);
  }

  /** Holds back at-most-once calls for a moment, and returns whether none is open. */
  public boolean finishCalls() {
    boolean finished = true;
    for (QueueDriver driver : drivers) {
      finished &= driver.finishCalls();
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
    queues().forEach(queue -> queue.logAnswers(DestinationKind.AT_MOST_ONCE, _ -> true));
    queues()
        .forEach(queue -> queue.logAnswers(DestinationKind.IDEMPOTENCY_KEY, it -> !it.succeeded()));
    queues()
        .forEach(
            queue -> queue.logAnswers(DestinationKind.IDEMPOTENCY_KEY, ServiceAnswer::succeeded));
  }

  /**
   * Removes the marks of effects that will not be sent soon. A fail-over would leave them in doubt.
   */
  public void liftUnusedMarks() {
    List.of(drivers).forEach(QueueDriver::liftUnusedMarks);
  }

  public void stop() {
    List.of(drivers).forEach(QueueDriver::stop);
    watermark.stop();
  }

  public long pendingOutcomes() {
    return Stream.of(queues).mapToLong(DestinationQueue::pendingOutcomes).sum();
  }

  public List<DestinationReport> report() {
    return Stream.of(queues).map(DestinationQueue::report).toList();
  }

  private void forEachCommandId(LongConsumer action) {
    queues().forEach(queue -> queue.table.effects().forEach(each -> action.accept(each.commandId)));
  }

  private long mostOpenWithHandler() {
    return Stream.of(queues).mapToLong(queue -> queue.sequences.mostOpenWithHandler()).sum();
  }

  private long watermarkLimitSeconds() {
    return Stream.of(queues)
        .mapToLong(DestinationQueue::watermarkLimitSeconds)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
