package dev.semel.simulator.check;

import dev.semel.format.RowKey;
import dev.semel.format.page.EffectPage;
import dev.semel.format.page.RecentEffects;
import dev.semel.rows.Row;
import dev.semel.simulator.check.CommittedLogs.Point;
import dev.semel.simulator.history.Checker;
import dev.semel.simulator.history.Event;
import dev.semel.simulator.world.GroupImage;
import dev.semel.simulator.world.Violation;
import dev.semel.vsr.log.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every checkpoint and snapshot is exactly the committed log, applied up to its op. */
public final class StoredState implements Checker {
  private final CommittedLogs logs;

  public StoredState(CommittedLogs logs) {
    this.logs = logs;
  }

  @Override
  public void observe(Event event) {
    if (!(event instanceof Event.Stored stored)) {
      return;
    }
    Checkpoint checkpoint = stored.checkpoint();
    List<Point> log = logs.of(stored.group());
    Point point = log.get((int) Math.min(checkpoint.op(), log.size() - 1));
    if (!checkpoint.equals(
        new Checkpoint(point.op(), point.entryView(), point.hash(), point.members()))) {
      throw new Violation("a checkpoint lies on the committed log", stored.toString());
    }
    List<Row> wanted = RecentEffects.withPagesSplit(point.image().rows());
    checkPages(stored);
    List<Row> found = RecentEffects.withPagesSplit(stored.image().rows());
    for (int i = 0; i < Math.max(wanted.size(), found.size()); i++) {
      if (i == wanted.size() || i == found.size() || !isSame(wanted.get(i), found.get(i))) {
        throw new Violation(
            "stored rows are those of the committed log",
            stored + " has " + describe(found, i) + " in place of " + describe(wanted, i));
      }
    }
  }

  /** Splitting hides where pages end, and an empty page, so they are checked here. */
  private static void checkPages(Event.Stored stored) {
    Map<Integer, Long> through = new HashMap<>();
    // The recent effects come last, since they must lie above their destinations' pages.
    List<Row> rows = new ArrayList<>(stored.image().rows());
    rows.sort(Comparator.comparing(row -> Arrays.equals(row.key(), RowKey.ofRecentEffects())));
    for (Row row : rows) {
      for (EffectPage page : RecentEffects.pagesIn(row)) {
        long[] sequences = page.sequences();
        if (sequences.length == 0
            || sequences[0] <= through.getOrDefault(page.destination(), 0L)
            || sequences[sequences.length - 1] > page.through()) {
          throw new Violation(
              "a page has effects between the key before it and its own",
              stored + " has " + GroupImage.describe(row));
        }
        through.put(page.destination(), page.through());
      }
    }
  }

  private static boolean isSame(Row a, Row b) {
    return a.bucket() == b.bucket()
        && Arrays.equals(a.key(), b.key())
        && Arrays.equals(a.value(), b.value());
  }

  private static String describe(List<Row> rows, int index) {
    return GroupImage.describe(index == rows.size() ? null : rows.get(index));
  }
}
