package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.app.Decision;
import dev.semel.app.OverLimit;
import dev.semel.app.json.MalformedInput;
import dev.semel.engine.bars.Bars;
import dev.semel.engine.command.HandlerRun.Refused;
import dev.semel.engine.purge.Purge;
import dev.semel.engine.purge.Purges;
import dev.semel.engine.timer.TimerWriter;
import dev.semel.format.AppKey;
import dev.semel.format.CommandId;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.Lineage;
import dev.semel.outbox.Outbox;
import dev.semel.outbox.effect.LiveChain;
import dev.semel.primary.port.AgreedTime;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.GroupClock;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.Turn;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs every handler of one view, whatever its {@link Trigger}: it finds the rows that the decision
 * needs, has it admitted, draws its keys and writes it. See
 * journal/decisions/applications/one-runner.md.
 */
final class Runner {
  /** The end of a run whose decision cannot be taken now. */
  private record HeldBack(Trigger.OfCommand command, String why) {}

  /** The end of a run that has learnt of a twin only by its decision. */
  private record Afresh() {}

  private final DecisionLog log;
  private final GroupClock clock;
  private final PendingState pending;
  private final Outbox outbox;
  private final Turn turn;
  private final Bars bars;
  private final Purges purges;
  private final TimerWriter timers;
  private final DecisionWriter writer;
  private final Supplier<HandlerRun> newContext;
  private final PinnedKeys pinnedKeys = new PinnedKeys();

  /**
   * The context for the next run. A run takes it away, and gives it back only by ending on this
   * thread, so one that is left behind shares nothing with any other.
   */
  private @Nullable HandlerRun spare;

  Runner(
      DecisionLog log,
      GroupClock clock,
      PendingState pending,
      Outbox outbox,
      Turn turn,
      Bars bars,
      Purges purges,
      TimerWriter timers,
      DecisionWriter writer,
      Supplier<HandlerRun> newContext) {
    this.log = log;
    this.clock = clock;
    this.pending = pending;
    this.outbox = outbox;
    this.turn = turn;
    this.bars = bars;
    this.purges = purges;
    this.timers = timers;
    this.writer = writer;
    this.newContext = newContext;
  }

  /**
   * Begins a run, which the caller describes and then passes to {@link #run}.
   *
   * @param allowedDestinations null allows all
   */
  HandlerRun begin(
      AppKey appKey, byte[] input, @Nullable List<String> allowedDestinations, Restarts restarts) {
    HandlerRun run = spare == null ? newContext.get() : spare;
    spare = null;
    run.begin(appKey, input, allowedDestinations, restarts, purges.of(appKey));
    return run;
  }

  /**
   * Runs a handler, unless it is barred. If it sticks, this never returns, and the loop's new
   * thread tells the trigger.
   */
  void run(HandlerRun run, Trigger trigger) {
    run.inheritTwinsOfWaits(writer.twins());
    end(run, trigger, attempt(run, trigger));
    run.clear();
    spare = run;
  }

  /** Every run ends here, even one that is left behind. */
  private void end(HandlerRun run, Trigger trigger, @Nullable Object end) {
    if (end != null && mayBeRetried(run, trigger, end)) {
      run.keepMetNames();
    }
    switch (end) {
      case null -> decide(run, trigger);
      case HeldBack(Trigger.OfCommand command, String why) -> command.onHeldBack(why);
      case Afresh _ -> {
        RowRef signal = pending.newSignal();
        trigger.onNeedsRow(signal, run.rows());
        pending.raise(signal);
      }
      case Parked parked -> trigger.onNeedsRow(parked.signal, run.rows());
      case Refused(Refusal refusal, byte[] reply) -> trigger.onRefused(refusal, reply);
      case NotReady why -> trigger.onNotReady(why);
      case MalformedInput malformed -> trigger.onMalformed(malformed);
      case Object cause -> trigger.onFailed((Throwable) cause);
    }
  }

  /** Returns null if there is a decision to take; or else how the run has ended. */
  private @Nullable Object attempt(HandlerRun run, Trigger trigger) {
    Purge purge = run.purge();
    if (purge != null && !purge.isSwept() && !(trigger instanceof Trigger.OfQuery)) {
      return new Parked(purges.whenSwept(purge));
    }
    String whyNot = bars.mayRefuse() ? bars.whyNot(nameOf(run, trigger), run.key()) : null;
    if (whyNot != null) {
      return new Hung(nameOf(run, trigger), whyNot);
    }
    run.isNamedBy(trigger);
    turn.enterHandler(() -> onLeftBehind(run, trigger));
    Object end = run.call(trigger);
    turn.leaveHandler();
    run.rethrowStoreFailure();
    if (run.transaction().isStopped()) {
      bars.onStopped(nameOf(run, trigger), run.key());
      return new Hung(nameOf(run, trigger), "ran for too long and was stopped");
    }
    end = withRowsChecked(run, end);
    if (end != null) {
      return end;
    }
    return run.restarts().addTwinsOfWaits(Timing.twinsOfEndedWaits(run.decision(), pending))
        ? new Afresh()
        : admit(run, trigger);
  }

