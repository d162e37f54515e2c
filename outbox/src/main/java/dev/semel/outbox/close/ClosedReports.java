package dev.semel.outbox.close;

import dev.semel.format.Range;
import dev.semel.format.destination.RestoreRecord;
import dev.semel.format.destination.SequenceSet;
import dev.semel.outbox.effect.DestinationState;
import dev.semel.primary.port.PrimaryPorts;
import dev.semel.primary.port.Result;
import dev.semel.primary.state.DecisionLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells a fenced receiver which effects are closed, so that it can forget their outcomes. */
public final class ClosedReports {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A report that says nothing new only checks that the receiver is there and has lost nothing. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int RANGES_PER_CALL = 10_000;

  private final PrimaryPorts ports;
  private final DecisionLog log;
  private final DestinationState destinationState;
  private final Supplier<List<Range>> closedRanges;
  private final SequenceSet excused;
  private final Consumer<Range> onExcusedClosed;
  private int inFlight;
  private long dueNanos;

  /** Ranges that were closed at {@link #closedAtOp}, to be reported once that may leave. */
  private List<Range> closed = List.of();

  private long closedAtOp;

  /** The last report, unless some call has failed since it began. */
  private List<Range> reported = List.of();

  private long reportedNanos;

  public ClosedReports(
      PrimaryPorts ports,
      DecisionLog log,
      DestinationState destinationState,
      Supplier<List<Range>> closedRanges,
      SequenceSet excused,
      Consumer<Range> onExcusedClosed) {
    this.ports = ports;
    this.log = log;
    this.destinationState = destinationState;
    this.closedRanges = closedRanges;
    this.excused = excused;
    this.onExcusedClosed = onExcusedClosed;
    this.dueNanos = ports.nanos();
  }

  /** Makes the next report due within 50 ms. */
  public void expedite() {
    long soonNanos = ports.nanos() + SOON_NANOS;
    if (soonNanos - dueNanos < 0) {
      dueNanos = soonNanos;
    }
  }

  /** Makes the next report go out even if it says nothing new. */
  public void repeat() {
    reported = List.of();
  }

  /** Makes a report if one is due. Each call gets a new callback from {@code replies}. */
  public void advance(Supplier<Consumer<Result.OfFence>> replies, long nowNanos) {
    if (nowNanos - dueNanos >= 0 && inFlight == 0 && closed.isEmpty()) {
      closed = closedRanges.get();
      // Each stuck effect splits a range, so the list can be long. A long list is sent less often.
      // Reports fall on multiples of their period, so that a loop's groups can share one request.
      dueNanos =
          PERIOD_NANOS
              * (Math.floorDiv(nowNanos, PERIOD_NANOS) + 1 + closed.size() / RANGES_PER_CALL);
      closedAtOp = log.tipOp();
      if (closed.equals(reported) && nowNanos - reportedNanos < REPEAT_NANOS) {
        closed = List.of();
      } else {
        reported = closed;
        reportedNanos = nowNanos;
      }
    }
    if (closed.isEmpty() || !log.mayLeave(closedAtOp)) {
      return;
    }
    send(excused.outside(closed), /* accepted= */ true, replies);
    // At the third feature level, only its length tells that an excused range is a restore's gap.
    List<Range> givenUp =
        excused.within(closed).stream()
            .filter(range -> range.size() < RestoreRecord.LEAST_GAP)
            .toList();
    send(givenUp, /* accepted= */ false, replies);
    closed = List.of();
  }

  /** A receiver that lacks an accepted effect refuses the call, which raises an alarm. */
  private void send(
      List<Range> ranges, boolean accepted, Supplier<Consumer<Result.OfFence>> replies) {
    for (int from = 0; from < ranges.size(); from += RANGES_PER_CALL) {
      List<Range> part = ranges.subList(from, Math.min(from + RANGES_PER_CALL, ranges.size()));
      Consumer<Result.OfFence> then =
          result -> {
            inFlight--;
            if (!accepted && result instanceof Result.Fenced && !log.isStopped()) {
              excused.within(part).forEach(onExcusedClosed);
            }
          };
      inFlight++;
      long acceptedAbove = accepted ? 0 : part.getLast().last();
      ports
          .sender()
          .closed(destinationState.channel(), part, acceptedAbove, replies.get().andThen(then));
    }
  }
}
