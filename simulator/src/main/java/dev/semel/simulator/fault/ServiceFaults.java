package dev.semel.simulator.fault;

import dev.semel.host.Host;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.Configuration;
import dev.semel.simulator.service.Configuration.Slip;
import dev.semel.simulator.service.Mishap;
import dev.semel.simulator.service.Services;
import dev.semel.simulator.service.Trouble;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.Dice;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Trouble outside the cluster: with services, their settings, and too many clients. */
final class ServiceFaults {
  private final Stage stage;
  private final Dice dice;
  private final Services services;
  private final Clients clients;

  /** Nobody watches a name that no node declares, so a provider is not both of these. */
  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);

  private final Set<Provider> renamed = EnumSet.noneOf(Provider.class);

  ServiceFaults(Stage stage, Services services, Clients clients) {
    this.stage = stage;
    this.dice = stage.dice;
    this.services = services;
    this.clients = clients;
  }

  List<Fault> all() {
    return List.of(
        new Fault("trouble a service", _ -> trouble(Trouble.ANY_NODE)),
        new Fault("trouble a node's calls", victim -> trouble(victim.node())),
        new Fault("trouble a gateway", _ -> forThirdParty(this::troubleGateway)),
        new Fault("leave a service to the old primary", this::leaveTo),
        new Fault("pause with calls queued", this::pauseWithCallsQueued),
        new Fault("restart a service", _ -> services.restart(provider())),
        new Fault("restore a receiver", _ -> forOne(this::mayRestore, this::restore)),
        new Fault("change an address", victim -> forThirdParty(each -> move(each, victim))),
        new Fault("misname a destination", this::misname),
        new Fault("overload", _ -> clients.burst(dice.between(20, 100))));
  }

  /** Every call of this run may be late or lose its reply, until faults stop. */
  void sour(long nanos) {
    for (Provider provider : stage.cluster.shape().providers()) {
      for (Mishap mishap : Mishap.values()) {
        double chance = dice.oneOf(0.0, 0.0, 0.02, 0.2);
        if (chance > 0) {
          impose(new Trouble(provider, Trouble.ANY_NODE, mishap, chance), nanos);
        }
      }
    }
  }

  private void trouble(int node) {
    Mishap mishap = dice.pick(Mishap.OF_NETWORK);
    impose(new Trouble(provider(), node, mishap, dice.oneOf(0.5, 1.0, 1.0)), stage.span());
  }

  private void troubleGateway(Provider provider) {
    Mishap mishap = dice.pick(Mishap.OF_GATEWAY);
    impose(new Trouble(provider, Trouble.ANY_NODE, mishap, dice.oneOf(0.5, 1.0)), stage.span());
  }

  /** The victim loses its groups to peers that cannot reach a service, which its late calls do. */
  private void leaveTo(Machine victim) {
    Provider provider = provider();
    long leadNanos = dice.millis(100, 500);
    long nanos = dice.millis(1_500, 4_000);
    impose(new Trouble(provider, victim.node(), Mishap.LATE_EFFECT, 0.7), leadNanos + nanos);
    burstBefore(leadNanos);
    stage.after(
        leadNanos,
        () -> {
          NodeProcess process = victim.process();
          if (process != null && stage.mayHarm(victim) && dice.chance(0.3)) {
            process.withHost(Host::handOverAll);
            stage.after(nanos, () -> replace(victim, process));
          } else {
            stage.split(List.of(victim), nanos);
          }
          Mishap mishap = dice.oneOf(Mishap.REFUSED_CONNECTION, Mishap.LOST_REQUEST);
          for (Machine other : stage.cluster.machines()) {
            if (!other.equals(victim)) {
              impose(new Trouble(provider, other.node(), mishap, 1), nanos);
            }
          }
        });
  }

  /** The pause may outlast a lease, a key's lifetime, and an operator's decision. */
  private void pauseWithCallsQueued(Machine victim) {
    long leadNanos = dice.millis(100, 400);
    for (Provider provider : stage.cluster.shape().providers()) {
      impose(new Trouble(provider, victim.node(), Mishap.SLOW_CONNECTION, 1), leadNanos);
    }
    burstBefore(leadNanos);
    stage.after(
        leadNanos,
        () -> {
          NodeProcess process = victim.process();
          if (process != null && stage.mayHarm(victim)) {
            long nanos = dice.millis(1_000, 7_000);
            process.pause(nanos);
            stage.after(nanos, () -> {});
          }
        });
  }

  /** Under a light load, a fault that strikes at that time would find no call under way. */
  private void burstBefore(long nanos) {
    stage.after(nanos - dice.millis(20, 100), () -> clients.burst(dice.between(10, 40)));
  }

  private boolean mayRestore(Provider provider) {
    return services.hasClock(provider)
        && !restored.contains(provider)
        && !renamed.contains(provider);
  }

  private void restore(Provider provider) {
    restored.add(provider);
    stage.after(dice.millis(5, 3_000), services.backUp(provider));
  }

  /** Only the nodes that restart learn the new address. */
  private void move(Provider provider, Machine victim) {
    stage.world.reached(Rare.ADDRESS_CHANGED);
    services.configuration().move(provider);
    restartSome(victim);
  }

  /**
   * Each node that starts for a while lacks a destination, and is restarted once that is mended.
   */
  private void misname(Machine victim) {
    Configuration configuration = services.configuration();
    if (configuration.hasSlip()) {
      return;
    }
    Provider provider = provider();
    Slip slip = restored.contains(provider) ? Slip.MISSING : dice.oneOf(Slip.values());
    if (slip == Slip.RENAMED) {
      renamed.add(provider);
    }
    stage.world.trace(() -> provider + " is " + slip);
    List<NodeProcess> unaware =
        stage.cluster.machines().stream()
            .map(Machine::process)
            .filter(process -> process != null && process.host() != null)
            .toList();
    configuration.make(provider, slip);
    restartSome(victim);
    stage.after(
        dice.millis(1_000, 4_000),
        () -> {
          configuration.mend(provider);
          for (Machine machine : stage.cluster.machines()) {
            NodeProcess process = machine.process();
            if (process != null && !unaware.contains(process)) {
              stage.after(dice.millis(1, 1_000), () -> replace(machine, process));
            }
          }
        });
  }

  private void restartSome(Machine victim) {
    stage.around(victim, dice.oneOf(2, 3, Integer.MAX_VALUE)).stream()
        .filter(machine -> stage.mayHarm(machine) && machine.process() != null)
        .forEach(this::restart);
  }

  /** Restarts the machine as soon as that is allowed, unless the process has ended by then. */
  private void replace(Machine machine, NodeProcess process) {
    if (!Objects.equals(machine.process(), process)) {
      return;
    }
    if (stage.mayHarm(machine)) {
      restart(machine);
    } else {
      stage.after(100 * World.MILLI, () -> replace(machine, process));
    }
  }

  private void restart(Machine machine) {
    machine.kill();
    stage.after(dice.millis(1, 200), machine::start);
  }

  private void impose(Trouble trouble, long nanos) {
    stage.world.trace(trouble::toString);
    services.begin(trouble);
    stage.after(nanos, () -> services.end(trouble));
  }

  private void forThirdParty(Consumer<Provider> action) {
    forOne(provider -> !provider.isFenced(), action);
  }

  /** Acts on one of the run's providers that fit, if there is any. */
  private void forOne(Predicate<Provider> fits, Consumer<Provider> action) {
    dice.shuffled(stage.cluster.shape().providers()).stream()
        .filter(fits)
        .findFirst()
        .ifPresent(action);
  }

  private Provider provider() {
    return dice.pick(stage.cluster.shape().providers());
  }
}
