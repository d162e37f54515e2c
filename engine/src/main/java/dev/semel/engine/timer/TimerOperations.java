package dev.semel.engine.timer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.semel.format.AppKey;
import dev.semel.format.GroupField;
import dev.semel.format.timer.StoredTimer;
import dev.semel.format.timer.TimerId;
import dev.semel.format.timer.TimerPause;
import dev.semel.primary.due.DeferringQueue;
import dev.semel.primary.due.DueRow;
import dev.semel.primary.due.ScanPage;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.TimerReport;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupRequest;
import dev.semel.primary.state.DecisionLog;
import dev.semel.primary.state.PendingState;
import dev.semel.primary.state.RowRef;
import dev.semel.primary.state.ViewFailures;
import dev.semel.primary.state.Waiter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves operators' requests about timers. */
public final class TimerOperations {
  private static final int SHOWN_INPUT_BYTES = 1024;

  private final int group;
  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final PendingState pending;
  private final TimerTable table;
  private final BiPredicate<AppKey, String> isPurged;
  private final List<Listing> listings = new ArrayList<>();

  public TimerOperations(
      int group,
      PrimaryPorts ports,
      DecisionLog log,
      PendingState pending,
      TimerTable table,
      BiPredicate<AppKey, String> isPurged) {
    this.isPurged = isPurged;
    this.group = group;
    this.ports = ports;
    this.log = log;
    this.pending = pending;
    this.table = table;
  }

  public void serve(GroupRequest.TimerOperation operation, Consumer<GroupReply> then) {
    switch (operation) {
      case GroupRequest.ListTimers request -> {
        listings.add(new Listing(request, then));
        listings.getLast().read(request.cursor());
      }
      case GroupRequest.UnscheduleTimer request -> unschedule(request, then);
      case GroupRequest.SetTimersPaused(boolean paused) -> {
        if (paused != (TimerPause.of(log.groupFields()) != TimerPause.NONE)) {
          TimerPause pause = paused ? TimerPause.OPERATOR : TimerPause.NONE;
          log.setGroupFields(log.groupFields().with(GroupField.TIMER_PAUSE, pause.encode()));
          ports.warn("an operator has " + (paused ? "paused" : "resumed") + " the timers", null);
        }
        log.await(Waiter.ofWrite(reply(List.of(), null), then));
      }
    }
  }

  private void unschedule(GroupRequest.UnscheduleTimer request, Consumer<GroupReply> then) {
    RowRef name = pending.find(TimerTable.rowKey(request.key(), request.name()));
    if (!name.isLoaded()) {
      pending.whenLoaded(name, List.of(), () -> unschedule(request, then), then);
    } else if (pending.read(name) == null) {
      String detail = "that key has no timer named " + request.name() + "; it may have fired";
      log.await(Waiter.ofRead(new GroupReply.Failure(GroupReply.Problem.NOT_FOUND, detail), then));
    } else {
      table.set(name, 0, null);
      ports.warn("an operator has unscheduled a timer of " + request.key().app(), null);
      log.await(Waiter.ofWrite(reply(List.of(), null), then));
    }
  }

  /** Answers "not primary" to the requests that wait for the store. */
  public void abandon() {
    while (!listings.isEmpty()) {
      listings.removeLast().then.accept(ViewFailures.NOT_PRIMARY);
    }
  }

  private GroupReply reply(List<TimerReport> timers, byte @Nullable [] next) {
    return new GroupReply.TimerList(
        group,
        TimerPause.of(log.groupFields()) != TimerPause.NONE,
        table.size(),
        timers,
        next == null ? null : HexFormat.of().formatHex(next));
  }

  private final class Listing {
    private final GroupRequest.ListTimers request;
    private final Consumer<GroupReply> then;
    private final List<TimerReport> found = new ArrayList<>();

    Listing(GroupRequest.ListTimers request, Consumer<GroupReply> then) {
      this.request = request;
      this.then = then;
    }

    void read(byte @Nullable [] cursor) {
      AppKey key = request.key();
      if (key != null) {
        table.firstOf(key, cursor, this::onPage);
      } else if (request.stuckOnly()) {
        table.scanTroubled(cursor, request.limit() - found.size(), this::onPage);
      } else {
        table.waiting().scan(cursor, request.limit() - found.size(), this::onPage);
      }
    }

    private void onPage(ScanPage<DueRow> page) {
      if (!listings.contains(this)) {
        return;
      }
      page.rows().stream()
          .map(TimerOperations.this::describe)
          .filter(timer -> !isPurged.test(AppKey.of(timer.app(), timer.key()), timer.name()))
          .filter(timer -> timer.failures() > 0 || !request.stuckOnly())
          .forEach(found::add);
      if (page.next() != null && found.size() < request.limit()) {
        read(page.next());
      } else {
        listings.remove(this);
        log.await(Waiter.ofRead(reply(found, page.next()), then));
      }
    }
  }

  private TimerReport describe(DueRow row) {
    TimerId id = TimerId.decode(row.id());
    StoredTimer timer = StoredTimer.decode(row.value());
    boolean hasFailed = timer.failures() > 0;
    DeferringQueue.Wait wait = (hasFailed ? table.retries() : table.firstRuns()).waitOf(row);
    String failure = hasFailed ? timer.fields().text(StoredTimer.Field.FAILURE) : null;
    return new TimerReport(
        id.appKey().app(),
        id.appKey().key(),
        id.name(),
        timer.dueMillis(row.due()),
        timer.command(),
        new String(timer.input(), 0, Math.min(timer.input().length, SHOWN_INPUT_BYTES), UTF_8),
        timer.failures() + (wait == null ? 0 : wait.times()),
        wait == null ? failure : wait.why());
  }
}
