package dev.semel.cli.backup;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.layout.HistoryManifest.Span;
import dev.semel.backup.layout.StreamEnd;
import dev.semel.backup.read.GroupEnd;
import dev.semel.backup.read.HistoryReader;
import dev.semel.backup.store.BadArchive;
import dev.semel.cli.terminal.Columns;
import dev.semel.cli.terminal.Output;
import dev.semel.host.status.ArchiveStatus;
import dev.semel.server.restore.HistoryLines;
import dev.semel.server.restore.PlanDraft;
import dev.semel.server.restore.Planner;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code semel backup status} prints. */
public final class ArchiveSummary {
  private ArchiveSummary() {}

  /**
   * The times are absent if there is a fault, or if a group has no checkpoint.
   *
   * @param shortfall why a restore to its end would count as incomplete
   * @param borrowingGroups how many latest checkpoints need files of an earlier history
   */
  private record Summary(
      String history,
      boolean sealed,
      @Nullable String earliest,
      @Nullable String latest,
      long checkpointBytes,
      List<Integer> incompleteGroups,
      long borrowingGroups,
      @Nullable String copyOf,
      @Nullable String shortfall,
      @Nullable String fault) {
    Summary(String history, boolean sealed, @Nullable String shortfall, @Nullable String fault) {
      this(history, sealed, null, null, 0, List.of(), 0, null, shortfall, fault);
    }

    String verdict() {
      if (fault != null) {
        return fault;
      } else if (shortfall != null) {
        return "incomplete: "
            + shortfall
            + (incompleteGroups.isEmpty()
                ? ""
                : " (the effects of %d groups do not wait for it)"
                    .formatted(incompleteGroups.size()));
      } else if (latest == null) {
        return sealed
            ? "replaced before its first upload ended"
            : "its nodes have uploaded nothing yet";
      } else if (borrowingGroups > 0) {
        return "%d groups rest on files of an earlier history%s"
            .formatted(borrowingGroups, sealed ? "" : ", until their own are uploaded");
      }
      return "complete";
    }
  }

  private record Standby(String history, int node, long lagMillis) {
    String line() {
      return "\nNode %d of the standby of %s %s."
          .formatted(node, history, ArchiveStatus.describeStandby(lagMillis));
    }
  }

  /** Returns the exit code. */
  public static int print(Archive archive, String url, @Nullable String detached, Output output)
      throws IOException {
    SortedSet<String> names = new TreeSet<>(archive.histories());
    for (String restored : HistoryLines.parents(archive).keySet()) {
      if (!archive.history(restored).isSealed()) {
        names.add(restored);
      }
    }
    List<Summary> all = new ArrayList<>();
    Columns table = new Columns("HISTORY", "STATE", "EARLIEST", "LATEST", "CHECKPOINTS", "");
    for (String name : names) {
      Summary it = summarize(name, archive, url, detached);
      all.add(it);
      table.add(
          name,
          it.sealed() ? "sealed" : "open",
          Objects.toString(it.earliest(), "-"),
          Objects.toString(it.latest(), "-"),
          (it.checkpointBytes() >> 20) + " MiB",
          it.verdict());
    }
    List<Standby> standby = new ArrayList<>();
    for (Summary each : all) {
      if (!each.sealed()) {
        long now = System.currentTimeMillis();
        archive
            .standby(each.history())
            .all()
            .forEach(
                (node, it) -> standby.add(new Standby(each.history(), node, it.lagMillisAt(now))));
      }
    }
    output.result(
        Map.of("histories", all, "standby", standby),
        table.toString().strip()
            + standby.stream().map(Standby::line).collect(Collectors.joining()));
    List<String> replaced = new ArrayList<>();
    for (Summary each : all) {
      if (!each.sealed() && each.latest() != null) {
        replaced.addAll(Planner.ancestorsOf(each.history(), archive));
      }
    }
    // Nothing can mend a history that has been replaced, and no restore to the end needs it.
    if (all.stream().anyMatch(it -> it.fault() != null && !replaced.contains(it.history()))) {
      return 1;
    }
    return all.stream()
            .allMatch(
                it ->
                    it.sealed()
                        || (it.shortfall() == null
                            && it.latest() != null
                            && it.borrowingGroups() == 0))
        ? 0
        : 3;
  }

  private static Summary summarize(
      String name, Archive archive, String url, @Nullable String detached) throws IOException {
    ArchivedHistory history = archive.history(name);
    boolean sealed = history.isSealed();
    try {
      String shortfall = PlanDraft.verdictOn(name, archive, url, detached);
      if (history.isBlank()) {
        return new Summary(name, sealed, shortfall, null);
      }
      HistoryReader reader = new HistoryReader(history);
      String written = reader.manifest().description().place();

      long latest =
          reader.streamEnds().values().stream().mapToLong(StreamEnd::wallMillis).max().orElse(0);
      long bytes = 0;
      int groups = reader.manifest().description().groups();
      if (sealed && history.forEachGroup(groups, history::hasHadCheckpoint).contains(false)) {
        return new Summary(name, true, shortfall, null);
      }
      List<GroupEnd> ends = history.forEachGroup(groups, reader::end);
      List<Span> kept = reader.manifest().checkpoints();
      long earliest =
          Collections.max(
              history.forEachGroup(
                  groups,
                  group ->
                      history
                          .checkpoints(group)
                          .series()
                          .get(kept.get(group).first())
                          .wallMillis()));
      List<Integer> incomplete = new ArrayList<>();
      for (int group = 0; group < groups; group++) {
        GroupEnd end = ends.get(group);
        latest = Math.max(latest, end.latest().wallMillis());
        bytes += end.latest().bytes();
        if (!end.complete()) {
          incomplete.add(group);
        }
      }
      reader.checkNotedLosses(ends);
      return new Summary(
          name,
          sealed,
          Instant.ofEpochMilli(earliest).toString(),
          Instant.ofEpochMilli(latest).toString(),
          bytes,
          incomplete,
          ends.stream().filter(it -> it.latest().borrows()).count(),
          archive.isAt(written, url) ? null : written,
          shortfall,
          null);
    } catch (BadArchive fault) {
      return new Summary(name, sealed, null, fault.getMessage());
    }
  }
}
