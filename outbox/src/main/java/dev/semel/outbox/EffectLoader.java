package dev.semel.outbox;

import static java.util.Objects.requireNonNull;

import dev.semel.base.Invariant;
import dev.semel.calls.CallEvent;
import dev.semel.calls.CallState;
import dev.semel.calls.CallState.Doubt;
import dev.semel.calls.CallStep.Park;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.fate.LostHistories;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.EffectReader.Scanned;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.RetryQueue;
import dev.semel.outbox.schedule.RetryQueue.Retry;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.StoredCommands;
import dev.semel.outbox.schedule.StoredEffects;
import dev.semel.outbox.schedule.StoredEffects.Place;
import dev.semel.outbox.send.TakeOver;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Loads one destination's effects from the store into memory, and decides where each resumes. An
 * effect that was inherited from an earlier view, or restored from a copy of the log, may already
 * have been sent. It is then checked with the receiver, retried as in doubt, or left to an
 * operator.
 */
final class EffectLoader {
  /** A take-over keeps at most this many windows of inherited effects in memory. */
  private static final int WINDOWS_IN_TAKE_OVER = 8;

  /**
   * While a backlog waits, the survey takes this long over each effect. It is then unlikely to find
   * an urgent one, and a node that has just taken over has no time to spare.
   */
  private static final long SURVEY_NANOS_PER_EFFECT = TimeUnit.MICROSECONDS.toNanos(25);

  /** An operator's or a cancellation's request for one effect. */
  private record Fetch(long sequence, Runnable then) {}

  private final PrimaryPorts ports;
  private final int window;
  private final DecisionLog log;
  private final Sequences sequences;
  private final DestinationState destinationState;
  private final EffectTable table;
  private final MemoryShare memory;
  private final EffectReader reader;
  private final StoredEffects stored;
  private final StoredCommands storedCommands;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final Scheduler scheduler;
  private final TakeOver takeOver;
  private final CallFates fates;
  private final LostHistories histories;
  private final DestinationKind kind;
  private final long inheritedThrough;

  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();

  /** The effects of the present read that the receiver must be asked about. */
  private final List<OpenEffect> toCheck = new ArrayList<>();

  private long inheritedOpen;
  private long surveyDueNanos;

  /** The op of the last change to an inherited row as it was loaded. */
  private long amendedOp;

  /** Only one read runs at a time, so none can bring back a row that has changed since it began. */
  private boolean reading;

  /** Whether the last read was for fetches, which must not keep all other reads waiting. */
  private boolean othersGoNext;

  /** This view must not have emitted an effect for the destination yet. */
  EffectLoader(ViewParts view, QueueWiring parts) {
    this.ports = view.ports();
    this.window = view.limits().window();
    this.log = view.log();
    this.sequences = parts.sequences;
    this.destinationState = parts.destinationState;
    this.table = parts.table;
    this.memory = table.memory();
    this.reader = parts.reader;
    this.stored = parts.stored;
    this.storedCommands = parts.storedCommands;
    this.ready = parts.ready;
    this.progress = parts.progress;
    this.scheduler = parts.scheduler;
    this.takeOver = parts.takeOver;
    this.fates = parts.fates;
    this.histories = parts.histories;
    this.kind = destinationState.record().kind();
    this.inheritedThrough = sequences.issued();
    this.inheritedOpen = sequences.open();
    this.surveyDueNanos = ports.nanos();
  }

  /** How many effects of earlier views are still open, in memory or on disk. */
  long inheritedOpen() {
    return inheritedOpen;
  }

  void onInheritedClosed() {
    inheritedOpen--;
  }

