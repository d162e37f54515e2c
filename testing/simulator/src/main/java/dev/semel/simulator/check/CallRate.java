package dev.semel.simulator.check;

import dev.semel.primary.port.Destination;
import dev.semel.simulator.cluster.ClusterShape;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;

/**
 * In no stretch of time do all nodes together call a service more than a rate and a burst allow.
 */
public final class CallRate implements Checker {
  /** A share may be used a little late, and two overlap a little when one changes hands. */
  private static final double BURST_SECONDS = 0.1;

  private final World world;
  private final String rule;
  private final Provider provider;
  private final double perSecond;
  private final double burst;

  private double excess;
  private long lastNanos;

  public CallRate(World world, String rule, Provider provider, double perSecond, double burst) {
    this.world = world;
    this.rule = rule;
    this.provider = provider;
    this.perSecond = perSecond;
    this.burst = burst;
  }

  /** Holds a destination to its {@code calls-per-second}. */
  public static Checker declared(World world, ClusterShape shape, Destination destination) {
    double limit = destination.callsPerSecond();
    Provider provider = Provider.named(destination.name());
    // Calls that have their permits and wait for a commit leave together.
    int awaitingCommit = provider == Provider.PAYMENT ? 0 : destination.concurrency();
    double burst = BURST_SECONDS * limit + shape.nodes() + shape.groups() * awaitingCommit;
    return limit == Destination.UNLIMITED
        ? _ -> {}
        : new CallRate(world, "the cluster keeps to calls-per-second", provider, limit, burst);
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(var call) && call.provider() == provider) {
      excess = 1 + Math.max(0, excess - perSecond * (world.now() - lastNanos) / World.SECOND);
      lastNanos = world.now();
      if (excess > burst) {
        throw new Violation(
            rule, call + " is " + (int) excess + " ahead of " + perSecond + " a second");
      }
    }
  }
}
