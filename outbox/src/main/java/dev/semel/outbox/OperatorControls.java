package dev.semel.outbox;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallRules;
import dev.semel.calls.CallRules.Objection;
import dev.semel.calls.CallState.Doubt;
import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.destination.Sequences;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.JoinPlace;
import dev.semel.format.effect.LedgerCall;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.EffectTable;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.Stage;
import dev.semel.outbox.fate.LostHistories;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.TakeOver;
import dev.semel.primary.report.EffectReport;
import dev.semel.primary.report.EffectReport.State;
import dev.semel.primary.request.GroupRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's decisions on one destination queue. A change that could repeat or lose
 * an action applies only to the state that the operator names.
 */
public final class OperatorControls {
  /** Stands for the answer of an effect that an operator has closed. */
  private static final ServiceAnswer DISCARDED = new ServiceAnswer(true, 0, new byte[0]);

  private static final String UNDER_WAY =
      "try again when its call has ended, and pause the destination if it never rests";

  /** What has become of a request to change an effect. */
  public sealed interface Ruling {
    record NotOpen() implements Ruling {}

    record Objected(EffectReport seen, String why) implements Ruling {}

    record Made(EffectReport before, EffectReport after) implements Ruling {}
  }

  private final RestoreDoubts doubts;
  private final DestinationState destinationState;
  private final LostHistories histories;
  private final EffectTable table;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;
  private final Scheduler scheduler;
  private final @Nullable FencedProtocol fence;
  private final Dispatcher dispatcher;
  private final TakeOver takeOver;
  private final QueueStatus status;
  private final EffectReports reports;
  private final Sequences sequences;

  OperatorControls(ViewParts view, QueueWiring parts, QueueStatus status, EffectReports reports) {
    this.doubts = view.doubts();
    this.destinationState = parts.destinationState;
    this.histories = parts.histories;
    this.table = parts.table;
    this.ready = parts.ready;
    this.progress = parts.progress;
    this.acknowledgements = parts.acknowledgements;
    this.scheduler = parts.scheduler;
    this.fence = parts.fence;
    this.dispatcher = parts.dispatcher;
    this.takeOver = parts.takeOver;
    this.status = status;
    this.reports = reports;
    this.sequences = parts.sequences;
  }

  void changeHolds(DestinationRecord next) {
    if (next.holds().stop(Hold.Scope.EFFECTS)) {
      dispatcher.liftUnusedMarks();
    } else {
      destinationState.endControlWaits();
    }
    // Each update stops the calls until its entry may leave.
    if (!next.equals(destinationState.record())) {
      destinationState.update(next);
      scheduler.onHoldsChanged();
    }
  }

  /** Clears the alarm and accepts the receiver's present store, whatever it has lost. */
  public void clearAlarm() {
    destinationState.update(destinationState.record().withoutAlarm());
    if (fence != null) {
      fence.acceptStore();
    }
  }

  /**
   * Changes an effect that has been fetched. It may pass the effect to {@code runOutcome}, for its
   * handler, or else to {@code close}.
   *
   * @param successor emits to the queue that takes new effects under this name, if any does
   */
  public Ruling change(
      GroupRequest.EffectChange change,
      Consumer<OpenEffect> runOutcome,
      Consumer<OpenEffect> close,
      @Nullable Consumer<EffectRow> successor) {
    long sequence = change.id().sequence();
    OpenEffect effect = table.get(sequence);

    if (effect == null) {
      return new Ruling.NotOpen();
    }
    EffectReport before = reports.describe(effect, status.whyWaiting());
    String objection = objection(change, before, effect);
    if (objection != null) {
      return new Ruling.Objected(before, objection);
    }
    if (change instanceof GroupRequest.RepeatEffect repeat
        && successor != null
        && hasSpentId(effect)) {
      successor.accept(repeated(effect, repeat.andFollowOns()));
      progress.amendWithinDecision(effect, effect.row().withoutOnceName().with(LedgerCall.MOVED));
      discard(effect);
      close.accept(effect);
    } else {
      apply(change, effect, runOutcome, close);
    }
    return new Ruling.Made(
        before,
        reports.describe(effect, status.whyWaiting()).withMayHaveActed(before.mayHaveActed()));
  }

