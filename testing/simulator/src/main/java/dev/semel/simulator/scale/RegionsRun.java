package dev.semel.simulator.scale;

import static dev.semel.simulator.world.World.MILLI;
import static dev.semel.simulator.world.World.SECOND;

import dev.semel.simulator.world.FakeNetwork.Harm;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.Prng;
import dev.semel.simulator.world.World;
import java.util.List;
import java.util.stream.LongStream;

/** One seed's five nodes in three distant regions, of which primaries prefer one. */
public final class RegionsRun {
  private static final List<Integer> PREFERRED = List.of(1, 2);
  private static final List<Integer> SECOND_BEST = List.of(3, 4);

  private final World world;
  private final Prng prng;
  private final Fleet fleet;
  private final long roundTripNanos;

  public RegionsRun(World world) {
    this.world = world;
    prng = world.prng();
    fleet =
        new Fleet(world, List.of("eu/a", "eu/b", "us/a", "us/b", "asia/a"), 6, List.of("eu", "us"));
    // In some runs the preferred region is so remote that its links would otherwise count as slow.
    roundTripNanos = prng.oneOf(30, 70, 150) * MILLI;
    fleet
        .cluster
        .network()
        .lengthen(
            (from, to, _) -> PREFERRED.contains(from) != PREFERRED.contains(to),
            roundTripNanos / 2);
    fleet.cluster.network().moveAway(5, 10 * MILLI);
  }

  public void play() {
    fleet.start();
    awaitPrimariesIn(PREFERRED, 20 * SECOND, "primaries go to the preferred region");
    fleet.run(5 * SECOND);
    awaitPrimariesIn(PREFERRED, 0, "primaries stay in the preferred region");
    expectNoViewChange(5 * SECOND, "primaries stay in the preferred region");
    long medianNanos = LongStream.range(0, 11).map(_ -> timeACommand()).sorted().toArray()[5];
    Fleet.require(
        medianNanos < roundTripNanos + 10 * MILLI,
        "a command takes one round trip",
        medianNanos / MILLI + " ms");
    if (prng.nextBoolean()) {
      loseTheRegion();
    } else {
      loseSomePackets();
    }
    fleet.groups.forEach(fleet::count);
  }

  private void loseTheRegion() {
    Runnable mend = fleet.cutOff(PREFERRED);
    awaitPrimariesIn(SECOND_BEST, 2 * SECOND, "the next region takes over from a lost one");
    mend.run();
    awaitPrimariesIn(PREFERRED, 30 * SECOND, "primaries return to the preferred region");
  }

  /** TCP turns each lost packet into a delay. */
  private void loseSomePackets() {
    long views = fleet.viewsStarted();
    long led =
        fleet.groups.stream().filter(it -> fleet.primary(it).orElseThrow().node() == 1).count();
    fleet
        .cluster
        .network()
        .add(new Hazard((from, to, _) -> from == 1 || to == 1, Harm.DELAY, 0.1, 300 * MILLI));
    awaitPrimariesIn(List.of(2), 20 * SECOND, "a node with lossy links gives up its groups");
    expectNoViewChange(20 * SECOND, "a node with lossy links gets no group back");
    long changes = fleet.viewsStarted() - views;
    Fleet.require(
        changes == led, "a lossy link moves each group once", changes + " view changes for " + led);
  }

  private long timeACommand() {
    long startNanos = world.now();
    fleet.count(prng.pick(fleet.groups));
    return world.now() - startNanos;
  }

  private void expectNoViewChange(long nanos, String rule) {
    long views = fleet.viewsStarted();
    fleet.run(nanos);
    Fleet.require(fleet.viewsStarted() == views, rule, "a view has changed");
  }

  private void awaitPrimariesIn(List<Integer> nodes, long nanos, String rule) {
    fleet.await(
        rule,
        nanos,
        () ->
            fleet.groups.stream()
                .allMatch(
                    group ->
                        fleet.primary(group).filter(it -> nodes.contains(it.node())).isPresent()));
  }
}
