package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.Interval;
import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.port.Network;
import dev.semel.host.wire.Heartbeat;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * What one peer's heartbeats have shown of the way to it. Times are by the control loop's clock.
 */
final class Link {
  static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(50);

  /** No silence is tolerated for longer, and a longer gap was an outage. */
  static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(1_400);

  /** A shorter gap would not lengthen any timeout. */
  private static final long SHORTEST_GAP_NANOS = MILLISECONDS.toNanos(200);

  /** A link that loses more of its packets than this delays a large part of all commits. */
  private static final double MOST_LOSS = 0.04;

  private static final long LOSS_PERIOD_NANOS = MILLISECONDS.toNanos(1_000);

  /** A period counts as having lost at most this part, so that one outage makes no link lossy. */
  private static final double MOST_LOSS_OF_A_PERIOD = 0.15;

  private record Gap(long nanos, long endNanos) {}

  private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
  private long heardNanos;
  private final MovingAverage loss = new MovingAverage(10 * LOSS_PERIOD_NANOS);
  private final Interval lossSamples = new Interval(LOSS_PERIOD_NANOS);
  private long retransmissions;

  /** The time by the peer's clock, less that by this node's, as of its last heartbeat. */
  private long offsetNanos;

  private long roundTripNanos;
  private final MovingAverage roundTrips = new MovingAverage(Health.MEMORY_NANOS);

  Link(long nowNanos) {
    heardNanos = nowNanos;
  }

  /**
   * @param sameBoot whether the peer's last heartbeat came from the same run of its process
   * @param hearsUs whether the echo is of this node's present clock
   */
  void onHeartbeat(Heartbeat heartbeat, boolean sameBoot, boolean hearsUs, long nowNanos) {
    long gapNanos = nowNanos - heardNanos;
    if (sameBoot && gapNanos > SHORTEST_GAP_NANOS && gapNanos < LONGEST_GAP_NANOS) {
      gaps.add(new Gap(gapNanos, nowNanos));
    }
    gaps.removeIf(gap -> nowNanos - gap.endNanos() > Health.RELAPSE_NANOS);
    heardNanos = nowNanos;
    offsetNanos = heartbeat.sentNanos() - nowNanos;
    roundTripNanos = hearsUs ? nowNanos - heartbeat.echoNanos() : 0;
    if (hearsUs) {
      roundTrips.add((double) roundTripNanos, HEARTBEAT_NANOS);
    }
  }

  /** Reads {@link Network#retransmissions} once a period. A new connection counts from 0 again. */
  void sampleLoss(LongSupplier counter, long nowNanos) {
    if (lossSamples.take(nowNanos)) {
      long before = retransmissions;
      retransmissions = counter.getAsLong();
      double share = (double) (retransmissions - before) * HEARTBEAT_NANOS / LOSS_PERIOD_NANOS;
      loss.add(Math.clamp(share, 0, MOST_LOSS_OF_A_PERIOD), LOSS_PERIOD_NANOS);
    }
  }

  boolean isLossy() {
    return loss.value() > MOST_LOSS;
  }

  /** When the last heartbeat came, or else when this node began to expect them. */
  long heardNanos() {
    return heardNanos;
  }

  long echoNanos(long nowNanos) {
    return nowNanos + offsetNanos;
  }

  long meanRoundTripNanos() {
    return Math.max(0, (long) roundTrips.value());
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  /**
   * Half as long again as the longest gap that has lately come twice. One alone says nothing about
   * the link, and must not slow down the next fail-over.
   */
  long toleratedGapNanos() {
    if (isLossy()) {
      return LONGEST_GAP_NANOS;
    }
    if (gaps.size() < 2) {
      return 0;
    }
    return gaps.stream().mapToLong(Gap::nanos).sorted().toArray()[gaps.size() - 2] * 3 / 2;
  }
}
