package dev.semel.outbox.schedule;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.base.LogLimiter;
import dev.semel.calls.CallEvent;
import dev.semel.calls.CallEvent.Fact;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.calls.CallStep.Action;
import dev.semel.calls.CallStep.Park;
import dev.semel.calls.CallStep.Wait;
import dev.semel.format.DueKind;
import dev.semel.format.Range;
import dev.semel.format.destination.DestinationKind;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RangeList;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.schedule.StoredEffects.Place;
import dev.semel.outbox.withdraw.Withdrawals;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.state.DecisionLog;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds one destination's effects that wait for a time or an operator, and passes on those that are
 * due. It also decides which effects leave memory. A checkpoint has stored their rows by then.
 */
public final class Scheduler {
  /** The reason that operators see for a spilled retry, whose last error was only in memory. */
  public static final String WHY_SPILLED =
      "it failed, and was set aside with many others to be tried in turn";

  /**
   * An effect that goes back to the store rests this long for each one there. So however many keep
   * failing, a queue moves at most 4,000 rows of the index a second.
   */
  private static final long REST_NANOS_PER_ROW = TimeUnit.MICROSECONDS.toNanos(250);

  /**
   * A longer wait is served in parts. An operator can end it without finding the effect's row in
   * the index, and a later primary would go by that row.
   */
  private static final long LONGEST_INDEXED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final String SET_THE_CLOCKS = "; set them, or start the absent nodes";

  private static final long TRIM_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrimaryPorts ports;
  private final int window;
  private final Counters counters;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final StoredEffects stored;
  private final StoredCommands storedCommands;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;

  // Pending outcomes need no call, and a first retry must not wait behind effects that keep
  // failing or have had their turn, so each of the three has its own order.
  private final RetryQueue outcomes;
  private final RetryQueue earlyRetries;
  private final RetryQueue lateRetries;
  private final List<RetryQueue> queues;

  private final Set<OpenEffect> parked = new LinkedHashSet<>();

  /** Takes a due effect that is to be asked about and not sent, and returns whether it did. */
  private final Predicate<OpenEffect> askAbout;

  private final CallFates fates;
  private final Withdrawals withdrawals;

  private final LogLimiter refusalWarnings = LogLimiter.perPeriod(1, Duration.ofSeconds(1));

  private long checkpointOp;
  private long trimDueNanos;

  public Scheduler(
      PrimaryPorts ports,
      Limits limits,
      Counters counters,
      DecisionLog log,
      DestinationState destinationState,
      EffectTable table,
      StoredEffects stored,
      StoredCommands storedCommands,
      Function<DueKind, RetryQueue> newQueue,
      ReadyQueues ready,
      ProgressLog progress,
      Acknowledgements acknowledgements,
      Predicate<OpenEffect> askAbout,
      CallFates fates,
      Withdrawals withdrawals) {
    this.ports = ports;
    this.window = limits.window();
    this.counters = counters;
    this.log = log;
    this.destinationState = destinationState;
    this.table = table;
    this.stored = stored;
    this.storedCommands = storedCommands;
    this.ready = ready;
    this.progress = progress;
    this.acknowledgements = acknowledgements;
    this.askAbout = askAbout;
    this.fates = fates;
    this.withdrawals = withdrawals;
    trimDueNanos = ports.nanos();
    outcomes = newQueue.apply(DueKind.OUTCOME);
    earlyRetries = newQueue.apply(DueKind.EARLY_RETRY);
    lateRetries = newQueue.apply(DueKind.LATE_RETRY);
    queues = List.of(outcomes, earlyRetries, lateRetries);
    // A restore may have changed any effect, and each must be marked, so the survey loads them all.
    if (!destinationState.record().restore().isPending()) {
      queues.forEach(RetryQueue::inherit);
    }
  }

  /** How much of a backlog is enough in memory, so that its calls never wait for a read. */
  public static int backlogInMemory(int window) {
    return Math.ceilDiv(window, 8);
  }

  public boolean isCheckpointed(long op) {
    return op <= checkpointOp;
  }

