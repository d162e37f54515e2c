package dev.semel.engine;

import dev.semel.engine.command.HandlerRunner;
import dev.semel.engine.command.Handlers;
import dev.semel.engine.entry.GroupMetadata;
import dev.semel.engine.entry.InheritedRows;
import dev.semel.engine.operator.Operations;
import dev.semel.engine.outbox.Outbox;
import dev.semel.engine.outbox.limit.RateLimiter;
import dev.semel.engine.port.Urgency;
import dev.semel.engine.report.PrimaryReport;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupRequest;
import dev.semel.engine.state.DecisionLog;
import dev.semel.engine.state.GroupClock;
import dev.semel.engine.state.PendingState;
import dev.semel.engine.state.ViewContext;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The parts of a primary that has loaded its state, and the order in which events reach them. */
final class LoadedPrimary {
  /**
   * A group that has appended nothing for a whole period appends an empty entry, to log its clock.
   * A view change therefore loses at most two periods of its running time. A node's groups have the
   * same periods, so their entries share a sync.
   */
  private static final long IDLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private final ViewContext view;
  private final DecisionLog log;
  private final PendingState pending;
  private final Outbox outbox;
  private final HandlerRunner runner;
  private final Operations operations;
  private long period;
  private long periodStartOp = -1;

  LoadedPrimary(
      ViewContext view,
      GroupMetadata metadata,
      InheritedRows rows,
      Map<String, Handlers> apps,
      Collection<RateLimiter> destinations) {
    this.view = view;
    GroupClock clock = new GroupClock(view.ports(), metadata);
    log = new DecisionLog(view, clock, metadata);
    pending = new PendingState(view, log, clock, rows);
    outbox = new Outbox(view, log, clock, pending);
    runner = new HandlerRunner(view, log, clock, pending, outbox, apps);
    operations = new Operations(view, log, clock, outbox);
    outbox.start(destinations, metadata, runner);
  }

  boolean isOpened() {
    return outbox.isOpened();
  }

  int waiting() {
    return log.waiting() + runner.waitingForDisk();
  }

  void serve(GroupRequest request, Consumer<GroupReply> then) {
    switch (request) {
      case GroupRequest.Command command -> runner.command(command, then);
      case GroupRequest.Query query -> runner.query(query, then);
      case GroupRequest.Operation operation -> operations.serve(operation, then);
    }
  }

  @Nullable Urgency flushWanted() {
    return log.flushWanted();
  }

  boolean needsPromptTicks() {
    return outbox.needsPromptTicks();
  }

  void flush() {
    log.flush();
    log.release(); // A group of one confirms a round at once.
    if (!log.isStopped()) {
      outbox.afterFlush();
    }
  }

  void onProgress() {
    log.release();
    if (!log.isStopped()) {
      outbox.onProgress();
    }
  }

  void tick() {
    if (!view.primaryLog().inContact()) {
      refuseWaiting();
      log.abandonWaiters();
    }
    if (log.isStopped()) {
      return;
    }
    pending.tick();
    runner.tick();
    outbox.tick();
    logClockIfIdle();
  }

  private void logClockIfIdle() {
    long current = Math.floorDiv(view.ports().nanos(), IDLE_PERIOD_NANOS);
    if (current != period && view.primaryLog().inContact()) {
      boolean idle = log.tipOp() == periodStartOp;
      period = current;
      periodStartOp = log.tipOp();
      if (idle) {
        log.entry();
      }
    }
  }

  void onCheckpoint(long op) {
    pending.onCheckpoint(op);
    outbox.onCheckpoint(op);
  }

  int offerFeatureLevel(int supported) {
    log.raiseFeatureLevel(supported);
    return log.featureLevel();
  }

  boolean finishCalls() {
    return outbox.finishCalls();
  }

  void quiesce() {
    if (!log.isStopped()) {
      outbox.beforeHandOver();
      log.flush();
      stop();
    }
  }

  void close() {
    if (!log.isStopped()) {
      stop();
    }
    log.release(); // The step that ended the view may also have committed its last entries.
    log.abandonWaiters();
  }

  PrimaryReport report(boolean opened) {
    return new PrimaryReport(
        view.group().group(),
        view.primaryLog().view(),
        opened,
        runner.commandCount(),
        waiting(),
        outbox.pendingOutcomes(),
        outbox.report());
  }

  private void stop() {
    log.stop();
    pending.stop();
    outbox.stop();
    refuseWaiting();
  }

  private void refuseWaiting() {
    pending.abandonRetries();
    operations.abandon();
    runner.giveUpSettlements();
  }
}
