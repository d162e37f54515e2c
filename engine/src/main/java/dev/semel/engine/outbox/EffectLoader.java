package dev.semel.engine.outbox;

import dev.semel.engine.entry.AppliedDestination;
import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.entry.Nonce;
import dev.semel.engine.entry.Sequences;
import dev.semel.engine.outbox.backlog.Backlog;
import dev.semel.engine.outbox.backlog.OnDiskRanges;
import dev.semel.engine.outbox.backlog.ReadyQueues;
import dev.semel.engine.outbox.backlog.RetryQueue;
import dev.semel.engine.outbox.close.KeptRefusals;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Doubt;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.outbox.limit.MemoryShare;
import dev.semel.engine.outbox.send.TakeOver;
import dev.semel.engine.port.Destination.Kind;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.ViewContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads one destination's effects from the store into memory, and decides where each resumes. An
 * effect that was inherited from an earlier view, or restored from a copy of the log, may already
 * have been sent. It is then checked with the receiver, retried as in doubt, or left to an
 * operator.
 */
final class EffectLoader {
  /** Loading pauses while the take-over holds this many windows of effects. */
  private static final int WINDOWS_IN_TAKE_OVER = 8;

  private final OutboxContext context;
  private final DestinationState destinationState;
  private final boolean undeclared;
  private final Backlog backlog;
  private final ReadyQueues ready;
  private final RetryQueue retries;
  private final TakeOver takeOver;
  private final ProgressLog progress;
  private final KeptRefusals refusals;
  private final Runnable afterLoad;
  private final ViewContext view;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Kind kind;

  /** The last sequence that an earlier view issued. */
  private final long inheritedThrough;

  private long inheritedOpen;
  private boolean loading;

  /**
   * Creates the loader. This view must not have emitted an effect for the destination yet.
   *
   * @param undeclared whether this node lacks the destination, and so does not know its address
   * @param afterLoad runs each time that {@link #load} has put a window of effects in memory
   */
  EffectLoader(
      OutboxContext context,
      DestinationState destinationState,
      Sequences sequences,
      boolean undeclared,
      Backlog backlog,
      ReadyQueues ready,
      RetryQueue retries,
      TakeOver takeOver,
      ProgressLog progress,
      KeptRefusals refusals,
      Runnable afterLoad) {
    this.context = context;
    this.destinationState = destinationState;
    this.undeclared = undeclared;
    this.backlog = backlog;
    this.ready = ready;
    this.retries = retries;
    this.takeOver = takeOver;
    this.progress = progress;
    this.refusals = refusals;
    this.afterLoad = afterLoad;
    this.view = context.view();
    this.ports = view.ports();
    this.log = context.log();
    this.kind = destinationState.channel().destination().kind();
    this.inheritedThrough = sequences.issued();
    this.inheritedOpen = sequences.open();
  }

  /** How many effects of earlier views are still open, in memory or on disk. */
  long inheritedOpen() {
    return inheritedOpen;
  }

  void onInheritedClosed() {
    inheritedOpen--;
  }

  /** Admits the open effects that earlier views emitted after the last checkpoint. */
  void admitUnstored(AppliedDestination inherited) {
    List<OnDiskRanges.Stored> unstored = new ArrayList<>();
    inherited.forEachEmitted(
        (sequence, row) -> unstored.add(new OnDiskRanges.Stored(sequence, row)));
    admit(unstored);
  }

  /** Runs {@code then} once the effect is in memory, if it is open. */
  void fetch(long sequence, Runnable then) {
    OnDiskRanges onDisk = backlog.onDisk();
    if (!onDisk.mayHold(sequence)) {
      retries.fetch(sequence, then);
      return;
    }
    ports.background(
        onDisk.reader(sequence - 1, 1, Long.MAX_VALUE),
        window -> {
          if (log.isStopped()) {
            return;
          }
          if (onDisk.mayHold(sequence)) {
            onDisk.remove(sequence);
            admit(window.effects().stream().filter(each -> each.sequence() == sequence).toList());
          }
          retries.fetch(sequence, then);
        });
  }