  /** Whether effects that need only their turn may be waiting in the store. */
  public boolean hasBacklog() {
    return !stored.isSurveyed() || stored.hasBacklog();
  }

  /** Whether the first rows that earlier views have left in the index are still being read. */
  public boolean awaitsIndex() {
    return outcomes.awaitsFirstPage()
        || earlyRetries.awaitsFirstPage()
        || lateRetries.awaitsFirstPage();
  }

  /** How many effects wait for another call, in memory or in the store. */
  public long failedEffects() {
    return ready.retryCount() + earlyRetries.size() + lateRetries.size();
  }

  public boolean hasDueOutcomes(long nowNanos) {
    return outcomes.hasDue(nowNanos);
  }

  public void backOff(OpenEffect effect, long nanos) {
    table.recount(effect); // Its row may have gained or lost a held refusal.
    effect.backOff(ports.nanos() + (fates.isCalledOff(effect) ? 0 : nanos));
    queueOf(effect).add(effect);
  }

  /** Queues an effect of an earlier view, once the wait that its service asked for is over. */
  public void queueInherited(OpenEffect effect) {
    if (effect.attempts() > 0 || fates.isCalledOff(effect)) {
      awaitRetry(effect);
    } else {
      ready.addOld(effect);
    }
  }

  /** Retries a loaded effect apart from the backlog, after the wait that was asked for. */
  public void awaitRetry(OpenEffect effect) {
    long waitNanos = progress.waitNanos(effect);
    if (waitNanos > 0) {
      effect.explain("the service has asked for a wait");
    }
    backOff(effect, waitNanos);
  }

  /** Tries the call or the handler of an effect again. */
  public void resume(OpenEffect effect) {
    if (effect.isAnswered()) {
      acknowledgements.retry(effect);
    } else if (!askAbout.test(effect)) {
      ready.addRetry(effect);
    }
  }

  /** Takes a step that makes an effect unknown. */
  public void makeUnknown(OpenEffect effect, Park reason) {
    String detail = reason == Park.KEY_MOVED ? whyMoved(effect) : "";
    effect.tell(new CallEvent.Parked(reason));
    onUnknown(effect, detail);
  }

  private String whyMoved(OpenEffect effect) {
    String first = requireNonNull(effect.state().mark()).address();
    return first.startsWith(destinationState.channel().address().replaceFirst("/$", ""))
        ? "the credentials or the account have changed since it was first tried, so its key may mean nothing now; set `account` before you replace credentials"
        : "it was first tried at " + first + ", and its key means nothing elsewhere";
  }

  /** Logs that the rules have made an effect unknown, and parks it for an operator. */
  public void onUnknown(OpenEffect effect, String detail) {
    String why = progress.logUnknown(effect, detail);
    park(effect);
    String name = destinationState.record().name();
    ports.warn("effect " + effect + " for " + name + " is unknown: " + why, null);
  }

  /**
   * Closes a refused effect that has no handler, and returns whether it was its command's last in
   * memory. The application never hears of it, so its row is parked until an operator discards it.
   */
  public boolean keepRefusal(OpenEffect effect) {
    int status = effect.answer().status();
    boolean wasLast = table.remove(effect);

    progress.amendWithinDecision(
        effect, effect.row().withoutOnceName().refused(effect.answer(), true));
    effect.close();
    CallState state = fates.histories().resumed(effect.row(), null);
    OpenEffect kept =
        new OpenEffect(destinationState, effect.sequence, effect.row(), effect.op(), state);
    table.add(kept);
    park(kept);
    table.counts().closed++;
    counters.count(Event.UNHANDLED_REFUSAL);
    String name = destinationState.record().name();
    if (refusalWarnings.allows(name, ports.nanos())) {
      String what = name + " refused effect " + effect + " with HTTP " + status;
      ports.warn(what + ", and it has no outcome handler", null);
    }
    return wasLast;
  }

  public void park(OpenEffect effect) {
    effect.park();
    parked.add(effect);
  }

  /** Removes an effect that is backing off or parked, because an operator is acting on it. */
  public void release(OpenEffect effect) {
    Invariant.check(
        parked.remove(effect) || queues.stream().anyMatch(queue -> queue.remove(effect)),
        "the scheduler holds each effect that is set aside");
  }

