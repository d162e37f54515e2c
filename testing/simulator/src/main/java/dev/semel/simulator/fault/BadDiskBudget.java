package dev.semel.simulator.fault;

import dev.semel.simulator.check.CommittedLogs;
import dev.semel.simulator.check.CommittedLogs.Point;
import dev.semel.simulator.cluster.Machine;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.log.Members;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits bad disks to a minority of each group, since the promises hold only then. A disk counts as
 * bad until a reconfiguration has replaced it.
 */
final class BadDiskBudget {
  /** A bad disk may still be named by a reconfiguration that was under way as it went bad. */
  private static final long SETTLING_OPS = 2;

  private final FaultContext context;
  private final CommittedLogs logs;

  /** When each member's disk went bad. */
  private final Map<Member, Long> lostNanos = new HashMap<>();

  private boolean allAreCopies;

  BadDiskBudget(FaultContext context, CommittedLogs logs) {
    this.context = context;
    this.logs = logs;
  }

  /** Whether this machine's disk may go bad now. If so, it counts as bad from now on. */
  boolean spendOn(Machine victim) {
    long others =
        lostNanos.entrySet().stream()
            .filter(lost -> !lost.getKey().equals(victim.member()))
            .filter(lost -> isStillNeeded(lost.getKey(), lost.getValue()))
            .count();
    if (allAreCopies
        || !context.mayHarm(victim)
        || others >= context.cluster.shape().groupSize() / 2) {
      return false;
    }
    lostNanos.put(victim.member(), context.world.now());
    return true;
  }

  /** Whether no disk is bad or waits to be replaced. */
  boolean isUnspent() {
    return !allAreCopies
        && lostNanos.entrySet().stream()
            .noneMatch(lost -> isStillNeeded(lost.getKey(), lost.getValue()));
  }

  /** Counts every disk as bad, and returns what ends that. */
  Runnable spendAll() {
    allAreCopies = true;
    return () -> allAreCopies = false;
  }

  private boolean isStillNeeded(Member member, long sinceNanos) {
    if (context.cluster.machine(member.node()).isTampered()
        && context.cluster.machine(member.node()).member().equals(member)) {
      return true;
    }
    for (int group = 0; group < logs.groups(); group++) {
      Point last = logs.of(group).getLast();
      Point earlier = logs.of(group).get((int) Math.max(0, last.op() - SETTLING_OPS));
      boolean settled = Members.epochOf(last.entryView()) == last.members().epoch();
      if (last.members().contains(member) || !settled || earlier.nanos() <= sinceNanos) {
        return true;
      }
    }
    return false;
  }
}
