package dev.semel.storage.rocks;

import dev.semel.rows.Change;
import dev.semel.rows.SortedChanges;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The sorted changes of one write, held in memory until a flush. Immutable. */
final class Memtable {
  private static final Comparator<Change> BY_KEY =
      (a, b) -> Arrays.compareUnsigned(a.key(), b.key());

  private final SortedChanges changes;
  private final LongSet buckets = new LongOpenHashSet();

  Memtable(List<Change> given) {
    changes = sorted(given);
    for (int i = 0; i < changes.size(); i++) {
      if (!changes.isDelete(i)) {
        buckets.add(changes.bucket(i));
      }
    }
  }

  /** The effect of several memtables, which are given oldest first. */
  static SortedChanges merged(List<Memtable> memtables) {
    return sorted(merge(memtables.stream().<List<Change>>map(Memtable::changes).toList()));
  }

  private static SortedChanges sorted(List<Change> changes) {
    return SortedChanges.of(changes, ThreadLocalRandom.current().nextLong());
  }

  /** One sorted list with the effect of several, which are given oldest first. */
  static List<Change> merge(List<List<Change>> lists) {
    if (lists.size() == 1) {
      return lists.getFirst();
    }
    List<Change> all = new ArrayList<>();
    lists.forEach(all::addAll);
    all.sort(BY_KEY);
    List<Change> merged = new ArrayList<>(all.size());
    for (Change change : all) {
      if (merged.isEmpty() || BY_KEY.compare(merged.getLast(), change) != 0) {
        merged.add(change);
      } else {
        long replaces = merged.removeLast().replaces();
        merged.add(new Change(change.key(), change.value(), change.bucket(), replaces));
      }
    }
    return merged;
  }

  @Nullable Change find(byte[] key) {
    return changes.find(key);
  }

  /** The changes with {@code from <= key < until}. */
  List<Change> between(byte[] from, byte[] until) {
    int start = ceiling(from);
    return changes.subList(start, Math.max(start, ceiling(until)));
  }

  SortedChanges changes() {
    return changes;
  }

  /** The buckets that it puts rows in. */
  LongSet buckets() {
    return buckets;
  }

  long heapBytes() {
    return changes.heapBytes();
  }

  private int ceiling(byte[] key) {
    int index = search(key);
    return index < 0 ? -index - 1 : index;
  }

  private int search(byte[] key) {
    return Collections.binarySearch(changes, new Change(key, null, 0, Change.NOTHING), BY_KEY);
  }
}
