package dev.semel.server.restore;

import dev.semel.backup.layout.Archive;
import dev.semel.backup.layout.ArchivedHistory;
import dev.semel.backup.read.HistoryReader;
import dev.semel.server.config.ClusterFile;
import dev.semel.server.data.DataFolder;
import dev.semel.server.map.NodeEntry;
import dev.semel.server.map.Placement;
import dev.semel.server.restore.HistoryLines.Step;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Follower} in a data folder, from which a {@link FolderRestore} can later take over.
 * The folder counts as an unfinished restore, so no node starts on it. It may be stopped at any
 * moment.
 */
public final class FolderStandby {
  /** Each round costs some dozen requests, and a take-over reads one round's entries. */
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final Archive archive;
  private final String url;
  private final ClusterFile file;
  private final NodeEntry node;
  private final Consumer<String> progress;
  private String lastSaid = "";

  /**
   * Why a follower has ended.
   *
   * @param history the cluster that this node's site has taken over as
   * @param isAwaited false if the node has joined it from another folder
   */
  public record End(String history, boolean isAwaited) {}

  /** The file lists the standby's nodes. */
  public FolderStandby(
      Archive archive, String url, ClusterFile file, int node, Consumer<String> progress) {
    this.archive = archive;
    this.url = url;
    this.file = file;
    this.node = file.node(node);
    this.progress = progress;
  }

  /**
   * Follows until a take-over by this node's cluster has begun.
   *
   * @param wanted any history of the cluster to follow, or null if the archive holds one cluster
   */
  public End run(Path root, @Nullable String wanted) throws IOException, InterruptedException {
    try (DataFolder folder = DataFolder.open(root)) {
      Path marker = folder.unfinishedRestore();
      if (Files.exists(marker) ? Files.size(marker) > 0 : !folder.isBlank()) {
        throw new IllegalArgumentException(
            root + " holds a node's data already; a standby needs an empty folder, or its own");
      }
      String followed = folder.followedHistory();
      List<Step> line = HistoryLines.lineOf(archive, url, wanted);
      if (followed != null && !HistoryLines.leadsTo(archive, followed, line.getLast().history())) {
        throw new IllegalArgumentException(
            "%s follows cluster %s, which %s does not hold; check [backup], or empty the folder"
                .formatted(root, followed, url));
      }
      String history = Objects.requireNonNullElse(followed, line.getLast().history());
      Folders.replace(marker, new byte[0]);
      while (true) {
        if (!history.equals(folder.followedHistory())) {
          folder.deleteCurrent();
          folder.setFollowedHistory(history);
        }
        try {
          Step next = follow(folder, history);
          if (isForThisNode(next)) {
            RestorePlan plan = Objects.requireNonNull(next.plan());
            return new End(
                next.history(), Planner.hasPlaceFor(plan, node.id(), archive, archive.vault()));
          }
          history = next.history();
        } catch (IOException | DamagedDisk | RuntimeException failure) {
          if (!FolderRestore.isDamage(failure)) {
            throw failure instanceof IOException known
                ? known
                : new IOException(failure.getMessage(), failure);
          }
          say("The folder is damaged, and is built again: " + failure.getMessage());
          folder.deleteCurrent();
          Thread.sleep(PAUSE);
        }
      }
    }
  }

  /** Returns the history that has replaced this one. */
  private Step follow(DataFolder folder, String history)
      throws IOException, DamagedDisk, InterruptedException {
    try (StoreFolder store = StoreFolder.open(folder.store(), BlockStore.Settings.DEFAULT, false);
        ExecutorService workers = StoreBuilder.newWorkers();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      store.startErasing(System::currentTimeMillis, file.erasureDelay());
      say("Following history " + history);
      ArchivedHistory archived = archive.history(history);
      StateStore rows = store.store();
      for (Follower follower = null; ; Thread.sleep(PAUSE)) {
        try {
          Step next = archived.isSealed() ? successorOf(history) : null;
          if (next != null) {
            return next;
          } else if (follower == null) {
            follower =
                new Follower(
                    archived,
                    ownGroups(archived),
                    archive.standby(history).latest(node.id()),
                    rows,
                    workers,
                    readers);
          }
          Follower.Round round = follower.follow(System.currentTimeMillis());
          archive.standby(history).put(node.id(), round.note());
          say(describe(round.behind()) + describeDamage(round.damaged()));
        } catch (IOException failure) {
          rows.flush(); // This throws if the failure was the disk's.
          say("The archive fails, and is tried again: " + failure.getMessage());
        }
      }
    }
  }

  private List<Integer> ownGroups(ArchivedHistory history) throws IOException {
    int count = new HistoryReader(history).manifest().description().groups();
    List<NodeEntry> nodes =
        file.nodes().stream().sorted(Comparator.comparingInt(NodeEntry::id)).toList();
    return StoreBuilder.groupsOf(node.id(), Placement.first(nodes, count));
  }

  /** Null while another cluster's take-over may yet be given up, and start from this history. */
  private @Nullable Step successorOf(String history) throws IOException {
    Step last = HistoryLines.lineFrom(archive, history).getLast();
    if (last.plan() == null || isForThisNode(last)) {
      return last.plan() == null ? null : last;
    }
    ArchivedHistory next = archive.history(last.history());
    return next.forEachGroup(last.plan().groups().size(), next::hasHadCheckpoint).contains(false)
        ? null
        : last;
  }

  private boolean isForThisNode(Step step) {
    return step.plan() != null && step.plan().request().nodes().contains(node);
  }

  private static String describe(Map<Integer, String> behind) {
    return behind.entrySet().stream()
        .findFirst()
        .map(
            it ->
                "Groups %s wait for a later checkpoint. Of group %d: %s"
                    .formatted(behind.keySet(), it.getKey(), it.getValue()))
        .orElse("The standby is current");
  }

  private static String describeDamage(Map<Integer, String> damaged) {
    return damaged.isEmpty()
        ? ""
        : ". The archive's latest checkpoints of groups %s are damaged, so only this standby can restore them: %s"
            .formatted(damaged.keySet(), damaged.values().iterator().next());
  }

  private void say(String line) {
    if (!line.equals(lastSaid)) {
      lastSaid = line;
      progress.accept(line);
    }
  }
}
