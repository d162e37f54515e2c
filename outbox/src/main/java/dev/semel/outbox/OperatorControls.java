package dev.semel.outbox;

import dev.semel.format.destination.DestinationRecord;
import dev.semel.format.destination.Hold;
import dev.semel.format.effect.EffectProgress;
import dev.semel.format.effect.EffectRow;
import dev.semel.format.effect.ServiceAnswer;
import dev.semel.format.entry.RestoreDoubts;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.OpenEffect.Doubt;
import dev.semel.outbox.effect.OpenEffect.Stage;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.Dispatcher;
import dev.semel.outbox.send.FencedProtocol;
import dev.semel.outbox.send.TakeOver;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries out an operator's decisions on one destination queue. The caller has checked that each
 * decision names the state that it finds.
 */
public final class OperatorControls {
  /** Stands for the answer of an effect that an operator has closed. */
  private static final ServiceAnswer DISCARDED = new ServiceAnswer(true, 0, new byte[0]);

  private final DestinationState destinationState;
  private final ReadyQueues ready;
  private final ProgressLog progress;
  private final Acknowledgements acknowledgements;
  private final Scheduler scheduler;
  private final @Nullable FencedProtocol fence;
  private final Dispatcher dispatcher;
  private final TakeOver takeOver;
  private final RestoreDoubts doubts;
  private final LongToIntFunction timesUncertain;

  OperatorControls(QueueParts parts) {
    destinationState = parts.destinationState;
    ready = parts.ready;
    progress = parts.progress;
    acknowledgements = parts.acknowledgements;
    scheduler = parts.scheduler;
    fence = parts.fence;
    dispatcher = parts.dispatcher;
    takeOver = parts.takeOver;
    doubts = parts.doubts;
    timesUncertain = parts.timesUncertain;
  }

  void changeHolds(DestinationRecord next) {
    if (next.holds().stop(Hold.Scope.EFFECTS)) {
      dispatcher.liftUnusedMarks();
    } else {
      destinationState.endControlWaits();
    }
    destinationState.update(next);
  }

  /** Clears the alarm and accepts the receiver's present store, whatever it has lost. */
  public void clearAlarm() {
    destinationState.update(
        destinationState.record().withHolds(destinationState.holds().without(Hold.ALARM::equals)));
    if (fence != null) {
      fence.acceptStore();
    }
  }

  /** Ends the back-off of a call or of a handler, and any wait that the service has asked for. */
  public void retryNow(OpenEffect effect) {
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
  public void repeat(OpenEffect effect, boolean andFollowOns) {
    scheduler.release(effect);
    int restores = fence == null ? 0 : timesUncertain.applyAsInt(effect.sequence);
    // That the service lacks it does not show that a lost history had no outcome of it: an operator
    // may have given it up there, or a third party may have refused it and kept no record.
    EffectRow repeated = (andFollowOns ? doubts.cleared(effect.row) : effect.row).repeated();
    progress.amend(effect, restores > 0 ? repeated.withNonce(restores) : repeated);
    effect.doubt = Doubt.NONE;
    effect.firstRefusalMillis = 0;
    effect.repeatedInThisView = true;
    if (restores > 0) {
      takeOver.add(List.of(effect)); // A call could be answered with another action's outcome.
    } else {
      scheduler.resume(effect);
    }
  }

  /** Ends a waiting effect without running its handler. The caller must then close it. */
  public void discard(OpenEffect effect) {
    withdraw(effect, DISCARDED);
  }

  /** Logs an operator's answer for a waiting effect. The caller must then run its handler. */
  public void resolve(OpenEffect effect, ServiceAnswer answer) {
    withdraw(effect, answer);
    // The answer is logged first, so that it commits even if the handler has to wait for the disk.
    progress.amend(effect, new EffectProgress.Answered(answer));
  }

  private void withdraw(OpenEffect effect, ServiceAnswer answer) {
    switch (effect.stage()) {
      case QUEUED -> ready.withdraw(effect);
      case BACKING_OFF, PARKED -> scheduler.release(effect);
      case CHECKING -> {} // The take-over passes over an effect that has left this stage.
      case NEW, RECOVERED, MARKING, IN_FLIGHT, HANDLING, CLOSED ->
          throw new IllegalStateException("only a waiting effect is withdrawn");
    }
    if (fence != null && !effect.isAnswered()) {
      fence.onGivenUp(effect.sequence);
    }
    acknowledgements.begin(effect, answer);
  }
}
