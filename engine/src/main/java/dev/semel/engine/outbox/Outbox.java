package dev.semel.engine.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.DestinationRecord;
import dev.semel.engine.entry.EffectRow;
import dev.semel.engine.entry.GroupMetadata;
import dev.semel.engine.expiry.ExpiryWatermark;
import dev.semel.engine.outbox.effect.EffectCounts;
import dev.semel.engine.outbox.effect.OpenCommands;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.limit.RateLimiter;
import dev.semel.engine.port.Destination;
import dev.semel.engine.port.EffectId;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.report.DestinationReport;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.ViewContext;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's open effects, in one {@link DestinationQueue} for each destination. */
public final class Outbox {
  // A take-over acknowledges a part of its outcomes in each turn, so that other work can run. The
  // slices of a usual one are short enough to go unnoticed. Those of a huge one take most of the
  // loop, since its outcomes are owed already and new requests are not.
  private static final int SLICES = 16;
  private static final int SMALLEST_SLICE = 512;
  private static final int LARGEST_SLICE = 8192;

  private final ViewContext view;
  private final DecisionLog log;
  private final GroupClock clock;
  private final OpenCommands commands = new OpenCommands(this::forEachCommandId);
  private final EffectCounts counts = new EffectCounts();

  /** In order of destination number. */
  private DestinationQueue[] queues = {};

  /** Their drivers, in the same order. */
  private QueueDriver[] drivers = {};

  /** Null where a destination has no queue. */
  private @Nullable DestinationQueue[] queuesByNumber = {};

  /** The names of {@link #queues}, or null for one that takes no new effects. */
  private @Nullable String[] names = {};

  private final ExpiryWatermark watermark;
  private boolean opened;
  private boolean recoveredSinceTick;

  /**
   * Whether the last slice of a take-over left outcomes waiting. New effects wait meanwhile,
   * because those outcomes are owed already, and each call would bring another.
   */
  private boolean recovering;

  private @Nullable OutcomeListener outcomes;

  public Outbox(ViewContext view, DecisionLog log, GroupClock clock, PendingState pending) {
    this.view = view;
    this.log = log;
    this.clock = clock;

    this.watermark = new ExpiryWatermark(view, log, clock, pending, this::watermarkLimitSeconds);
  }

  /** Creates the destination queues, and starts to fence their receivers. */
  public void start(
      Collection<RateLimiter> declared, GroupMetadata metadata, OutcomeListener listener) {
    List<AppliedDestination> logged = metadata.destinations();
    outcomes = listener;
    OutboxContext context =
        new OutboxContext(
            view,
            log,
            clock,
            metadata.restoredCommandId(),
            commands,
            counts,
            () -> opened && view.primaryLog().inContact(),
            () -> recovering,
            this::onOutcome,
            this::onClosed);
    // Each destination has its own part, so that one's backlog cannot slow another.
    long budgetBytes = view.limits().effectBytes() / Math.max(1, declared.size());
    int lastNumber = logged.size();
    queuesByNumber = new DestinationQueue[1 + logged.size() + declared.size()];
    for (RateLimiter limiter : declared) {
      Destination destination = limiter.destination();
      int number = DestinationMatching.numberOf(destination, logged);
      AppliedDestination inherited =
          number == 0
              ? new AppliedDestination(DestinationRecord.of(destination))
              : logged.get(number - 1);
      DestinationQueue queue =
          new DestinationQueue(
              context, limiter, budgetBytes, number == 0 ? ++lastNumber : number, inherited, false);
      DestinationRecord record =
          inherited
              .record()
              .withKeyLifetime(DestinationMatching.keyLifetimeMillis(destination, inherited));
      if (number == 0 || !record.equals(inherited.record())) {
        queue.destinationState().update(record);
      }
      queuesByNumber[queue.number()] = queue;
    }
    for (int number = 1; number <= logged.size(); number++) {
      AppliedDestination inherited = logged.get(number - 1);
      if (needsQueue(inherited) && queuesByNumber[number] == null) {
        RateLimiter standIn = new RateLimiter(DestinationMatching.standIn(inherited.record()));
        // No other group shares the stand-in, so it gets only this group's part of the memory.
        long partBytes = budgetBytes / view.group().groupCount();
        queuesByNumber[number] =
            new DestinationQueue(context, standIn, partBytes, number, inherited, true);
      }
    }
    queues = Stream.of(queuesByNumber).filter(Objects::nonNull).toArray(DestinationQueue[]::new);
    drivers = Stream.of(queues).map(DestinationQueue::driver).toArray(QueueDriver[]::new);
    names =
        Stream.of(queues)
            .map(queue -> queue.isUndeclared() ? null : queue.name().intern())
            .toArray(String[]::new);
    tick();
  }

