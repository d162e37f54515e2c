package dev.semel.simulator.check;

import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.base.Interval;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;

/** In a store that loses nothing, no audit notes a lost segment or checkpoint. */
public final class NoFalseLoss implements Checker {
  private final World world;
  private final ArchivedHistory history;
  private final Interval audits = new Interval(World.SECOND);

  public NoFalseLoss(World world, ArchivedHistory history) {
    this.world = world;
    this.history = history;
  }

  @Override
  public void observe(Event event) {
    if (!audits.take(world.now())) {
      return;
    }
    try {
      for (String note : history.notes()) {
        if (note.startsWith("stream-") || note.startsWith("checkpoint-")) {
          throw new Violation("no loss is noted in a store that has lost nothing", note);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