  /**
   * Logs that an effect is cancelled. If it gets no further call, it waits for no turn or retry.
   */
  public void cancel(OpenEffect effect) {
    effect.callOff();
    withdrawals.cancel(effect);
    if (effect.stage() == Stage.QUEUED && fates.isCalledOff(effect)) {
      ready.withdraw(effect);
      backOff(effect, 0);
    } else if (effect.stage() == Stage.BACKING_OFF && fates.isCalledOff(effect)) {
      release(effect);
      waitOn(effect, 0);
    }
  }

  /** After a release, a held refusal is the outcome, and waits no longer for a second call. */
  public void onHoldsChanged() {
    ready.offerRetries(
        effect -> {
          boolean isBelieved = fates.next(effect) == Action.BELIEVE;
          if (isBelieved) {
            backOff(effect, 0);
          }
          return isBelieved;
        });
  }

  /** Passes on the effects in memory that are due, as far as there is room for them. */
  public void resumeDue(long nowNanos) {
    for (RetryQueue queue : queues) {
      for (OpenEffect effect; hasRoomAfter(queue, 0) && (effect = queue.poll(nowNanos)) != null; ) {
        passOn(effect);
      }
    }
  }

  /** The same for an effect that has just been loaded because it is due. */
  public void resumeLoaded(OpenEffect effect) {
    effect.backOff(ports.nanos());
    passOn(effect);
  }

  /**
   * Takes the step of an effect that is due, if that needs no call. A step that depends on this
   * node's settings waits for the call's turn, so a paused or undeclared destination takes none.
   */
  private void passOn(OpenEffect effect) {
    CallStep step = fates.next(effect);
    // The row of a cancelled effect is about to say so, and must before the effect ends.
    boolean isCancelled = effect.hasTerms && effect.row().isCancelled();
    if (step == Action.BELIEVE && !destinationState.mayLogBeBehind()) {
      effect.tell(Fact.BELIEVED);
      acknowledgements.acknowledge(effect);
    } else if (step == Action.WITHDRAW
        && isCancelled
        && log.hasRoom()
        && !destinationState.mayLogBeBehind()) {
      withdrawals.withdraw(effect);
      resume(effect);
    } else if (step == Park.RECALLED && isCancelled) {
      makeUnknown(effect, Park.RECALLED);
    } else {
      waitOrResume(effect, step);
    }
  }

  private void waitOrResume(OpenEffect effect, CallStep step) {
    switch (step) {
      case Action.BELIEVE, Action.WITHDRAW, Park.RECALLED -> {}
      case Wait.RELEASE -> effect.explain(fates.histories().awaitRelease());
      case Wait.CLOCKS ->
          effect.explain(
              "the clocks of the group's nodes do not show whether its deadline has passed"
                  + SET_THE_CLOCKS);
      default -> {
        resume(effect);
        return;
      }
    }
    waitOn(effect, SECOND_NANOS);
  }

  /** Takes an effect whose turn has come, and whose step is no call. */
  public void onNoCall(OpenEffect effect, CallStep step) {
    switch (step) {
      case Park reason when reason != Park.RECALLED -> makeUnknown(effect, reason);
      case Wait.KEY_CLOCKS -> {
        effect.explain(
            "the clocks of the group's nodes do not show that its key is still young"
                + SET_THE_CLOCKS);
        backOff(effect, SECOND_NANOS);
      }
      default -> backOff(effect, 0);
    }
  }

  private void waitOn(OpenEffect effect, long nanos) {
    effect.waitOn(ports.nanos() + nanos);
    queueOf(effect).add(effect);
  }

  /**
   * A queue whose stored effects are due and would find room, or null.
   *
   * @param beingAsked how many effects are waiting for a receiver to say what it has taken
   */
  public @Nullable RetryQueue queueToLoad(int beingAsked) {
    MemoryShare memory = table.memory();
    for (RetryQueue queue : queues) {
      if (queue.hasStoredDue(0)
          && hasRoomAfter(queue, beingAsked)
          && memory.hasRoomForRead(
              queue.equals(outcomes) || ready.retryCount() + beingAsked == 0)) {
        return queue;
      }
    }
    return null;
  }