  private static @Nullable HeldBack admit(HandlerRun run, Trigger trigger) {
    if (trigger instanceof Trigger.OfCommand command) {
      String whyNot = command.whyNot(run.decision());
      return whyNot == null ? null : new HeldBack(command, whyNot);
    }
    return null;
  }

  private void onLeftBehind(HandlerRun run, Trigger trigger) {
    bars.onLeftBehind(nameOf(run, trigger), run.key(), run::hasWoken);
    end(run, trigger, new Hung(nameOf(run, trigger), "could not be stopped, and is barred"));
  }

  private static String nameOf(HandlerRun run, Trigger trigger) {
    return trigger.kind() + " " + trigger.handlerName() + " of " + run.appKey().app();
  }

  /** Whether the same work may run again much later. */
  private static boolean mayBeRetried(HandlerRun run, Trigger trigger, Object end) {
    return end instanceof Refused
        ? !run.transaction().isRefusalFinal(trigger.handlerName())
        : !(end instanceof Parked || end instanceof Afresh);
  }

  /** However the handler has ended, that counts only if it had every row and the time. */
  private @Nullable Object withRowsChecked(HandlerRun run, @Nullable Object end) {
    Decision<RowRef> decision = run.decision();
    EffectRow parent = run.parent();
    Pins pins = null;
    if (end == null) {
      String whyNot = decision.purges() ? purges.whyNot() : null;
      if (whyNot != null) {
        return new NotReady(whyNot);
      }
      pins =
          Pins.find(
              log,
              clock,
              pending,
              outbox.watermark(),
              pinnedKeys,
              timers.reachedMillis(),
              run.appKey(),
              decision,
              parent);
      run.pinWith(pins);
      run.findListChange();
    } else if (end instanceof Parked) {
      return end;
    }
    Restarts restarts = run.restarts();
    if (run.lackedTime()
        || (pins != null && pins.isForTimers() && timers.reachedMillis() == AgreedTime.UNKNOWN)) {
      return restarts.takeWaitForClocks()
          ? new Parked(timers.whenClocksAreRead())
          : new NotReady("the clocks of this group's nodes disagree");
    } else if (run.areRowsTooLarge()) {
      return new OverLimit(
          "with this node's heap, the records that a handler reads, replaces or deletes may come to"
              + " at most "
              + pending.mostRunBytes()
              + " bytes");
    }
    if (end == null && parent != null && decision.needsKeys()) {
      // These keys may need rows too.
      drawKeys(run, ActionKeys.chainOf(log.secret(), parent), run.live());
    }
    RowRef missing = run.missingRow();
    if (missing != null) {
      return restarts.tryAnother(missing, run.rows())
          ? new Parked(missing)
          : new NotReady("the handler names other records on disk each time that it runs");
    } else if (pins != null
        && pins.outlast(restarts.wholeKeyBucket())
        && run.followsUnknownNames()) {
      return new Parked(
          pins.coverWholeKey(run.appKey(), clock, pinnedKeys, restarts::onWholeKeyPinned));
    } else if (end == null && !RecordCopies.fit(run, pins, log, clock)) {
      return new NotReady(DecisionAdmission.SHORT_OF_ROOM);
    }
    return end;
  }

  private void decide(HandlerRun run, Trigger trigger) {
    Decision<RowRef> decision = run.decision();
    EffectRow parent = run.parent();
    if (parent != null) {
      writer.write(run, parent.commandId());
    } else if (trigger instanceof Trigger.OfCommand command) {
      boolean needsKeys = decision.needsKeys();
      long commandId =
          needsKeys || decision.stores() || command.needsId()
              ? clock.nextCommandId()
              : CommandId.NONE;
      if (needsKeys) {
        drawKeys(run, command.rootOf(run), new LiveChain());
      }
      writer.write(run, commandId);
    }
    trigger.onDecided(run);
  }

  private void drawKeys(HandlerRun run, Lineage chain, @Nullable LiveChain live) {
    Decision<RowRef> decision = run.decision();
    TimerRoots roots =
        decision.timers().isEmpty() ? TimerRoots.BY_COMMAND : TimerRoots.of(log, clock);
    boolean followsOutcome = run.parent() != null;
    run.drawWith(
        new ActionKeys(
            pending, outbox, roots, run.appKey(), chain, live, followsOutcome, decision));
  }
}
