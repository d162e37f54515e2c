package dev.semel.outbox.send;

import dev.semel.format.effect.ServiceAnswer;
import dev.semel.outbox.close.Acknowledgements;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.outbox.effect.OpenEffect;
import dev.semel.outbox.effect.ProgressLog;
import dev.semel.outbox.effect.RetryPolicy;
import dev.semel.outbox.limit.CallPermits;
import dev.semel.outbox.limit.FailedCall;
import dev.semel.outbox.limit.Line;
import dev.semel.outbox.schedule.ReadyQueues;
import dev.semel.outbox.schedule.Scheduler;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Acts on the {@link CallProtocol}'s verdict on each call: acknowledges, retries or parks the
 * effect, and tells the limits how the call went.
 *
 * @param awaitMark takes an effect whose attempt has a second half
 */
record CallVerdicts(
    PrimaryPorts ports,
    Counters counters,
    DestinationState destinationState,
    CallPermits permits,
    CallProtocol protocol,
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
    switch (protocol.judge(effect, result)) {
      case CallProtocol.Final(ServiceAnswer answer) -> {
        countAnswer(effect, nowNanos);
        acknowledgements.acknowledge(effect, answer.bounded());
      }
      case CallProtocol.Again again -> {
        destinationState.lastReplies().add(effect.sequence, result);
        boolean goesOn = result instanceof Result.Reserved && scheduler.mayStart(effect);
        if (again.failed()) {
          countFailure(effect, result, again.retryAfterMillis() == 0, nowNanos);
        } else if (!goesOn) {
          permits.release(effect.heldPermit());
        }
        if (goesOn) {
          permits.onSecondCall();
          awaitMark.accept(effect); // It keeps its slot for the second half of the attempt.
        } else if (result instanceof Result.LeaseExpired && effect.attempts() <= PROMPT_ATTEMPTS) {
          retryAfter(effect, again.why(), 0, 0); // It waits for the renewal instead.
        } else {
          backOff(effect, again.why(), again.retryAfterMillis());
        }
      }
      case CallProtocol.Unknown(String why, boolean isPending) -> {
        destinationState.lastReplies().add(effect.sequence, result);
        if (result instanceof Result.Unsent) {
          permits.release(effect.heldPermit());
        } else if (isPending) {
          countAnswer(effect, nowNanos);
        } else {
          countFailure(effect, result, false, nowNanos);
        }
        scheduler.makeUnknown(effect, why);
      }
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
