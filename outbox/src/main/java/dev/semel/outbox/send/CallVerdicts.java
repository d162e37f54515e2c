package dev.semel.outbox.send;

import dev.semel.calls.CallEvent;
import dev.semel.calls.CallState;
import dev.semel.calls.CallStep;
import dev.semel.format.destination.Hold;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.fate.CallFates;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.FailedCall;
import dev.semel.outbox.limit.Line;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.outbox.send.CallProtocol.Attempt;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Passes on each effect whose call has ended, as its new state asks: to its handler, a retry or an
 * operator. It also tells the limits how the call went.
 *
 * @param awaitMark takes an effect whose attempt has a second half
 */
record CallVerdicts(
    PrimaryPorts ports,
    Counters counters,
    DestinationState destinationState,
    CallPermits permits,
    CallProtocol protocol,
    CallFates fates,
    ReadyQueues ready,
    ProgressLog progress,
    Scheduler scheduler,
    Acknowledgements acknowledgements,
    Consumer<OpenEffect> awaitMark) {

  /**
   * So many attempts need no back-off after a lease has ended. Each of a receiver's processes may
   * end the leases in turn, and must be called again soon if it is not to do so again.
   */
  private static final int PROMPT_ATTEMPTS = 32;

  void apply(OpenEffect effect, Result.OfSend result, long nowNanos) {
    if (result instanceof Result.Accepted accepted && accepted.duplicate()) {
      counters.count(Event.CALL_DUPLICATE);
    }
    Attempt attempt = protocol.onResult(effect, result);
    if (effect.state().phase() instanceof CallState.Answered) {
      countAnswer(effect, nowNanos);
      acknowledgements.acknowledge(effect);
      return;
    }
    destinationState.lastReplies().add(effect.sequence, result);
    CallStep step = fates.next(effect);
    if (result instanceof Result.Reserved
        && step == CallStep.Action.SEND
        && !destinationState.holds().stop(Hold.Scope.EFFECTS)) {
      permits.onSecondCall();
      awaitMark.accept(effect); // It keeps its slot for the second half of the attempt.
      return;
    } else if (step == CallStep.Park.NO_KEY) {
      effect.tell(new CallEvent.Parked(CallStep.Park.NO_KEY));
    }
    boolean retriedSoon = !effect.isUnknown() && attempt.retryAfterMillis() == 0;
    switch (attempt.sign()) {
      case WELL -> countAnswer(effect, nowNanos);
      case FAILING -> countFailure(effect, result, retriedSoon, nowNanos);
      case NONE -> permits.release(effect.heldPermit());
    }
    if (effect.isUnknown()) {
      scheduler.onUnknown(effect, attempt.why());
    } else if (result instanceof Result.LeaseExpired && effect.attempts() <= PROMPT_ATTEMPTS) {
      retryAfter(effect, attempt.why(), 0, 0); // It waits for the renewal instead.
    } else {
      backOff(effect, attempt.why(), attempt.retryAfterMillis());
    }
  }

  private void countAnswer(OpenEffect effect, long nowNanos) {
    permits.onAnswer(effect.heldPermit(), effect.attempts(), effect.calledNanos(), nowNanos);
    noteIfOld(effect, true);
  }

  private void countFailure(
      OpenEffect effect, Result.OfSend result, boolean retriedSoon, long nowNanos) {
    counters.count(Event.CALL_FAILED);
    int status =
        switch (result) {
          case Result.Response response -> response.status();
          case Result.Failed failed -> failed.status();
          default -> 0;
        };
    FailedCall call = new FailedCall(status, effect.attempts(), retriedSoon, effect.calledNanos());
    permits.onFailure(effect.heldPermit(), call, nowNanos);
    noteIfOld(effect, false);
  }

  private void noteIfOld(OpenEffect effect, boolean answered) {
    if (effect.heldPermit().line() != Line.NEW && effect.attempts() == 1) {
      ready.onOldTried(effect.sequence, answered);
    }
  }

  private void backOff(OpenEffect effect, String why, long retryAfterMillis) {
    retryAfter(
        effect, why, retryAfterMillis, RetryPolicy.CALL.nanos(effect.attempts(), ports.random()));
  }

  private void retryAfter(OpenEffect effect, String why, long retryAfterMillis, long moreNanos) {
    effect.explain(why);
    progress.betweenAttempts(effect, retryAfterMillis);
    scheduler.backOff(effect, TimeUnit.MILLISECONDS.toNanos(retryAfterMillis) + moreNanos);
  }
}
