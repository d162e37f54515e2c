package dev.semel.host.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.host.port.Loop;
import dev.semel.host.port.WorkerLoop;
import dev.semel.host.runtime.Lifecycle;
import dev.semel.host.runtime.Ticker;
import dev.semel.host.wire.FrameSender;
import dev.semel.primary.port.Sender;
import dev.semel.primary.port.Urgency;
import dev.semel.storage.wal.SharedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One event loop and the groups that are on it now. Their state is touched on that loop alone, so
 * it has no locks.
 *
 * <p>Messages, requests, outcomes and ticks only change that state and fill buffers. The end of the
 * loop's turn then runs in one direction: it tells the replicas what has become durable, seals the
 * primaries' batches, appends one chunk to the log, and sends each peer one frame.
 */
final class GroupLoop implements Loop {
  /** How long a loop that has no group rests between two ticks. */
  private static final long EMPTY_REST_NANOS = SECONDS.toNanos(1);

  final int index;
  final LoopOutput output;
  final Sender sender;
  final Ticker ticker;

  private final Lifecycle lifecycle;
  private final LongSupplier nanoTime;
  private final WorkerLoop worker;
  private final Admission admission;
  private final SealPace sealPace;
  private final List<Resident> residents = new ArrayList<>();

  /** The groups to be sealed at the end of this turn. */
  private final ArrayDeque<Resident> unsealed = new ArrayDeque<>();

  /** The group that is being sealed. Between two ends of a turn, one of its handlers has stuck. */
  private @Nullable Resident sealing;

  private boolean endRequested;

  /** Whether a task of the host is running, so that another must wait for it to return. */
  private boolean inTask;

  GroupLoop(
      int index,
      WorkerLoop worker,
      Sender sender,
      SharedLog log,
      FrameSender frames,
      Lifecycle lifecycle,
      LongSupplier nanoTime) {
    this.index = index;
    this.worker = worker;
    this.sender = sender;
    this.lifecycle = lifecycle;
    this.nanoTime = nanoTime;
    output = new LoopOutput(log, frames, this::requestEndOfTurn, index);
    admission = new Admission(nanoTime.getAsLong(), worker.busyNanos());
    sealPace = new SealPace(nanoTime.getAsLong());
    ticker = new Ticker(this, nanoTime, this::tick);
  }

  @Override
  public void execute(Runnable task) {
    worker.execute(() -> run(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    worker.schedule(delayNanos, () -> run(task));
  }

  /** Queues a task that must run even after the host has ended. */
  void executeAlways(Runnable task) {
    worker.execute(task);
  }

  /** Like {@link #executeAlways}, but the loop first handles the rest of this turn's input. */
  void atEndOfTurn(Runnable task) {
    worker.atEndOfTurn(task);
  }

  long nanoTime() {
    return nanoTime.getAsLong();
  }

  /** From any thread: whether the caller is on this loop, and outside any task of the host. */
  boolean isFree() {
    return worker.isCurrent() && !inTask;
  }

  /**
   * Runs a task unless the host has ended, and returns whether it ran. The loop must be {@linkplain
   * #isFree free}.
   */
  boolean run(Runnable task) {
    inTask = true;
    boolean ran = lifecycle.run(task);
    inTask = false;
    return ran;
  }

  long busyNanos() {
    return worker.busyNanos();
  }

  void add(Resident resident) {
    residents.add(resident);
  }

  /** Lets a group go. What it has written and sent leaves first, and so stays in order. */
  void remove(Resident resident) {
    residents.remove(resident);
    unsealed.remove(resident);
    output.flush();
  }

  /**
   * Whether the loop has time for a request. See {@link Admission#admits}. A group works for only a
   * slice of each turn, so its own queue can be long while the turns are short.
   */
  boolean admits(double groupPerSecond, long groupQueueingNanos, boolean prompt) {
    long queueingNanos = Math.max(worker.queueingNanos(), groupQueueingNanos);
    return admission.admits(
        groupPerSecond, prompt, queueingNanos, worker.busyNanos(), nanoTime.getAsLong());
  }

  /** From any thread: a prompt request that this loop admitted has its answer. */
  void onAnswered() {
    admission.onAnswered(nanoTime.getAsLong());
  }

  /** From the log's writer. A sync wakes only the loops that wait for it. */
  void onLogDurable() {
    if (output.hasDurable()) {
      execute(output::releaseDurable);
    }
  }

  /** Ends the rest of the loop and of all its groups. */
  void wakeAll() {
    residents.forEach(Resident::wake);
    ticker.wake();
  }

  /** Has a group's batch sealed at the end of this turn, or if lazily, at a coming tick. */
  void requestSeal(Resident resident, Urgency urgency) {
    if (resident.wantSeal(urgency, ticker.nanos())) {
      unsealed.add(resident);
      requestEndOfTurn();
    }
  }

  private void requestEndOfTurn() {
    if (!endRequested) {
      endRequested = true;
      worker.atEndOfTurn(() -> run(this::endTurn));
    }
  }

  /** Handlers run only here. If one sticks, this is called again on the loop's new thread. */
  private void endTurn() {
    if (sealing != null) {
      // The other groups keep their places for the next turn, so that the sockets are read first.
      sealing.finishSeal();
    } else {
      output.releaseDurable();
      boolean seals = !unsealed.isEmpty() && sealPace.take(worker.busyShare(), nanoTime());
      for (int waiting = seals ? unsealed.size() : 0; waiting > 0; waiting--) {
        sealing = unsealed.remove();
        sealing.seal();
      }
    }
    sealing = null;
    output.flush();
    endRequested = false;
    // A sync that ended before the output said what it awaits has not woken this loop.
    if (!unsealed.isEmpty() || output.hasDurable()) {
      requestEndOfTurn();
    }
  }

  /** Returns how long the loop may rest. */
  private long tick() {
    long nowNanos = ticker.nanos();
    long dueNanos = nowNanos + EMPTY_REST_NANOS;
    for (Resident resident : residents) {
      dueNanos = Math.min(dueNanos, resident.tickIfDue(nowNanos));
      if (resident.isSealOverdue(nowNanos)) {
        requestSeal(resident, Urgency.PROMPT);
      }
    }
    return Math.max(0, dueNanos - nowNanos - Ticker.TICK_NANOS);
  }
}