  /** Admits the open effects that earlier views emitted after the last checkpoint. */
  void admitUnstored(AppliedDestination applied) {
    applied.stillOpen().forEach(each -> inherit(each, 0));
    askAboutInherited();
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  void fetch(long sequence, Runnable then) {
    if (isOnlyStored(sequence)) {
      fetches.add(new Fetch(sequence, then));
      serveFetches();
    } else {
      then.run();
    }
  }

  int fetching() {
    return fetches.size();
  }

  private boolean isOnlyStored(long sequence) {
    return stored.placeOf(sequence) != null;
  }

  /** Starts the most urgent read that there is room for, if any. */
  void load(long nowNanos) {
    if (kind != DestinationKind.FENCED
        && destinationState.record().restore().isPending()
        && stored.isSurveyed()) {
      destinationState.endRestore(); // Every effect of the copy has its mark by now.
    }
    long sample = ready.pickSample(sequences.issued(), nowNanos);
    if (sample != 0) {
      fetch(sample, () -> {});
    }
    // An effect that fails can leave memory again only if its row of the index can be logged.
    if (reading || scheduler.awaitsIndex() || (memory.isFull() && !log.hasRoomForFreeing())) {
      return;
    }
    RetryQueue retries =
        hasRoomToAmend() ? scheduler.queueToLoad(takeOver.askedAgain() + takeOver.size()) : null;
    if (retries != null) {
      loadDue(retries);
    } else if (stored.hasBacklog() && hasRoomForBacklog(stored.firstOfBacklog())) {
      long[] next = stored.above(Place.BACKLOG, 0, window);
      read(get(next), found -> admitBacklog(next[0], found.effects()));
    } else if (!stored.isSurveyed()
        && hasRoomToAmend()
        && (!stored.hasBacklog() || nowNanos - surveyDueNanos >= 0)) {
      read(
          stored.survey(window, Math.min(memory.readBytes(), EffectReader.PASS_BYTES)), this::sort);
    } else if (storedCommands.needsSearch()) {
      read(storedCommands.search(), storedCommands::onSearched);
    }
  }

  /**
   * Loading may change an inherited row, as it does every row after a restore. Such an effect waits
   * in no queue that would slow the reads, and cannot be spilled until a checkpoint.
   */
  private boolean hasRoomToAmend() {
    return scheduler.isCheckpointed(amendedOp) || (!memory.isFull() && !log.isAheadOfBackups());
  }

  /** Effects that a receiver may have taken are closed with no call, so they wait for no others. */
  private boolean hasRoomForBacklog(long fromSequence) {
    int waiting = ready.oldCount() + takeOver.size();
    return memory.hasRoomForRead(waiting == 0)
        && ((kind == DestinationKind.FENCED && fromSequence <= inheritedThrough)
            ? waiting < (long) WINDOWS_IN_TAKE_OVER * window
            : ready.oldCount() < Scheduler.backlogInMemory(window));
  }

  private void loadDue(RetryQueue queue) {
    SequencedMap<Long, Retry> due = queue.takeStored(Scheduler.backlogInMemory(window));
    read(
        get(due.keySet().stream().mapToLong(Long::longValue).toArray()),
        found -> {
          for (StoredEffect each : found.effects()) {
            Retry retry = requireNonNull(due.remove(each.sequence()));
            queue.onRead(retry);
            admit(each, Math.max(1, retry.attempts()), /* isDue= */ true);
          }
          for (long closed : found.closed()) {
            Retry retry = requireNonNull(due.remove(closed));
            queue.onRead(retry);
            Invariant.check(
                stored.remove(closed, retry.commandId(), retry.hasHandler())
                    == Place.INDEXED_EARLIER,
                "the store has the row of each spilled effect");
          }
          due.values().forEach(queue::putBack);
        });
  }

  private void admitBacklog(long first, List<StoredEffect> effects) {
    Invariant.check(
        !effects.isEmpty() && effects.getFirst().sequence() == first,
        "the store has the row of each effect of the backlog");
    effects.forEach(each -> admit(each, 0, /* isDue= */ true));
  }

  /**
   * Leaves the surveyed effects that need only their turn in the store. The others are loaded:
   * those in doubt, whose keys may run out, and those that wait for a handler or an operator.
   */
  private void sort(Scanned part) {
    boolean fenced = kind == DestinationKind.FENCED;
    long restoredThrough = fenced ? 0 : destinationState.record().restore().through();
    boolean loadsAll = (fenced || !stored.hasBacklog()) && hasRoomForBacklog(part.range().first());
    for (StoredEffect each : part.effects()) {
      long sequence = each.sequence();
      EffectRow row = each.row();
      if (!stored.isUnread(sequence)) {
        continue;
      }
      // A fenced effect cannot leave memory until its receiver has been asked, even if it has
      // failed.
      boolean needsOnlyItsTurn =
          row.progress() instanceof EffectProgress.Plain plain
              && (fenced || (plain.dueMillis() == 0 && !row.isCancelled()));
      if (loadsAll
          || !needsOnlyItsTurn
          || row.wouldSendChosenKey()
          || sequence <= restoredThrough
          || sequences.timesUncertain(sequence) > 0) {
        admit(each, 0, /* isDue= */ true);
      } else {
        stored.add(Place.BACKLOG, sequence, row);
      }
    }
    stored.onSurveyed(part);
    surveyDueNanos = ports.nanos() + part.effects().size() * SURVEY_NANOS_PER_EFFECT;
  }

  private void serveFetches() {
    if (reading || fetches.isEmpty()) {
      return;
    }
    long[] wanted =
        fetches.stream()
            .mapToLong(Fetch::sequence)
            .filter(this::isOnlyStored)
            .sorted()
            .distinct()
            .toArray();
    read(get(wanted), this::onFetched);
  }

  private void onFetched(EffectReader.Found found) {
    for (StoredEffect each : found.effects()) {
      // It waits for the next tick, so that an operator finds it as it was listed.
      admit(each, 0, /* isDue= */ false);
    }
    // A receiver that is down would otherwise keep any number of fetched effects in memory.
    if (memory.isFull() || takeOver.size() >= (long) WINDOWS_IN_TAKE_OVER * window) {
      toCheck.forEach(effect -> takeOver.addLater(effect, 0));
      toCheck.clear();
    }
    askAboutInherited();
    for (int left = fetches.size(); left > 0; left--) {
      Fetch fetch = fetches.remove();
      if (isOnlyStored(fetch.sequence()) && !found.closed().contains(fetch.sequence())) {
        fetches.add(fetch);
      } else {
        fetch.then().run();
      }
    }
    othersGoNext = true;
  }

  private Supplier<EffectReader.Found> get(long[] wanted) {
    return reader.get(wanted, memory.readBytes(), Selection.WHOLE);
  }

  private <T> void read(Supplier<T> task, Consumer<T> admit) {
    reading = true;
    ports.background(
        task,
        found -> {
          if (!log.isStopped()) {
            admit.accept(found);
            askAboutInherited();
            reading = false;
            if (othersGoNext) {
              othersGoNext = false;
              load(ports.nanos());
            }
            serveFetches();
            scheduler.trim();
            log.requestFlush(); // Calls and the next read start after a flush.
          }
        });
  }

  /** Puts a stored effect in memory, and passes it to the part that is to hold it. */
  private void admit(StoredEffect found, int attempts, boolean isDue) {
    EffectRow row = found.row();
    Place place = stored.remove(found.sequence(), row.commandId(), row.intent().hasHandler());
    if (place == Place.REFUSED) {
      scheduler.park(add(found, attempts, histories.resumed(row, null)));
    } else if (place == Place.SET_ASIDE) {
      reload(found, Math.max(1, attempts), isDue);
    } else if (found.sequence() <= inheritedThrough) {
      inherit(found, attempts);
    } else {
      ready.addOld(add(found, attempts, histories.resumed(row, Doubt.NONE)));
    }
  }

  /** Takes back an effect that this view has set aside. */
  private void reload(StoredEffect found, int attempts, boolean isDue) {
    Doubt doubt = stored.takeDoubt(found.sequence());
    CallState state =
        takeOver.hasSetAside(found.sequence())
            ? histories.inherited(found.sequence(), found.row())
            : histories.resumed(found.row(), doubt);
    OpenEffect effect = add(found, attempts, state);
    effect.onReloaded(Scheduler.WHY_SPILLED);
    if (effect.isUnknown()) {
      scheduler.park(effect);
    } else if (isDue && (fates.isCalledOff(effect) || progress.waitNanos(effect) == 0)) {
      scheduler.resumeLoaded(effect);
    } else {
      scheduler.awaitRetry(effect);
    }
  }

  private OpenEffect add(StoredEffect found, int attempts, CallState state) {
    long sequence = found.sequence();
    OpenEffect effect =
        new OpenEffect(destinationState, sequence, found.row(), reader.opOf(sequence), state);
    effect.onLoaded(attempts);
    table.add(effect);
    storedCommands.onLoaded(effect);
    return effect;
  }

  /**
   * Logs what the rules make of an earlier view's effect, and passes it to the part that is next.
   */
  private void inherit(StoredEffect inherited, int attempts) {
    EffectRow found = inherited.row();
    OpenEffect effect = add(inherited, attempts, histories.inherited(inherited.sequence(), found));
    progress.onInherited(found);
    if (found.isKeptRefusal()) {
      inheritedOpen--;
      scheduler.park(effect);
      return;
    }
    if (effect.isAnswered()) {
      effect.explain("an earlier primary logged its answer, and its handler has yet to run here");
    } else if (effect.keepsFailing()) {
      effect.explain("an earlier primary called for it, and got no final answer");
    }
    switch (effect.state().phase()) {
      case CallState.Answered _ -> scheduler.backOff(effect, 0);
      case CallState.Unknown _ -> {
        if (!(found.progress() instanceof EffectProgress.Unknown)) {
          progress.logUnknown(effect, "");
        }
        scheduler.park(effect);
      }
      case CallState.Open.UNASKED, CallState.Open.UNASKED_ID -> toCheck.add(effect);
      case CallState.Open _ when effect.state().mark() == null -> scheduler.queueInherited(effect);
      // No other settings could give such a call a key, so it need not wait for its turn.
      case CallState.Open _
          when kind == DestinationKind.AT_MOST_ONCE && fates.next(effect) == Park.NO_KEY -> {
        effect.tell(new CallEvent.Parked(Park.NO_KEY));
        scheduler.onUnknown(effect, "an earlier primary may have made the call");
      }
      case CallState.Open _ -> {
        progress.logState(effect);
        scheduler.awaitRetry(effect);
      }
    }
    if (!effect.row().progress().equals(found.progress())) {
      amendedOp = effect.op();
    }
  }

  private void askAboutInherited() {
    takeOver.add(toCheck.stream().sorted(Comparator.comparingLong(each -> each.sequence)).toList());
    toCheck.clear();
  }
}
