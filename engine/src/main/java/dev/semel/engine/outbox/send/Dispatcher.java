package dev.semel.engine.outbox.send;

import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.outbox.backlog.ReadyQueues;
import dev.semel.engine.outbox.backlog.RetryQueue;
import dev.semel.engine.outbox.close.Acknowledgements;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Stage;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.outbox.effect.RetryPolicy;
import dev.semel.engine.outbox.limit.Throttle;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.report.Counters;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Sends one destination's effects within its limits. The {@link CallProtocol} judges each result,
 * and the dispatcher then acknowledges, retries or parks the effect.
 */
public final class Dispatcher {
  /**
   * The longest that one dispatch may run. The remaining effects wait for the next tick, because a
   * loop that only made calls for seconds would be suspected of having failed.
   */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A hand-over that is given up says nothing, so its hold on calls ends by itself. */
  private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int CALLS_A_CLOCK_READING = 16;

  private final ProgressLog progress;
  private final RetryQueue retries;
  private final Acknowledgements acknowledgements;
  private final Runnable onCallEnded;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;

  private final DestinationState destinationState;
  private final Throttle throttle;
  private final CallProtocol protocol;

  /** Effects that wait for their marks to commit, in order of op. */
  private final ArrayDeque<OpenEffect> marking = new ArrayDeque<>();

  private int inFlight;
  private long heldUntilNanos;

  public Dispatcher(
      OutboxContext context,
      DestinationState destinationState,
      Throttle throttle,
      CallProtocol protocol,
      ProgressLog progress,
      RetryQueue retries,
      Acknowledgements acknowledgements,
      Runnable onCallEnded) {
    this.progress = progress;
    this.retries = retries;
    this.acknowledgements = acknowledgements;
    this.onCallEnded = onCallEnded;
    this.ports = context.view().ports();
    this.counters = context.view().counters();
    this.log = context.log();

    this.destinationState = destinationState;
    this.throttle = throttle;
    this.protocol = protocol;
    this.heldUntilNanos = ports.nanos();
  }

  public int inFlight() {
    return inFlight;
  }

  public boolean isMarking() {
    return !marking.isEmpty();
  }

  public boolean isIdle() {
    return inFlight == 0 && marking.isEmpty();
  }

  /** Starts no call for a moment, because the group is about to be handed over. */
  public void holdBack() {
    heldUntilNanos = ports.nanos() + HOLD_NANOS;
  }

  /** Sends the effects whose marks have committed, then starts as many others as limits allow. */
  public void dispatch(ReadyQueues ready, long nowNanos) {
    if (nowNanos - heldUntilNanos < 0) {
      return;
    }
    while (!marking.isEmpty() && log.isCommitted(marking.getFirst().op)) {
      send(marking.remove());
    }
    int concurrency = destinationState.channel().destination().concurrency();
    for (int started = 1; inFlight + marking.size() < concurrency; started++) {
      if (started % CALLS_A_CLOCK_READING == 0 && ports.nanos() - nowNanos > SLICE_NANOS) {
        return;
      }
      OpenEffect effect = ready.peek(protocol.admitsNewEffects(nowNanos));
      if (effect == null || !throttle.tryAcquire(ready.size(), nowNanos)) {
        return;
      }
      ready.remove();
      EffectProgress.Marked mark = protocol.prepare(effect, nowNanos);
      if (mark != null) {
        progress.amend(effect, mark);
        effect.stage = Stage.MARKING;
        marking.add(effect);
      } else {
        send(effect);
      }
    }
  }

  /**
   * Removes the marks of effects that have not been sent and will not be soon. A later primary
   * would otherwise have to assume that their calls were made.
   */
  public void liftUnusedMarks(ReadyQueues ready) {
    while (!marking.isEmpty()) {
      OpenEffect effect = marking.remove();
      progress.amend(effect, EffectProgress.PLAIN);
      ready.addRetry(effect);
    }
  }

  private void send(OpenEffect effect) {
    String hazard = protocol.hazard(effect);
    if (hazard != null) {
      if (effect.isInDoubt()) {
        retries.makeUnknown(effect, hazard);
      } else {
        backOff(effect, 0);
      }
      return;
    }
    effect.stage = Stage.IN_FLIGHT;
    if (effect.attempts++ == 0) {
      throttle.onFirstAttempt();
    }
    inFlight++;
    counters.count(Event.CALL_SENT);
    ports
        .sender()
        .send(
            destinationState.channel(), protocol.call(effect), result -> onResult(effect, result));
  }

  private void onResult(OpenEffect effect, Result.OfSend result) {
    inFlight--;
    if (log.isStopped()) {
      return;
    }
    if (result instanceof Result.Accepted accepted && accepted.duplicate()) {
      counters.count(Event.CALL_DUPLICATE);
    }
    switch (protocol.judge(effect, result)) {
      case CallProtocol.Final(ServiceAnswer answer) -> {
        throttle.onSuccess();
        acknowledgements.acknowledge(effect, answer.bounded());
      }
      case CallProtocol.Again again -> {
        long retryAfterNanos = TimeUnit.MILLISECONDS.toNanos(again.retryAfterMillis());
        if (again.failed()) {
          countFailure(effect, retryAfterNanos);
        }
        effect.detail = again.why();
        backOff(effect, retryAfterNanos + RetryPolicy.CALL.nanos(effect.attempts, ports.random()));
      }
      case CallProtocol.Unknown(String why) -> {
        countFailure(effect, 0);
        retries.makeUnknown(effect, why);
      }
    }
    onCallEnded.run();
  }

  private void countFailure(OpenEffect effect, long retryAfterNanos) {
    counters.count(Event.CALL_FAILED);
    if (effect.attempts == 1) {
      throttle.onFirstAttemptFailed(retryAfterNanos, ports.nanos());
    }
  }

  private void backOff(OpenEffect effect, long nanos) {
    if (effect.row.progress() instanceof EffectProgress.Marked && !effect.isInDoubt()) {
      progress.amend(effect, EffectProgress.PLAIN);
    }
    retries.backOff(effect, nanos);
  }
}
