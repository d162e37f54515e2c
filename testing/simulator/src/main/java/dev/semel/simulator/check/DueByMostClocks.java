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

  /** The same, by these members' clocks at this true time. */
  public boolean isUndecidable(long wallMillis, long nanos, Members members) {
    return isUndecidable(
        wallMillis,
        Machine.WALL_ORIGIN_MILLIS + nanos / World.MILLI,
        members.slots().stream().mapToLong(it -> cluster.machine(it.node()).wallMillis()).toArray(),
        members.size());
  }

  private void check(Decision decision, long dueMillis) {
    if (!hadShown(dueMillis, decision.nanos())) {
      throw new Violation(
          "nothing is due before most clocks have shown its time", decision + " ran early");
    }
  }
}
