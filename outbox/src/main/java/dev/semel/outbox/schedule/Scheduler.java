package dev.semel.outbox.schedule;

import dev.semel.base.Invariant;
import dev.semel.format.Range;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.OpenEffect.Stage;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RangeList;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Orders one destination's waiting effects by the time at which they are due. Those that are due
 * move to the {@link ReadyQueues}. When memory is short, those that are due last are spilled. A
 * checkpoint has stored their rows by then, so spilling writes nothing and keeps only a sequence.
 */
public final class Scheduler {
  /** The reason that operators see for a spilled retry, whose last error was only in memory. */
  public static final String WHY_SPILLED =
      "it failed, and was set aside with many others to be tried in turn";

  /** An unknown effect is looked at this often, so that the age of the oldest stays current. */
  private static final long PARKED_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A stuck effect loses its count when it is spilled, so it rests for the longest back-off. */
  private static final long LEAST_STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long TRIM_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrimaryPorts ports;
  private final Limits limits;
  private final Counters counters;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;

  /** The effects in memory that are backing off or parked. */
  private final TreeSet<OpenEffect> byDueTime = new TreeSet<>(Scheduler::compare);

  private final InheritedEffects inherited;
  private final SpilledEffects unsent;
  private final SpilledEffects stuck;
  private final SpilledEffects outcomes;
  private final StoredCommands storedCommands;

  /** Takes a due effect that is to be asked about and not sent, and returns whether it did. */
  private final Predicate<OpenEffect> askAbout;

  /** Whether a due effect must go on waiting for an operator. */
  private final Predicate<OpenEffect> isHeld;

  private long checkpointOp;
  private long trimDueNanos;

  public Scheduler(
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      DestinationState destinationState,
      EffectTable table,
      InheritedEffects inherited,
      ReadyQueues ready,
      ProgressLog progress,
      Acknowledgements acknowledgements,
      Predicate<OpenEffect> askAbout,
      Predicate<OpenEffect> isHeld) {
    this.ports = ports;
    this.limits = limits;
    this.counters = counters;
    this.destinationState = destinationState;
    this.table = table;
    this.inherited = inherited;
    this.ready = ready;
    this.progress = progress;
    this.acknowledgements = acknowledgements;
    trimDueNanos = ports.nanos();
    unsent = new SpilledEffects(trimDueNanos);
    stuck = new SpilledEffects(trimDueNanos);
    outcomes = new SpilledEffects(trimDueNanos);
    this.askAbout = askAbout;
    this.isHeld = isHeld;
    storedCommands =
        new StoredCommands(
            inherited,
            each -> inherited.mayHold(each) || spilled().anyMatch(set -> set.contains(each)));
  }

  /** How much of a backlog is enough in memory, so that its calls never wait for a read. */
  public static int backlogInMemory(int window) {
    return Math.ceilDiv(window, 8);
  }

  /** The spilled effects of this view that have had no call. They are all due. */
  public SpilledEffects unsent() {
    return unsent;
  }

  /** The spilled effects that have failed or are unknown. */
  public SpilledEffects stuck() {
    return stuck;
  }

  /** The spilled pending outcomes. They need no call, so they do not queue behind retries. */
  public SpilledEffects outcomes() {
    return outcomes;
  }

  private Stream<SpilledEffects> spilled() {
    return Stream.of(unsent, stuck, outcomes);
  }

  public StoredCommands storedCommands() {
    return storedCommands;
  }

  public boolean isCheckpointed(long op) {
    return op <= checkpointOp;
  }

  /** Whether effects that need only their turn are waiting in the store. */
  public boolean hasBacklog() {
    return !inherited.isEmpty() || !unsent.isEmpty();
  }

  public void backOff(OpenEffect effect, long nanos) {
    effect.backOff(ports.nanos() + nanos);
    byDueTime.add(effect);
  }

