package dev.semel.server.data;

import static java.util.stream.Collectors.joining;

import dev.semel.backup.folders.FoundLog;
import dev.semel.backup.folders.LogChoice;
import dev.semel.base.ByteReader;
import dev.semel.host.disk.LogRecord.Identity;
import dev.semel.host.disk.Replay;
import dev.semel.server.data.DataFolder.MapFile;
import dev.semel.server.map.ClusterMap;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.vsr.log.Member;
import dev.semel.vsr.port.StoredReplica;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What an import takes from a set of data folders.
 *
 * @param groups the choice for each group, by its number
 */
public record ImportPlan(String cluster, List<LogChoice> groups) {

  /**
   * Reads the folders' logs.
   *
   * @param kept the folders that count in a group whose logs are of several histories
   * @throws IllegalArgumentException if the operator must give other folders, or choose a history
   */
  public static ImportPlan of(
      List<DataFolder> folders, Collection<String> kept, Consumer<String> progress)
      throws IOException {
    Findings found = new Findings();
    for (DataFolder folder : folders) {
      progress.accept("Reading the log in " + folder);
      try {
        found.add(folder);
      } catch (DamagedDisk | CorruptStore | ByteReader.Malformed | NoSuchFileException e) {
        throw damaged(folder, e);
      }
    }
    return new ImportPlan(found.cluster(), found.choose(kept));
  }

  static IOException damaged(DataFolder folder, Exception cause) {
    String missing = cause instanceof NoSuchFileException ? " is missing" : "";
    return new IOException(
        "%s is damaged: %s%s; copy it again from a stopped node or a snapshot, or leave it out"
            .formatted(folder, cause.getMessage(), missing),
        cause);
  }

  /** Two plans with the same text archive the same states. */
  String fingerprint() {
    return groups.stream()
        .map(
            it -> {
              long last = it.chosen().log().lastOp();
              return List.of(
                      it.committedOp(),
                      last,
                      it.chosen().log().lastView(),
                      it.chosen().log().hashAt(last))
                  .toString();
            })
        .collect(joining("", cluster, ""));
  }

  private static final class Findings {
    private final Map<String, List<DataFolder>> clusters = new TreeMap<>();
    private final Map<Integer, List<FoundLog>> logs = new TreeMap<>();
    private int groups;

    void add(DataFolder folder) throws DamagedDisk, IOException {
      Optional<ClusterMap> map = folder.readMap().map(MapFile::map);
      if (map.filter(ClusterMap::drill).isPresent()) {
        throw new IllegalArgumentException(
            folder
                + " is of a drill, whose trial commands must never act. To save its records, start the drill and run `semel export`");
      }
      Optional<String> cluster = folder.boundCluster().or(() -> map.map(ClusterMap::cluster));
      cluster.ifPresent(it -> clusters.computeIfAbsent(it, _ -> new ArrayList<>()).add(folder));
      if (map.isPresent() && cluster.equals(map.map(ClusterMap::cluster))) {
        groups = map.get().groups();
      }

      Replay replay = Inspection.replay(folder);
      Identity identity = replay.identity();
      Map<Integer, StoredReplica> replicas = replay.replicas();
      if (identity == null) {
        return;
      }
      if (cluster.isEmpty()) {
        throw new DamagedDisk("it has lost its cluster map, so its cluster is not known");
      }
      Member member = new Member(identity.node(), identity.disk());
      replicas.forEach(
          (group, stored) ->
              logs.computeIfAbsent(group, _ -> new ArrayList<>())
                  .add(
                      FoundLog.of(
                          folder.toString(),
                          member,
                          stored,
                          replay.provenance(group),
                          replay.restoredMillis())));
    }

    String cluster() {
      if (clusters.size() > 1) {
        throw new IllegalArgumentException(
            clusters.entrySet().stream()
                .map(it -> "\n  cluster %s: %s".formatted(it.getKey(), it.getValue()))
                .collect(
                    joining(
                        "", "the folders are of different clusters; give only those of one:", "")));
      }
      if (groups == 0) {
        throw new IllegalArgumentException(
            "no folder has a file cluster-map; give whole data folders of a founded cluster");
      }
      return clusters.keySet().iterator().next();
    }

    List<LogChoice> choose(Collection<String> kept) {
      List<Integer> missing =
          IntStream.range(0, groups).filter(it -> !logs.containsKey(it)).boxed().toList();
      if (!missing.isEmpty()) {
        throw new IllegalArgumentException(
            "no folder holds groups %s; add the folders of more nodes".formatted(missing));
      }
      List<LogChoice> choices = new ArrayList<>();
      Map<List<List<String>>, List<Integer>> undecided = new LinkedHashMap<>();
      logs.forEach(
          (group, all) -> {
            List<FoundLog> counted = LogChoice.counted(all, kept);
            if (counted.isEmpty() || !LogChoice.histories(counted).isEmpty()) {
              undecided
                  .computeIfAbsent(LogChoice.histories(all), _ -> new ArrayList<>())
                  .add(group);
            } else {
              choices.add(LogChoice.among(counted, all));
            }
          });
      if (!undecided.isEmpty()) {
        throw new IllegalArgumentException(describe(undecided));
      }
      return choices;
    }

    private static String describe(Map<List<List<String>>, List<Integer>> undecided) {
      StringBuilder text =
          new StringBuilder(
              "the folders hold different histories, which cannot be merged. Choose one with --keep,"
                  + " which gives up the commands of the others. `semel inspect` shows how far each goes.");
      undecided.forEach(
          (histories, numbers) -> {
            text.append("\nFor groups %s, add one of:".formatted(numbers));
            histories.forEach(it -> text.append("\n  --keep ").append(String.join(" --keep ", it)));
          });
      return text.toString();
    }
  }
}
