package dev.semel.simulator.restore;

import dev.semel.backup.layout.ArchivedCheckpoint;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.simulator.restore.Losses.Position;
import dev.semel.simulator.world.Violation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tells from the storage's objects whether a running cluster keeps leaving gaps in its history. */
final class GapWatch {
  private final ArchivedHistory history;
  private final int groups;

  /** At each look, the entries that a checkpoint covers and no stream has. */
  private final List<Set<Position>> missing = new ArrayList<>();

  GapWatch(ArchivedHistory history, int groups) {
    this.history = history;
    this.groups = groups;
  }

  void look() {
    Set<Position> covered = new HashSet<>();
    try {
      for (int group : IntStream.range(0, groups).toArray()) {
        ArchivedCheckpoint latest = history.checkpoints(group).series().latest();
        LongStream.rangeClosed(1, latest == null ? 0 : latest.op())
            .forEach(op -> covered.add(new Position(group, op)));
      }
      covered.removeAll(Losses.streamedIn(history));
    } catch (IOException failure) {
      throw Violation.of(failure);
    }
    missing.add(covered);
  }

  boolean sawNewGapEachTime() {
    return missing.size() > 1
        && IntStream.range(1, missing.size())
            .noneMatch(look -> missing.get(look - 1).containsAll(missing.get(look)));
  }
}
