package dev.semel.engine.command;

import dev.semel.api.Refusal;
import dev.semel.app.OverLimit;
import dev.semel.app.Worker;
import dev.semel.base.LogLimiter;
import dev.semel.format.AppKey;
import dev.semel.primary.port.GroupId;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.report.Counters;
import dev.semel.primary.report.Counters.Event;
import dev.semel.primary.request.GroupReply;
import dev.semel.primary.request.GroupReply.Problem;
import java.time.Duration;

/** Counts and logs handlers that throw. The exception goes to the node's log, never to a client. */
final class HandlerFailures {
  private static final int LONGEST_DETAIL = 500;

  /** A broken handler fails on every request, so at most one stack trace a second is logged. */
  private final LogLimiter logLimiter = LogLimiter.perPeriod(1, Duration.ofSeconds(1));

  /** In some flows most timers are refused, as when an order's deadline finds it paid. */
  private final LogLimiter refusalLimiter = LogLimiter.perPeriod(20, Duration.ofMinutes(1));

  private final GroupId group;
  private final PrimaryPorts ports;
  private final Counters counters;

  HandlerFailures(GroupId group, PrimaryPorts ports, Counters counters) {
    this.group = group;
    this.ports = ports;
    this.counters = counters;
  }

  /** For an operator, after the handler's name. One that could not run yet has not failed. */
  static String describe(Throwable cause) {
    return cause instanceof NotReady ? " waits: " + cause.getMessage() : " failed: " + cause;
  }

  /** Its reply goes nowhere, so only this line tells why a flow has stopped. */
  void timerRefused(AppKey key, String timer, String command, Refusal refusal) {
    String detail = refusal.detail();
    String line =
        "the timer %s of %s/%s is used up, because its command %s refused with %d: %s"
            .formatted(
                timer,
                key.app(),
                key.key(),
                command,
                refusal.status(),
                detail.substring(0, Math.min(detail.length(), LONGEST_DETAIL)));
    if (refusalLimiter.allows(line, ports.nanos())) {
      ports.warn(line, null);
    }
  }

  /** Records the failure, and returns the reply for the client. */
  GroupReply.Failure failed(String app, String handler, Throwable cause) {
    if (cause instanceof NotReady) {
      // Not 503, which a forwarding node takes for a lost primary and answers in its own words.
      return new GroupReply.Failure(Problem.OVERLOADED, cause.getMessage() + "; try again");
    } else if (cause instanceof Worker.NoHandler) {
      return new GroupReply.Failure(Problem.NOT_FOUND, String.valueOf(cause.getMessage()));
    }
    String what = "the handler " + app + "/" + handler + " failed";
    counters.count(Event.HANDLER_FAILURE);
    if (logLimiter.allows(what, ports.nanos())) {
      ports.warn(what + " in group " + group.group(), cause);
    }
    return cause instanceof OverLimit
        ? new GroupReply.Failure(Problem.TOO_LARGE, what + ": " + cause.getMessage())
        : new GroupReply.Failure(Problem.HANDLER_FAILED, what + "; the primary's log says why");
  }
}
