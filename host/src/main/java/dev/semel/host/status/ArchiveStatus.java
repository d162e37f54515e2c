package dev.semel.host.status;

import dev.semel.backup.layout.Shortfall;
import dev.semel.backup.layout.StandbyNote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a node's uploads fare.
 *
 * @param url null if the node has no archive
 * @param error why the archive takes nothing from this node, if so
 * @param upkeepError why the last checkpoint or pruning failed, if so
 * @param sealed whether a restore has taken over, which has stopped the node for good
 * @param lagMillis the longest that a committed decision has waited for the archive so far
 * @param groups how many of the groups that the node leads are in each state
 * @param archivedOps how far the node believes each group to be archived; empty if it has no idea
 * @param ungatedOps for each group whose primary a restore has not heard, and whose log here says
 *     that effects do not wait, that log's last op. It is empty unless a restore asks.
 * @param standbyLagMillis by node of a standby. Only the primary of group 0 reads it.
 */
public record ArchiveStatus(
    @Nullable String url,
    @Nullable String error,
    @Nullable String upkeepError,
    boolean sealed,
    long lagMillis,
    Map<State, Integer> groups,
    long uploadedBytes,
    long uploadedObjects,
    List<Long> archivedOps,
    Map<Integer, Long> ungatedOps,
    Map<Integer, Long> standbyLagMillis) {
  /** A standby's rounds are seconds apart, so one that lags by more has stopped or is too slow. */
  private static final long LATE_STANDBY_MILLIS = 120_000;

  /** See {@link StandbyNote#lagMillisAt}. */
  private static final long NEVER_CURRENT_MILLIS = Duration.ofDays(3650).toMillis();

  public static final ArchiveStatus NONE =
      new ArchiveStatus(null, null, null, false, 0, Map.of(), 0, 0, List.of());

  /** A node of an earlier release names no ops. */
  public ArchiveStatus {
    archivedOps = Objects.requireNonNullElse(archivedOps, List.of());
    ungatedOps = Objects.requireNonNullElse(ungatedOps, Map.of());
    standbyLagMillis = Objects.requireNonNullElse(standbyLagMillis, Map.of());
  }

  /** A status that says nothing of the groups that other nodes lead. */
  public ArchiveStatus(
      @Nullable String url,
      @Nullable String error,
      @Nullable String upkeepError,
      boolean sealed,
      long lagMillis,
      Map<State, Integer> groups,
      long uploadedBytes,
      long uploadedObjects,
      List<Long> archivedOps) {
    this(
        url,
        error,
        upkeepError,
        sealed,
        lagMillis,
        groups,
        uploadedBytes,
        uploadedObjects,
        archivedOps,
        Map.of(),
        Map.of());
  }

  /** How one group stands with the archive. */
  public enum State {
    /** Its effects leave once they are archived. */
    ATTACHED,
    /** Its effects do not wait, as its settings say. */
    UNGATED,
    /**
     * Its effects will wait once its first upload has ended, and its members agree on the archive.
     */
    ATTACHING,
    /** An operator has let its effects go on. */
    DETACHED,
    /** Its effects wait, because the archive fails or lacks a checkpoint. */
    HELD,
    /** Its effects wait for an archive that this node, or another member, does not have. */
    ELSEWHERE,
    /** The archive holds entries that its log has lost, so it serves no client. */
    FORKED,
    /**
     * As {@link #ATTACHED}, but its checkpoint still needs files of the history before a restore.
     */
    BORROWING
  }

  /** How a group stands that is led here. */
  public record Report(State state, long lagMillis) {}

  /** This status of a node's uploads, with that of the groups that the node leads. */
  public ArchiveStatus with(List<Report> reports, Map<Integer, Long> ungated, boolean isSealed) {
    Map<State, Integer> counts = new EnumMap<>(State.class);
    reports.forEach(report -> counts.merge(report.state(), 1, Integer::sum));
    long lag = reports.stream().mapToLong(Report::lagMillis).max().orElse(0);
    return new ArchiveStatus(
        url,
        error,
        upkeepError,
        isSealed,
        lag,
        counts,
        uploadedBytes,
        uploadedObjects,
        archivedOps,
        ungated,
        standbyLagMillis);
  }

  /** A clause about a node of a standby. */
  public static String describeStandby(long lagMillis) {
    return lagMillis > NEVER_CURRENT_MILLIS
        ? "has yet to catch up"
        : "is " + lagMillis / 1000 + " s behind";
  }

  /** What this status of an old node tells a restore against the archive. */
  public Stream<Shortfall> evidence(int node, int groupCount) {
    String says = "node " + node + " of the old cluster says that ";
    if (Stream.of(State.DETACHED, State.UNGATED, State.ATTACHING).anyMatch(groups::containsKey)) {
      return Stream.of(new Shortfall(says + "its effects do not wait for it", List.of()));
    }
    List<Shortfall> all = new ArrayList<>();
    if (!ungatedOps.isEmpty()) {
      // A replica may be stale, so an archive that goes beyond its log knows better.
      all.add(
          new Shortfall(
              says + "its effects did not wait for it",
              IntStream.range(0, groupCount)
                  .mapToObj(group -> ungatedOps.get(group))
                  .map(op -> op == null ? -1 : op + 1)
                  .toList()));
    }
    if (!archivedOps.isEmpty()) {
      all.add(new Shortfall(says + "it has archived more", archivedOps));
    }
    return all.stream();
  }

  /** Each is a clause about the node. */
  public List<String> warnings() {
    if (sealed) {
      return List.of(
          "a restore has taken over from its cluster, so it serves nothing; stop it for good");
    }
    List<String> warnings = new ArrayList<>();
    if (error != null) {
      warnings.add("its archive fails: " + error);
    } else if (upkeepError != null) {
      warnings.add("it cannot checkpoint or prune its archive: " + upkeepError);
    } else if (lagMillis > 5_000) {
      warnings.add("its archive is " + lagMillis / 1000 + " s behind");
    }
    standbyLagMillis.entrySet().stream()
        .filter(it -> it.getValue() > LATE_STANDBY_MILLIS)
        .forEach(
            it ->
                warnings.add(
                    "node %d of its standby %s; see the output of its `semel restore --follow`, or if it is gone for good, run `semel backup forget-standby`"
                        .formatted(it.getKey(), describeStandby(it.getValue()))));
    groups.forEach(
        (state, count) -> {
          String text =
              switch (state) {
                case ATTACHED, UNGATED -> "";
                case ATTACHING ->
                    "%d groups have no complete backup until their first upload ends, and every node has the same archive";
                case BORROWING ->
                    "%d groups have no complete backup of their own yet, and rest on files of the cluster that they were restored from; their own are being uploaded";
                case DETACHED ->
                    url == null
                        ? ""
                        : "%d groups are detached from the archive; run `semel backup attach`, but if they were forked, first restart the nodes with a new, empty archive as backup.url";
                case HELD ->
                    "the effects of %d groups wait for the archive, or for `semel backup detach`";
                case ELSEWHERE ->
                    "the effects of %d groups wait for an archive that not every node has; if you moved or copied it, run `semel backup detach` and then `attach`, and otherwise give all nodes the original's [backup], on storage that they share";
                case FORKED ->
                    "%d groups are forked and refuse their clients, because the archive has commands that their disks have lost; run `semel restore`, or to go on with what the disks hold, run `semel backup detach`, restart the nodes with a new, empty archive as backup.url, and run `semel backup attach`";
              };
          if (!text.isEmpty()) {
            warnings.add(text.formatted(count));
          }
        });
    return warnings;
  }
}
