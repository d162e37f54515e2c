package dev.semel.cli.backup;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.BadArchive;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@code semel backup status} prints. */
public final class ArchiveSummary {
  private ArchiveSummary() {}

  /** The times are absent if there is a fault. */
  private record Summary(
      String history,
      boolean sealed,
      @Nullable String earliest,
      @Nullable String latest,
      long checkpointBytes,
      List<Integer> incompleteGroups,
      @Nullable String copyOf,
      @Nullable String shortfall,
      @Nullable String fault) {
    boolean mayLackActions() {
      return !incompleteGroups.isEmpty() || copyOf != null || shortfall != null;
    }
  }

  /** Returns the exit code. */
  public static int print(Archive archive, String url, @Nullable String detached, Output output)
      throws IOException {
    List<Summary> all = new ArrayList<>();
    Columns table = new Columns("HISTORY", "STATE", "EARLIEST", "LATEST", "CHECKPOINTS", "");
    for (String name : archive.histories()) {
      Summary it = summarize(name, archive.history(name), archive.placeAt(url), detached);
      all.add(it);
      String verdict =
          it.incompleteGroups().isEmpty()
              ? it.copyOf() == null
                  ? "complete"
                  : "incomplete, unless it was only moved: a copy of " + it.copyOf()
              : "incomplete: the effects of %d groups do not wait for it"
                  .formatted(it.incompleteGroups().size());
      table.add(
          name,
          it.sealed() ? "sealed" : "open",
          Objects.toString(it.earliest(), "-"),
          Objects.toString(it.latest(), "-"),
          (it.checkpointBytes() >> 20) + " MiB",
          Objects.toString(
              it.fault(),
              it.shortfall() == null || !it.incompleteGroups().isEmpty()
                  ? verdict
                  : "incomplete: " + it.shortfall()));
    }
    output.result(Map.of("histories", all), table.toString().strip());
    if (all.stream().anyMatch(it -> it.fault() != null)) {
      return 1;
    }
    return all.stream().allMatch(it -> it.sealed() || !it.mayLackActions()) ? 0 : 3;
  }

  private static Summary summarize(
      String name, ArchivedHistory history, String place, @Nullable String detached)
      throws IOException {
    try {
      HistoryReader reader = new HistoryReader(history);
      String written = reader.manifest().description().place();
      long earliest = 0;
      long latest =
          reader.streamEnds().values().stream().mapToLong(StreamEnd::wallMillis).max().orElse(0);
      long bytes = 0;
      List<Shortfall> shortfalls =
          history.shortfalls(detached == null ? List.of() : List.of(detached));
      String shortfall = null;
      List<Integer> incomplete = new ArrayList<>();
      for (int group = 0; group < reader.manifest().description().groups(); group++) {
        GroupEnd end = reader.end(group);
        long first = reader.manifest().checkpoints().get(group).first();
        earliest = Math.max(earliest, history.checkpoints(group).series().get(first).wallMillis());
        latest = Math.max(latest, end.latest().wallMillis());
        bytes += end.latest().bytes();
        for (Shortfall each : shortfalls) {
          shortfall = each.standsAt(group, end.op()) ? each.why() : shortfall;
        }
        if (!end.complete()) {
          incomplete.add(group);
        }
      }
      return new Summary(
          name,
          history.isSealed(),
          Instant.ofEpochMilli(earliest).toString(),
          Instant.ofEpochMilli(latest).toString(),
          bytes,
          incomplete,
          written.equals(place) ? null : written,
          shortfall,
          null);
    } catch (BadArchive fault) {
      return new Summary(
          name, history.isSealed(), null, null, 0, List.of(), null, null, fault.getMessage());
    }
  }
}
