package dev.semel.simulator.fault;

import dev.semel.host.Host;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.cluster.NodeProcess;
import dev.semel.simulator.history.Provider;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.Configuration;
import dev.semel.simulator.service.Configuration.NameError;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.workload.Clients;
import dev.semel.simulator.world.Prng;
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
  private final FaultContext context;
  private final Prng prng;
  private final FakeServices services;
  private final Clients clients;

  /**
   * A provider is never both restored and renamed, because no alarm is shown for a destination that
   * no node declares.
   */
  private final Set<Provider> restored = EnumSet.noneOf(Provider.class);

  private final Set<Provider> renamed = EnumSet.noneOf(Provider.class);

  ServiceFaults(FaultContext context, FakeServices services, Clients clients) {
    this.context = context;
    this.prng = context.prng;
    this.services = services;
    this.clients = clients;
  }

  List<Fault> all() {
    return List.of(
        new Fault("trouble a service", _ -> trouble(ServiceTrouble.ANY_NODE)),
        new Fault("trouble a node's calls", victim -> trouble(victim.node())),
        new Fault("trouble a gateway", _ -> forThirdParty(this::troubleGateway)),
        new Fault("make a gateway impatient", _ -> forThirdParty(this::makeGatewayImpatient)),
        new Fault("leave a service to the old primary", this::leaveTo),
        new Fault("pause with calls queued", this::pauseWithCallsQueued),
        new Fault("pause just before a write", this::pauseBeforeAWrite),
        new Fault("stand still with a keyed call queued", _ -> standStillWithACallQueued()),
        new Fault("fill the disks in an outage", _ -> fillDisksBehindABacklog()),
        new Fault("restart a service", _ -> services.restart(provider())),
        new Fault("restore a receiver", _ -> forOne(this::mayRestore, this::restore)),
        new Fault(
            "restore a receiver to before a late effect",
            _ -> forOne(this::mayRestore, this::loseALateEffect)),
        new Fault("change an address", victim -> forThirdParty(each -> move(each, victim))),
        new Fault("change the account", _ -> changeAccount()),
        new Fault("misname a destination", this::misname),
        new Fault("overload", this::overload));
  }

  /** One burst of requests. Some go on for a second and meet a slow node, which must refuse. */
  private void overload(Machine victim) {
    clients.burst(prng.between(20, 100));
    NodeProcess process = victim.process();
    if (process != null && prng.chance(0.3)) {
      process.slowDown(prng.millis(2, 6), World.SECOND);
      for (long nanos = 0; nanos < World.SECOND; nanos += World.SECOND / 10) {
        context.after(nanos, () -> clients.burst(30));
      }
    }
  }

  /** Every call of this run may be late or lose its reply, until faults stop. */
  void degradeAllCalls(long nanos) {
    for (Provider provider : context.cluster.shape().providers()) {
      for (CallFault callFault : CallFault.values()) {
        double chance = prng.oneOf(0.0, 0.0, 0.02, 0.2);
        if (chance > 0) {
          impose(new ServiceTrouble(provider, ServiceTrouble.ANY_NODE, callFault, chance), nanos);
        }
      }
    }
  }

  /** Keeps one service out of reach, with a burst of requests shortly before it returns. */
  private void cutOffAService(long nanos) {
    impose(
        new ServiceTrouble(provider(), ServiceTrouble.ANY_NODE, CallFault.REFUSED_CONNECTION, 1),
        nanos);
    burstBefore(nanos);
  }

  /**
   * The service returns to a backlog when the disks have about as much room as outcomes need: more,
   * or only enough to extend their records, or not even that.
   */
  private void fillDisksBehindABacklog() {
    long nanos = prng.millis(500, 2_000);
    long lastBytes = context.cluster.shape().host().reserveBytes() / 16;
    long leftBytes = lastBytes + prng.scaled(5_000, 100_000);
    List<Machine> machines = context.cluster.machines().stream().filter(context::mayHarm).toList();
    clients.burst(prng.between(20, 100));
    cutOffAService(nanos);
    context.after(
        nanos,
        () -> machines.forEach(each -> each.drive().fill(leftBytes + prng.between(0, 10_000))));
    context.after(
        nanos + prng.millis(1_000, 6_000), () -> machines.forEach(each -> each.drive().makeRoom()));
  }

  private void trouble(int node) {
    CallFault callFault = prng.pick(CallFault.OF_NETWORK);
    impose(
        new ServiceTrouble(provider(), node, callFault, prng.oneOf(0.5, 1.0, 1.0)), context.span());
  }

  private void troubleGateway(Provider provider) {
    CallFault callFault = prng.pick(CallFault.OF_GATEWAY);
    impose(
        new ServiceTrouble(provider, ServiceTrouble.ANY_NODE, callFault, prng.oneOf(0.5, 1.0)),
        context.span());
  }

  private void makeGatewayImpatient(Provider provider) {
    impose(
        new ServiceTrouble(provider, ServiceTrouble.ANY_NODE, CallFault.GATEWAY_GIVES_UP, 1),
        context.span());
    clients.burst(prng.between(20, 60));
  }

  /**
   * Moves the victim's groups to peers that cannot reach a service, while the victim's late calls
   * still reach it.
   */
  private void leaveTo(Machine victim) {
    Provider provider = provider();
    long leadNanos = prng.millis(100, 500);
    long nanos = prng.millis(1_500, 4_000);
    impose(
        new ServiceTrouble(provider, victim.node(), CallFault.LATE_EFFECT, 0.7), leadNanos + nanos);
    burstBefore(leadNanos);
    context.after(
        leadNanos,
        () -> {
          NodeProcess process = victim.process();
          if (process != null && context.mayHarm(victim) && prng.chance(0.3)) {
            process.withHost(Host::handOverAll);
            context.after(nanos, () -> replace(victim, process));
          } else {
            context.split(List.of(victim), nanos);
          }
          CallFault callFault = prng.oneOf(CallFault.REFUSED_CONNECTION, CallFault.LOST_REQUEST);
          for (Machine other : context.cluster.machines()) {
            if (!other.equals(victim)) {
              impose(new ServiceTrouble(provider, other.node(), callFault, 1), nanos);
            }
          }
        });
  }

  /** The pause may outlast a lease, a key's lifetime, and an operator's decision. */
  private void pauseWithCallsQueued(Machine victim) {
    long leadNanos = prng.millis(100, 400);
    for (Provider provider : context.cluster.shape().providers()) {
      impose(new ServiceTrouble(provider, victim.node(), CallFault.SLOW_CONNECTION, 1), leadNanos);
    }
    burstBefore(leadNanos);
    context.after(
        leadNanos,
        () -> {
          NodeProcess process = victim.process();
          if (process != null && context.mayHarm(victim)) {
            long nanos = prng.millis(1_000, 7_000);
            process.pause(nanos);
            context.after(nanos, () -> {});
          }
        });
  }

  /** A successor repeats the call, and its key may lapse before the machine wakes. */
  private void standStillWithACallQueued() {
    long leadNanos = prng.millis(200, 400);
    services.whenKeyedCallWaits(
        node -> context.standStill(context.cluster.machine(node), prng.between(2_000, 8_000)));
    burstBefore(leadNanos);
    context.after(leadNanos, () -> services.whenKeyedCallWaits(null));
  }

  /** The call is written when the node wakes, long after its deadline. */
  private void pauseBeforeAWrite(Machine victim) {
    long leadNanos = prng.millis(200, 400);
    long nanos = prng.millis(4_000, 8_000);
    // Only a primary writes, so the pause befalls whichever node does so first.
    List<Machine> machines = context.around(victim, Integer.MAX_VALUE);
    Runnable disarm = () -> machines.forEach(each -> services.takeBeforeWrite(each.node()));
    for (Machine machine : machines) {
      services.beforeNextWrite(
          machine.node(),
          () -> {
            disarm.run();
            NodeProcess process = machine.process();
            if (process != null && context.mayHarm(machine)) {
              process.pause(nanos);
              context.after(nanos, () -> {});
            }
          });
    }
    burstBefore(leadNanos);
    context.after(leadNanos, disarm);
  }

  /**
   * Sends a burst of requests just before that time, so that a fault then finds calls in flight
   * even under a light load.
   */
  private void burstBefore(long nanos) {
    context.after(nanos - prng.millis(20, 100), () -> clients.burst(prng.between(10, 40)));
  }

  private boolean mayRestore(Provider provider) {
    return services.hasClock(provider)
        && !restored.contains(provider)
        && !renamed.contains(provider);
  }

  private void restore(Provider provider) {
    restored.add(provider);
    context.after(prng.millis(5, 3_000), services.backUp(provider));
  }

  private void loseALateEffect(Provider provider) {
    restored.add(provider);
    clients.burst(prng.between(10, 40));
    context.after(prng.millis(2_000, 3_000), services.loseALateEffect(provider));
  }

  private void changeAccount() {
    long nanos = prng.millis(200, 600);
    impose(
        new ServiceTrouble(Provider.CARDS, ServiceTrouble.ANY_NODE, CallFault.LOST_REPLY, 0.5),
        nanos);
    burstBefore(nanos);
    context.after(nanos, services.configuration()::changeAccount);
  }

  /** Only the nodes that restart learn the new address. */
  private void move(Provider provider, Machine victim) {
    context.world.reached(Rare.ADDRESS_CHANGED);
    services.configuration().move(provider);
    restartSome(victim);
  }

  /**
   * Each node that starts for a while lacks a destination, and is restarted once that is mended.
   */
  private void misname(Machine victim) {
    Configuration configuration = services.configuration();
    if (configuration.hasNameError()) {
      return;
    }
    Provider provider = provider();
    NameError nameError =
        restored.contains(provider) ? NameError.MISSING : prng.oneOf(NameError.values());
    if (nameError == NameError.RENAMED) {
      renamed.add(provider);
    }
    context.world.trace(() -> provider + " is " + nameError);
    List<NodeProcess> unaware =
        context.cluster.machines().stream()
            .map(Machine::process)
            .filter(process -> process != null && process.host() != null)
            .toList();
    configuration.make(provider, nameError);
    restartSome(victim);
    context.after(
        prng.millis(1_000, 4_000),
        () -> {
          configuration.mend(provider);
          for (Machine machine : context.cluster.machines()) {
            NodeProcess process = machine.process();
            if (process != null && !unaware.contains(process)) {
              context.after(prng.millis(1, 1_000), () -> replace(machine, process));
            }
          }
        });
  }

  private void restartSome(Machine victim) {
    context.around(victim, prng.oneOf(2, 3, Integer.MAX_VALUE)).stream()
        .filter(machine -> context.mayHarm(machine) && machine.process() != null)
        .forEach(this::restart);
  }

  /** Restarts the machine as soon as that is allowed, unless the process has ended by then. */
  private void replace(Machine machine, NodeProcess process) {
    if (!Objects.equals(machine.process(), process)) {
      return;
    }
    if (context.mayHarm(machine)) {
      restart(machine);
    } else {
      context.after(100 * World.MILLI, () -> replace(machine, process));
    }
  }

  private void restart(Machine machine) {
    machine.kill();
    context.after(prng.millis(1, 200), machine::start);
  }

  private void impose(ServiceTrouble trouble, long nanos) {
    context.world.trace(trouble::toString);
    services.begin(trouble);
    context.after(nanos, () -> services.end(trouble));
  }

  private void forThirdParty(Consumer<Provider> action) {
    forOne(provider -> !provider.isFenced(), action);
  }

  /** Acts on one of the run's providers that fit, if there is any. */
  private void forOne(Predicate<Provider> fits, Consumer<Provider> action) {
    prng.shuffled(context.cluster.shape().providers()).stream()
        .filter(fits)
        .findFirst()
        .ifPresent(action);
  }

  private Provider provider() {
    return prng.pick(context.cluster.shape().providers());
  }
}