  /**
   * Whether a destination that this node does not declare needs a queue. It does if it has open
   * effects, or if an operator gave up an effect that the receiver could still take under an
   * earlier view's lease, because the new view must wait for that lease to end.
   */
  private static boolean needsQueue(AppliedDestination undeclared) {
    DestinationRecord record = undeclared.record();
    return undeclared.sequences().open() > 0
        || (record.forgivenThrough() > 0 && record.leaseMillis() > 0);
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

  public List<DestinationQueue> queues() {
    return List.of(queues);
  }

  /** A destination has a second queue if its kind was changed while effects were open. */
  public List<DestinationQueue> queuesNamed(String destination) {
    return Stream.of(queues).filter(queue -> queue.name().equals(destination)).toList();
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
    if (!opened) {
      long nowNanos = view.ports().nanos();
      opened = Stream.of(queues).allMatch(queue -> queue.letsViewOpen(nowNanos));
    }
    return opened;
  }

  /** Whether every effect that this command led to is closed, counting uncommitted decisions. */
  public boolean isSettled(long commandId) {
    return !commands.contains(commandId, view.ports().nanos())
        && Stream.of(queues).noneMatch(queue -> queue.scheduler().mayHoldCommand(commandId));
  }

  /**
   * Decides an effect's acknowledgement, in the same entry as what its handler has just decided.
   */
  public void close(OpenEffect effect) {
    onClosed(effect.row, queueOf(effect).close(effect));
  }

  private void onClosed(EffectRow row, boolean lastOfCommand) {
    watermark.onClosed(row);
    if (lastOfCommand) {
      requireNonNull(outcomes).onLastEffectClosed(row.commandId());
    }
    log.sealIfFull();
  }

  /**
   * Logs an effect's answer after its handler has failed, and schedules another run of the handler.
   */
  public void postpone(OpenEffect effect, ServiceAnswer answer, String why) {
    queueOf(effect).postpone(effect, answer, why);
    log.sealIfFull();
  }

  public void onProgress() {
    long commit = view.primaryLog().commit();
    long nowNanos = view.ports().nanos();
    for (QueueDriver driver : drivers) {
      driver.onProgress(commit, nowNanos);
    }
  }

  /** Starts any calls that are possible, and continues a take-over if the log has room to spare. */
  public void afterFlush() {
    onProgress();
    if (log.uncommittedBytes() < view.limits().uncommittedBytes() / 2) {
      recover();
    }
  }

  public boolean needsPromptTicks() {
    for (QueueDriver driver : drivers) {
      if (driver.needsPromptTicks()) {
        return true;
      }
    }
    return false;
  }

  public void tick() {
    long nowNanos = view.ports().nanos();
    for (QueueDriver driver : drivers) {
      driver.tick(nowNanos);
    }
    // Under heavy load afterFlush never finds room, so each tick also gives a take-over one slice.
    if (!recoveredSinceTick && log.uncommittedBytes() < 2 * view.limits().uncommittedBytes()) {
      recover();
    }
    recoveredSinceTick = false;
    watermark.tick(nowNanos);
    commands.tick(nowNanos);
    counts.moveTo(view.counters());
  }

  public void onCheckpoint(long op) {
    queues().forEach(queue -> queue.scheduler().onCheckpoint(op));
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
   * Before a planned hand-over, removes the marks of effects that were never sent, so that the next
   * primary does not have to treat them as in doubt.
   */
  public void beforeHandOver() {
    List.of(drivers).forEach(QueueDriver::liftUnusedMarks);
  }

  public void stop() {
    queues().forEach(DestinationQueue::stop);
    counts.moveTo(view.counters());
  }

  public long pendingOutcomes() {
    return Stream.of(queues).mapToLong(DestinationQueue::pendingOutcomes).sum();
  }

  public List<DestinationReport> report() {
    return Stream.of(queues).map(DestinationQueue::report).toList();
  }

  private void forEachCommandId(LongConsumer action) {
    queues().forEach(queue -> queue.table().forEachCommandId(action));
  }

  private long watermarkLimitSeconds() {
    return Stream.of(queues)
        .mapToLong(DestinationQueue::watermarkLimitSeconds)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void recover() {
    recoveredSinceTick = true;
    long owed = 0;
    for (QueueDriver driver : drivers) {
      owed += driver.inTakeOver();
    }
    int budget = Math.clamp(owed / SLICES, SMALLEST_SLICE, LARGEST_SLICE);
    boolean anyLeft = false;
    for (int i = 0; i < drivers.length && owed > 0; i++) {
      budget -= drivers[i].recover(budget);
      anyLeft |= drivers[i].hasRecovered();
    }
    recovering = anyLeft;
    if (budget == 0) {
      List.of(drivers).forEach(QueueDriver::onRecoveryBurst);
      log.requestFlush();
    }
  }

  private void onOutcome(OpenEffect effect, ServiceAnswer answer) {
    if (effect.row.intent().hasHandler()) {
      requireNonNull(outcomes).onOutcome(effect, answer);
    } else if (answer.succeeded()) {
      close(effect);
    } else {
      onClosed(effect.row, queueOf(effect).keepRefusal(effect, answer.status()));
    }
  }
}
