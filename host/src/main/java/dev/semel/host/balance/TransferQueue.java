package dev.semel.host.balance;

import dev.semel.host.policy.Policy.Balancing;
import dev.semel.host.status.ClusterHealth;
import dev.semel.host.status.ClusterHealth.Exit;
import dev.semel.host.status.GroupStatus;
import dev.semel.host.wire.TransferTarget;
import dev.semel.vsr.log.Member;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides when this node acts on the {@link Balancer}'s plans. Its heartbeats announce the
 * hand-overs first, so that each target can apply the log while the old primary still serves. It
 * runs on the control loop.
 */
public final class TransferQueue {
  /** By then the groups' status and the targets' loads show the last hand-over. */
  private static final long SETTLE_NANOS = 2 * GroupStatus.PERIOD_NANOS;

  private final RandomGenerator random;
  private final ArrayDeque<Move> planned = new ArrayDeque<>();

  /** The plan's hand-overs, until the last has settled. */
  private List<TransferTarget> announced = List.of();

  /** When the next hand-over is due, or if none is left, the next plan. */
  private long dueNanos;

  /** When each of the plan's targets can take its next group. */
  private final Map<Member, Long> readyNanos = new HashMap<>();

  private long mapsDueNanos;
  private long gapNanos;
  private double missedGainNanos;
  private boolean exiting;

  public TransferQueue(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Plans if it is time to, and returns the hand-overs that are due.
   *
   * @param urgent whether clients are already waiting, so that all are due at once
   */
  public List<Move> step(
      long now, ClusterHealth health, boolean urgent, Supplier<Balancer.Plan> planner) {
    // A reason to exit may pass during the notice, as a hiccup does, and then nothing need move.
    boolean exitChanges = (health.exit() != null) != exiting;
    exiting = health.exit() != null;
    if (exitChanges || mustDropPlan(health)) {
      planned.clear();
      dueNanos = now;
    }
    if (planned.isEmpty() && now >= dueNanos) {
      consider(planner.get(), now, health);
    }
    if (planned.isEmpty()
        || ((now < dueNanos || awaitsKeyMaps(now, health) || awaitsRamp(now, health)) && !urgent)) {
      return List.of();
    }
    List<Move> due = Stream.generate(planned::remove).limit(urgent ? planned.size() : 1).toList();
    dueNanos = now + (planned.isEmpty() ? SETTLE_NANOS : gapNanos);
    for (Move move : due) {
      long rampNanos = (long) (1e9 * move.offered() / Balancing.RAMP_PER_SECOND);
      readyNanos.put(
          move.to(), now + Math.min(rampNanos, Balancing.LONGEST_RAMP_NANOS / announced.size()));
    }
    return due;
  }

  public List<TransferTarget> transferTargets() {
    return announced;
  }

  /** A starved node's clients are worse off than they would be anywhere else. */
  private boolean awaitsRamp(long now, ClusterHealth health) {
    return now < readyNanos.getOrDefault(planned.element().to(), now)
        && health.exit() != Exit.STARVED;
  }

  /** A primary without its maps is many times slower, so only a node in trouble does not wait. */
  private boolean awaitsKeyMaps(long now, ClusterHealth health) {
    ClusterHealth.Node target = health.of(planned.element().to());
    Exit exit = health.exit();
    return target != null
        && target.nodeHealth().buildsKeyMaps()
        && (exit == null || exit == Exit.DRAINED || exit == Exit.FAR)
        && now < mapsDueNanos;
  }

  /** Of nodes that announce optional plans at the same moment, only the lowest goes ahead. */
  private boolean mustDropPlan(ClusterHealth health) {
    return !planned.isEmpty()
        && planned.element().optional()
        && (!health.disksAreQuick() || health.lowestOtherHandingOver() < health.self().node());
  }

  private void consider(Balancer.Plan plan, long now, ClusterHealth health) {
    long periodNanos = Balancing.PERIOD_NANOS + random.nextLong(Balancing.PERIOD_NANOS);
    List<Move> moves = plan.moves();
    missedGainNanos =
        moves.isEmpty() ? 0 : missedGainNanos + Math.min(1, plan.gain() - 1) * periodNanos;
    // Nodes spread load one at a time, so that each sees what the last one's moves have done.
    if (moves.isEmpty()
        || (moves.getFirst().optional()
            && (missedGainNanos < Balancing.PATIENCE_NANOS
                || health.lowestOtherHandingOver() != Integer.MAX_VALUE))) {
      announced = List.of();
      dueNanos = now + periodNanos;
      return;
    }
    missedGainNanos = 0;
    planned.addAll(moves);
    readyNanos.clear();
    announced =
        moves.stream()
            .map(move -> new TransferTarget(move.group(), move.to().node(), move.offered()))
            .toList();
    dueNanos = now + Balancing.NOTICE_NANOS;
    mapsDueNanos = now + Balancing.KEY_MAPS_NANOS;
    gapNanos = Math.min(Balancing.GAP_NANOS, Balancing.SPREAD_NANOS / moves.size());
  }
}
