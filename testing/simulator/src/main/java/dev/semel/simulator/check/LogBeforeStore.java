package dev.semel.simulator.check;

import dev.semel.host.disk.LogRecord;
import dev.semel.simulator.cluster.Cluster;
import dev.semel.simulator.cluster.LogImage;
import dev.semel.simulator.cluster.Machine;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import dev.semel.vsr.log.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node checkpoints only entries that its own log would keep through a power cut. */
public final class LogBeforeStore implements Checker {
  /** Reading a whole log back is slow, so only some checkpoints are looked at. */
  private static final double SAMPLE = 0.05;

  private final World world;
  private final Cluster cluster;

  /** What each store last held, by node and group. */
  private final Map<List<Integer>, Checkpoint> held = new HashMap<>();

  public LogBeforeStore(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  @Override
  public void observe(Event event) {
    if (!(event instanceof Event.Stored stored)) {
      return;
    }
    Checkpoint before = held.put(List.of(stored.node(), stored.group()), stored.checkpoint());
    // A write that only splits pages stays at its checkpoint, which a snapshot may have brought.
    if (stored.snapshot()
        || stored.checkpoint().op() == 0
        || !world.prng().chance(SAMPLE)
        || stored.checkpoint().equals(before)) {
      return;
    }
    Machine machine = cluster.machine(stored.node());
    if (!machine.isTampered()
        && LogImage.read(machine.data().log().syncedCopy(), world).records().stream()
            .noneMatch(record -> holds(record, stored))) {
      throw new Violation("a checkpoint never passes the durable log", stored.toString());
    }
  }

  private static boolean holds(LogRecord record, Event.Stored stored) {
    return record instanceof LogRecord.Appended appended
        && appended.group() == stored.group()
        && appended.entry().op() == stored.checkpoint().op()
        && appended.entry().view() == stored.checkpoint().view();
  }
}
