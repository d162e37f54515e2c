package dev.semel.simulator.check;

import dev.semel.host.status.GroupStatus;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Entry;
import java.util.HashMap;
import java.util.Map;

/**
 * A restore is marked in a group's log only after every entry that any sound copy has committed.
 */
public final class NewestCopyKept implements Checker {
  private final Map<Integer, Long> committed = new HashMap<>();
  private final CommittedLogs before;

  /** {@code before} holds the logs as they were until the copies were put back. */
  public NewestCopyKept(CommittedLogs before) {
    this.before = before;
  }

  /** Notes a replica of a copy, before the operator has acted. */
  public void note(GroupStatus replica) {
    committed.merge(replica.group(), replica.commit(), Math::max);
  }

  @Override
  public void observe(Event event) {
    // A copy that boots also learns again of the restores that came before it was taken.
    if (event instanceof Event.Learnt(int _, int group, Entry entry)
        && entry.followsRestore()
        && entry.op() <= committed.getOrDefault(group, 0L)
        && !before.holds(group, entry)) {
      throw new Violation(
          "a restore goes on from the newest copy",
          event + ", but a copy had committed op " + committed.get(group));
    }
  }
}