  private boolean hasRoomAfter(RetryQueue queue, int beingAsked) {
    return queue.equals(outcomes)
        ? acknowledgements.hasRoomForRetry()
        : ready.retryCount() + beingAsked <= (queue.equals(lateRetries) ? window / 4 : window);
  }

  public void tick(long nowNanos) {
    if (nowNanos - trimDueNanos >= 0) {
      trimDueNanos = nowNanos + TRIM_PERIOD_NANOS;
      trim();
      storedCommands.forgetUnasked(nowNanos);
    }
  }

  /** Spills what the store now has, if too many or too large effects wait. */
  public void onCheckpoint(long op) {
    checkpointOp = op;
    trim();
    MemoryShare memory = table.memory();
    ready.spillFresh(memory.isFull() ? 0 : window, each -> spill(each, Place.BACKLOG));
    if (ready.oldCount() > backlogInMemory(window) || memory.isFull()) {
      // One that was read from the store has no op. It stays, since it would soon be read again.
      ready.spillOld(each -> each.op() > 0 && spill(each, Place.BACKLOG));
    }
    if (memory.isFull()) {
      // One that has waited its turn in the store keeps it, or it might never be tried.
      ready.offerRetries(each -> !each.isReloaded() && spillToIndex(each));
    }
  }

  /** Spills parked effects, and those that are due last, until the rest fit in memory. */
  public void trim() {
    trim(parked, each -> spill(each, each.isKeptRefusal() ? Place.REFUSED : Place.SET_ASIDE));
    queues.forEach(queue -> trim(queue.latestFirst(), this::spillToIndex));
  }

  private void trim(Collection<OpenEffect> waiting, Predicate<OpenEffect> spill) {
    for (Iterator<OpenEffect> effects = waiting.iterator();
        effects.hasNext() && (waiting.size() > window / 2 || table.memory().isFull()); ) {
      if (spill.test(effects.next())) {
        effects.remove();
      }
    }
  }

  /** The sequences up to {@code issued} whose acknowledgements are certainly decided. */
  public List<Range> closedRanges(long issued) {
    RangeList open = new RangeList();
    destinationState.record().restore().gaps().forEach(gap -> open.add(gap.first(), gap.last()));
    stored.addTo(open);
    table.addUnanswered(open, progress.pendingOutcomes() + progress.refusals() > 0);
    return open.gapsThrough(issued);
  }

  private RetryQueue queueOf(OpenEffect effect) {
    return effect.isAnswered() || fates.isCalledOff(effect)
        ? outcomes
        : effect.keepsFailing() || effect.hasWaitedInLine() ? lateRetries : earlyRetries;
  }

  private boolean spillToIndex(OpenEffect effect) {
    if (!log.hasRoomForFreeing() || !spill(effect, Place.SET_ASIDE)) {
      return false;
    }
    if (destinationState.record().kind() == DestinationKind.FENCED
        && effect.state().phase() == CallState.Open.WAITING) {
      stored.noteDoubt(effect.sequence, effect.state().doubt());
    }
    RetryQueue queue = queueOf(effect);
    long waitNanos = effect.stage() == Stage.BACKING_OFF ? effect.dueNanos() - ports.nanos() : 0;
    waitNanos = Math.min(waitNanos, LONGEST_INDEXED_NANOS);
    if (effect.keepsFailing() || effect.isReloaded()) {
      waitNanos = Math.max(waitNanos, queue.storedCount() * REST_NANOS_PER_ROW);
    }
    queue.store(effect, waitNanos);
    return true;
  }

  /** Drops an effect from the table, unless the store still lacks its current row. */
  private boolean spill(OpenEffect effect, Place place) {
    if (!isCheckpointed(effect.op())) {
      return false;
    }
    table.remove(effect);
    stored.add(place, effect.sequence, effect.row());
    storedCommands.onSpilled(effect);
    counters.count(Event.EFFECT_SPILLED);
    return true;
  }
}
