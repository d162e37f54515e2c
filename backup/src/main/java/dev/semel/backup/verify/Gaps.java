package dev.semel.backup.verify;

import dev.semel.backup.layout.StreamSegment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the entries that no segment holds. Segments may come in any order, from any thread. */
final class Gaps {
  /** The ops with {@code after < op <= through}, and when the first and the last were stored. */
  private record Held(long after, long through, long firstMillis, long lastMillis) {
    Held join(Held other) {
      Held first = after <= other.after ? this : other;
      Held last = through >= other.through ? this : other;
      return new Held(first.after, last.through, first.firstMillis, last.lastMillis);
    }
  }

  private record Gap(int group, long fromMillis, long untilMillis) {}

  private final Map<Integer, TreeMap<Long, Held>> groups = new TreeMap<>();

  void add(StreamSegment segment) {
    for (StreamSegment.Run run : segment.runs()) {
      add(
          run.group(),
          run.entries().getFirst().op() - 1,
          run.entries().getLast().op(),
          segment.wallMillis());
    }
  }

  synchronized void add(int group, long afterOp, long throughOp, long wallMillis) {
    TreeMap<Long, Held> all = groups.computeIfAbsent(group, _ -> new TreeMap<>());
    Held held = new Held(afterOp, throughOp, wallMillis, wallMillis);
    for (Map.Entry<Long, Held> near;
        (near = all.floorEntry(held.through)) != null && near.getValue().through >= held.after; ) {
      held = held.join(near.getValue());
      all.remove(near.getKey());
    }
    all.put(held.after, held);
  }

  /** A clause for each period in which some group has a gap. */
  synchronized List<String> describe() {
    List<Gap> gaps = new ArrayList<>();
    groups.forEach(
        (group, all) -> {
          List<Held> held = List.copyOf(all.values());
          for (int i = 1; i < held.size(); i++) {
            gaps.add(new Gap(group, held.get(i - 1).lastMillis, held.get(i).firstMillis));
          }
        });
    gaps.sort(Comparator.comparingLong(Gap::fromMillis));
    List<String> periods = new ArrayList<>();
    for (int next = 0; next < gaps.size(); ) {
      long from = gaps.get(next).fromMillis;
      long until = from;
      Set<Integer> lacking = new TreeSet<>();
      for (; next < gaps.size() && gaps.get(next).fromMillis <= until; next++) {
        until = Math.max(until, gaps.get(next).untilMillis);
        lacking.add(gaps.get(next).group);
      }
      periods.add(
          "has a gap in %d groups from about %s to %s"
              .formatted(lacking.size(), Instant.ofEpochMilli(from), Instant.ofEpochMilli(until)));
    }
    return periods;
  }
}
