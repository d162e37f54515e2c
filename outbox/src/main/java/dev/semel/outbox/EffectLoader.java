package dev.semel.outbox;

import dev.semel.base.Invariant;
import dev.semel.format.destination.DestinationKind;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.StoredEffect;
import dev.semel.format.entry.AppliedDestination;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.close.KeptRefusals;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.limit.MemoryShare;
import dev.semel.outbox.schedule.EffectReader;
import dev.semel.outbox.schedule.EffectReader.Selection;
import dev.semel.outbox.schedule.InheritedEffects;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.schedule.SpilledEffects;
import dev.semel.outbox.send.TakeOver;
import dev.semel.primary.port.Limits;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

  /** Stuck effects are loaded at this pace, so that a great many do not flood their service. */
  private static final int STUCK_PER_STEP = 1024;

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** An operator's request for one effect. */
  private record Fetch(long sequence, Runnable then) {}

  private final PrimaryPorts ports;
  private final Limits limits;
  private final DecisionLog log;

  private final DestinationState destinationState;
  private final EffectTable table;
  private final EffectReader reader;
  private final InheritedEffects inherited;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final Acknowledgements acknowledgements;
  private final Scheduler scheduler;
  private final TakeOver takeOver;
  private final InheritedMarks marks;
  private final DestinationKind kind;

  private long inheritedOpen;
  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
  private long stepDueNanos;
  private long outcomesDueNanos;

  /** The op of the last change to an inherited row as it was loaded. */
  private long amendedOp;

  /** Only one read runs at a time, so none can bring back a row that has changed since it began. */
  private boolean reading;

  /** This view must not have emitted an effect for the destination yet. */
  EffectLoader(
      ViewParts view,
      Sequences sequences,
      boolean undeclared,
      DestinationState destinationState,
      EffectTable table,
      EffectReader reader,
      InheritedEffects inherited,
      ReadyQueues ready,
      ProgressLog progress,
      KeptRefusals refusals,
      Acknowledgements acknowledgements,
      Scheduler scheduler,
      TakeOver takeOver) {
    this.ports = view.ports();
    this.limits = view.limits();
    this.log = view.log();
    this.destinationState = destinationState;
    this.table = table;
    this.reader = reader;
    this.inherited = inherited;
    this.ready = ready;
    this.progress = progress;
    this.refusals = refusals;
    this.acknowledgements = acknowledgements;
    this.scheduler = scheduler;
    this.takeOver = takeOver;
    this.marks =
        new InheritedMarks(
            view.clock(),
            destinationState.channel().destination(),
            undeclared,
            destinationState,
            progress,
            sequences::timesUncertain);
    this.kind = destinationState.record().kind();
    this.inheritedOpen = sequences.open();
    this.stepDueNanos = ports.nanos();
    this.outcomesDueNanos = stepDueNanos;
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
    admitInherited(applied.stillOpen());
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  void fetch(long sequence, Runnable then) {
    fetches.add(new Fetch(sequence, then));
    serveFetches();
  }

  /** Starts to read the next page of effects that are due, unless too many wait in memory. */
  void load(long nowNanos) {
    if (reading) {
      return;
    }
    int window = limits.window();
    MemoryShare memory = table.memory();
    int retries = ready.retryCount() + takeOver.askedAgain();
    if (kind != DestinationKind.FENCED
        && destinationState.record().restore().isPending()
        && inherited.isSurveyed()) {
      destinationState.endRestore(); // Every effect of the copy has its mark by now.
    }
    if (scheduler.stuck().anyDue(nowNanos)
        && nowNanos - stepDueNanos >= 0
        && retries <= window / 2
        && memory.hasRoomForRead(retries == 0)) {
      stepDueNanos = nowNanos + STEP_NANOS;
      resumeDue(scheduler.stuck(), nowNanos);
    } else if (scheduler.outcomes().anyDue(nowNanos)
        && nowNanos - outcomesDueNanos >= 0
        && acknowledgements.hasRoomForRetry()
        && memory.hasRoomForCall()) {
      outcomesDueNanos = nowNanos + STEP_NANOS;
      resumeDue(scheduler.outcomes(), nowNanos);
    } else if (scheduler.hasBacklog()
        && hasRoomForBacklog(window)
        && (inherited.isEmpty() || hasRoomToAmend())
        && memory.hasRoomForRead(ready.oldCount() + takeOver.size() == 0)) {
      loadBacklog(window, nowNanos);
    } else if (!inherited.isSurveyed() && hasRoomToAmend()) {
      survey(window);
    } else if (scheduler.storedCommands().needsSearch()) {
      read(scheduler.storedCommands().search(), scheduler.storedCommands()::onSearched);
    }
  }

  private void resumeDue(SpilledEffects spilled, long nowNanos) {
    long[] due = spilled.due(Math.min(STUCK_PER_STEP, 4 * limits.window()), nowNanos);
    readSpilled(due, stored -> admitStuck(stored, scheduler::resume), () -> {});
  }

  /**
   * Loading may change an inherited row, as it does every row after a restore. Such an effect waits
   * in no queue that would slow the reads, and cannot be spilled until a checkpoint.
   */
  private boolean hasRoomToAmend() {
    return scheduler.isCheckpointed(amendedOp)
        || (!table.memory().isFull() && !log.isAheadOfBackups());
  }

  /**
   * Loads the inherited effects that must not wait for the backlog to reach them: those in doubt,
   * whose keys may run out, and those that wait for a handler or an operator.
   */
  private void survey(int limit) {
    long restoredThrough =
        kind == DestinationKind.FENCED ? 0 : destinationState.record().restore().through();
    Selection selection =
        (sequence, row) ->
            row.progress() instanceof EffectProgress.Plain && sequence > restoredThrough
                ? null
                : row;
    read(
        inherited.survey(limit, table.memory().readBytes(), selection),
        part -> {
          inherited.onSurveyed(part);
          admitInherited(part.effects());
        });
  }

  /** Effects that a receiver may have taken are closed with no call, so they wait for no others. */
  private boolean hasRoomForBacklog(int window) {
    return (kind == DestinationKind.FENCED && !inherited.isEmpty())
        ? ready.oldCount() + takeOver.size() < (long) WINDOWS_IN_TAKE_OVER * window
        : ready.oldCount() < Scheduler.backlogInMemory(window);
  }

  private void loadBacklog(int limit, long nowNanos) {
    if (inherited.isEmpty()) {
      readSpilled(scheduler.unsent().due(limit, nowNanos), this::admitUnsent, () -> {});
      return;
    }
    read(
        inherited.next(limit, table.memory().readBytes()),
        page -> {
          inherited.remove(page);
          admitInherited(page.effects());
        });
  }

  private void serveFetches() {
    while (!reading && !fetches.isEmpty()) {
      Fetch fetch = fetches.remove();
      long sequence = fetch.sequence();
      if (inherited.mayHold(sequence)) {
        read(
            inherited.only(sequence),
            page -> {
              inherited.remove(sequence);
              admitInherited(page.effects());
              fetches.addFirst(fetch);
            });
      } else if (scheduler.unsent().contains(sequence)) {
        readSpilled(new long[] {sequence}, this::admitUnsent, fetch.then());
      } else if (scheduler.stuck().contains(sequence) || scheduler.outcomes().contains(sequence)) {
        // It waits for the next tick, so that the operator finds it as it was listed.
        Consumer<OpenEffect> wait = effect -> scheduler.backOff(effect, progress.waitNanos(effect));
        readSpilled(new long[] {sequence}, stored -> admitStuck(stored, wait), fetch.then());
      } else if (refusals.isOnlyStored(sequence)) {
        readSpilled(
            new long[] {sequence},
            stored -> refusals.hold(sequence, stored.row(), 0),
            fetch.then());
      } else {
        fetch.then().run();
      }
    }
  }

  private void readSpilled(long[] sequences, Consumer<StoredEffect> admit, Runnable then) {
    read(
        reader.get(sequences, table.memory().readBytes(), Selection.WHOLE),
        effects -> {
          Invariant.check(
              !effects.isEmpty() && effects.getFirst().sequence() == sequences[0],
              "the store has the row of each spilled effect");
          effects.forEach(admit);
          then.run();
        });
  }

  private <T> void read(Supplier<T> task, Consumer<T> admit) {
    reading = true;
    ports.background(
        task,
        found -> {
          if (!log.isStopped()) {
            admit.accept(found);
            reading = false;
            serveFetches();
            scheduler.trim();
            log.requestFlush(); // Calls start after a flush.
          }
        });
  }

  private OpenEffect add(StoredEffect stored, long op) {
    OpenEffect effect = new OpenEffect(destinationState, stored.sequence(), stored.row(), op);
    table.add(effect);
    scheduler.storedCommands().onLoaded(effect);
    return effect;
  }

  private void admitUnsent(StoredEffect stored) {
    scheduler.unsent().remove(stored.sequence());
    scheduler.queueOld(add(stored, 0));
  }

  private void admitStuck(StoredEffect stored, Consumer<OpenEffect> unlessUnknown) {
    OpenEffect effect = add(stored, 0);
    (effect.isAnswered() ? scheduler.outcomes() : scheduler.stuck()).remove(stored.sequence());
    effect.addDoubt(Doubt.ofStored(kind, stored.row()));
    effect.onFailedBefore(Scheduler.WHY_SPILLED, /* inThisView= */ true);
    if (stored.row().progress() instanceof EffectProgress.Unknown) {
      scheduler.park(effect);
    } else {
      unlessUnknown.accept(effect);
    }
  }

  /** Puts effects in memory, and passes each to the part that its logged progress calls for. */
  private void admitInherited(List<StoredEffect> effects) {
    List<OpenEffect> toCheck = new ArrayList<>();
    for (StoredEffect stored : effects) {
      if (stored.row().isKeptRefusal()) {
        inheritedOpen--;
        refusals.addInherited(stored.sequence(), stored.row(), inherited.opOf(stored.sequence()));
        continue;
      }
      OpenEffect effect = add(stored, inherited.opOf(stored.sequence()));
      progress.onInherited(effect.row());
      effect.addDoubt(Doubt.ofStored(kind, stored.row()));
      if (EffectProgress.dueMillisOf(stored.row().progress()) != 0) {
        effect.onFailedBefore("its calls failed under an earlier primary", /* inThisView= */ false);
      } else if (stored.row().progress() instanceof EffectProgress.Marked) {
        effect.onMarkedBefore();
      }
      marks.update(effect);
      switch (effect.row().progress()) {
        case EffectProgress.Plain _ when kind == DestinationKind.FENCED -> toCheck.add(effect);
        case EffectProgress.Plain _ -> scheduler.queueInherited(effect);
        case EffectProgress.Marked _ when kind == DestinationKind.AT_MOST_ONCE ->
            scheduler.makeUnknown(effect, "an earlier primary may have made the call");
        case EffectProgress.Marked _ -> scheduler.awaitRetry(effect);
        case EffectProgress.Unknown _ -> scheduler.park(effect);
        case EffectProgress.Answered _ -> scheduler.backOff(effect, 0);
      }
      if (!effect.row().progress().equals(stored.row().progress())) {
        amendedOp = effect.op();
      }
    }
    takeOver.add(toCheck);
  }
}