  /** Queues an effect of an earlier view, once the wait that its service asked for is over. */
  public void queueInherited(OpenEffect effect) {
    if (progress.waitNanos(effect) > 0) {
      awaitRetry(effect);
    } else if (effect.keepsFailing()) {
      // The backlog is read on past it. While it rests, it is spilled if memory is short.
      backOff(effect, SECOND_NANOS);
    } else {
      queueOld(effect);
    }
  }

  /** Queues an effect of the backlog for its first call. */
  public void queueOld(OpenEffect effect) {
    ready.addOld(effect);
  }

  /** Retries an inherited effect apart from the backlog, after the wait that was asked for. */
  public void awaitRetry(OpenEffect effect) {
    long waitNanos = progress.waitNanos(effect);
    if (waitNanos > 0) {
      effect.explain("the service has asked for a wait");
    }
    backOff(effect, waitNanos);
  }

  /** Tries the call or the handler of an effect again. */
  public void resume(OpenEffect effect) {
    if (effect.row().progress() instanceof EffectProgress.Answered(ServiceAnswer answer)) {
      acknowledgements.retry(effect, answer);
    } else if (!askAbout.test(effect)) {
      ready.addRetry(effect);
    }
  }

  /** Logs that an effect needs an operator, and parks it. */
  public void makeUnknown(OpenEffect effect, String why) {
    progress.amend(effect, new EffectProgress.Unknown(why));
    if (!effect.isInDoubt()) {
      effect.addDoubt(Doubt.UNANSWERED);
    }
    park(effect);
    String name = destinationState.record().name();
    ports.warn("effect " + effect + " for " + name + " is unknown: " + why, null);
  }

  public void park(OpenEffect effect) {
    effect.park(ports.nanos() + PARKED_NANOS);
    byDueTime.add(effect);
  }

  /** Removes an effect that is backing off or parked, because an operator is acting on it. */
  public void release(OpenEffect effect) {
    Invariant.check(byDueTime.remove(effect), "an effect that is set aside has a due time");
  }

  public void tick(long nowNanos) {
    while (!byDueTime.isEmpty() && nowNanos - byDueTime.first().dueNanos() >= 0) {
      OpenEffect effect = byDueTime.removeFirst();
      if (effect.stage() == Stage.PARKED) {
        schedule(effect, PARKED_NANOS);
      } else if (isHeld.test(effect)) {
        schedule(effect, SECOND_NANOS);
      } else if (!waitsBehindStored(effect, nowNanos)) {
        resume(effect);
      } else if (!spill(effect, effect.isAnswered() ? outcomes : stuck, nowNanos)) {
        schedule(effect, TRIM_PERIOD_NANOS); // A checkpoint has yet to store its row.
      }
    }
    if (nowNanos - trimDueNanos >= 0) {
      trimDueNanos = nowNanos + TRIM_PERIOD_NANOS;
      trim();
      storedCommands.forgetUnasked(nowNanos);
    }
  }

  /**
   * Whether a retry that is due must queue in the store. Those in memory would otherwise go round
   * and round, and leave no room for the stored ones that were due before them.
   */
  private boolean waitsBehindStored(OpenEffect effect, long nowNanos) {
    if (effect.isAnswered()) {
      return !acknowledgements.hasRoomForRetry()
          || (outcomes.anyOverdue(nowNanos) && isCheckpointed(effect.op()));
    }
    return stuck.anyOverdue(nowNanos)
        ? effect.keepsFailing() || ready.retryCount() > limits.window() / 4
        : ready.retryCount() >= limits.window() && isCheckpointed(effect.op());
  }

