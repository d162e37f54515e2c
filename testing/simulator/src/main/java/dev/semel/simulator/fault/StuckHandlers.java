package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.workload.Clients;

/** Makes runs of handlers stick among others in their turn, and at times during a hand-over. */
final class StuckHandlers {
  /** One more could close a handler on keys that it never stuck on, which no checker allows. */
  private static final int MOST_RUNS = 7;

  private final FaultContext context;
  private final Clients clients;
  private int runsLeft = MOST_RUNS;

  StuckHandlers(FaultContext context, Clients clients) {
    this.context = context;
    this.clients = clients;
  }

  void begin(Machine victim) {
    int runs = Math.min(runsLeft, context.prng.between(1, 3));
    runsLeft -= runs;
    clients.burst(context.prng.between(0, 20));
    context.after(
        context.prng.millis(0.1, 10),
        () -> {
          context.world.stuckRuns().setDue(runs);
          context.after(context.span(), () -> context.world.stuckRuns().setDue(0));
          if (context.prng.chance(0.3)) {
            new MachineFaults(context).rollingRestart(victim);
          }
        });
  }
}