  /**
   * Whether a dropped history has withdrawn the effect, so that its receiver may have closed the
   * ID.
   */
  private boolean hasSpentId(OpenEffect effect) {
    return fence != null
        && destinationState.record().isRetired()
        && LedgerCall.isDroppedWithdrawal(effect.row().progress());
  }

  /** Why the change must not be made, or null. */
  private @Nullable String objection(
      GroupRequest.EffectChange change, EffectReport seen, OpenEffect effect) {
    State state = seen.state();
    boolean answered = state == State.OUTCOME_PENDING || state == State.REFUSED;
    if (change instanceof GroupRequest.DiscardEffect discard) {
      if (!answered) {
        return "only a pending outcome or a refusal can be discarded; resolve it instead";
      }
      return state != discard.expected()
          ? "it was expected to be " + discard.expected().label()
          : GroupRequest.DiscardEffect.whyNot(effect.row());
    } else if (state == State.REFUSED
        || (answered && !(change instanceof GroupRequest.RetryEffect))) {
      return "it has its answer, and can only be discarded";
    }
    return switch (change) {
      case GroupRequest.RepeatEffect repeat -> objectionToRepeating(repeat, effect);
      case GroupRequest.ResolveEffect resolve -> objectionToResolving(resolve, state, effect);
      case GroupRequest.RetryEffect _, GroupRequest.DiscardEffect _ ->
          effect.stage() == Stage.PARKED
              ? "sending it again could repeat the action, so it must be resolved or repeated"
              : null;
    };
  }

  private @Nullable String objectionToRepeating(
      GroupRequest.RepeatEffect repeat, OpenEffect effect) {
    if (isMarkingRestored()) {
      // A later primary would take the repeated effect for one of the copy that has no mark yet.
      return "the effects of the restored copy are still being read; try again";
    }
    JoinPlace join = JoinPlace.of(effect.row());
    if (repeat.andFollowOns()
        && join != null
        && join.canBreakEarly()
        && doubts.covers(effect.row())) {
      return "another history may have run its join's handler for the other effects, so repeat it"
          + " without its follow-ons";
    }
    return ruleOn(new CallEvent.Repeat(), repeat.repeats(), effect);
  }

  /**
   * The rules' objection to an order, in words. The operator decided from the service's records, so
   * no call that could have changed them since may have been made or be running.
   */
  private @Nullable String ruleOn(CallEvent.Order order, int repeats, OpenEffect effect) {
    String whyNotQuiet = reports.whyNotQuiet(effect);
    Objection objection = CallRules.objection(effect.state(), order, whyNotQuiet == null);
    return switch (objection) {
      case ANSWERED, NOT_UNKNOWN, UNDER_WAY ->
          order instanceof CallEvent.Repeat ? "only an unknown effect can be repeated" : UNDER_WAY;
      case KEY_SHARED ->
          effect.row().hasOnceKey()
              ? EffectReports.KEY_OF_A_DROPPED_CALL
              : EffectReports.CHOSEN_KEY;
      case null, default ->
          effect.row().repeats() != repeats
              ? "its count of repeats is " + effect.row().repeats() + ", and you named " + repeats
              : objection == null ? null : whyNotQuiet;
    };
  }

  private @Nullable String objectionToResolving(
      GroupRequest.ResolveEffect resolve, State state, OpenEffect effect) {
    State expected = resolve.expected();
    if (state == State.IN_FLIGHT && effect.stage() != Stage.PARKED) {
      return UNDER_WAY;
    } else if (state == State.IN_FLIGHT) {
      return ruleOn(new CallEvent.Resolve(resolve.answer()), resolve.repeats(), effect);
    } else if (expected != null && expected != state) {
      return "it was expected to be " + expected.label();
    } else if (expected == null && !isImplied(resolve.answer().succeeded(), state, effect)) {
      return "to resolve it so, name the state that you expect";
    } else if (resolve.lacksBody() && effect.row().needsAnswer()) {
      return GroupRequest.ResolveEffect.NEEDS_BODY;
    }
    return ruleOn(new CallEvent.Resolve(resolve.answer()), resolve.repeats(), effect);
  }

