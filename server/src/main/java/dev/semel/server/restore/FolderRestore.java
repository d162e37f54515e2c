package dev.semel.server.restore;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.semel.backup.layout.Archive;
import dev.semel.engine.restore.GroupRestore;
import dev.semel.format.Deployment;
import dev.semel.server.data.DataFolder;
import dev.semel.server.map.StatusJson;
import dev.semel.storage.CorruptStore;
import dev.semel.storage.DamagedDisk;
import dev.semel.storage.Folders;
import dev.semel.storage.StateStore;
import dev.semel.storage.blocks.BlockStore;
import dev.semel.storage.rocks.StoreFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one node's data folder from an archive. A node starts on it only once it is whole. */
public final class FolderRestore {
  private static final String FINDINGS = "restore-findings.jsonl";

  /**
   * What the folder holds. The counts are of this node's groups.
   *
   * @param source the history that the state was taken from
   * @param unconfirmed see {@link RestorePlan#unconfirmed}
   * @param lastEntryMillis the wall time of the latest entry that was kept, or 0 if none has one
   * @param keptGroups how many of the groups a standby had, so that no checkpoint was read
   * @param messageGaps the groups that have lost messages or answers which others have heard
   * @param messageGapsMillis the wall time at which the first of their logs ends, or 0 if this node
   *     holds none
   * @param findings how many effects {@code findingsFile} lists
   */
  public record Result(
      String history,
      String source,
      boolean drill,
      @Nullable String whyIncomplete,
      @Nullable String unconfirmed,
      long plannedMillis,
      long lastEntryMillis,
      int groups,
      long keptGroups,
      long openEffects,
      long droppedCommands,
      List<Integer> messageGaps,
      long messageGapsMillis,
      long findings,
      String findingsFile) {}

  /**
   * What an unfinished folder remembers. Once it has claimed its place in the plan, only this tells
   * it from a folder that needs a new plan.
   */
  private record Claimant(RestorePlan plan, int node, byte[] nonce, Result result) {}

  private final Archive archive;
  private final Planner planner;
  private final int node;
  private final Consumer<String> progress;
  private final SecureRandom random = new SecureRandom();

  public FolderRestore(Archive archive, Planner planner, int node, Consumer<String> progress) {
    this.archive = archive;
    this.planner = planner;
    this.node = node;
    this.progress = progress;
  }

  /** Restores into an empty folder, a standby's, or one whose restore was interrupted. */
  public Result run(Path root, boolean afresh) throws IOException {
    try (DataFolder folder = DataFolder.open(root)) {
      Path marker = folder.unfinishedRestore();
      if (!Files.exists(marker) && !folder.isBlank()) {
        throw new IllegalArgumentException(
            root + " holds a node's data already; start the node on it, or name an empty folder");
      }
      if (folder.followedHistory() != null && !planner.takesOver()) {
        throw new IllegalArgumentException(
            root
                + " is a standby, which a drill would use up; add --take-over, or name an empty folder for a drill");
      }
      byte[] noted = Files.exists(marker) && !afresh ? Files.readAllBytes(marker) : new byte[0];
      Claimant claimant = noted.length == 0 ? null : StatusJson.read(noted, Claimant.class);
      FolderTrial trial = new FolderTrial(archive, folder, node, progress);
      if (claimant == null || claimant.node != node || !planner.isFor(claimant.plan)) {
        String followed = folder.followedHistory();
        if (followed != null && !afresh) {
          planner.checkNotLeftBehind(followed, node);
        }

        RestorePlan plan = planner.planFor(node, afresh, System::currentTimeMillis, random, trial);
        trial.checkStandby(plan);
        Folders.replace(marker, new byte[0]);
        claimant = buildOnAnyStandby(plan, random.generateSeed(16), folder, root);
      } else if (StoreBuilder.isBuilt(claimant.plan, node, trial.storedCheckpoints())) {
        planner.claim(claimant.plan, node, claimant.nonce);
      } else {
        claimant = buildOnAnyStandby(claimant.plan, claimant.nonce, folder, root);
      }
      folder.stopFollowing();
      String disk = Objects.requireNonNull(claimant.plan.map().founders().get(node));
      folder.offerDisk(node, HexFormat.fromHexDigitsToLong(disk));
      folder.writeMap(node, claimant.plan.map());
      Files.delete(marker);
      Folders.sync(root);
      return claimant.result;
    } catch (DamagedDisk damage) {
      throw new IOException(
          "the disk under " + root + " is faulty: " + damage.getMessage(), damage);
    }
  }

