package dev.semel.engine;

import dev.semel.engine.app.Handlers;
import dev.semel.engine.log.Fold;
import dev.semel.engine.log.Tally;
import dev.semel.engine.outbox.NodeShare;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.report.PrimaryReport;
import dev.semel.engine.request.Reply;
import dev.semel.engine.request.Reply.Problem;
import dev.semel.engine.request.Request;
import dev.semel.engine.view.Refusals;
import dev.semel.engine.view.ViewContext;
import dev.semel.vsr.Invariant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A primary's life: it loads, fences, opens its view and stops. It admits or refuses each request.
 */
final class ViewPrimary implements Primary {
  private static final Reply TOO_MANY =
      new Reply.Failure(Problem.OVERLOADED, "too many requests wait in this group");

  private record Early(Request request, Consumer<Reply> then) {}

  private final ViewContext view;
  private final Inheritance inheritance;
  private final Map<String, Handlers> apps;
  private final Map<String, NodeShare> destinations;

  /** Requests that came before the view was opened. */
  private final ArrayDeque<Early> early = new ArrayDeque<>();

  private @Nullable LoadedPrimary loaded;

  private long checkpointOp;
  private boolean opened;
  private boolean stopped;
  private boolean closed;

  ViewPrimary(
      ViewContext view,
      Inheritance inheritance,
      Map<String, Handlers> apps,
      Map<String, NodeShare> destinations) {
    this.view = view;
    this.inheritance = inheritance;
    this.apps = apps;
    this.destinations = destinations;
    view.cacheBudget().join();
  }

  void load() {
    inheritance.passTo(this::onLoaded);
  }

  private void onLoaded(Fold fold) {
    if (stopped) {
      return;
    }
    Tally tally = fold.tally();
    Invariant.check(tally.op() == view.term().lastOp(), "a new primary's tip covers its whole log");
    loaded = new LoadedPrimary(view, tally, fold.records(), apps, destinations.values());
    loaded.onCheckpoint(checkpointOp);
    openIfReady();
  }

  @Override
  public void submit(Request request, Consumer<Reply> then) {
    if (stopped) {
      then.accept(Refusals.NOT_PRIMARY);

    } else if (!view.term().inContact()) {
      then.accept(Refusals.NO_MAJORITY);
    } else if (waiting() >= view.limits().waitingRequests()
        && !(request instanceof Request.Operation)) {
      view.counters().count(Event.OVERLOAD_REFUSAL);
      then.accept(TOO_MANY);
    } else if (opened && loaded != null) {
      loaded.serve(request, then);
    } else {
      early.add(new Early(request, then));
    }
  }

  @Override
  public void flush() {
    if (loaded != null && !closed) {
      openIfReady();
      loaded.flush();
    }
  }

  @Override
  public void onProgress() {
    if (loaded != null && !closed) {
      loaded.onProgress();
    }
  }

  @Override
  public void tick() {
    if (closed) {
      return;
    }
    if (!view.term().inContact()) {
      resubmitEarly();
    }
    if (loaded != null) {
      openIfReady();
      loaded.tick();
    }
  }

  @Override
  public void onCheckpoint(long op) {
    checkpointOp = op;
    if (loaded != null && !stopped) {
      loaded.onCheckpoint(op);
    }
  }

  @Override
  public void quiesce() {
    stopped = true;
    if (loaded != null) {
      loaded.quiesce();
    }
    resubmitEarly();
  }

  @Override
  public void close() {
    if (!closed) {
      view.cacheBudget().leave();
    }
    stopped = true;
    closed = true;
    inheritance.abandon();
    if (loaded != null) {
      loaded.close();
    }
    resubmitEarly();
  }

  @Override
  public PrimaryReport report() {
    return loaded != null
        ? loaded.report(opened)
        : new PrimaryReport(
            view.group().group(), view.term().view(), false, 0, early.size(), 0, List.of());
  }

  private int waiting() {
    return opened && loaded != null ? loaded.waiting() : early.size();
  }

  private void openIfReady() {
    if (!opened && !stopped && loaded != null && loaded.isOpened()) {
      opened = true;
      resubmitEarly();
      loaded.onProgress();
    }
  }

  /** What kept them waiting has changed: they are served now, or refused. */
  private void resubmitEarly() {
    for (int count = early.size(); count > 0 && !early.isEmpty(); count--) {
      Early next = early.remove();
      submit(next.request(), next.then());
    }
  }
}
