package dev.semel.simulator.check;

import static java.util.Objects.requireNonNull;

import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Decision;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Members;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * No timer fires and no deadline passes before a majority's clocks have shown its time, however
 * many of them are wrong.
 */
public final class DueByMostClocks implements Checker {
  private static final long RIGHT_MILLIS = 5_000;

  private final Cluster cluster;
  private final Map<Integer, Long> deadlines = new HashMap<>();

  public DueByMostClocks(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.DeadlineSet(int intent, long wallMillis)) {
      deadlines.put(intent, wallMillis);
    } else if (event instanceof Event.Committed(Decision decision)) {
      if (decision.cause() instanceof Decision.Fired fired) {
        check(decision, requireNonNull(fired.scheduledBy().timer()).wallMillis());
      } else if (decision.cause() instanceof Decision.Outcome outcome
          && outcome.withdrawn()
          && !outcome.intent().isNamed()) { // Only a named effect can have been cancelled.
        check(decision, deadlines.getOrDefault(outcome.intent().number(), Long.MAX_VALUE));
      }
    }
  }

  /** Whether most of a group's clocks can have shown a wall time by then. */
  public boolean hadShown(long wallMillis, long byNanos) {
    long clocks =
        cluster.machines().stream()
            .filter(machine -> machine.latestWallMillisBy(byNanos) >= wallMillis)
            .count();
    return 2 * clocks > cluster.founders().getFirst().size();
  }

  /**
   * Whether half of a group's clocks or more can be wrong, and the clocks differ on whether a time
   * has passed. Nothing then promises that a bare majority can decide it.
   */
  static boolean isUndecidable(long wallMillis, long trueMillis, long[] clocks, int members) {
    long wrong =
        LongStream.of(clocks).filter(it -> Math.abs(it - trueMillis) > RIGHT_MILLIS).count();
    return 2 * wrong >= members
        && LongStream.of(clocks).anyMatch(it -> it > wallMillis)
        && LongStream.of(clocks).anyMatch(it -> it <= wallMillis);
  }

  /**
   * Whether a wrong clock leaves the members that are still there with no majority on either side
   * of a time. They would see the same if the others' clocks were the wrong ones.
   */
  static boolean isDisputed(long wallMillis, long trueMillis, long[] presentClocks, int members) {
    long passed = LongStream.of(presentClocks).filter(it -> it > wallMillis).count();
    return 2 * Math.max(passed, presentClocks.length - passed) <= members
        && LongStream.of(presentClocks)
            .filter(it -> Math.abs(it - trueMillis) > RIGHT_MILLIS)
            .anyMatch(it -> (it > wallMillis) != (trueMillis > wallMillis));
  }

  /** Either, by these members' clocks at this true time. */
  public boolean isUndecidable(long wallMillis, long nanos, Members members, Set<Integer> gone) {
    long trueMillis = Machine.WALL_ORIGIN_MILLIS + nanos / World.MILLI;
    return isUndecidable(wallMillis, trueMillis, clocksOf(members, Set.of()), members.size())
        || isDisputed(wallMillis, trueMillis, clocksOf(members, gone), members.size());
  }

  private long[] clocksOf(Members members, Set<Integer> except) {
    return members.slots().stream()
        .filter(it -> !except.contains(it.node()))
        .mapToLong(it -> cluster.machine(it.node()).wallMillis())
        .toArray();
  }

  private void check(Decision decision, long dueMillis) {
    if (!hadShown(dueMillis, decision.nanos())) {
      throw new Violation(
          "nothing is due before most clocks have shown its time", decision + " ran early");
    }
  }
}
