package dev.semel.engine.command;

import dev.semel.engine.report.Counters.Event;
import dev.semel.engine.request.GroupReply;
import dev.semel.engine.request.GroupReply.Problem;
import dev.semel.engine.state.ViewContext;
import java.util.concurrent.TimeUnit;

/** Tells of handlers that fail. What one threw goes to the node's log, not to a client. */
final class HandlerFailures {
  /** Broken code fails on every request; one stack trace a second says enough. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ViewContext view;
  private long quietUntilNanos;

  HandlerFailures(ViewContext view) {
    this.view = view;
    this.quietUntilNanos = view.ports().nanos();
  }

  /** Takes note, and returns what a client is told. */
  GroupReply.Failure failed(String app, String handler, Throwable cause) {
    String what = "the handler " + app + "/" + handler + " failed";
    view.counters().count(Event.HANDLER_FAILURE);
    long nowNanos = view.ports().nanos();
    if (nowNanos - quietUntilNanos >= 0) {
      quietUntilNanos = nowNanos + QUIET_NANOS;
      view.ports().warn(what + " in group " + view.group().group(), cause);
    }
    return cause instanceof OverLimit
        ? new GroupReply.Failure(Problem.TOO_LARGE, what + ": " + cause.getMessage())
        : new GroupReply.Failure(Problem.HANDLER_FAILED, what + "; the primary's log says why");
  }
}
