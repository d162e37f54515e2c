package dev.semel.engine;

import dev.semel.engine.app.Handlers;
import dev.semel.engine.app.Runner;
import dev.semel.engine.log.Tally;
import dev.semel.engine.outbox.NodeShare;
import dev.semel.engine.outbox.Operations;
import dev.semel.engine.outbox.Outbox;
import dev.semel.engine.report.PrimaryReport;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Request;
import dev.semel.engine.store.ChangeTable;
import dev.semel.engine.view.DecisionLog;
import dev.semel.engine.view.GroupClock;
import dev.semel.engine.view.Tip;
import dev.semel.engine.view.ViewContext;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;

/** The parts of a primary that has loaded its state, and the order in which events reach them. */
final class LoadedPrimary {
  /** How much of the group's running time a change of view may fail to count. */
  private static final long IDLE_ENTRY_MILLIS = 5_000;

  private final ViewContext view;
  private final DecisionLog log;
  private final Tip tip;
  private final Outbox outbox;
  private final Runner runner;
  private final Operations operations;

  LoadedPrimary(
      ViewContext view,
      Tally tally,
      ChangeTable rows,
      Map<String, Handlers> apps,
      Collection<NodeShare> destinations) {
    this.view = view;
    GroupClock clock = new GroupClock(view.ports(), tally);
    log = new DecisionLog(view, clock, tally.dictionary());
    tip = new Tip(view, log, clock, rows);
    outbox = new Outbox(view, log, clock, tip);
    runner = new Runner(view, log, clock, tip, outbox, apps);
    operations = new Operations(view, log, clock, outbox);
    outbox.start(destinations, tally, runner);
  }

  boolean isOpened() {
    return outbox.isOpened();
  }

  int waiting() {
    return log.waiting() + runner.waitingForDisk();
  }

  void serve(Request request, Consumer<Reply> then) {
    switch (request) {
      case Request.Command command -> runner.command(command, then);
      case Request.Query query -> runner.query(query, then);
      case Request.Operation operation -> operations.serve(operation, then);
    }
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
    if (!view.term().inContact()) {
      refuseWaiting();
      log.abandonWaiters();
    }
    if (log.isStopped()) {
      return;
    }
    tip.tick();
    runner.tick();
    outbox.tick();
    if (log.millisSinceLastEntry() >= IDLE_ENTRY_MILLIS && view.term().inContact()) {
      log.entry();
    }
  }

  void onCheckpoint(long op) {
    tip.onCheckpoint(op);
    outbox.onCheckpoint(op);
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
    log.abandonWaiters();
  }

  PrimaryReport report(boolean opened) {
    return new PrimaryReport(
        view.group().group(),
        view.term().view(),
        opened,
        runner.commandCount(),
        waiting(),
        outbox.pendingOutcomes(),
        outbox.report());
  }

  private void stop() {
    log.stop();
    outbox.stop();
    refuseWaiting();
  }

  private void refuseWaiting() {
    tip.abandonRetries();
    operations.abandon();
    runner.giveUpSettlements();
  }
}
