package dev.semel.engine.outbox;

import dev.semel.engine.port.PrimaryPorts;
import dev.semel.engine.port.Range;
import dev.semel.engine.port.Result;
import dev.semel.engine.view.DecisionLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells a fenced receiver which effects are closed, so that it can forget their outcomes. */
final class ClosedReports {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int RANGES_PER_CALL = 10_000;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final Standing standing;
  private final Supplier<List<Range>> closedAtTip;
  private int inFlight;
  private long dueNanos;

  /** Ranges that were closed at {@link #closedAtOp}, to be reported once that has committed. */
  private List<Range> closed = List.of();

  private long closedAtOp;

  ClosedReports(
      PrimaryPorts ports, DecisionLog log, Standing standing, Supplier<List<Range>> closedAtTip) {
    this.ports = ports;
    this.log = log;
    this.standing = standing;
    this.closedAtTip = closedAtTip;
    this.dueNanos = ports.nanos();
  }

  /** Brings the next report forward. */
  void expedite() {
    long soonNanos = ports.nanos() + SOON_NANOS;
    if (soonNanos - dueNanos < 0) {
      dueNanos = soonNanos;
    }
  }

  /** Makes a report if one is due. Each call gets a new callback from {@code replies}. */
  void advance(Supplier<Consumer<Result.OfFence>> replies, long nowNanos) {
    if (nowNanos - dueNanos >= 0 && inFlight == 0 && closed.isEmpty()) {
      closed = closedAtTip.get();
      // Every stuck effect leaves a gap, and a long report is made seldom.
      dueNanos = nowNanos + PERIOD_NANOS * (1 + closed.size() / RANGES_PER_CALL);
      closedAtOp = log.tipOp();
    }
    if (closed.isEmpty() || !log.isCommitted(closedAtOp)) {
      return;
    }
    long acceptedAbove = standing.record().forgivenThrough();
    for (int from = 0; from < closed.size(); from += RANGES_PER_CALL) {
      List<Range> part = closed.subList(from, Math.min(from + RANGES_PER_CALL, closed.size()));
      inFlight++;
      ports
          .sender()
          .closed(standing.channel(), part, acceptedAbove, replies.get().andThen(_ -> inFlight--));
    }
    closed = List.of();
  }
}