  /** Starts to read the next window of effects on disk, unless too many already wait in memory. */
  void load() {
    if (loading || backlog.onDisk().isEmpty()) {
      return;
    }
    int window = view.limits().window();
    MemoryShare memory = backlog.memory();
    boolean hasRoom =
        ready.oldCount() < window && takeOver.size() < (long) WINDOWS_IN_TAKE_OVER * window;
    if (hasRoom && memory.hasRoomForRead(ready.oldCount() + takeOver.size() == 0)) {
      loading = true;
      ports.background(backlog.onDisk().reader(0, window, memory.readBytes()), this::onLoaded);
    }
  }

  private void onLoaded(OnDiskRanges.Window window) {
    loading = false;
    if (!log.isStopped()) {
      OnDiskRanges onDisk = backlog.onDisk();
      // An operator may have fetched one of them since the read began.
      List<OnDiskRanges.Stored> effects =
          window.effects().stream().filter(stored -> onDisk.mayHold(stored.sequence())).toList();
      onDisk.removeThrough(window.through());
      admit(effects);
      retries.trim();
      afterLoad.run();
    }
  }

  /** Puts effects in memory, and passes each to the part that its logged progress calls for. */
  private void admit(List<OnDiskRanges.Stored> effects) {
    List<OpenEffect> toCheck = new ArrayList<>();
    for (OnDiskRanges.Stored stored : effects) {
      if (stored.row().isKeptRefusal()) {
        inheritedOpen--;
        refusals.add(stored.sequence(), stored.row());
        continue;
      }
      OpenEffect effect = new OpenEffect(destinationState, stored.sequence(), stored.row(), 0);
      backlog.add(effect);
      progress.count(effect.row, 1);
      if (effect.sequence <= inheritedThrough) {
        effect.addDoubt(Doubt.ofStored(kind, stored.row()));
        markIfRestored(effect);
        bindIfUnbound(effect);
      }
      switch (effect.row.progress()) {
        case EffectProgress.Plain _
            when kind == Kind.FENCED && effect.sequence <= inheritedThrough ->
            toCheck.add(effect);
        case EffectProgress.Plain _ -> ready.addOld(effect);
        case EffectProgress.Marked _ when kind == Kind.AT_MOST_ONCE ->
            retries.makeUnknown(effect, "an earlier primary may have made the call");
        case EffectProgress.Marked _ -> ready.addOld(effect);
        case EffectProgress.Unknown _ -> retries.park(effect);
        case EffectProgress.Answered _ -> retries.backOff(effect, 0);
      }
    }
    takeOver.add(toCheck);
  }

  /**
   * Format 1 stored no address in a mark, so the first primary to load one logs the present
   * address.
   */
  private void bindIfUnbound(OpenEffect effect) {
    if (!undeclared
        && effect.row.progress() instanceof EffectProgress.Marked mark
        && mark.address().isEmpty()) {
      String address = destinationState.channel().address();
      progress.amend(
          effect, new EffectProgress.Marked(mark.wallMillis(), mark.clockMillis(), address));
    }
  }

  /**
   * Marks a third party's effect that was open in a restored copy of the log. Its call may have
   * been made after the copy was taken, so it is in doubt from the time of its emission.
   */
  private void markIfRestored(OpenEffect effect) {
    if (kind != Kind.FENCED
        && effect.sequence <= destinationState.record().restoredThrough()
        && effect.row.progress() instanceof EffectProgress.Plain) {
      long emittedMillis = Nonce.wallMillis(effect.row.nonce());
      String address = destinationState.channel().address();
      progress.amend(
          effect, new EffectProgress.Marked(emittedMillis, context.clock().millis(), address));
      effect.addDoubt(Doubt.UNANSWERED);
    }
  }
}
