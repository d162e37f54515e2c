package dev.semel.simulator.fault;

import dev.semel.host.port.Network;
import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.world.FakeNetwork.Hazard;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Members;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Faults that never heal, and touch only a minority. The rest are up and connected, so they must
 * keep serving whatever the minority sends. A healed cluster would hide such a stall.
 */
record PermanentFaults(FaultContext context) {
  private static final long FOREVER_NANOS = 3600 * World.SECOND;

  /** Returns the minority's nodes. */
  Set<Integer> begin(Machine victim) {
    int most = context.cluster.shape().groupSize() / 2;
    int nextPrimary = context.prng.chance(0.7) ? nextPrimaryAfter(victim) : victim.node();
    // A machine with undetected damage may drop out at any time, so it joins the minority.
    List<Machine> candidates =
        context.around(victim, Integer.MAX_VALUE).stream()
            .sorted(
                Comparator.comparing((Machine machine) -> !machine.isTampered())
                    .thenComparing(machine -> !machine.equals(victim))
                    .thenComparing(machine -> machine.node() != nextPrimary))
            .toList();
    int count = candidates.get(most - 1).isTampered() ? most : context.prng.oneOf(1, most, most);
    for (Machine faulty : candidates.subList(0, count)) {
      // The first is usually a primary. Its death starts a view change that the second can disturb.
      if (context.prng.chance(faulty.equals(victim) ? 0.4 : 0.05)) {
        note(faulty, "is dead").cutPower();
      } else if (context.prng.chance(0.1)) {
        note(faulty, "has a stalled disk").drive().stall(FOREVER_NANOS);
      } else {
        cutSomeLinks(faulty);
      }
    }
    return candidates.stream().limit(count).map(Machine::node).collect(Collectors.toSet());
  }

  /** The node that is next in line for a group that the machine leads; else the machine's own. */
  private static int nextPrimaryAfter(Machine machine) {
    for (GroupStatus group : Cluster.statusOf(machine)) {
      if (group.report() != null) {
        return new Members(group.epoch(), group.members())
            .primaryOf(group.report().view() + 1)
            .node();
      }
    }
    return machine.node();
  }

  private void cutSomeLinks(Machine faulty) {
    double chance = context.prng.oneOf(0.25, 0.5, 0.75, 1.0, 1.0);
    double heartbeatChance = context.prng.oneOf(0.0, 0.0, 0.6, 0.6, 1.0);
    for (Machine other : context.cluster.machines()) {
      if (other.equals(faulty) || !context.prng.chance(chance)) {
        continue;
      }
      boolean heartbeatsPass = context.prng.chance(heartbeatChance);
      int ways = context.prng.nextInt(4);
      if (ways != 0) {
        cut(faulty, other, heartbeatsPass);
      }
      if (ways != 1) {
        cut(other, faulty, heartbeatsPass);
      }
    }
  }

  private void cut(Machine sender, Machine recipient, boolean heartbeatsPass) {
    note(sender, "cannot send to " + recipient + (heartbeatsPass ? ", except heartbeats" : ""));
    context
        .cluster
        .network()
        .add(
            Hazard.cut(
                (from, to, channel) ->
                    from == sender.node()
                        && to == recipient.node()
                        && !(heartbeatsPass && channel == Network.HEARTBEAT_CHANNEL)));
  }

  private Machine note(Machine machine, String what) {
    context.world.trace(() -> "FAULT for ever: " + machine + " " + what);
    return machine;
  }
}
