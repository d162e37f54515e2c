package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Member;
import java.util.List;
import java.util.stream.IntStream;

/** One seed's ten nodes, with no operator: a short absence, a split, a death and a return. */
public final class HealingRun {
  private static final long HEAL_AFTER_NANOS = 3 * SECOND;

  /** A survey waits 3 s for a node that is cut off. */
  private static final long VERDICT_NANOS = 2 * HEAL_AFTER_NANOS + 6 * SECOND;

  private final Prng prng;
  private final Fleet fleet;
  private final List<Integer> nodes = IntStream.rangeClosed(1, 10).boxed().toList();
  private final OnlyTheDeadAreReplaced checker;

  public HealingRun(World world) {
    prng = world.prng();
    int zones = prng.oneOf(3, 5, 10);
    fleet =
        new Fleet(world, nodes.stream().map(node -> "zone " + node % zones).toList(), 4, List.of());
    fleet.cluster.healAfter(HEAL_AFTER_NANOS / MILLI);
    checker =
        new OnlyTheDeadAreReplaced(
            world, HEAL_AFTER_NANOS, requireNonNull(fleet.cluster.machine(1).data().map()));
    fleet.history.add(checker);
  }

  public void play() {
    fleet.start();
    Machine rebooted = fleet.cluster.machine(prng.pick(nodes));
    rebooted.kill();
    fleet.run(prng.nextLong(HEAL_AFTER_NANOS - SECOND / 2));
    rebooted.start();
    awaitWhole();

    Runnable mend = fleet.cutOff(minorityOfEachGroup());
    fleet.run(VERDICT_NANOS);
    mend.run();
    awaitWhole();

    Machine victim = fleet.cluster.machine(prng.pick(nodes));
    Runnable bringBack = silence(victim);
    fleet.await(
        "a dead node's replicas are rebuilt",
        VERDICT_NANOS,
        () -> checker.latest().dead().contains(victim.node()));
    if (prng.nextBoolean()) {
      awaitWhole();
    }
    bringBack.run();
    fleet.await(
        "a node that is back gets replicas",
        VERDICT_NANOS,
        () -> checker.latest().dead().isEmpty());
    awaitWhole();
  }

  /** Three nodes, without which every group still has a majority. */
  private List<Integer> minorityOfEachGroup() {
    List<Integer> side = prng.shuffled(nodes).subList(0, 3);
    return checker.latest().placement().stream().anyMatch(group -> group.containsAll(side))
        ? minorityOfEachGroup()
        : side;
  }

  private Runnable silence(Machine victim) {
    checker.onDeath(victim.node());
    if (prng.chance(0.3)) {
      return fleet.cutOff(List.of(victim.node()));
    }
    prng.<Runnable>oneOf(victim::cutPower, victim::wipe).run();
    return victim::start;
  }

  private void awaitWhole() {
    fleet.run(SECOND);
    fleet.await(
        "every group becomes whole",
        60 * SECOND,
        () -> fleet.groups.stream().allMatch(this::isWhole));
    fleet.groups.forEach(fleet::count);
  }

  private boolean isWhole(int group) {
    return fleet.primary(group).stream()
        .flatMap(machine -> Cluster.statusOf(machine).stream())
        .filter(status -> status.group() == group)
        .anyMatch(
            status ->
                status.healthyMembers().stream()
                    .map(Member::node)
                    .toList()
                    .containsAll(checker.latest().placement().get(group)));
  }
}
