package dev.semel.simulator.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest;
import dev.semel.backup.layout.Series;
import dev.semel.base.Interval;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.Rare;
import dev.semel.simulator.world.Violation;
import dev.semel.simulator.world.World;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** No history expires while a checkpoint that the present one keeps has borrowed a part of it. */
final class BorrowedParts implements Checker {
  private final World world;
  private final Archive archive;
  private final Supplier<String> latestHistory;
  private final int groups;
  private final Interval audits = new Interval(500 * World.MILLI);

  BorrowedParts(World world, Archive archive, Supplier<String> latestHistory, int groups) {
    this.world = world;
    this.archive = archive;
    this.latestHistory = latestHistory;
    this.groups = groups;
  }

  @Override
  public void observe(Event event) {
    try {
      if (audits.take(world.now())) {
        audit(archive.history(latestHistory.get()));
      }
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
  }

  private void audit(ArchivedHistory history) throws IOException {
    HistoryManifest manifest = history.manifests().latest();
    for (int group = 0; manifest != null && group < groups; group++) {
      Series<ArchivedCheckpoint> series = history.checkpoints(group).series();
      long first = manifest.checkpoints().get(group).first();
      if (series.has(first) && series.get(first).borrows()) {
        world.reached(Rare.CHECKPOINT_BORROWED);
        List<String> unexpired = archive.histories();
        for (ArchivedCheckpoint.Part part : series.get(first).parts()) {
          if (part.isBorrowed() && !unexpired.contains(part.lender())) {
            throw new Violation("a history that has lent a part does not expire", part.toString());
          }
        }
      }
    }
  }
}
