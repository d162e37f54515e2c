package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.Services;
import dev.semel.simulator.service.Services.Mishap;
import dev.semel.simulator.service.Services.Trouble;
import dev.semel.simulator.workload.Clients;
import java.util.List;

/** Trouble outside the cluster: with services, and with too many clients. */
record ServiceFaults(Stage stage, Services services, Clients clients) {
  List<Fault> all() {
    return List.of(
        new Fault("trouble a service", _ -> trouble(Services.ANY_NODE)),
        new Fault("trouble a node's calls", victim -> trouble(victim.node())),
        new Fault("leave a service to the old primary", this::leaveTo),
        new Fault("restart a service", _ -> services.restart(provider())),
        new Fault("overload", _ -> clients.burst(stage.dice.between(20, 100))));
  }

  /** Every call of this run may be late or lose its reply, until faults stop. */
  void sour(long nanos) {
    for (Provider provider : stage.cluster.shape().providers()) {
      for (Mishap mishap : Mishap.values()) {
        double chance = stage.dice.oneOf(0.0, 0.0, 0.02, 0.2);
        impose(new Trouble(provider, Services.ANY_NODE, mishap, chance), nanos);
      }
    }
  }

  /** The victim is parted from its peers, which cannot reach a service that its late calls do. */
  private void leaveTo(Machine victim) {
    Provider provider = provider();
    long leadNanos = stage.dice.millis(100, 500);
    long nanos = stage.dice.millis(1_500, 4_000);
    impose(new Trouble(provider, victim.node(), Mishap.LATE_EFFECT, 0.7), leadNanos + nanos);
    stage.after(
        leadNanos,
        () -> {
          stage.split(List.of(victim), nanos);
          Mishap mishap = stage.dice.oneOf(Mishap.REFUSED_CONNECTION, Mishap.LOST_REQUEST);
          for (Machine other : stage.cluster.machines()) {
            if (!other.equals(victim)) {
              impose(new Trouble(provider, other.node(), mishap, 1), nanos);
            }
          }
        });
  }

  private void trouble(int node) {
    Mishap mishap = stage.dice.oneOf(Mishap.values());
    impose(new Trouble(provider(), node, mishap, stage.dice.oneOf(0.5, 1.0, 1.0)), stage.span());
  }

  private void impose(Trouble trouble, long nanos) {
    stage.world.trace(trouble::toString);
    services.begin(trouble);
    stage.after(nanos, () -> services.end(trouble));
  }

  private Provider provider() {
    return stage.dice.pick(stage.cluster.shape().providers());
  }
}