  /** Spills what the store now has, if too many or too large effects wait. */
  public void onCheckpoint(long op) {
    checkpointOp = op;
    inherited.onCheckpoint(op);
    trim();
    int window = limits.window();
    long nowNanos = ports.nanos();
    ready.spillFresh(table.memory().isFull() ? 0 : window, each -> spill(each, unsent, nowNanos));
    if (ready.oldCount() > backlogInMemory(window) || table.memory().isFull()) {
      // One that was read from the store has no op. It stays, since it would soon be read again.
      ready.spillOld(each -> each.op() > 0 && !each.isInDoubt() && spill(each, unsent, nowNanos));
    }
    if (table.memory().isFull()) {
      ready.spillOld(each -> each.op() > 0 && each.isInDoubt() && spill(each, stuck, nowNanos));
    }
    if (ready.retryCount() > window || table.memory().isFull()) {
      // One that has waited its turn in the store keeps it, or it might never be tried.
      ready.spillRetries(each -> !each.isReloaded() && spill(each, stuck, nowNanos));
    }
  }

  /** Spills the stored effects that are due last, until the rest fit in the window. */
  public void trim() {
    for (Iterator<OpenEffect> effects = byDueTime.descendingIterator();
        effects.hasNext()
            && (byDueTime.size() > limits.window() / 2 || table.memory().isFull()); ) {
      OpenEffect effect = effects.next();
      long nowNanos = ports.nanos();
      long leastNanos = effect.keepsFailing() ? LEAST_STUCK_NANOS : 0;
      // The added second makes up for the rounding, so that a Retry-After is never cut short.
      long waitNanos = Math.max(effect.dueNanos() - nowNanos + SECOND_NANOS, leastNanos);
      if (spill(effect, effect.isAnswered() ? outcomes : stuck, nowNanos + waitNanos)) {
        effects.remove();
      }
    }
  }

  /** Whether an effect that is only in the store may belong to this command. */
  public boolean mayHoldCommand(long commandId, long nowNanos) {
    if (!hasBacklog() && stuck.isEmpty() && outcomes.isEmpty()) {
      return false;
    }
    boolean possible =
        inherited.mayHoldCommand(commandId)
            || unsent.mayHoldCommand(commandId)
            || stuck.mayHoldCommand(commandId)
            || outcomes.mayHoldCommand(commandId);
    return storedCommands.mayHold(commandId, possible, nowNanos);
  }

  /** About the group time of the oldest command with an open effect that has been loaded. */
  public long oldestSeconds() {
    return spilled()
        .mapToLong(SpilledEffects::oldestSeconds)
        .reduce(table.oldestSeconds(), Math::min);
  }

  /**
   * A lower bound on the group time of the commands whose open effects have handlers. It is 0 while
   * such an effect may be inherited and not loaded, since its age is unknown.
   */
  public long oldestWithHandlerSeconds(long lastWithHandler) {
    return inherited.mayHoldThrough(lastWithHandler)
        ? 0
        : spilled()
            .mapToLong(SpilledEffects::oldestWithHandlerSeconds)
            .reduce(table.oldestWithHandlerSeconds(), Math::min);
  }

  /** The sequences up to {@code issued} whose acknowledgements are certainly decided. */
  public List<Range> closedRanges(long issued) {
    RangeList open = new RangeList();
    destinationState.record().restore().gaps().forEach(gap -> open.add(gap.first(), gap.last()));
    inherited.addTo(open);
    spilled().forEach(set -> set.addTo(open));
    table.addUnanswered(open, progress.pendingOutcomes() > 0);
    return open.gapsThrough(issued);
  }

  private void schedule(OpenEffect effect, long nanos) {
    effect.waitOn(ports.nanos() + nanos);
    byDueTime.add(effect);
  }

  /** Drops an effect from the table, unless the store still lacks its current row. */
  private boolean spill(OpenEffect effect, SpilledEffects to, long dueNanos) {
    if (!isCheckpointed(effect.op())) {
      return false;
    }
    table.remove(effect);
    to.add(effect, dueNanos);
    storedCommands.onSpilled(effect);
    counters.count(Event.EFFECT_SPILLED);
    return true;
  }

  private static int compare(OpenEffect one, OpenEffect other) {
    int byTime = Long.signum(one.dueNanos() - other.dueNanos());
    return byTime != 0 ? byTime : Long.compare(one.sequence, other.sequence);
  }
}
