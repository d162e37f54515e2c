package dev.semel.simulator.restore;

import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.service.CallFault;
import dev.semel.simulator.service.FakeServices;
import dev.semel.simulator.service.ServiceTrouble;
import dev.semel.simulator.world.FakeArchive;
import dev.semel.simulator.world.FakeNetwork;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;

/** The ordinary faults between restores. Each ends by itself. */
final class Mishaps {
  private final World world;
  private final Prng prng;
  private final FakeArchive archive;
  private final FakeServices services;
  private int active;

  Mishaps(World world, FakeArchive archive, FakeServices services) {
    this.world = world;
    this.archive = archive;
    this.services = services;
    prng = world.prng();
  }

  void mayStrike(Cluster cluster, boolean betweenGroupsToo) {
    if (prng.chance(0.15)) {
      endSoon(beginFault(cluster));
    }
    if (betweenGroupsToo && prng.chance(0.3)) {
      endSoon(beginFaultBetweenGroups(cluster));
    }
  }

  boolean areOver() {
    return active == 0;
  }

  private void endSoon(Runnable end) {
    active++;
    world.after(
        prng.millis(100, 3_000),
        () -> {
          active--;
          end.run();
        });
  }

  /** Returns what ends the fault. */
  private Runnable beginFault(Cluster cluster) {
    Machine machine = prng.pick(cluster.machines());
    if (prng.chance(0.3)) {
      machine.cutPower();
      return machine::start;
    } else if (prng.chance(0.3)) {
      return archive.suffer(
          prng.oneOf(FakeArchive.Trouble.values()), node -> node <= machine.node());
    }
    CallFault fault =
        prng.oneOf(CallFault.REFUSED_CONNECTION, CallFault.LOST_REPLY, CallFault.LOST_REQUEST);
    ServiceTrouble trouble =
        new ServiceTrouble(
            prng.pick(cluster.shape().providers()),
            ServiceTrouble.ANY_NODE,
            fault,
            prng.oneOf(0.3, 1.0));
    services.begin(trouble);
    return () -> services.end(trouble);
  }

  /** Returns what ends the fault. */
  private Runnable beginFaultBetweenGroups(Cluster cluster) {
    Machine machine = prng.pick(cluster.machines());
    if (prng.chance(0.2)) {
      machine.setWallError(prng.between(-100, 100));
      return () -> {};
    }
    FakeNetwork.Route route =
        prng.nextBoolean()
            ? (_, _, channel) -> channel >= 0
            : (from, to, _) -> from == machine.node() || to == machine.node();
    return cluster
        .network()
        .add(
            new FakeNetwork.Hazard(
                route,
                prng.oneOf(FakeNetwork.Harm.values()),
                prng.oneOf(0.1, 0.5, 1.0),
                prng.millis(5, 2000)));
  }
}
