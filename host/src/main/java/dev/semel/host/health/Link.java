package dev.semel.host.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.wire.Heartbeat;
import java.util.ArrayDeque;

/**
 * What one peer's heartbeats have shown of the way to it. Times are by the control loop's clock.
 */
final class Link {
  /** No silence is tolerated for longer, and a longer gap was an outage. */
  static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(1_400);

  /** A shorter gap would not lengthen any timeout. */
  private static final long SHORTEST_GAP_NANOS = MILLISECONDS.toNanos(200);

  private record Gap(long nanos, long endNanos) {}

  private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
  private long heardNanos;

  /** The time by the peer's clock, less that by this node's, as of its last heartbeat. */
  private long offsetNanos;

  private long roundTripNanos;
  private final MovingAverage roundTrips = new MovingAverage(Health.MEMORY_NANOS);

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
      roundTrips.add((double) roundTripNanos, FailureDetector.HEARTBEAT_NANOS);
    }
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
    if (gaps.size() < 2) {
      return 0;
    }
    return gaps.stream().mapToLong(Gap::nanos).sorted().toArray()[gaps.size() - 2] * 3 / 2;
  }
}
