package dev.semel.host.health;

import dev.semel.base.MovingAverage;
import dev.semel.host.policy.Policy.Health;
import dev.semel.host.wire.NodeHealth;
import java.util.function.ToLongFunction;

/**
 * Watches one kind of delay at this node, and tells whether it is both long and far longer than at
 * most peers. What slows every node down then moves nothing, and only a minority can stand out.
 *
 * <p>The mean is geometric, so a delay that keeps recurring counts, and a few long ones do not.
 */
final class OutlierDetector {
  /**
   * Samples count as within this factor of the tolerated delay. So trouble shows within a second,
   * and is forgotten as soon, however long it was.
   */
  private static final double RANGE = 16;

  private final long toleratedNanos;
  private final ToLongFunction<NodeHealth> figure;
  private final MovingAverage logarithm = new MovingAverage(Health.MEMORY_NANOS);

  OutlierDetector(long toleratedNanos, ToLongFunction<NodeHealth> figure) {
    this.toleratedNanos = toleratedNanos;
    this.figure = figure;
    logarithm.set(-Math.log(RANGE));
  }

  /** Adds a delay that was seen at the end of a period. */
  void sample(long delayNanos, long periodNanos) {
    double times = Math.clamp((double) delayNanos / toleratedNanos, 1 / RANGE, RANGE);
    logarithm.add(Math.log(times), periodNanos);
  }

  /** Takes the delay to be long at once, on other evidence. */
  void raise() {
    logarithm.set(Math.max(logarithm.value(), 1));
  }

  long nanos() {
    return (long) (toleratedNanos * Math.exp(logarithm.value()));
  }

  boolean isLong() {
    return nanos() > toleratedNanos;
  }

  boolean standsOutFrom(Peers peers) {
    return isLong() && nanos() / Health.TIMES_THE_PEERS > peers.median(figure, Long.MAX_VALUE);
  }
}
