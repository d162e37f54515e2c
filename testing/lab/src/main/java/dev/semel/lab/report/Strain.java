package dev.semel.lab.report;

import dev.semel.lab.faults.SlowSyncs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For each second of a run: the nodes' 429s, their slow syncs, and the host's steal. */
final class Strain {
  /** The place of steal in the first line of /proc/stat, which counts hundredths of a second. */
  private static final int STEAL_FIELD = 8;

  private static final long MILLIS_A_TICK = 10;

  /** Running totals that are read as each second ends. Each starts again with its process. */
  private final class Rises {
    private final Map<Integer, Long> last = new HashMap<>();
    private final Map<Long, Long> bySecond = new HashMap<>();

    void read(int source, long total, long micros) {
      Long before = last.put(source, total);
      if (before != null) {
        long justEnded = Math.round((micros - startMicros) / 1e6) - 1;
        bySecond.merge(justEnded, total >= before ? total - before : total, Long::sum);
      }
    }

    @Nullable Long in(long second) {
      return last.isEmpty() ? null : bySecond.getOrDefault(second, 0L);
    }
  }

  private final long startMicros;
  private final Rises turnedAway = new Rises();
  private final Rises stealMillis = new Rises();
  private final Map<Long, LongSummaryStatistics> syncMicros = new HashMap<>();
  private final NavigableSet<Long> shortSeconds = new TreeSet<>();
  private @Nullable SlowSyncs slowSyncs;

  Strain(long startMicros) {
    this.startMicros = startMicros;
  }

  synchronized void watch(SlowSyncs syncs) {
    slowSyncs = syncs;
  }

  synchronized void readTurnedAway(int node, long total, long micros) {
    turnedAway.read(node, total, micros);
  }

  /** Notes that a node has said that it is short of room. */
  synchronized void readShortOfRoom(long micros) {
    shortSeconds.add(Math.round((micros - startMicros) / 1e6));
  }

  /** A run that fills its disks looks like a collapse, so its report must say so. */
  synchronized Optional<String> shortOfRoom() {
    return shortSeconds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "for %d s from second %d, a node's disk was nearly full or its checkpoints far behind"
                .formatted(shortSeconds.size(), shortSeconds.first()));
  }

  synchronized void readSteal(Path procStat, long micros) {
    try (Stream<String> lines = Files.lines(procStat)) {
      String ticks = lines.findFirst().orElseThrow().split(" +", -1)[STEAL_FIELD];
      stealMillis.read(0, Long.parseLong(ticks) * MILLIS_A_TICK, micros);
    } catch (IOException notLinux) {
      // The figure stays unknown.
    }
  }

  /** What is known so far. A sync counts in the second in which it ended. */
  synchronized Report.Strain in(long second) {
    boolean timed = readSyncs();
    LongSummaryStatistics syncs = syncMicros.getOrDefault(second, new LongSummaryStatistics());
    return new Report.Strain(
        turnedAway.in(second),
        timed ? syncs.getCount() : null,
        timed ? Math.max(0, syncs.getMax()) / 1000 : null,
        stealMillis.in(second));
  }

  private boolean readSyncs() {
    if (slowSyncs == null) {
      return false;
    }
    try {
      for (SlowSyncs.Sync sync : slowSyncs.readNew()) {
        long second = Math.floorDiv(sync.endedMicros() - startMicros, 1_000_000);
        syncMicros
            .computeIfAbsent(second, _ -> new LongSummaryStatistics())
            .accept(sync.tookMicros());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return slowSyncs.areReported();
  }
}
