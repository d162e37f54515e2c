package dev.semel.simulator.fault;

import dev.semel.host.port.Network;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.FakeNetwork.Harm;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.FakeNetwork.Route;
import java.util.List;

/** Partitions, and links that lose, delay, reorder and repeat. */
record NetworkFaults(FaultContext context) {
  List<Fault> all() {
    return List.of(
        new Fault("isolate", this::isolate),
        new Fault("split", victim -> cut(aroundSide(victim))),
        new Fault("deafen", victim -> cut((_, to, _) -> to == victim.node())),
        new Fault("mute", victim -> cut((from, _, _) -> from == victim.node())),
        new Fault("split one way", this::splitOneWay),
        new Fault("isolate each new primary", victim -> IsolateEachPrimary.begin(context, victim)),
        new Fault("chain", this::chain),
        new Fault("cut links at random", _ -> cutAtRandom()),
        new Fault("cut all but heartbeats", victim -> cut(withoutHeartbeats(aroundSide(victim)))),
        new Fault("flap", victim -> flap(aroundSide(victim), context.prng.between(2, 8))),
        new Fault("bad links of one", victim -> degrade(context.between(List.of(victim)))),
        new Fault("bad links of all", _ -> degrade((_, _, _) -> true)));
  }

  private void isolate(Machine victim) {
    long nanos = context.span();
    // The link to a peer that detects a rollback is never cut, and in a group of three the two are
    // a majority.
    if (context.cluster.shape().groupSize() == 5) {
      context.history.record(new Event.Isolated(victim.node(), context.world.now() + nanos));
    }
    context.split(List.of(victim), nanos);
    // Frames in flight are dropped too, since late replies would show the victim a majority.
    context.after(nanos, context.cluster.network().sever(context.between(List.of(victim))));
  }

  private void splitOneWay(Machine victim) {
    List<Integer> side = nodes(side(victim));
    cut((from, to, _) -> side.contains(from) && !side.contains(to));
  }

  /** Each node reaches only those that stand near it in a line. */
  private void chain(Machine victim) {
    List<Integer> line = nodes(context.around(victim, Integer.MAX_VALUE));
    int reach = context.prng.between(1, 2);
    cut((from, to, _) -> Math.abs(line.indexOf(from) - line.indexOf(to)) > reach);
  }

  private void cutAtRandom() {
    // One bit for each of the at most 8 × 8 links. A quarter of them are set.
    long half = context.prng.nextLong();
    long links = half & context.prng.nextLong();
    cut((from, to, _) -> ((links >>> (8 * (from - 1) + to - 1)) & 1) == 1);
  }

  private void flap(Route route, int times) {
    long nanos = context.prng.millis(30, 500);
    impose(Hazard.cut(route), nanos);
    if (times > 1) {
      context.after(nanos + context.prng.millis(10, 300), () -> flap(route, times - 1));
    }
  }

  private void degrade(Route route) {
    Harm harm = context.prng.oneOf(Harm.values());
    double chance = context.prng.oneOf(0.02, 0.1, 0.3, 0.6);
    impose(new Hazard(route, harm, chance, context.prng.millis(5, 2000)), context.span());
  }

  private void cut(Route route) {
    impose(Hazard.cut(route), context.span());
  }

  private void impose(Hazard hazard, long nanos) {
    context.after(nanos, context.cluster.network().add(hazard));
  }

  private Route aroundSide(Machine victim) {
    return context.between(side(victim));
  }

  private List<Machine> side(Machine victim) {
    return context.around(victim, context.prng.between(1, 3));
  }

  static Route withoutHeartbeats(Route route) {
    return (from, to, channel) ->
        channel != Network.HEARTBEAT_CHANNEL && route.includes(from, to, channel);
  }

  private static List<Integer> nodes(List<Machine> machines) {
    return machines.stream().map(Machine::node).toList();
  }
}
