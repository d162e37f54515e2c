package dev.semel.engine.outbox.backlog;

import dev.semel.engine.entry.EffectProgress;
import dev.semel.engine.outbox.effect.DestinationState;
import dev.semel.engine.outbox.effect.OpenEffect;
import dev.semel.engine.outbox.effect.OpenEffect.Doubt;
import dev.semel.engine.outbox.effect.OpenEffect.Stage;
import dev.semel.engine.outbox.effect.OutboxContext;
import dev.semel.engine.outbox.effect.ProgressLog;
import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.ViewContext;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One destination's effects that wait for their next attempt or for an operator. A bounded number
 * stay in memory. The rest are spilled to the {@link OnDiskRetries}, and a sweep loads each of them
 * in turn. So any number of effects can be stuck without delaying a new one.
 */
public final class RetryQueue {
  /**
   * An effect with this many attempts is spilled once retries fill half of the window. One with
   * fewer will probably succeed soon, so it is spilled only when they fill all of it.
   */
  private static final int ATTEMPTS_WHEN_STUCK = 4;

  private static final int SWEPT_PER_STEP = 1024;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long SHORTEST_PASS_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DestinationState destinationState;
  private final ProgressLog progress;
  private final Consumer<OpenEffect> onDue;
  private final ViewContext view;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Backlog backlog;
  private final OnDiskRetries onDiskRetries;
  private final ReadyQueues ready;
  private final int window;

