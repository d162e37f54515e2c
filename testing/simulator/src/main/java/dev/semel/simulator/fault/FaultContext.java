package dev.semel.simulator.fault;

import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.History;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.FakeNetwork.Route;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * What all faults share: the cluster, the count of faults that have not ended, and the machines
 * that no fault may harm.
 */
final class FaultContext {
  final World world;
  final Prng prng;
  final History history;
  final Cluster cluster;

  /** A fault that begins before this time may last beyond it. */
  private final long endNanos;

  private final long longestNanos;
  private final List<Machine> spared = new ArrayList<>();
  private int lasting;

  FaultContext(World world, History history, Cluster cluster, long endNanos) {
    this.world = world;
    this.prng = world.prng();
    this.history = history;
    this.cluster = cluster;
    this.endNanos = endNanos;
    this.longestNanos = prng.millis(400, 6000);
  }

  /** How long a fault lasts. Some seeds have only short ones. */
  long span() {
    return prng.scaled(longestNanos / 20, longestNanos);
  }

  /** Runs the next part of a fault later, or its undoing. The fault lasts until then. */
  void after(long nanos, Runnable next) {
    lasting++;
    world.after(
        nanos,
        () -> {
          lasting--;
          next.run();
        });
  }

  boolean isQuiet() {
    return lasting == 0;
  }

  boolean isOver() {
    return world.now() >= endNanos;
  }

  /** Keeps a machine from being stopped, frozen or slowed, and returns what ends that. */
  Runnable spare(Machine machine) {
    spared.add(machine);
    return () -> spared.remove(machine);
  }

  boolean mayHarm(Machine machine) {
    return !spared.contains(machine) && !machine.isDestroyed();
  }

  /** Stops a machine with both of its clocks. Its wall clock may be corrected a while later. */
  void standStill(Machine machine, long millis) {
    if (mayHarm(machine) && machine.standStill(millis)) {
      boolean isCorrected = prng.nextBoolean();
      after(
          millis * World.MILLI + prng.millis(0, 500),
          () -> {
            if (isCorrected) {
              machine.setWallError(0);
            }
          });
    }
  }

  /** Splits these machines from the rest for a while. */
  void split(List<Machine> side, long nanos) {
    after(nanos, cluster.network().add(Hazard.cut(between(side))));
  }

  Route between(List<Machine> side) {
    world.trace(() -> "one side is " + side);
    return (from, to, _) ->
        side.contains(cluster.machine(from)) != side.contains(cluster.machine(to));
  }

  /** The victim, and others at random up to the count. */
  List<Machine> around(Machine victim, int count) {
    List<Machine> chosen = prng.shuffled(cluster.machines());
    chosen.remove(victim);
    chosen.addFirst(victim);
    return chosen.subList(0, Math.min(count, chosen.size()));
  }
}
