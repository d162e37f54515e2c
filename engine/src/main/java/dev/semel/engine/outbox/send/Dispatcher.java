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
import dev.semel.engine.outbox.limit.CallPermits;
import dev.semel.engine.outbox.limit.MemoryShare;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Result;
import dev.semel.engine.port.ServiceAnswer;
import dev.semel.engine.report.Counters;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.state.DecisionLog;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private final CallPermits permits;
  private final CallProtocol protocol;
  private final ReadyQueues ready;
  private final MemoryShare memory;
  private final CallSlots slots;

  /** Effects that wait for their marks to commit, in order of op. */
  private final ArrayDeque<OpenEffect> marking = new ArrayDeque<>();

  private int inFlight;
  private long heldUntilNanos;

  public Dispatcher(
      OutboxContext context,
      DestinationState destinationState,
      CallPermits permits,
      CallProtocol protocol,
      ReadyQueues ready,
      MemoryShare memory,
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
    this.permits = permits;
    this.protocol = protocol;
    this.ready = ready;
    this.memory = memory;
    this.slots = new CallSlots(destinationState.channel().destination());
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
  public void dispatch(long nowNanos) {
    if (nowNanos - heldUntilNanos < 0) {
      return;
    }
    while (!marking.isEmpty() && log.isCommitted(marking.getFirst().op)) {
      send(marking.remove(), nowNanos);
    }
    for (int started = 1; memory.hasRoomForCall(); started++) {
      if (started % CALLS_A_CLOCK_READING == 0 && ports.nanos() - nowNanos > SLICE_NANOS) {
        return;
      }
      OpenEffect effect = takeNext(nowNanos);
      if (effect == null) {
        return;
      }
      EffectProgress.Marked mark = protocol.prepare(effect, nowNanos);
      if (mark != null) {
        progress.amend(effect, mark);
        effect.stage = Stage.MARKING;
        marking.add(effect);
      } else {
        send(effect, nowNanos);
      }
    }
  }

  /**
   * Removes the marks of effects that have not been sent and will not be soon. A later primary
   * would otherwise have to assume that their calls were made.
   */
  public void liftUnusedMarks() {
    while (!marking.isEmpty()) {
      OpenEffect effect = marking.remove();
      progress.amend(effect, EffectProgress.PLAIN);
      ready.addRetry(effect);
    }
  }

  /** Removes the effect to send next from the ready queues, if it has a slot and a permit. */
  private @Nullable OpenEffect takeNext(long nowNanos) {
    boolean admitsNew = protocol.admitsNewEffects(nowNanos);
    int used = inFlight + marking.size();
    OpenEffect effect;
    if (slots.hasUnreserved(used)) {
      if (!ready.seek(admitsNew, slots.admitsRetry()) || !tryAcquire(admitsNew, nowNanos)) {
        return null;
      }
      effect = ready.take(permits.isSlowed() || protocol.isProbing());
    } else {
      effect = admitsNew ? slots.nextForReserve(used, ready, nowNanos) : null;
      if (effect == null || !tryAcquire(true, nowNanos)) {
        return null;
      }
      slots.onReserved(ready.takeFresh(effect), nowNanos);
    }
    if (!slots.hasUnreserved(used + 1)) {
      ready.suspectKeyOf(effect); // It may be this key's calls that fill the slots.
    }
    return effect;
  }

  private boolean tryAcquire(boolean admitsNew, long nowNanos) {
    return permits.tryAcquire(ready.size(), admitsNew && ready.hasFresh(), nowNanos);
  }

  private void send(OpenEffect effect, long nowNanos) {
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
    effect.recent &= effect.attempts == 0 && nowNanos - effect.dueNanos < 0;
    if (effect.attempts++ == 0) {
      permits.onFirstAttempt();
    }
    inFlight++;
    slots.onCallStarted(effect);
    memory.addActive(effect.bytes);
    counters.count(Event.CALL_SENT);
    ports
        .sender()
        .send(
            destinationState.channel(), protocol.call(effect), result -> onResult(effect, result));
  }

  private void onResult(OpenEffect effect, Result.OfSend result) {
    inFlight--;
    slots.onCallEnded(effect);
    memory.addActive(-effect.bytes);
    if (log.isStopped()) {
      return;
    }
    if (result instanceof Result.Accepted accepted && accepted.duplicate()) {
      counters.count(Event.CALL_DUPLICATE);
    }
    switch (protocol.judge(effect, result)) {
      case CallProtocol.Final(ServiceAnswer answer) -> {
        permits.onSuccess(effect.recent);
        ready.clearKeyOf(effect);
        acknowledgements.acknowledge(effect, answer.bounded());
      }
      case CallProtocol.Again again -> {
        long retryAfterNanos = TimeUnit.MILLISECONDS.toNanos(again.retryAfterMillis());
        if (again.failed()) {
          countFailure(effect);
        }
        effect.detail = again.why();
        backOff(effect, retryAfterNanos + RetryPolicy.CALL.nanos(effect.attempts, ports.random()));
      }
      case CallProtocol.Unknown(String why) -> {
        countFailure(effect);
        retries.makeUnknown(effect, why);
      }
    }
    onCallEnded.run();
  }

  private void countFailure(OpenEffect effect) {
    counters.count(Event.CALL_FAILED);
    if (effect.attempts == 1) {
      permits.onFirstAttemptFailed(effect.recent && !ready.isSuspected(effect));
      ready.suspectKeyOf(effect);
    }
  }

  private void backOff(OpenEffect effect, long nanos) {
    if (effect.row.progress() instanceof EffectProgress.Marked && !effect.isInDoubt()) {
      progress.amend(effect, EffectProgress.PLAIN);
    }
    retries.backOff(effect, nanos);
  }
}
