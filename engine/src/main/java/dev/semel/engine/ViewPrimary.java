package dev.semel.engine;

import dev.semel.base.Invariant;
import dev.semel.engine.command.Handlers;
import dev.semel.engine.entry.Applier;
import dev.semel.engine.entry.GroupMetadata;
import dev.semel.engine.outbox.limit.RateLimiter;
import dev.semel.engine.port.Urgency;
import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.report.PrimaryReport;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupReply.Problem;
import dev.semel.engine.request.GroupRequest;
import dev.semel.engine.state.ViewContext;
import dev.semel.engine.state.ViewFailures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A primary's life: it loads, fences, opens its view and stops. It admits or refuses each request.
 */
final class ViewPrimary implements GroupEngine {
  private static final GroupReply TOO_MANY =
      new GroupReply.Failure(Problem.OVERLOADED, "too many requests wait in this group");

  private record Early(GroupRequest request, Consumer<GroupReply> then) {}

  private final ViewContext view;
  private final RecoveredState recovered;
  private final Map<String, Handlers> apps;
  private final Map<String, RateLimiter> destinations;

  /** Requests that came before the view was opened. */
  private final ArrayDeque<Early> early = new ArrayDeque<>();

  private @Nullable LoadedPrimary loaded;

  private long checkpointOp;
  private boolean opened;
  private boolean stopped;
  private boolean closed;

  ViewPrimary(
      ViewContext view,
      RecoveredState recovered,
      Map<String, Handlers> apps,
      Map<String, RateLimiter> destinations) {
    this.view = view;
    this.recovered = recovered;
    this.apps = apps;
    this.destinations = destinations;
  }

  void load() {
    recovered.passTo(this::onLoaded);
  }

  private void onLoaded(Applier applier) {
    if (stopped) {
      return;
    }
    GroupMetadata metadata = applier.metadata();
    Invariant.check(
        metadata.op() == view.primaryLog().lastOp(),
        "a new primary's pending state covers its whole log");
    loaded = new LoadedPrimary(view, metadata, applier.records(), apps, destinations.values());
    loaded.onCheckpoint(checkpointOp);
    openIfReady();
  }

  @Override
  public void submit(GroupRequest request, Consumer<GroupReply> then) {
    if (stopped) {
      then.accept(ViewFailures.NOT_PRIMARY);
    } else if (!view.primaryLog().inContact()) {
      then.accept(ViewFailures.NO_MAJORITY);
    } else if (waiting() >= view.limits().waitingRequests()
        && !(request instanceof GroupRequest.Operation)) {
      view.counters().count(Event.OVERLOAD_REFUSAL);
      then.accept(TOO_MANY);
    } else if (opened && loaded != null) {
      loaded.serve(request, then);
    } else {
      early.add(new Early(request, then));
    }
  }

  @Override
  public @Nullable Urgency flushWanted() {
    return loaded == null || closed ? null : loaded.flushWanted();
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
    if (!view.primaryLog().inContact()) {
      resubmitEarly();
    }
    if (loaded != null) {
      openIfReady();
      loaded.tick();
    }
  }

  @Override
  public boolean needsPromptTicks() {
    return !opened || loaded == null || loaded.needsPromptTicks();
  }

  @Override
  public void onCheckpoint(long op) {
    checkpointOp = op;
    recovered.onCheckpoint();
    if (loaded != null && !stopped) {
      loaded.onCheckpoint(op);
    }
  }

  @Override
  public int offerFeatureLevel(int supported) {
    return loaded == null ? Integer.MAX_VALUE : loaded.offerFeatureLevel(supported);
  }

  @Override
  public boolean finishCalls() {
    return loaded == null || stopped || loaded.finishCalls();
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
    stopped = true;
    closed = true;
    recovered.abandon();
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
            view.group().group(), view.primaryLog().view(), false, 0, early.size(), 0, List.of());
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

  /** Submits the early requests again, after the view has opened, stopped or lost its majority. */
  private void resubmitEarly() {
    for (int count = early.size(); count > 0 && !early.isEmpty(); count--) {
      Early next = early.remove();
      submit(next.request(), next.then());
    }
  }
}