  /**
   * Whether the effect is as a request that names no state implies. A refusal implies that every
   * attempt was turned away. A rejection that is no proof must not have come since the operator
   * looked, because the operator may then believe that nothing was done.
   */
  private boolean isImplied(boolean succeeded, State state, OpenEffect effect) {
    return succeeded
        ? state == State.UNKNOWN
        : !histories.maybeSentUnlogged().test(effect.row())
            && (effect.state().doubt() == Doubt.NONE
                || (effect.state().doubt() == Doubt.REJECTED && !effect.mayHaveBeenSeenUndone()));
  }

  private void apply(
      GroupRequest.EffectChange change,
      OpenEffect effect,
      Consumer<OpenEffect> runOutcome,
      Consumer<OpenEffect> close) {
    switch (change) {
      case GroupRequest.RetryEffect _ -> retryNow(effect);
      case GroupRequest.RepeatEffect repeat -> repeat(effect, repeat.andFollowOns());
      case GroupRequest.ResolveEffect resolve when effect.row().intent().hasHandler() -> {
        resolve(effect, resolve.answer().bounded());
        runOutcome.accept(effect);
      }
      case GroupRequest.ResolveEffect _, GroupRequest.DiscardEffect _ -> {
        discard(effect);
        close.accept(effect);
      }
    }
  }

  /** Ends the back-off of a call or of a handler, and any wait that the service has asked for. */
  private void retryNow(OpenEffect effect) {
    destinationState.endControlWaits();
    progress.endWait(effect);
    if (effect.stage() == Stage.BACKING_OFF) {
      scheduler.release(effect);
      scheduler.resume(effect);
    }
  }

  /**
   * Sends an unknown effect again, because an operator says that it did not happen or may repeat.
   */
  private void repeat(OpenEffect effect, boolean andFollowOns) {
    scheduler.release(effect);
    int restores = fence == null ? 0 : sequences.timesUncertain(effect.sequence);
    EffectRow repeated = repeated(effect, andFollowOns);
    progress.amend(effect, restores > 0 ? repeated.withNonce(restores) : repeated);
    effect.tell(new CallEvent.Repeat());
    if (restores > 0) {
      effect.tell(new CallEvent.IdInDoubt(true));
      takeOver.add(List.of(effect)); // A call could be answered with another action's outcome.
    } else {
      scheduler.resume(effect);
    }
  }

  private EffectRow repeated(OpenEffect effect, boolean andFollowOns) {
    // That the service lacks it does not show that a lost history had no outcome of it: an operator
    // may have given it up there, or a third party may have refused it and kept no record.
    return (andFollowOns ? doubts.cleared(effect.row()) : effect.row()).repeated();
  }

  /** Ends a waiting effect without running its handler. The caller must then close it. */
  private void discard(OpenEffect effect) {
    if (effect.stage() == Stage.HANDLING) {
      acknowledgements.withdraw(effect);
    } else {
      withdraw(effect, DISCARDED);
    }
  }

  /** Logs an operator's answer for a waiting effect. The caller must then run its handler. */
  private void resolve(OpenEffect effect, ServiceAnswer answer) {
    withdraw(effect, answer);
    // The answer is logged first, so that it commits even if the handler has to wait for the disk.
    acknowledgements.logAnswer(effect);
  }

  private void withdraw(OpenEffect effect, ServiceAnswer answer) {
    switch (effect.stage()) {
      case QUEUED -> ready.withdraw(effect);
      case BACKING_OFF, PARKED -> scheduler.release(effect);
      case CHECKING -> {} // The take-over passes over an effect that has left this stage.
      case NEW, MARKING, IN_FLIGHT, HANDLING, CLOSED ->
          throw new IllegalStateException("only a waiting effect is withdrawn");
    }
    if (!effect.isAnswered()) {
      effect.tell(new CallEvent.Resolve(answer));
      if (fence != null) {
        fence.onGivenUp(effect.sequence);
      }
    }
    acknowledgements.begin(effect);
  }

  /** Whether third-party effects of a restored copy have yet to be marked as in doubt. */
  private boolean isMarkingRestored() {
    return fence == null && destinationState.record().restore().isPending();
  }
}
