package dev.semel.host.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.host.balance.Balancer.Move;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.TransferTarget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The hand-overs that this node has decided on. Its heartbeats announce them first, so that each
 * target can apply the log while the old primary still serves. It runs on the control loop.
 */
public final class TransferQueue {
  private static final long NOTICE_NANOS = MILLISECONDS.toNanos(300);

  /** A plan's hand-overs are spread over this long, so that their take-overs do not coincide. */
  private static final long SPREAD_NANOS = MILLISECONDS.toNanos(1_000);

  private final ArrayDeque<Move> planned = new ArrayDeque<>();
  private long dueNanos;
  private long gapNanos;

  /** By then the groups' status shows which of the hand-overs took place. */
  private long settledNanos;

  /** Whether the last plan is carried out, and its results are known. */
  public boolean isSettled(long now) {
    return planned.isEmpty() && now >= settledNanos;
  }

  public void plan(List<Move> moves, long now) {
    planned.addAll(moves);
    dueNanos = now + NOTICE_NANOS;
    gapNanos = SPREAD_NANOS / Math.max(1, moves.size());
  }

  public void dropOptional() {
    planned.removeIf(Move::isOptional);
  }

  /**
   * Removes and returns the hand-overs that are due. With {@code urgent}, which means that clients
   * are already waiting, all are due at once.
   */
  public List<Move> takeDue(long now, boolean urgent) {
    if (planned.isEmpty() || (now < dueNanos && !urgent)) {
      return List.of();
    }
    dueNanos = now + gapNanos;
    settledNanos = now + 2 * GroupStatus.PERIOD_NANOS;
    return Stream.generate(planned::remove).limit(urgent ? planned.size() : 1).toList();
  }

  public List<TransferTarget> transferTargets() {
    return planned.stream()
        .map(move -> new TransferTarget(move.group(), move.to().node(), (long) move.weight()))
        .toList();
  }
}