  /** Whether a store's own files are at fault. */
  static boolean isDamage(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(it -> it instanceof DamagedDisk || it instanceof CorruptStore);
  }

  private Claimant buildOnAnyStandby(RestorePlan plan, byte[] nonce, DataFolder folder, Path root)
      throws IOException, DamagedDisk {
    if (folder.followedHistory() != null) {
      try {
        folder.unbind();
        return buildAndClaim(plan, nonce, folder, root);
      } catch (DamagedDisk | RuntimeException failure) {
        if (!isDamage(failure)) {
          throw failure;
        }
        progress.accept("The standby is damaged, and is built again: " + failure.getMessage());
      }
    }
    folder.deleteCurrent();
    return buildAndClaim(plan, nonce, folder, root);
  }

  /**
   * A standby's store leaves the archived log with one flush, after the last request to the
   * archive. So a failure leaves either the standby or the new history's first state.
   */
  private Claimant buildAndClaim(RestorePlan plan, byte[] nonce, DataFolder folder, Path root)
      throws IOException, DamagedDisk {
    folder.bindTo(plan.map().cluster());
    try (StoreFolder store = StoreFolder.open(folder.store(), BlockStore.Settings.DEFAULT, false)) {
      Result result = build(plan, folder, store.store(), root.resolve(FINDINGS));
      if (folder.followedHistory() == null) {
        store.store().flush(); // There is no standby to keep, and a second run need not build.
      }
      Claimant claimant = new Claimant(plan, node, nonce, result);
      Folders.replace(folder.unfinishedRestore(), StatusJson.write(claimant));
      planner.claim(plan, node, nonce);
      store.store().flush();
      return claimant;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer ends the reports.
  private Result build(RestorePlan plan, DataFolder folder, StateStore store, Path findingsFile)
      throws IOException, DamagedDisk {
    String source = plan.groups().getFirst().source().history();
    progress.accept(
        "Restoring history %s as %s, by the plan of %s"
            .formatted(source, plan.map().cluster(), Instant.ofEpochMilli(plan.wallMillis())));
    try (FindingsFile findings = new FindingsFile(findingsFile);
        ExecutorService workers = StoreBuilder.newWorkers();
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      StoreBuilder builder =
          new StoreBuilder(archive, plan, node, store, workers, readers, findings::add);
      timer.scheduleAtFixedRate(() -> progress.accept(builder.progress()), 2, 2, SECONDS);
      List<GroupRestore.Result> groups = builder.prepare();
      for (Deployment.Jar lacking :
          folder.jars().restore(builder.deployment(), archive.history(source))) {
        progress.accept(
            "The archive lacks " + lacking + ", so run `semel deploy` once the nodes run");
      }
      if (builder.deployment().number() > 0) {
        progress.accept(
            "The nodes will run %s, with %s"
                .formatted(
                    builder.deployment(),
                    builder.deployment().hasSettings()
                        ? "the settings that it logged"
                        : "their cluster file's [settings], since it logged none. They refuse a name that these jars do not read"));
      }
      List<Integer> gaps =
          groups.stream().flatMap(it -> it.messageGaps().stream()).distinct().sorted().toList();
      return new Result(
          plan.map().cluster(),
          source,
          plan.map().drill(),
          plan.whyIncomplete(),
          plan.unconfirmed(),
          plan.wallMillis(),
          groups.stream().mapToLong(GroupRestore.Result::wallMillis).max().orElse(0),
          groups.size(),
          builder.keptGroups(),
          groups.stream().mapToLong(GroupRestore.Result::openEffects).sum(),
          groups.stream().mapToLong(GroupRestore.Result::droppedCommands).sum(),
          gaps,
          groups.stream()
              .filter(it -> gaps.contains(it.group()))
              .mapToLong(GroupRestore.Result::wallMillis)
              .min()
              .orElse(0),
          findings.count(),
          findingsFile.toString());
    }
  }
}
