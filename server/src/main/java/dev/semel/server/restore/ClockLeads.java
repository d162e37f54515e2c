package dev.semel.server.restore;

import dev.semel.format.EntryTime;
import dev.semel.vsr.log.Entry;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/**
 * The periods in which a hybrid clock was ahead of the wall time. Logs are cut by that clock, so a
 * cut inside one would drop entries from before the time asked for.
 */
final class ClockLeads {
  /** Clocks that differ by no more than this count as right. */
  private static final long TOLERANCE_MILLIS = 5_000;

  /** The end of each period by its start. Neither belongs to it, and no two periods overlap. */
  private final TreeMap<Long, Long> periods = new TreeMap<>();

  private final long atMillis;

  ClockLeads(long atMillis) {
    this.atMillis = atMillis;
  }

  /** Takes one group's entries, in order. */
  final class GroupTimes {
    private long lastKeptMillis;
    private long firstDroppedMillis;

    GroupTimes(EntryTime checkpoint) {
      lastKeptMillis = checkpoint.hybridMillis();
    }

    void add(Entry entry) {
      EntryTime time = EntryTime.of(entry);
      if (time == null) {
        return;
      } else if (time.hybridMillis() <= atMillis) {
        lastKeptMillis = time.hybridMillis();
      } else if (firstDroppedMillis == 0) {
        firstDroppedMillis = time.hybridMillis();
      }
      long latestMillis = time.wallMillis() + TOLERANCE_MILLIS;
      if (latestMillis < firstDroppedMillis && lastKeptMillis > 0) {
        // The fast clock dated its own entries too, so the first may be as old as the last kept
        // one.
        addPeriod(Math.min(lastKeptMillis, time.wallMillis()), time.hybridMillis());
      } else if (latestMillis < time.hybridMillis()) {
        addPeriod(time.wallMillis(), time.hybridMillis());
      }
    }
  }

  private void addPeriod(long from, long until) {
    for (Map.Entry<Long, Long> near;
        (near = periods.lowerEntry(until)) != null && near.getValue() > from; ) {
      from = Math.min(from, near.getKey());
      until = Math.max(until, near.getValue());
      periods.remove(near.getKey());
    }
    periods.put(from, until);
  }

  /** Throws if the entries that were added cannot be cut at the time asked for. */
  void check() {
    Map.Entry<Long, Long> period = periods.lowerEntry(atMillis);
    if (period != null && atMillis < period.getValue()) {
      throw new IllegalArgumentException(
          "a clock of the old cluster was wrong, so a cut at %s would drop earlier commands too; with --afresh, --at can restore %s or %s"
              .formatted(
                  Instant.ofEpochMilli(atMillis),
                  Instant.ofEpochMilli(period.getKey()),
                  Instant.ofEpochMilli(period.getValue())));
    }
  }
}
