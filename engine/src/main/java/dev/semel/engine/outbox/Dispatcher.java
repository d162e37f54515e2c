package dev.semel.engine.outbox;

import dev.semel.engine.log.Progress;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Answer;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Result;
import dev.semel.engine.report.Counters;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.view.DecisionLog;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Makes one lane's calls within its limits, and acts on what its {@link Protocol} makes of them.
 */
final class Dispatcher {
  /** A loop that made calls for seconds on end would be taken for dead. The rest wait a tick. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int CALLS_A_CLOCK_READING = 16;

  private final ProgressLog progress;
  private final Stuck stuck;
  private final Acknowledgements acknowledgements;
  private final Runnable onCallEnded;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;

  private final Standing standing;
  private final Throttle throttle;
  private final Protocol protocol;

  /** In order of their marks' ops. */
  private final ArrayDeque<OpenEffect> marking = new ArrayDeque<>();

  private int inFlight;

  Dispatcher(
      OutboxContext context,
      Standing standing,
      Throttle throttle,
      Protocol protocol,
      ProgressLog progress,
      Stuck stuck,
      Acknowledgements acknowledgements,
      Runnable onCallEnded) {
    this.progress = progress;
    this.stuck = stuck;
    this.acknowledgements = acknowledgements;
    this.onCallEnded = onCallEnded;
    this.ports = context.view().ports();
    this.counters = context.view().counters();
    this.log = context.log();

    this.standing = standing;
    this.throttle = throttle;
    this.protocol = protocol;
  }

  int inFlight() {
    return inFlight;
  }

  boolean isIdle() {
    return inFlight == 0 && marking.isEmpty();
  }

  /** Sends the effects whose marks have committed, then starts as many others as limits allow. */
  void dispatch(Queues queues, long nowNanos) {
    while (!marking.isEmpty() && log.isCommitted(marking.getFirst().op)) {
      send(marking.remove());
    }
    int concurrency = standing.channel().destination().concurrency();
    for (int started = 1; inFlight + marking.size() < concurrency; started++) {
      if (started % CALLS_A_CLOCK_READING == 0 && ports.nanos() - nowNanos > SLICE_NANOS) {
        return;
      }
      OpenEffect effect = queues.peek(protocol.admitsNewEffects(nowNanos));
      if (effect == null || !throttle.tryAcquire(queues.size(), nowNanos)) {
        return;
      }
      queues.remove();
      Progress.Marked mark = protocol.prepare(effect, nowNanos);
      if (mark != null) {
        progress.amend(effect, mark);
        effect.stage = Stage.MARKING;
        marking.add(effect);
      } else {
        send(effect);
      }
    }
  }

  /** Lifts the marks of effects that will not be sent soon, lest they end as unknown. */
  void liftUnusedMarks(Queues queues) {
    while (!marking.isEmpty()) {
      OpenEffect effect = marking.remove();
      progress.amend(effect, Progress.PLAIN);
      queues.addRetry(effect);
    }
  }

  private void send(OpenEffect effect) {
    String hazard = protocol.hazard(effect);
    if (hazard != null) {
      if (effect.isInDoubt()) {
        stuck.makeUnknown(effect, hazard);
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
        .send(standing.channel(), protocol.call(effect), result -> onResult(effect, result));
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
      case Protocol.Final(Answer answer) -> {
        throttle.onSuccess();
        acknowledgements.acknowledge(effect, answer.bounded());
      }
      case Protocol.Again again -> {
        long retryAfterNanos = TimeUnit.MILLISECONDS.toNanos(again.retryAfterMillis());
        if (again.failed()) {
          countFailure(effect, retryAfterNanos);
        }
        effect.detail = again.why();
        backOff(effect, retryAfterNanos + Backoff.CALL.nanos(effect.attempts, ports.random()));
      }
      case Protocol.Unknown(String why) -> {
        countFailure(effect, 0);
        stuck.makeUnknown(effect, why);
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
    if (effect.row.progress() instanceof Progress.Marked && !effect.isInDoubt()) {
      progress.amend(effect, Progress.PLAIN);
    }
    stuck.backOff(effect, nanos);
  }
}
