package dev.semel.engine.outbox;

import dev.semel.engine.log.Intent;
import dev.semel.engine.log.Progress;
import dev.semel.engine.outbox.OpenEffect.Stage;
import dev.semel.engine.port.Destination.Kind;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Result;
import dev.semel.engine.report.Counters;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Makes one lane's calls, and decides what each result means for the destination's kind.
 *
 * <p>A third party cannot be asked what it took. So an effect is <i>marked</i> in the log before it
 * is sent there, and whoever inherits a mark knows that the call may have been made. The mark is
 * lifted again only while every attempt has certainly done nothing.
 */
final class Dispatcher {
  /** A loop that made calls for seconds on end would be taken for dead. The rest wait a tick. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int CALLS_A_CLOCK_READING = 16;

  private final Lane lane;
  private final PrimaryPorts ports;
  private final Counters counters;
  private final DecisionLog log;
  private final GroupClock clock;
  private final Standing standing;
  private final Throttle throttle;
  private final Kind kind;

  /** In order of their marks' ops. */
  private final ArrayDeque<OpenEffect> marking = new ArrayDeque<>();

  private int inFlight;

  Dispatcher(Lane lane, OutboxContext context, Standing standing, Throttle throttle) {
    this.lane = lane;
    this.ports = context.view().ports();
    this.counters = context.view().counters();
    this.log = context.log();
    this.clock = context.clock();
    this.standing = standing;
    this.throttle = throttle;
    this.kind = standing.record().kind();
  }

  int inFlight() {
    return inFlight;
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
      OpenEffect effect = queues.peek();
      if (effect == null || !throttle.tryAcquire(queues.size(), nowNanos)) {
        return;
      }
      queues.remove();
      if (kind != Kind.FENCED && effect.row.progress() instanceof Progress.Plain) {
        lane.amend(effect, new Progress.Marked(ports.wallMillis(), clock.millis()));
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
      lane.amend(effect, Progress.PLAIN);
      queues.addRetry(effect);
    }
  }

  private void send(OpenEffect effect) {
    if (effect.row.progress() instanceof Progress.Marked mark && !keyIsRemembered(mark)) {
      if (effect.inDoubt) {
        lane.park(effect, "the service may have forgotten the key before it gave an answer");
      } else {
        lane.amend(effect, Progress.PLAIN);
        lane.stuck().backOff(effect, 0);
      }
      return;
    }
    effect.stage = Stage.IN_FLIGHT;
    if (effect.attempts++ == 0) {
      throttle.onFirstAttempt();
    }
    inFlight++;
    counters.count(Event.CALL_SENT);
    Intent intent = effect.row.intent();
    ports
        .sender()
        .send(
            standing.channel(),
            effect.sequence,
            intent.path(),
            intent.body(),
            result -> onResult(effect, result));
  }

  /** Goes by the clock that has moved further, and distrusts a wall clock that has gone back. */
  private boolean keyIsRemembered(Progress.Marked mark) {
    long lifetime = standing.record().keyLifetimeMillis();
    long byWall = ports.wallMillis() - mark.wallMillis();
    long byGroup = clock.millis() - mark.clockMillis();
    return kind != Kind.IDEMPOTENCY_KEY
        || (Math.max(byWall, byGroup) < lifetime - lifetime / 10
            && byWall > byGroup - lifetime / 10);
  }

  private void onResult(OpenEffect effect, Result.OfSend result) {
    inFlight--;
    if (log.isStopped()) {
      return;
    }
    switch (result) {
      case Result.Accepted accepted -> {
        standing.onReply();
        throttle.onSuccess();
        if (accepted.duplicate()) {
          counters.count(Event.CALL_DUPLICATE);
        }
        lane.acknowledge(effect, accepted.answer());
      }
      case Result.InProgress _ -> {
        standing.onReply();
        onNoOutcome(effect, "in progress at the receiver", true, 0);
      }
      case Result.Closed _ ->
          onSetback(
              effect,
              new Result.Alarm("the receiver says that the open effect " + effect + " is closed"));
      case Result.Unknown unknown when kind == Kind.FENCED ->
          onSetback(effect, new Result.Failed(unknown.why(), true, 0));
      case Result.Unknown unknown -> {
        countFailure(effect, 0);
        lane.park(effect, unknown.why());
      }
      case Result.Setback setback -> onSetback(effect, setback);
    }
    lane.onCallEnded();
  }

  private void onSetback(OpenEffect effect, Result.Setback setback) {
    boolean maybeTaken = true;
    long retryAfterNanos = 0;
    if (setback instanceof Result.Failed failed) {
      maybeTaken = failed.maybeTaken();
      retryAfterNanos = TimeUnit.MILLISECONDS.toNanos(failed.retryAfterMillis());
    }
    countFailure(effect, retryAfterNanos);
    onNoOutcome(effect, standing.onSetback(setback), maybeTaken, retryAfterNanos);
  }

  private void countFailure(OpenEffect effect, long retryAfterNanos) {
    counters.count(Event.CALL_FAILED);
    if (effect.attempts == 1) {
      throttle.onFirstAttemptFailed(retryAfterNanos, ports.nanos());
    }
  }

  private void onNoOutcome(
      OpenEffect effect, String why, boolean maybeTaken, long retryAfterNanos) {
    effect.detail = why;
    effect.inDoubt |= maybeTaken;
    if (kind == Kind.AT_MOST_ONCE && effect.inDoubt) {
      lane.park(effect, why);
      return;
    }
    if (kind != Kind.FENCED && !effect.inDoubt) {
      lane.amend(effect, Progress.PLAIN);
    }
    lane.stuck()
        .backOff(effect, retryAfterNanos + Backoff.CALL.nanos(effect.attempts, ports.random()));
  }
}
