package dev.semel.host.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.StandbyNotes;
import dev.semel.base.Interval;
import java.util.Map;
import java.util.TreeMap;

/** Reads how far a standby has come, for the status. It lives on the control loop. */
final class StandbyWatch {
  private final StandbyNotes notes;
  private final ArchiveTasks tasks;
  private final Interval readings = new Interval(SECONDS.toNanos(10));
  private boolean isReading;
  private volatile Map<Integer, Long> lagMillis = Map.of();

  StandbyWatch(StandbyNotes notes, ArchiveTasks tasks) {
    this.notes = notes;
    this.tasks = tasks;
  }

  /** From any thread: by node of the standby, as of the last reading. */
  Map<Integer, Long> lagMillis() {
    return lagMillis;
  }

  /** The uploader reports an archive that fails. */
  void readIfDue(long nowNanos, long wallMillis) {
    if (!isReading && readings.take(nowNanos)) {
      isReading = true;
      tasks.run(
          notes::all,
          all -> {
            Map<Integer, Long> lags = new TreeMap<>();
            all.forEach((node, note) -> lags.put(node, note.lagMillisAt(wallMillis)));
            lagMillis = lags;
            isReading = false;
          },
          _ -> isReading = false);
    }
  }

  /** Another node reads the notes now. */
  void forget() {
    lagMillis = Map.of();
  }
}
