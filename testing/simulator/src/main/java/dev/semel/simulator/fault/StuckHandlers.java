package dev.semel.simulator.fault;

import dev.semel.host.Host;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.World;

/** Makes runs of handlers stick. */
record StuckHandlers(FaultContext context, Clients clients) {
  private static final long HAND_OVER_NANOS = 400 * World.MILLI;

  /** A few stick among other requests of their turns, or just before a hand-over. */
  Fault fault() {
    return new Fault(
        "stick handlers",
        victim -> {
          if (context.prng.chance(0.4)) {
            inLastTurns(victim);
            return;
          }
          clients.burst(context.prng.between(0, 20));
          context.world.stuckRuns().setDue(context.prng.between(1, 3));
          context.after(context.span(), () -> context.world.stuckRuns().setDue(0));
        });
  }

  /** A busy node hands its groups over, and the runs of their last turns stick. */
  private void inLastTurns(Machine victim) {
    NodeProcess process = victim.process();
    if (process == null || !context.mayHarm(victim)) {
      return;
    }
    for (long nanos = 0; nanos < HAND_OVER_NANOS; nanos += 2 * World.MILLI) {
      context.after(nanos, () -> clients.readEveryKeyAt(victim.node()));
    }
    context.world.stuckRuns().setStrikesLastTurns(true);
    process.slowDown(200 * World.MICRO, HAND_OVER_NANOS);
    process.withHost(Host::handOverAll);
    context.after(
        HAND_OVER_NANOS + context.prng.millis(1, 2_000),
        () -> {
          context.world.stuckRuns().setStrikesLastTurns(false);
          new MachineFaults(context).rollingRestart(victim);
        });
  }
}