  private final PriorityQueue<OpenEffect> backingOff =
      new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));

  /** The number of unknown effects that have not been spilled. */
  private int parked;

  /**
   * Spilled effects that stay in memory until a checkpoint has stored their rows. The list may also
   * hold effects that the sweep or an operator has since taken back.
   */
  private final List<OpenEffect> leaving = new ArrayList<>();

  private long checkpointOp;
  private int reads;
  private long stepDueNanos;
  private long passDueNanos;

  public RetryQueue(
      OutboxContext context,
      DestinationState destinationState,
      Backlog backlog,
      ReadyQueues ready,
      ProgressLog progress,
      Consumer<OpenEffect> onDue) {
    this.destinationState = destinationState;
    this.progress = progress;
    this.onDue = onDue;
    this.view = context.view();
    this.ports = view.ports();
    this.log = context.log();
    this.backlog = backlog;
    this.onDiskRetries = backlog.onDiskRetries();
    this.ready = ready;
    this.window = view.limits().window();
    this.stepDueNanos = ports.nanos();
    this.passDueNanos = stepDueNanos;
  }

  public void backOff(OpenEffect effect, long nanos) {
    effect.stage = Stage.BACKING_OFF;
    if (retrying() >= (effect.attempts < ATTEMPTS_WHEN_STUCK ? window : window / 2)
        || backlog.memory().isFull()) {
      spill(effect);
    } else {
      effect.dueNanos = ports.nanos() + nanos;
      backingOff.add(effect);
    }
  }

  /** Logs that an effect needs an operator, and parks it. */
  public void makeUnknown(OpenEffect effect, String why) {
    progress.amend(effect, new EffectProgress.Unknown(why));
    effect.addDoubt(Doubt.UNANSWERED);
    park(effect);
    ports.warn(
        "effect " + effect + " for " + destinationState.record().name() + " is unknown: " + why,
        null);
  }

  public void park(OpenEffect effect) {
    effect.stage = Stage.PARKED;
    if (parked >= window / 2 || backlog.memory().isFull()) {
      spill(effect);
    } else {
      parked++;
    }
  }

  /** Removes an effect that is backing off or parked, because an operator is acting on it. */
  public void release(OpenEffect effect) {
    if (onDiskRetries.contains(effect.sequence)) {
      onDiskRetries.remove(effect.sequence);
    } else if (effect.stage == Stage.PARKED) {
      parked--;
    } else {
      backingOff.remove(effect);
    }
  }

  /** Loads the effect if it is an on-disk retry, and then runs {@code then}. */
  public void fetch(long sequence, Runnable then) {
    if (onDiskRetries.contains(sequence)) {
      bringToMemory(LongStream.of(sequence), _ -> then.run());
    } else {
      then.run();
    }
  }

  public void onCheckpoint(long op) {
    checkpointOp = op;
  }

  public void tick(long nowNanos) {
    while (!backingOff.isEmpty() && nowNanos - backingOff.element().dueNanos >= 0) {
      onDue.accept(backingOff.remove());
    }
    if (nowNanos - stepDueNanos >= 0 && reads == 0) {
      stepDueNanos = nowNanos + STEP_NANOS;
      trim();
      if (!onDiskRetries.isEmpty()
          && retrying() < 2L * window
          && backlog.memory().hasRoomForRead(ready.retryCount() == 0)) {
        sweep(nowNanos);
      }
    }
  }

  /** Drops from memory the spilled effects whose current rows are in the store. */
  public void trim() {
    // Nothing is dropped during a read, which could then replace the effect with an older row.
    if (reads == 0) {
      leaving.removeIf(this::leave);
    }
  }

  private int retrying() {
    return backingOff.size() + ready.retryCount();
  }

  private void spill(OpenEffect effect) {
    onDiskRetries.add(effect);
    leaving.add(effect);
  }

  /**
   * Drops a spilled effect from memory if the store has its current row. Returns false if the
   * effect must stay in {@link #leaving} until a later checkpoint.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean leave(OpenEffect effect) {
    if (!onDiskRetries.contains(effect.sequence) || backlog.get(effect.sequence) != effect) {
      return true;
    } else if (effect.op > checkpointOp || backlog.onDisk().awaitsCheckpoint(effect.sequence)) {
      return false;
    }
    backlog.remove(effect);
    onDiskRetries.onLeftMemory(effect);
    view.counters().count(Event.EFFECT_SPILLED);
    return true;
  }

  private void sweep(long nowNanos) {
    if (onDiskRetries.isPassOver()) {
      if (nowNanos - passDueNanos < 0) {
        return;
      }
      passDueNanos = nowNanos + SHORTEST_PASS_NANOS;
      onDiskRetries.startPass();
    }
    bringToMemory(
        onDiskRetries.nextOfPass(Math.min(SWEPT_PER_STEP, 4 * window)),
        effects -> effects.forEach(this::takeBack));
  }

  private void takeBack(OpenEffect effect) {
    onDiskRetries.remove(effect.sequence);
    if (effect.stage == Stage.PARKED) {
      park(effect);
    } else {
      onDue.accept(effect);
    }
  }

  /**
   * Loads as many of these effects as one read may, and gives {@code then} those that are still
   * on-disk retries by then.
   */
  private void bringToMemory(LongStream sequences, Consumer<List<OpenEffect>> then) {
    long[] wanted = sequences.toArray();
    reads++;
    ports.background(
        onDiskRetries.reader(
            LongStream.of(wanted).filter(each -> backlog.get(each) == null).toArray(),
            backlog.memory().readBytes()),
        read -> {
          reads--;
          if (!log.isStopped()) {
            read.effects().forEach(this::restore);
            onDiskRetries.rewindTo(read.through());
            then.accept(
                LongStream.of(wanted)
                    .filter(each -> each <= read.through() && onDiskRetries.contains(each))
                    .mapToObj(backlog::require)
                    .toList());
          }
        });
  }

  private void restore(OnDiskRanges.Stored stored) {
    if (onDiskRetries.contains(stored.sequence()) && backlog.get(stored.sequence()) == null) {
      OpenEffect effect = new OpenEffect(destinationState, stored.sequence(), stored.row(), 0);
      effect.stage =
          stored.row().progress() instanceof EffectProgress.Unknown
              ? Stage.PARKED
              : Stage.BACKING_OFF;
      effect.addDoubt(Doubt.ofStored(destinationState.record().kind(), stored.row()));
      effect.attempts = ATTEMPTS_WHEN_STUCK;
      effect.detail = OnDiskRetries.WHY;
      backlog.add(effect);
      leaving.add(effect);
    }
  }
}
